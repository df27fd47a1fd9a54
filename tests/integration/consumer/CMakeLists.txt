# A project that uses pairkv as an installed package, or fetches the source in PAIRKV_SOURCE.
# test_install.py builds it.
cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES CXX)
if(PAIRKV_SOURCE)
  include(FetchContent)
  FetchContent_Declare(pairkv SOURCE_DIR ${PAIRKV_SOURCE})
  FetchContent_MakeAvailable(pairkv)
else()
  find_package(pairkv 0.1 REQUIRED)
endif()
add_executable(consumer consumer.cc)
target_link_libraries(consumer PRIVATE pairkv::client)
