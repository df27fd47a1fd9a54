#include "protocol/script_digest.h"

#include <openssl/sha.h>

#include <array>

#include "absl/strings/escaping.h"

namespace pairkv {

std::string ComputeScriptDigest(std::string_view body) {
  std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
  SHA1(reinterpret_cast<const unsigned char*>(body.data()), body.size(), digest.data());
  return absl::BytesToHexString({reinterpret_cast<const char*>(digest.data()), digest.size()});
}

}  // namespace pairkv
