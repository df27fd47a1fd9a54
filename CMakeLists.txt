cmake_minimum_required(VERSION 3.25)
project(pairkv VERSION 0.2.1 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

option(PAIRKV_BUILD_SERVERS "Build the programs, not only pairkv::client" ${PROJECT_IS_TOP_LEVEL})
include(CMakeDependentOption)
cmake_dependent_option(PAIRKV_BUILD_TESTS "Build the tests and the simulator"
  ${PROJECT_IS_TOP_LEVEL} PAIRKV_BUILD_SERVERS OFF)
option(PAIRKV_PLANTED_BUGS "Compile the planted protocol bugs; never for a release" OFF)
set(PAIRKV_SANITIZER "" CACHE STRING "Value for -fsanitize=, such as address,undefined")

include(cmake/layers.cmake)
include(cmake/modules.cmake)

if(NOT PAIRKV_BUILD_SERVERS)
  foreach(module client common policy protocol runtime)
    add_subdirectory(src/${module} EXCLUDE_FROM_ALL)
  endforeach()
  include(cmake/client_library.cmake)
  return()
endif()

if(PAIRKV_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
endif()

file(GLOB module_lists CONFIGURE_DEPENDS src/*/CMakeLists.txt bench/CMakeLists.txt)
if(PAIRKV_BUILD_TESTS)
  file(GLOB test_lists CONFIGURE_DEPENDS
    examples/CMakeLists.txt tests/*/CMakeLists.txt tests/unit/*/CMakeLists.txt)
  list(APPEND module_lists ${test_lists})
endif()
foreach(module_list IN LISTS module_lists)
  cmake_path(GET module_list PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()

pairkv_enforce_layers()
include(cmake/client_library.cmake)
if(PROJECT_IS_TOP_LEVEL)
  include(packaging/install.cmake)
endif()
