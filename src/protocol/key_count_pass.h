// One pass of an atomic count of all keys. See docs/architecture.md#counting-keys.
#ifndef PAIRKV_PROTOCOL_KEY_COUNT_PASS_H_
#define PAIRKV_PROTOCOL_KEY_COUNT_PASS_H_

#include "protocol/node_key_count.h"

namespace pairkv {

// The body of the ReplyCode::kUnavailable with which a count's lock refuses a write.
inline constexpr std::string_view kKeyCountLockedBody = "count";

// A second body of RequestKind::kCountNodeKeys.
struct KeyCountPassRequest {
  uint64_t call_id = 0;
  bool is_unlock = false;  // Only ends the lock of `call_id`.
  uint32_t lock_ms = 0;    // Asks the node to keep its key count constant for this long.
  uint64_t time_ms = 0;    // The highest of an earlier pass. Keys that expire later are counted.
  PAIRKV_FIELDS(call_id, is_unlock, lock_ms, time_ms)
};

// Of the node's primary buckets at one instant. Their backups have confirmed it.
struct KeyCountPassReply {
  uint64_t key_count = 0;
  // Grows if a write that may create or delete a key was applied or prepared since the last pass.
  uint64_t change_count = 0;
  bool has_prepared_change = false;
  bool is_time_exact = true;   // `key_count` has exactly the expiries up to the request's time.
  uint64_t bucket_digest = 0;  // The sum of HashBucketEpoch, with epoch 0.
  uint64_t epoch_digest = 0;   // The same with each bucket's epoch.
  uint64_t time_ms = 0;        // Unix time, at least that of every expiry so far.
  uint32_t lock_delay_ms = 0;  // Until the node grants a lock again.
  PAIRKV_FIELDS(key_count, change_count, has_prepared_change, is_time_exact, bucket_digest,
                epoch_digest, time_ms, lock_delay_ms)
};

// Returns the `bucket_digest` of a whole cluster.
constexpr uint64_t ComputeBucketDigest(size_t bucket_count) {
  uint64_t digest = 0;
  for (BucketId bucket = 0; bucket < bucket_count; ++bucket) digest += HashBucketEpoch(bucket, 0);
  return digest;
}

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_KEY_COUNT_PASS_H_
