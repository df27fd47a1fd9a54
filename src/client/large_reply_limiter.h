// Limits the large replies that a client awaits from each node.
#ifndef PAIRKV_CLIENT_LARGE_REPLY_LIMITER_H_
#define PAIRKV_CLIENT_LARGE_REPLY_LIMITER_H_

#include <map>

#include "absl/container/flat_hash_map.h"
#include "client/bucket_request.h"

namespace pairkv {

// A node refuses all requests of a client for which it has too many unsent replies. A read is
// expected to have a large reply if an equal request has had one.
class LargeReplyLimiter {
 public:
  // Returns false after queueing `request`, which waits for its link.
  bool TryAdmit(BucketRequest& request);
  // Returns true if `request`, which is being cancelled, has made room for others.
  bool ReleaseRequest(BucketRequest& request);
  // Removes a queued request that TryAdmit would admit. Returns null if there is none.
  BucketRequest* TakeRequest();
  void RecordReply(const BucketRequest& request, size_t reply_bytes);

 private:
  struct PairState {
    size_t expected_bytes = 0;
    IntrusiveList<BucketRequest> requests;
  };
  struct NodeState {
    // The reads that wait for a failed backup must not block those of the node's other pairs.
    bool HasRoom(const PairState& pair) const;

    size_t expected_bytes = 0;
    std::map<NodeId, PairState> pairs;  // By backup.
  };

  absl::flat_hash_map<uint64_t, size_t> reply_sizes_;  // By the hash of the request's body.
  std::map<NodeId, NodeState> nodes_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_LARGE_REPLY_LIMITER_H_
