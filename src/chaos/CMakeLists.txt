find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
pairkv_add_module(chaos pairkv_checker pairkv_client pairkv_cluster pairkv_resp CLI11::CLI11
  nlohmann_json::nlohmann_json)
