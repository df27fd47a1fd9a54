# A project that knows pairkv only as an installed package. test_install.py builds it.
cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES CXX)
find_package(pairkv 0.1 REQUIRED)
add_executable(consumer consumer.cc)
target_link_libraries(consumer PRIVATE pairkv::client)
