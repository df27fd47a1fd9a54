#include "replication/digest_queue.h"

#include <utility>

namespace pairkv {
namespace {
// Beyond this many, a digest is computed at once.
constexpr size_t kMaxJobCount = 16'384;
// Bounds the slices that a slower backup computes in one loop iteration.
constexpr size_t kMaxUnacknowledgedSliceCount = 4;
}  // namespace

void DigestQueue::Add(Bucket& bucket, ReadyCallback on_ready) {
  if (jobs_.size() >= kMaxJobCount) return on_ready(&bucket);
  jobs_.push_back({{bucket.id, bucket.primary_epoch}, std::move(on_ready)});
  timer_.Start(Duration::zero());
}

void DigestQueue::OnSliceAcknowledged() {
  --unacknowledged_slice_count_;
  timer_.Start(Duration::zero());
}

void DigestQueue::RunSlice() {
  if (unacknowledged_slice_count_ >= kMaxUnacknowledgedSliceCount) return;
  for (size_t byte_count = 0; byte_count < kDigestSliceBytes && !jobs_.empty();) {
    const BucketEpoch& next = jobs_.front().bucket;
    Bucket* bucket = context_.buckets.FindPrimary(next.bucket, next.epoch);
    // A log-only backup would miss the slices, and later compute the whole digest in one step.
    if (context_.map.GetRoute(next.bucket).has_log_only_holder()) bucket = nullptr;
    if (bucket != nullptr && !bucket->state.AdvanceDigest()) {
      ++unacknowledged_slice_count_;
      on_slice_(*bucket);
      break;
    }
    if (bucket != nullptr) byte_count += bucket->state.GetImageBytes();
    ReadyCallback on_ready = std::move(jobs_.front().on_ready);
    jobs_.pop_front();
    on_ready(bucket);
  }
  if (!jobs_.empty()) timer_.Start(Duration::zero());
}

}  // namespace pairkv
