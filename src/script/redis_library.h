// The table `redis`, also named `server`.
#ifndef PAIRKV_SCRIPT_REDIS_LIBRARY_H_
#define PAIRKV_SCRIPT_REDIS_LIBRARY_H_

#include <lua5.1/lua.hpp>

#include "script/declared_keys.h"

namespace pairkv::script {

// What its functions share with the engine.
struct RedisContext {
  DeclaredKeys keys;
  uint64_t now_ms = 0;
  bool is_resp3 = false;          // From redis.setresp.
  commands::Arguments arguments;  // Of the current call. An abort would leak a local variable.
};

// `context` outlives `state`.
void OpenRedisLibrary(lua_State* state, RedisContext& context);

}  // namespace pairkv::script

#endif  // PAIRKV_SCRIPT_REDIS_LIBRARY_H_
