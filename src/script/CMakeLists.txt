# Debian's builds of Lua 5.1 and its libraries.
find_path(lua_include_directory lua5.1/lua.hpp REQUIRED)
find_library(lua_library liblua5.1.a REQUIRED)
find_library(lua_bitop_library liblua5.1-bitop.a REQUIRED)
find_library(lua_cjson_library liblua5.1-cjson.a REQUIRED)

# cjson has no hook for its allocations or its loops. This copy calls json_library.cc instead of
# the listed functions, and lacks the number conversions, which that file defines.
set(metered_cjson_library ${CMAKE_CURRENT_BINARY_DIR}/liblua5.1-cjson-metered.a)
set(redirected_symbols malloc realloc free lua_next lua_pushlstring)
list(TRANSFORM redirected_symbols REPLACE ".+" "--redefine-sym=\\0=pairkv_cjson_\\0")
add_custom_command(OUTPUT ${metered_cjson_library}
  COMMAND ${CMAKE_OBJCOPY} ${redirected_symbols} ${lua_cjson_library} ${metered_cjson_library}
  COMMAND ${CMAKE_AR} ds ${metered_cjson_library} fpconv.o
  DEPENDS ${lua_cjson_library}
  VERBATIM)

# One call of Lua can parse or compare thousands of long strings. This copy charges for each, in
# standard_libraries.cc.
set(metered_lua_library ${CMAKE_CURRENT_BINARY_DIR}/liblua5.1-metered.a)
set(redirected_symbols strtod strtoul strcoll)
list(TRANSFORM redirected_symbols REPLACE ".+" "--redefine-sym=\\0=pairkv_lua_\\0")
add_custom_command(OUTPUT ${metered_lua_library}
  COMMAND ${CMAKE_OBJCOPY} ${redirected_symbols} ${lua_library} ${metered_lua_library}
  DEPENDS ${lua_library}
  VERBATIM)
add_custom_target(metered_libraries DEPENDS ${metered_cjson_library} ${metered_lua_library})

pairkv_add_module(script pairkv_commands pairkv_store)
add_dependencies(pairkv_script metered_libraries)
target_include_directories(pairkv_script SYSTEM PRIVATE ${lua_include_directory})
target_link_libraries(pairkv_script PRIVATE
  ${metered_cjson_library} ${lua_bitop_library} ${metered_lua_library})

# The programs contain these libraries, so a package needs their licenses.
foreach(package liblua5.1-0-dev lua-bitop-dev lua-cjson-dev)
  install(FILES /usr/share/doc/${package}/copyright DESTINATION share/doc/pairkv/licenses
    RENAME ${package} OPTIONAL)
endforeach()
