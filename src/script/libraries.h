// The global variables of a script. Each function adds some to the state, and may leave values on
// its stack.
#ifndef PAIRKV_SCRIPT_LIBRARIES_H_
#define PAIRKV_SCRIPT_LIBRARIES_H_

#include <cstdint>
#include <lua5.1/lua.hpp>
#include <string_view>

namespace pairkv::script {

// The base functions, coroutine, string, table, math and bit.
void OpenStandardLibraries(lua_State* state);
// Replaces the functions of `string` that match patterns.
void OpenPatternFunctions(lua_State* state);
void OpenJsonLibrary(lua_State* state);
void OpenMessagePackLibrary(lua_State* state);
void OpenStructLibrary(lua_State* state);

// As luaL_loadbuffer, but within the sandbox's limits and only for source text.
int LoadSource(lua_State* state, std::string_view source, const char* chunk_name);
// Seeds math.random for the scripts of this thread.
void SeedRandomNumbers(uint64_t seed);

}  // namespace pairkv::script

#endif  // PAIRKV_SCRIPT_LIBRARIES_H_
