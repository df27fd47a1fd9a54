# pairkv::client, the shared library of the public API.

# The sources are compiled again, so that the servers do not pay for position-independent code.
pairkv_list_dependencies(pairkv_client sdk_libraries)
get_property(sdk_modules GLOBAL PROPERTY PAIRKV_LAYERS)
set(sdk_sources)
foreach(module IN LISTS sdk_modules)
  if(module STREQUAL pairkv_client OR module IN_LIST sdk_libraries)
    get_target_property(module_sources ${module} SOURCES)
    list(FILTER module_sources EXCLUDE REGEX "/etcd_[^/]*$")
    list(APPEND sdk_sources ${module_sources})
    list(REMOVE_ITEM sdk_libraries ${module})
  endif()
endforeach()
list(FILTER sdk_libraries EXCLUDE REGEX "httplib|nlohmann")  # Only for etcd.

add_library(pairkv_sdk SHARED EXCLUDE_FROM_ALL ${sdk_sources})
add_library(pairkv::client ALIAS pairkv_sdk)
target_link_libraries(pairkv_sdk PRIVATE ${sdk_libraries})
target_link_options(pairkv_sdk PRIVATE LINKER:--no-undefined LINKER:--as-needed LINKER:-Bsymbolic)
target_compile_features(pairkv_sdk PUBLIC cxx_std_20)
target_include_directories(pairkv_sdk INTERFACE
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>)
set_target_properties(pairkv_sdk PROPERTIES OUTPUT_NAME pairkv EXPORT_NAME client
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
