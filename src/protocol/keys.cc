#include "protocol/keys.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace pairkv {

uint64_t HashBytes(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

std::string ComputeLongDigest(std::string_view bytes) {
  XXH128_canonical_t digest;
  XXH128_canonicalFromHash(&digest, XXH3_128bits(bytes.data(), bytes.size()));
  return {std::begin(digest.digest), std::end(digest.digest)};
}

std::string_view FindHashTag(std::string_view stored_key) {
  const size_t open = stored_key.find('{');
  if (open == std::string_view::npos) return stored_key;
  const size_t close = stored_key.find('}', open);
  if (close == std::string_view::npos || close == open + 1) return stored_key;
  return stored_key.substr(open + 1, close - open - 1);
}

BucketId ComputeBucket(std::string_view stored_key, size_t bucket_count) {
  return static_cast<BucketId>(((HashBytes(FindHashTag(stored_key)) >> 32U) * bucket_count) >> 32U);
}

}  // namespace pairkv
