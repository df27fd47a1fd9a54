// The reply body of RequestKind::kCountNodeKeys. See journal/resp-front-end.md.
#ifndef PAIRKV_PROTOCOL_NODE_KEY_COUNT_H_
#define PAIRKV_PROTOCOL_NODE_KEY_COUNT_H_

#include <vector>

#include "common/codec.h"
#include "common/types.h"

namespace pairkv {

struct KeyCount {
  uint64_t key_count = 0;  // The user keys of the other buckets.
  // These need a request of their own: they exceed the request's limit, or have a prepared write,
  // an uncommitted entry or an expired key.
  std::vector<BucketId> uncounted_buckets;
  PAIRKV_FIELDS(key_count, uncounted_buckets)
};

// A sum of HashBucketEpoch identifies a multiset, so the replies of all nodes add up to a proof
// that each bucket had exactly one primary, and that its backup was in the same epoch.
struct NodeKeyCount {
  KeyCount primaries;
  uint64_t bucket_digest = 0;  // Of the primaries, with epoch 0.
  uint64_t epoch_digest = 0;   // Of the primaries, minus that of the backups.
  PAIRKV_FIELDS(primaries, bucket_digest, epoch_digest)
};

// The finalizer of SplitMix64. It is inline, because one count calls it four times for each bucket.
constexpr uint64_t HashBucketEpoch(BucketId bucket, Epoch epoch) {
  uint64_t bits = uint64_t{epoch} * kMaxBucketCount + bucket + 0x9E3779B97F4A7C15U;
  bits = (bits ^ (bits >> 30U)) * 0xBF58476D1CE4E5B9U;
  bits = (bits ^ (bits >> 27U)) * 0x94D049BB133111EBU;
  return bits ^ (bits >> 31U);
}

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_NODE_KEY_COUNT_H_
