foreach(name event_loop_benchmark log_benchmark)
  add_executable(${name} ${name}.cc)
  target_link_libraries(${name} PRIVATE pairkv_runtime pairkv_persistence)
endforeach()
