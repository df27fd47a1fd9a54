# Dependencies, compiler options and the functions that declare targets.
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Threads REQUIRED)

add_library(pairkv_options INTERFACE)
target_include_directories(pairkv_options INTERFACE
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}>)
target_compile_options(pairkv_options INTERFACE -Wall -Wextra -Wno-missing-field-initializers)
# Keeps the checkout's path out of __FILE__, so that checkouts share ccache entries.
target_compile_options(pairkv_options INTERFACE -fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 reports false positives for these inside libstdc++ (GCC bugs 105329 and 105562).
  target_compile_options(pairkv_options INTERFACE -Wno-restrict -Wno-maybe-uninitialized)
  # A unity build includes each source file, and GCC then takes its anonymous namespace for a header's.
  target_compile_options(pairkv_options INTERFACE -Wno-subobject-linkage)
  # With this analysis GCC 12 misses stores to nested fields; see journal/instruction-count.md.
  if(NOT PAIRKV_FOR_CLANG_TIDY)
    target_compile_options(pairkv_options INTERFACE -fno-ipa-modref)
  endif()
endif()
if(PAIRKV_PLANTED_BUGS)
  target_compile_definitions(pairkv_options INTERFACE PAIRKV_PLANTED_BUGS)
endif()
if(PAIRKV_SANITIZER)
  add_compile_options(-fsanitize=${PAIRKV_SANITIZER} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${PAIRKV_SANITIZER})
endif()

# Declares the static library pairkv_<name> from every .cc file in the current directory.
# The remaining arguments are its dependencies, which also limit its includes; see layers.cmake.
function(pairkv_add_module name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_library(pairkv_${name} STATIC ${sources})
  target_compile_options(pairkv_${name} PRIVATE -Werror)
  target_link_libraries(pairkv_${name} PUBLIC pairkv_options ${ARGN})
  pairkv_register_layer(pairkv_${name})
endfunction()

# The same for the executable <name>.
function(pairkv_add_program name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name} ${sources})
  target_compile_options(${name} PRIVATE -Werror)
  target_link_libraries(${name} PRIVATE ${ARGN})
  if(NOT PAIRKV_SANITIZER)
    # The sanitizers bring their own allocator.
    find_package(mimalloc REQUIRED)
    target_link_options(${name} PRIVATE LINKER:--no-as-needed)
    target_link_libraries(${name} PRIVATE mimalloc)
    target_compile_definitions(${name} PRIVATE PAIRKV_MIMALLOC)
  endif()
  pairkv_register_layer(${name})
endfunction()

# Registers each case of the executable <name>_test with CTest, as <name>.<suite>.<case>.
function(pairkv_register_test name)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. NO_PRETTY_VALUES DISCOVERY_TIMEOUT 120)
endfunction()

# Declares the GoogleTest executable <name>_test from every .cc file in the current directory.
# The remaining arguments are its dependencies.
function(pairkv_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE pairkv_options GTest::gmock GTest::gtest_main ${ARGN})
  pairkv_register_test(${name})
endfunction()
