find_package(nlohmann_json REQUIRED)
pairkv_add_module(bench pairkv_chaos pairkv_checker pairkv_client pairkv_cluster pairkv_resp
                  absl::inlined_vector absl::strings absl::synchronization absl::time
                  nlohmann_json::nlohmann_json)

add_executable(pairkv_network_floor network_floor/main.cc network_floor/relay.cc)
target_compile_options(pairkv_network_floor PRIVATE -Werror)
target_link_libraries(pairkv_network_floor PRIVATE pairkv_bench)
