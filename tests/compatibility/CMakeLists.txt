add_subdirectory(fixtures)

add_executable(pairkv_write_fixtures write_fixtures_main.cc)
target_link_libraries(pairkv_write_fixtures PRIVATE pairkv_format_fixtures)

add_executable(compatibility_test compatibility_test.cc)
target_link_libraries(compatibility_test PRIVATE pairkv_format_fixtures GTest::gmock
  GTest::gtest_main)
target_compile_definitions(compatibility_test PRIVATE
  PAIRKV_FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
pairkv_register_test(compatibility)
