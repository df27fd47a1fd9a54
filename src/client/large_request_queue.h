// The large requests that wait for one link to send its earlier ones.
#ifndef PAIRKV_CLIENT_LARGE_REQUEST_QUEUE_H_
#define PAIRKV_CLIENT_LARGE_REQUEST_QUEUE_H_

#include "client/bucket_request.h"

namespace pairkv {

// A channel sends every frame that it has taken, even after the frame's call has ended. Here a
// request has no copy of its body, and leaves when it is cancelled.
class LargeRequestQueue {
 public:
  // Above this, a link is busy.
  static constexpr size_t kMaxUnsentBytes = size_t{1} << 20U;

  bool empty() const { return requests_.empty(); }

  void AddRequest(BucketRequest& request) { requests_.PushBack(request.waiting_hook_); }
  // Removes the oldest request that can arrive before its deadline, or else the newest. Returns
  // null if there is none, or if the link is busy.
  BucketRequest* TakeRequest(Time now);

 private:
  IntrusiveList<BucketRequest> requests_;
  Time take_time_{};          // Of the last request.
  size_t backlog_bytes_ = 0;  // The link's unsent bytes then, with that request.
  std::chrono::duration<double> time_per_byte_{};
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_LARGE_REQUEST_QUEUE_H_
