find_package(PkgConfig REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
pairkv_add_test(controller pairkv_controller pairkv_runtime pairkv_simulation PkgConfig::httplib)
