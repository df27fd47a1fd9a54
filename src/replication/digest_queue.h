// Spreads the digests of `pairkv verify` over loop iterations. See journal/large-buckets.md.
#ifndef PAIRKV_REPLICATION_DIGEST_QUEUE_H_
#define PAIRKV_REPLICATION_DIGEST_QUEUE_H_

#include <deque>

#include "replication/messages.h"
#include "replication/node_context.h"

namespace pairkv {

class DigestQueue {
 public:
  // Receives null if this node is no longer the bucket's primary in the same epoch, or if the
  // backup is log-only.
  using ReadyCallback = absl::AnyInvocable<void(Bucket*)>;

  // `on_slice` is told of each BucketState::AdvanceDigest that left work to do, and leads to one
  // call of OnSliceAcknowledged.
  DigestQueue(NodeContext& context, absl::AnyInvocable<void(Bucket&)> on_slice)
      : context_(context), on_slice_(std::move(on_slice)) {}

  // Calls `on_ready` once the digest of `bucket` is cheap to compute.
  void Add(Bucket& bucket, ReadyCallback on_ready);
  void OnSliceAcknowledged();

 private:
  struct Job {
    BucketEpoch bucket;
    ReadyCallback on_ready;
  };

  void RunSlice();

  NodeContext& context_;
  absl::AnyInvocable<void(Bucket&)> on_slice_;
  std::deque<Job> jobs_;
  size_t unacknowledged_slice_count_ = 0;
  Timer timer_{context_.runtime, [this] { RunSlice(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_DIGEST_QUEUE_H_
