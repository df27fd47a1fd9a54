// The latest settled index (protocol/settled_index.h) that a client has received for each bucket.
#ifndef PAIRKV_CLIENT_SETTLED_INDEX_CACHE_H_
#define PAIRKV_CLIENT_SETTLED_INDEX_CACHE_H_

#include <algorithm>
#include <compare>
#include <vector>

#include "protocol/settled_index.h"

namespace pairkv {

struct SettledIndex {
  Epoch epoch = 0;  // 0 if none is known.
  LogIndex index = 0;

  auto operator<=>(const SettledIndex&) const = default;
};

// Empty until the first multi-bucket read, so that other clients do not pay 16 bytes per bucket.
class SettledIndexCache {
 public:
  void Enable(size_t bucket_count) { entries_.resize(bucket_count); }
  // Needs Enable.
  const SettledIndex& GetEntry(BucketId bucket) const { return entries_[bucket]; }

  // `reply` is the kOk answer to a read of `bucket` alone, in `epoch`.
  void RecordReply(BucketId bucket, Epoch epoch, const Reply& reply) {
    if (bucket >= entries_.size()) return;
    if (const std::optional<LogIndex> index = DecodeSettledIndex(reply)) {
      entries_[bucket] = std::max(entries_[bucket], {epoch, *index});
    }
  }

 private:
  std::vector<SettledIndex> entries_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_SETTLED_INDEX_CACHE_H_
