foreach(name event_loop_benchmark log_benchmark)
  add_executable(${name} ${name}.cc)
  target_link_libraries(${name} PRIVATE pairkv_runtime pairkv_persistence)
endforeach()

add_executable(multi_read_benchmark multi_read_benchmark.cc)
target_link_libraries(multi_read_benchmark PRIVATE pairkv_client)

add_executable(script_benchmark script_benchmark.cc)
target_link_libraries(script_benchmark PRIVATE pairkv_script)
