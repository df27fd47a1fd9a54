#include "node/write_throttle.h"

#include <algorithm>
#include <utility>

#include "transaction/bucket_evaluator.h"

namespace pairkv {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(5);
// Per bucket and interval. A backup reports the effect of these bytes only a round trip later.
constexpr size_t kMaxReleasedBytes = size_t{1} << 20U;
// Small writes hardly slow a move, and conflict with each other if they are released in bursts. So
// a node runs this many bytes of them in each interval without a delay.
constexpr size_t kMaxSmallWriteBytes = size_t{4} << 10U;
constexpr size_t kMaxExemptBytes = size_t{128} << 10U;
constexpr Duration kExemptionInterval = std::chrono::milliseconds(100);

}  // namespace

bool WriteThrottle::TryDelayRequest(const Caller& caller, const Request& request) {
  if (request.kind != RequestKind::kExecute) return false;
  const Bucket* bucket = context_.buckets.FindPrimary(request.bucket, request.epoch);
  if (bucket == nullptr ||
      (!context_.memory.IsMoveBehind(*bucket) && !queues_.contains(bucket->id))) [[likely]] {
    return false;
  }
  OperationList operations;
  if (account_.ExceedsShare() || !Decode(request.body, operations) || !HasWrites(operations) ||
      TryExemptWrite(request)) {
    return false;
  }
  const Time now = context_.runtime.GetTime();
  const Duration timeout =
      std::min(now + context_.tuning.transaction.max_wait, caller.deadline) - now;
  queues_[bucket->id].push_back(
      {caller, request, std::string(request.body), now + timeout * 3 / 4});
  account_.AddBytes(sizeof(DelayedRequest) + request.body.size());
  context_.CountEvent("writes_delayed_for_move");
  timer_.Start(kPollInterval);
  return true;
}

bool WriteThrottle::TryExemptWrite(const Request& request) {
  // Its first attempt has passed the throttle, and has written nothing.
  if (request.mode == ExecuteMode::kFollowsConflict) return true;
  // A delay would outdate the versions that a caller with kRetriesFailedCheck has read.
  if (request.body.size() > kMaxSmallWriteBytes &&
      request.mode != ExecuteMode::kRetriesFailedCheck) {
    return false;
  }
  if (const Time now = context_.runtime.GetTime(); now >= exemption_end_time_) {
    exemption_end_time_ = now + kExemptionInterval;
    exempt_bytes_ = 0;
  }
  if (exempt_bytes_ + request.body.size() > kMaxExemptBytes) return false;
  exempt_bytes_ += request.body.size();
  return true;
}

void WriteThrottle::RunDelayedRequests(uint64_t session_id) {
  for (auto& [bucket, queue] : queues_) {
    for (DelayedRequest& delayed : std::exchange(queue, {})) {
      if (delayed.caller.session_id == session_id) {
        RunRequest(std::move(delayed));
      } else {
        queue.push_back(std::move(delayed));
      }
    }
  }
}

void WriteThrottle::RunDueRequests() {
  for (auto& [id, queue] : queues_) {
    Bucket* bucket = context_.buckets.FindPrimary(id);
    const bool is_behind = bucket != nullptr && context_.memory.IsMoveBehind(*bucket);
    for (size_t byte_count = 0; !queue.empty(); queue.pop_front()) {
      if (bucket != nullptr && context_.runtime.GetTime() < queue.front().deadline &&
          (is_behind || byte_count >= kMaxReleasedBytes)) {
        break;
      }
      byte_count += queue.front().body.size();
      RunRequest(std::move(queue.front()));
    }
    // A backup reports the state of its moves only in the acknowledgement of a batch.
    if (is_behind) {
      replicator_.WhenCommitted(*bucket, {},
                                [](CommitStatus /*status*/, std::string_view /*payload*/) {});
    }
  }
  std::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
  if (!queues_.empty()) timer_.Start(kPollInterval);
}

void WriteThrottle::RunRequest(DelayedRequest delayed) {
  account_.RemoveBytes(sizeof(DelayedRequest) + delayed.body.size());
  delayed.request.body = delayed.body;
  run_(delayed.caller, delayed.request);
}

}  // namespace pairkv
