# The install rules and the Debian package.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)
set(packaging_directory ${CMAKE_CURRENT_LIST_DIR})

set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/pairkv)
install(TARGETS pairkv pairkv-tools)
install(TARGETS pairkv_sdk EXPORT pairkv_targets)
install(EXPORT pairkv_targets NAMESPACE pairkv:: FILE pairkv-config.cmake
  DESTINATION ${config_directory})
# The API of an earlier release still compiles.
write_basic_package_version_file(pairkv-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/pairkv-config-version.cmake
  DESTINATION ${config_directory})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ TYPE INCLUDE)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs TYPE DOC)
# The README's commands run in this directory as they do in a checkout.
install(DIRECTORY ${PROJECT_SOURCE_DIR}/clients ${PROJECT_SOURCE_DIR}/examples
  DESTINATION ${CMAKE_INSTALL_DATADIR}/pairkv
  REGEX "/(__pycache__|node_modules|clients/python/build|[^/]*[.]egg-info)$" EXCLUDE)
install(DIRECTORY ${packaging_directory}/config/ DESTINATION ${CMAKE_INSTALL_DATADIR}/pairkv)
install(DIRECTORY ${packaging_directory}/systemd/ DESTINATION lib/systemd/system)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The pairkv project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Replicated key-value store with atomic multi-key writes")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS passwd)
# apt installs a recommended package, and Debian then starts a one-member etcd on every host.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server (>= 3.4), python3-redis, redis-tools")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${packaging_directory}/debian/postinst)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
