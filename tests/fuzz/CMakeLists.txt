add_subdirectory(targets)
add_subdirectory(regression)

# Compiled in every preset, so that it is linted. Only the fuzz preset has libFuzzer's main.
add_library(pairkv_fuzz_main OBJECT fuzz_main.cc)
target_link_libraries(pairkv_fuzz_main PUBLIC pairkv_fuzz_targets)
if(PAIRKV_SANITIZER MATCHES "fuzzer")
  add_executable(pairkv_fuzz)
  target_link_libraries(pairkv_fuzz PRIVATE pairkv_fuzz_main -fsanitize=fuzzer)
endif()
