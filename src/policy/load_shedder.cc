#include "policy/load_shedder.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {

constexpr Duration kSheddingInterval = std::chrono::milliseconds(10);
constexpr double kMinBusyShare = 0.9;
// A burst is over sooner, and a pause counts as one.
constexpr uint32_t kCongestedIntervalCount = 4;
// Fewer requests than this are not what keeps the core busy.
constexpr double kMinCompletionsPerSecond = 2000;
constexpr double kMinRequestsPerConnection = 2;
constexpr Duration kOverloadHoldTime = std::chrono::milliseconds(500);

// A limit that followed each fall of the rate would lower the rate further.
void TrackPeak(double& estimate, double sample) {
  constexpr double kRiseWeight = 0.25;
  constexpr double kFallWeight = 0.03;
  estimate += (sample > estimate ? kRiseWeight : kFallWeight) * (sample - estimate);
}

}  // namespace

bool LoadShedder::ShouldRefuseInput(Time now, Duration total_busy_time, Duration input_delay,
                                    Ticket& last_input) {
  // `total_busy_time` lacks the current iteration, so an interval ends only at the start of one.
  if (std::exchange(total_busy_time_, total_busy_time) != total_busy_time &&
      now - interval_start_time_ >= kSheddingInterval) {
    EndInterval(now);
  }
  if (std::exchange(last_input, ticket_) != ticket_) ++connection_count_;
  if (!is_overloaded_) return false;
  is_admitting_ =
      backlog_ < ComputeBacklogLimit(is_admitting_ ? tuning_.max_backlog : tuning_.min_backlog);
  return !is_admitting_ || input_delay > tuning_.max_input_delay;
}

LoadShedder::Ticket LoadShedder::RecordAdmission() {
  ++backlog_;
  ++backlogs_[ticket_ % backlogs_.size()];
  return ticket_;
}

void LoadShedder::RecordCompletion(Ticket ticket, bool is_late) {
  ++completion_count_;
  if (is_late) ++late_count_;
  RecordWithdrawal(ticket);
}

void LoadShedder::RecordWithdrawal(Ticket ticket) {
  if (ticket_ - ticket >= backlogs_.size()) return;
  --backlog_;
  --backlogs_[ticket % backlogs_.size()];
}

void LoadShedder::EndInterval(Time now) {
  const std::chrono::duration<double> elapsed = now - std::exchange(interval_start_time_, now);
  const Duration busy_time =
      total_busy_time_ - std::exchange(interval_start_busy_time_, total_busy_time_);
  const double rate = completion_count_ / elapsed.count();
  TrackPeak(completions_per_second_, rate);
  TrackPeak(active_connection_count_, connection_count_);
  // A long iteration may only start requests, which says nothing about their latency.
  if (busy_time < kMinBusyShare * elapsed || 2 * late_count_ < completion_count_) {
    congested_interval_count_ = 0;
  } else if (rate >= kMinCompletionsPerSecond &&
             ++congested_interval_count_ >= kCongestedIntervalCount) {
    is_overloaded_ = true;
    refusal_time_ = now;
  }
  if (now - refusal_time_ >= kOverloadHoldTime) is_overloaded_ = false;
  completion_count_ = connection_count_ = late_count_ = 0;
  backlog_ -= std::exchange(backlogs_[++ticket_ % backlogs_.size()], 0);
}

// A refusal costs the same system calls as a reply. With fewer requests of each connection,
// the server would only refuse more often.
double LoadShedder::ComputeBacklogLimit(Duration duration) const {
  const std::chrono::duration<double> seconds = duration;
  return std::max(
      std::max(completions_per_second_, kMinCompletionsPerSecond) * seconds.count(),
      kMinRequestsPerConnection * active_connection_count_ * (seconds / tuning_.min_backlog));
}

}  // namespace pairkv
