// The stored form of keys and their mapping to buckets.
//
// Tokens share the key space with user keys. A token is stored as 0xFF 't' + token, and a user
// key that starts with 0xFF gets a second 0xFF. Every other user key is stored unchanged.
#ifndef PAIRKV_PROTOCOL_KEYS_H_
#define PAIRKV_PROTOCOL_KEYS_H_

#include <string>
#include <string_view>

#include "common/types.h"
#include "pairkv/operation.h"

namespace pairkv {

inline constexpr char kKeyEscape = '\xFF';
inline constexpr std::string_view kTokenPrefix = "\xFFt";
// The key of the empty token, which no transaction has. See snapshot/restore_messages.h.
inline constexpr std::string_view kRestoreStateKey = kTokenPrefix;

// Converts a user key to its stored form.
inline void EscapeKey(std::string& key) {
  if (key.starts_with(kKeyEscape)) key.insert(key.begin(), kKeyEscape);
}
inline std::string_view UnescapeKey(std::string_view stored_key) {
  return stored_key.substr(stored_key.starts_with(kKeyEscape) ? 1 : 0);
}
inline std::string MakeTokenKey(std::string_view token) {
  return std::string(kTokenPrefix).append(token);
}
inline bool IsTokenKey(std::string_view stored_key) { return stored_key.starts_with(kTokenPrefix); }

// XXH3-64 of `bytes`; stable across processes and releases.
uint64_t HashBytes(std::string_view bytes);

// XXH3-128 of `bytes`, as 16 bytes.
std::string ComputeLongDigest(std::string_view bytes);

// Returns the text between the first '{' and the next '}' if that is not empty, else the whole key.
std::string_view FindHashTag(std::string_view stored_key);
// Hashes the result of FindHashTag.
BucketId ComputeBucket(std::string_view stored_key, size_t bucket_count);

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_KEYS_H_
