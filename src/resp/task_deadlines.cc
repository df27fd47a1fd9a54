#include "resp/task_deadlines.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"

namespace pairkv::resp {

void TaskDeadlines::SetDeadline(QueuedTask& queued, Time arrival_time) const {
  const bool is_late = GetTime() < late_input_end_time_;
  queued.deadline = is_late ? GetTime() : arrival_time + reply_timeout_;
  queued.is_refused |= is_late && MayStall(queued);
}

Duration TaskDeadlines::ComputeTimeout(const QueuedTask& queued) const {
  if (queued.is_refused) return {};
  const Duration remaining = queued.deadline - GetTime();
  if (queued.follows_timeout && remaining < Duration::zero()) {
    const Duration timeout = remaining + late_timeout_;
    return timeout < late_timeout_ / 8 ? Duration() : timeout;
  }
  if (queued.follows_timeout || queued.task.ordering != Ordering::kConnection) {
    return std::max(remaining, late_timeout_);
  }
  // A write needs over a second to queue for a contended key. Progress well before the deadline may
  // have been the end of a failover, so it adds no more than an outage may cost a queued task.
  Time end_time = progress_time_ + reply_timeout_ * 3 / 4;
  if (progress_time_ + late_timeout_ <= queued.deadline) {
    end_time = std::min(end_time, queued.deadline + late_timeout_ * 3 / 2);
  }
  end_time = std::max({end_time, grant_time_ + reply_timeout_, queued.deadline});
  return std::max(end_time - GetTime(), late_timeout_);
}

Duration TaskDeadlines::ComputeMaxWait(const QueuedTask& queued) const {
  return queued.follows_timeout ? ComputeTimeout(queued) : reply_timeout_;
}

bool TaskDeadlines::HasTimedOut(const QueuedTask& first, bool is_final) const {
  return GetTime() + late_timeout_ >= first.deadline &&
         (is_final || GetTime() - first.call_time >= late_timeout_ * 3 / 4);
}

void TaskDeadlines::RecordTimeout(const QueuedTask& stalled, TaskQueue& queue) {
  // If a late call on keys that seemed healthy stalls too, each further one could add its timeout.
  const bool was_late = stalled.call_time + late_timeout_ > stalled.deadline;
  is_timeout_confined_ =
      stalled.task.ordering == Ordering::kKey && (!was_late || stalled.follows_timeout);
  // The input that waits in the socket behind a full queue is as old as the queue.
  if (queue.IsFull()) late_input_end_time_ = GetTime() + late_timeout_ / 2;
  const absl::flat_hash_set<uint64_t> hashes(stalled.key_hashes.begin(), stalled.key_hashes.end());
  const auto is_stalled_key = [&](uint64_t hash) { return hashes.contains(hash); };
  for (QueuedTask& queued : queue.tasks()) {
    queued.follows_timeout = queued.follows_timeout || MayStall(queued) ||
                             std::ranges::any_of(queued.key_hashes, is_stalled_key);
  }
}

bool TaskDeadlines::MayStall(const QueuedTask& queued) const {
  return !is_timeout_confined_ || queued.task.ordering != Ordering::kKey ||
         server_.NeedsSuspectBucket(queued.task.plan);
}

}  // namespace pairkv::resp
