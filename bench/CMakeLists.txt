find_package(nlohmann_json REQUIRED)
pairkv_add_module(bench pairkv_backup pairkv_chaos pairkv_checker pairkv_client pairkv_cluster
                  pairkv_resp absl::inlined_vector absl::strings absl::synchronization absl::time
                  nlohmann_json::nlohmann_json)

add_subdirectory(network_floor)
