pairkv_add_module(runtime pairkv_common pairkv_policy OpenSSL::SSL Threads::Threads uring)
if(NOT PAIRKV_BUILD_SERVERS)
  return()
endif()

# For etcd_store.cc. The definitions must match those of the packaged cpp-httplib library.
find_package(nlohmann_json REQUIRED)
target_link_libraries(pairkv_runtime PRIVATE cpp-httplib $<BUILD_INTERFACE:nlohmann_json::nlohmann_json>)
set_source_files_properties(etcd_store.cc PROPERTIES COMPILE_DEFINITIONS
  "CPPHTTPLIB_OPENSSL_SUPPORT;CPPHTTPLIB_ZLIB_SUPPORT;CPPHTTPLIB_BROTLI_SUPPORT")
