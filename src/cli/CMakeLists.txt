find_package(CLI11 REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

pairkv_add_program(pairkv
  pairkv_archive
  pairkv_backup
  pairkv_client
  pairkv_cluster
  pairkv_controller
  pairkv_feed
  pairkv_monitoring
  pairkv_node
  pairkv_resp
  pairkv_standby
  CLI11::CLI11
  PkgConfig::httplib)
# Not linked: `pairkv bench` and `pairkv chaos` execute it.
add_dependencies(pairkv pairkv-tools)
