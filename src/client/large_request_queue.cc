#include "client/large_request_queue.h"

namespace pairkv {
namespace {

// After its transfer, a value must also be replicated.
constexpr double kTransferTimeFactor = 2;

}  // namespace

BucketRequest* LargeRequestQueue::TakeRequest(Time now) {
  if (empty()) return nullptr;
  const size_t unsent_bytes = requests_.front()->link_->GetUnsentBytes();
  const bool is_busy = unsent_bytes > kMaxUnsentBytes;
  if (is_busy && unsent_bytes < backlog_bytes_) {
    time_per_byte_ = (now - take_time_) / static_cast<double>(backlog_bytes_ - unsent_bytes);
  }
  if (is_busy) return nullptr;
  BucketRequest* chosen = nullptr;
  requests_.ForEach([&](BucketRequest& request) {
    const auto byte_count = static_cast<double>(unsent_bytes + request.content_.body.size());
    if (chosen == nullptr &&
        kTransferTimeFactor * byte_count * time_per_byte_ < request.content_.deadline - now) {
      chosen = &request;
    }
  });
  if (chosen == nullptr) chosen = requests_.back();
  chosen->waiting_hook_.Unlink();
  take_time_ = now;
  backlog_bytes_ = unsent_bytes + chosen->content_.body.size();
  return chosen;
}

}  // namespace pairkv
