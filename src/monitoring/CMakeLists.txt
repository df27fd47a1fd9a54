find_package(prometheus-cpp REQUIRED)
pairkv_add_module(monitoring pairkv_cluster pairkv_controller prometheus-cpp::core http_parser
  absl::symbolize absl::time)
