# Fails if a file in DIRECTORY includes a header of the project in ROOT that belongs to none of the
# comma-separated ALLOWED_MODULES. Run with `cmake -P`.
cmake_minimum_required(VERSION 3.25)

# The simulator implements these, so any module may use them.
set(interface_headers runtime/clock.h runtime/config_store.h runtime/disk.h runtime/runtime.h)

string(REPLACE "," ";" allowed_modules ${ALLOWED_MODULES})
file(GLOB files ${DIRECTORY}/*.cc ${DIRECTORY}/*.h)
foreach(file IN LISTS files)
  file(STRINGS ${file} lines REGEX "^ *# *include *[<\"][^/]+/")
  foreach(line IN LISTS lines)
    string(REGEX MATCH "[<\"](([^/]+)/[^>\"]+)" match "${line}")
    set(header ${CMAKE_MATCH_1})
    set(module ${CMAKE_MATCH_2})
    if((IS_DIRECTORY ${ROOT}/src/${module} OR EXISTS ${ROOT}/${header})
       AND NOT module IN_LIST allowed_modules AND NOT header IN_LIST interface_headers)
      # A notice is not wrapped.
      message(NOTICE "${file}: error: includes ${header}, but its module does not link ${module}")
      set(has_failed TRUE)
    endif()
  endforeach()
endforeach()
if(has_failed)
  message(FATAL_ERROR "${DIRECTORY} breaks the layers; see CONTRIBUTING.md")
endif()
