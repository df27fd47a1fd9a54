find_package(nlohmann_json REQUIRED)
pairkv_add_module(cluster pairkv_protocol pairkv_runtime nlohmann_json::nlohmann_json)
# ThreadSanitizer does not model the fences in Asio, which is used on one thread here.
target_compile_options(pairkv_cluster PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
set_source_files_properties(command_line.cc PROPERTIES
  COMPILE_DEFINITIONS PAIRKV_VERSION="${PROJECT_VERSION}")
