pairkv_add_test(fuzz_regression pairkv_fuzz_targets)
target_compile_definitions(fuzz_regression_test PRIVATE
  PAIRKV_INPUT_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/inputs")
