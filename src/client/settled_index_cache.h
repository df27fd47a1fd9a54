// The latest settled index (protocol/settled_index.h) that a client has received for each bucket.
#ifndef PAIRKV_CLIENT_SETTLED_INDEX_CACHE_H_
#define PAIRKV_CLIENT_SETTLED_INDEX_CACHE_H_

#include <vector>

#include "client/bucket_request.h"
#include "protocol/settled_index.h"

namespace pairkv {

struct SettledIndex {
  ReplySource source;  // Its epoch is 0 if no index is known.
  LogIndex index = 0;
};

// Empty until the first multi-bucket read, so that other clients do not pay 24 bytes per bucket.
class SettledIndexCache {
 public:
  void Enable(size_t bucket_count) { entries_.resize(bucket_count); }
  // Needs Enable.
  const SettledIndex& GetEntry(BucketId bucket) const { return entries_[bucket]; }

  // `reply` is the kOk answer to a read of `bucket` alone.
  void RecordReply(BucketId bucket, const ReplySource& source, const Reply& reply) {
    if (bucket >= entries_.size()) return;
    if (const std::optional<LogIndex> index = DecodeSettledIndex(reply)) {
      SettledIndex& entry = entries_[bucket];
      if (source != entry.source || *index > entry.index) entry = {source, *index};
    }
  }

 private:
  std::vector<SettledIndex> entries_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_SETTLED_INDEX_CACHE_H_
