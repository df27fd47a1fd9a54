# The client's shared library, the install rules and the Debian package.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)
set(packaging_directory ${CMAKE_CURRENT_LIST_DIR})

# The sources are compiled again, so that the servers do not pay for position-independent code.
# Linking pairkv_client only supplies the dependencies.
set(sdk_modules client common policy protocol runtime)
list(TRANSFORM sdk_modules REPLACE "(.+)" "${PROJECT_SOURCE_DIR}/src/\\1/*.cc")
file(GLOB sdk_sources CONFIGURE_DEPENDS ${sdk_modules})
list(FILTER sdk_sources EXCLUDE REGEX "/etcd_[a-z_]+\\.cc$")
add_library(pairkv_sdk SHARED EXCLUDE_FROM_ALL ${sdk_sources})
add_library(pairkv::client ALIAS pairkv_sdk)
target_link_libraries(pairkv_sdk PRIVATE pairkv_client)
target_link_options(pairkv_sdk PRIVATE LINKER:--no-undefined LINKER:--as-needed LINKER:-Bsymbolic)
target_compile_features(pairkv_sdk PUBLIC cxx_std_20)
target_include_directories(pairkv_sdk INTERFACE
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>)
set_target_properties(pairkv_sdk PROPERTIES OUTPUT_NAME pairkv EXPORT_NAME client
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
if(NOT PROJECT_IS_TOP_LEVEL)
  return()
endif()

set(config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/pairkv)
install(TARGETS pairkv)
install(TARGETS pairkv_sdk EXPORT pairkv_targets)
install(EXPORT pairkv_targets NAMESPACE pairkv:: FILE pairkv-config.cmake
  DESTINATION ${config_directory})
write_basic_package_version_file(pairkv-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/pairkv-config-version.cmake
  DESTINATION ${config_directory})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ TYPE INCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ TYPE DOC)
install(DIRECTORY ${packaging_directory}/config/ DESTINATION ${CMAKE_INSTALL_DATADIR}/pairkv)
install(DIRECTORY ${packaging_directory}/systemd/ DESTINATION lib/systemd/system)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The pairkv project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Replicated key-value store with atomic multi-key writes")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS passwd)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "etcd-server (>= 3.4)")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${packaging_directory}/debian/postinst)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
