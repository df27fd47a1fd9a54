#include "node/session_buffers.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "policy/memory_budget.h"

namespace pairkv {
namespace {

// No event reports that a client has received bytes.
constexpr Duration kMinCheckInterval = std::chrono::milliseconds(2);
constexpr Duration kCheckIntervalPerSession = std::chrono::microseconds(10);
constexpr Duration kStalledSessionTimeout = std::chrono::milliseconds(500);
// A buffer grows by doubling, and the allocator reuses a large block only for a similar one.
constexpr size_t kAllocationFactor = 2;

}  // namespace

void SessionBuffers::TrackSession(uint64_t session_id) {
  Entry& entry = entries_[session_id];
  UpdateEntry(session_id, entry);
  ScheduleCheck();
  if (entry.usage.input_bytes > 0 && entry.input_sequence != oldest_input_sequence_ &&
      input_.ExceedsShare() && !std::exchange(entry.is_paused, true)) {
    handler_.SetInputPaused(session_id, true);
  }
}

void SessionBuffers::UpdateEntry(uint64_t session_id, Entry& entry) {
  const Usage usage = handler_.GetUsage(session_id);
  const Usage old_usage = std::exchange(entry.usage, usage);
  if (usage.input_bytes != old_usage.input_bytes) entry.input_time = runtime_.GetTime();
  if (old_usage.input_bytes == 0) entry.input_sequence = ++last_input_sequence_;
  if (usage.sent_bytes != old_usage.sent_bytes || old_usage.output_bytes == 0) {
    entry.output_time = runtime_.GetTime();
  }
  input_.RemoveBytes(kAllocationFactor * old_usage.input_bytes);
  input_.AddBytes(kAllocationFactor * usage.input_bytes);
  output_.RemoveBytes(old_usage.output_bytes);
  output_.AddBytes(usage.output_bytes);
  if (usage.input_bytes == 0 && std::exchange(entry.is_paused, false)) {
    handler_.SetInputPaused(session_id, false);
  }
}

void SessionBuffers::MakeRoomForReply(uint64_t session_id, size_t reply_bytes) {
  // One largest reply may always be unsent beside the new one.
  const auto exceeds_share = [&] {
    return output_bytes() > GetMaxResultBytes(output_.pool()) &&
           kAllocationFactor * (output_bytes() + reply_bytes) + reply_bytes >
               output_.pool().GetFreeBytes();
  };
  if (!exceeds_share()) return;
  std::vector<std::pair<Time, uint64_t>> candidates;
  for (auto& [id, entry] : entries_) {
    UpdateEntry(id, entry);
    if (id != session_id && entry.usage.output_bytes > kSmallMessageBytes) {
      candidates.emplace_back(entry.output_time, id);
    }
  }
  std::ranges::sort(candidates);
  for (const auto& [output_time, id] : candidates) {
    if (!exceeds_share()) return;
    runtime_.counters().Increment("backlogged_clients_closed");
    handler_.Close(id);
  }
}

void SessionBuffers::RecordShortage() {
  shortage_end_time_ = runtime_.GetTime() + 2 * kStalledSessionTimeout;
}

void SessionBuffers::RemoveSession(uint64_t session_id) {
  const auto entry = entries_.extract(session_id);
  if (!entry) return;
  input_.RemoveBytes(kAllocationFactor * entry.mapped().usage.input_bytes);
  output_.RemoveBytes(entry.mapped().usage.output_bytes);
}

void SessionBuffers::CheckSessions() {
  oldest_input_sequence_ = UINT64_MAX;
  for (auto& [id, entry] : entries_) {
    UpdateEntry(id, entry);
    if (entry.usage.input_bytes == 0) continue;
    oldest_input_sequence_ = std::min(oldest_input_sequence_, entry.input_sequence);
  }
  const Time now = runtime_.GetTime();
  const bool has_shortage = now < shortage_end_time_;
  for (auto next = entries_.begin(); next != entries_.end();) {
    const uint64_t id = next->first;
    Entry& entry = next++->second;
    if (entry.is_paused &&
        (!input_.ExceedsShare() || entry.input_sequence == oldest_input_sequence_)) {
      entry.is_paused = false;
      entry.input_time = now;
      handler_.SetInputPaused(id, false);
    }
    if (entry.usage.input_bytes == 0 && entry.usage.output_bytes == 0) {
      entries_.erase(id);
    } else if (entry.usage.input_bytes > 0 && !entry.is_paused &&
               (has_shortage || input_.ExceedsShare()) &&
               now - entry.input_time > kStalledSessionTimeout) {
      runtime_.counters().Increment("stalled_senders_closed");
      handler_.Close(id);
    } else if (entry.usage.output_bytes > 0 && has_shortage &&
               now - entry.output_time > kStalledSessionTimeout) {
      runtime_.counters().Increment("backlogged_clients_closed");
      handler_.Close(id);
    }
  }
  if (!entries_.empty()) ScheduleCheck();
}

void SessionBuffers::ScheduleCheck() {
  check_timer_.Start(kMinCheckInterval +
                     kCheckIntervalPerSession * static_cast<int64_t>(entries_.size()));
}

}  // namespace pairkv
