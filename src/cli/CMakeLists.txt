find_package(CLI11 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(pairkv ${sources})
target_compile_options(pairkv PRIVATE -Werror)
target_compile_definitions(pairkv PRIVATE PAIRKV_VERSION="${PROJECT_VERSION}")
target_link_libraries(pairkv PRIVATE
  pairkv_bench
  pairkv_chaos
  pairkv_client
  pairkv_cluster
  pairkv_controller
  pairkv_monitoring
  pairkv_node
  pairkv_resp
  CLI11::CLI11
  PkgConfig::httplib)
if(NOT PAIRKV_SANITIZER)
  # The sanitizers bring their own allocator.
  find_package(mimalloc REQUIRED)
  target_link_libraries(pairkv PRIVATE mimalloc)
  target_compile_definitions(pairkv PRIVATE PAIRKV_MIMALLOC)
endif()

include(${PROJECT_SOURCE_DIR}/packaging/install.cmake)
