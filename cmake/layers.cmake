# Enforces the layers. A module may include the headers of the modules that it links, directly or
# indirectly, and the runtime's interfaces. No module depends on itself.

# Tests may include anything.
function(pairkv_register_layer target)
  set(tests_directory ${PROJECT_SOURCE_DIR}/tests)
  cmake_path(IS_PREFIX tests_directory ${CMAKE_CURRENT_SOURCE_DIR} is_test)
  if(NOT is_test)
    set_property(GLOBAL APPEND PROPERTY PAIRKV_LAYERS ${target})
  endif()
endfunction()

# Sets `output_variable` to every library that `target` links directly or through other modules.
function(pairkv_list_dependencies target output_variable)
  get_property(layers GLOBAL PROPERTY PAIRKV_LAYERS)
  set(pending ${target})
  set(dependencies)
  while(pending)
    list(POP_FRONT pending current)
    get_target_property(libraries ${current} LINK_LIBRARIES)
    foreach(library IN LISTS libraries)
      if(library STREQUAL target)
        message(FATAL_ERROR "${target} depends on itself through ${current}")
      elseif(NOT library IN_LIST dependencies)
        list(APPEND dependencies ${library})
        if(library IN_LIST layers)
          list(APPEND pending ${library})
        endif()
      endif()
    endforeach()
  endwhile()
  set(${output_variable} ${dependencies} PARENT_SCOPE)
endfunction()

# Makes each module depend on a run of check_includes.cmake. Call it after the last module.
function(pairkv_enforce_layers)
  get_property(layers GLOBAL PROPERTY PAIRKV_LAYERS)
  foreach(target IN LISTS layers)
    pairkv_list_dependencies(${target} dependencies)
    get_target_property(directory ${target} SOURCE_DIR)
    cmake_path(GET directory FILENAME own_module)
    list(FILTER dependencies INCLUDE REGEX "^pairkv_")
    list(TRANSFORM dependencies REPLACE "^pairkv_" "")
    list(JOIN dependencies "," allowed_modules)
    file(GLOB files CONFIGURE_DEPENDS ${directory}/*.cc ${directory}/*.h)
    set(script ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/check_includes.cmake)
    set(stamp ${PROJECT_BINARY_DIR}/layers/${target}.stamp)
    add_custom_command(OUTPUT ${stamp}
      COMMAND ${CMAKE_COMMAND} -DROOT=${PROJECT_SOURCE_DIR} -DDIRECTORY=${directory}
              -DALLOWED_MODULES=${own_module},${allowed_modules} -P ${script}
      COMMAND ${CMAKE_COMMAND} -E touch ${stamp}
      DEPENDS ${files} ${script}
      COMMENT "Checking the includes of ${own_module}"
      VERBATIM)
    add_custom_target(${target}_includes DEPENDS ${stamp})
    add_dependencies(${target} ${target}_includes)
  endforeach()
  file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/layers)
endfunction()
