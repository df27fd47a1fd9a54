pairkv_add_test(resp pairkv_resp pairkv_simulation)

# The integration tests run the example programs.
add_subdirectory(${PROJECT_SOURCE_DIR}/examples ${PROJECT_BINARY_DIR}/examples)
