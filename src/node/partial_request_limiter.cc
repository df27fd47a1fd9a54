#include "node/partial_request_limiter.h"

#include <vector>

namespace pairkv {
namespace {
constexpr Duration kCheckInterval = std::chrono::milliseconds(2);
constexpr Duration kMaxInputIdleTime = std::chrono::milliseconds(500);
}  // namespace

void PartialRequestLimiter::RecordInput(uint64_t session_id, size_t byte_count) {
  const auto [position, is_new] = entries_by_session_.try_emplace(session_id);
  if (is_new) position->second = entries_.insert(entries_.end(), Entry{session_id});
  Entry& entry = *position->second;
  if (entry.byte_count != byte_count) entry.input_time = runtime_.GetTime();
  byte_count_ += byte_count - std::exchange(entry.byte_count, byte_count);
  if (&entry == &entries_.front() || byte_count_ <= handler_.ComputeInputLimitBytes()) return;
  if (!std::exchange(entry.is_paused, true)) handler_.SetInputPaused(session_id, true);
  check_timer_.Start(kCheckInterval);
}

void PartialRequestLimiter::RemoveSession(uint64_t session_id) {
  const auto position = entries_by_session_.extract(session_id);
  if (!position) return;
  if (position.mapped()->is_paused) handler_.SetInputPaused(session_id, false);
  byte_count_ -= position.mapped()->byte_count;
  entries_.erase(position.mapped());
}

void PartialRequestLimiter::CheckSessions() {
  const size_t limit_bytes = handler_.ComputeInputLimitBytes();
  std::vector<uint64_t> idle_session_ids;
  for (Entry& entry : entries_) {
    if (entry.is_paused && (byte_count_ <= limit_bytes || &entry == &entries_.front())) {
      entry.is_paused = false;
      entry.input_time = runtime_.GetTime();
      handler_.SetInputPaused(entry.session_id, false);
    } else if (entry.is_paused) {
      check_timer_.Start(kCheckInterval);
    } else if (runtime_.GetTime() - entry.input_time > kMaxInputIdleTime) {
      idle_session_ids.push_back(entry.session_id);
    }
  }
  for (const uint64_t session_id : idle_session_ids) {
    if (byte_count_ <= limit_bytes) return;
    runtime_.counters().Increment("stalled_senders_closed");
    handler_.Close(session_id);
  }
}

}  // namespace pairkv
