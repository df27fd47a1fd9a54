// The limits of a script call. See docs/scripts.md.
#ifndef PAIRKV_PROTOCOL_SCRIPT_LIMITS_H_
#define PAIRKV_PROTOCOL_SCRIPT_LIMITS_H_

#include <cstddef>

namespace pairkv {

inline constexpr size_t kMaxScriptBodyBytes = size_t{64} << 10U;
inline constexpr size_t kMaxScriptKeyCount = 64;
inline constexpr size_t kMaxScriptArgumentCount = 4096;
// Each of these: the arguments, the values that other buckets send to the home, the mutations, and
// the reply.
inline constexpr size_t kMaxScriptDataBytes = size_t{256} << 10U;

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_SCRIPT_LIMITS_H_
