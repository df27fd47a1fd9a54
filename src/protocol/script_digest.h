// Names a script by its body, as EVALSHA does.
#ifndef PAIRKV_PROTOCOL_SCRIPT_DIGEST_H_
#define PAIRKV_PROTOCOL_SCRIPT_DIGEST_H_

#include <string>
#include <string_view>

namespace pairkv {

inline constexpr size_t kScriptDigestBytes = 40;

// Returns the SHA-1 of `body` in lower-case hexadecimal.
std::string ComputeScriptDigest(std::string_view body);

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_SCRIPT_DIGEST_H_
