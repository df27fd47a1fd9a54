#include "policy/node_scores.h"

#include <algorithm>

namespace pairkv {
namespace {

constexpr int kMeanSampleCount = 4;
constexpr int kRelativeDelaySampleCount = 64;

double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Half of `delays` may be extreme without moving the median, and a quarter for the upper quartile.
Duration ComputeQuartile(std::vector<Duration>& delays, int64_t quartile) {
  const auto element = delays.begin() + (std::ssize(delays) - 1) * quartile / 4;
  std::nth_element(delays.begin(), element, delays.end());
  return *element;
}

}  // namespace

void NodeScores::AddNode(NodeId node, double excluded_score) {
  nodes_[node] = excluded_score > 0 && allows_exclusion_ ? Node{excluded_score, true} : Node{};
}

void NodeScores::RecordClientReport(NodeId node, Time now) {
  nodes_.at(node).client_report_end_time = now + tuning_.heartbeat_interval;
}

void NodeScores::RecordHeartbeat(NodeId node, const Heartbeat& heartbeat, bool is_scored) {
  Node& state = nodes_.at(node);
  const Heartbeat previous = std::exchange(state.last_heartbeat, heartbeat);
  const Duration elapsed = heartbeat.time - previous.time;
  state.min_round_trip = std::min(state.min_round_trip, heartbeat.round_trip);
  Duration delay = heartbeat.round_trip - state.min_round_trip + heartbeat.other_delay;
  if (previous.time < state.client_report_end_time) {
    delay = std::max(delay, tuning_.max_counted_delay);
  }
  state.last_delay = delay;
  state.mean_delay +=
      (std::min(delay, tuning_.failure_timeout.max) - state.mean_delay) / kMeanSampleCount;
  UpdateAckDelay(state, heartbeat.time);
  const double log_rate =
      (static_cast<double>(heartbeat.log_position) - static_cast<double>(previous.log_position)) /
      ToSeconds(std::max(elapsed, Duration(1)));
  state.mean_log_bytes_per_second += (log_rate - state.mean_log_bytes_per_second) *
                                     std::min(1.0 * elapsed / tuning_.warm_up_duration, 1.0);
  if (!is_scored ||
      std::max(log_rate, state.mean_log_bytes_per_second) > tuning_.busy_log_bytes_per_second) {
    return;
  }

  const Duration counted_delay = std::min(delay, tuning_.max_counted_delay);
  state.relative_delay +=
      (counted_delay - median_delay_ - state.relative_delay) / kRelativeDelaySampleCount;
  const auto compute_increment = [this](Duration excess_delay, Duration duration) {
    return std::clamp(1.0 * excess_delay / tuning_.max_counted_delay, 0.0, 1.0) *
           (1.0 * duration / tuning_.score_rise_duration);
  };
  // A heartbeat is evidence only for the time that it waited. Further heartbeats follow at once.
  const Duration duration = std::min(elapsed, tuning_.heartbeat_interval);
  const double increment =
      std::max(compute_increment(counted_delay - threshold_, std::min(duration, delay)),
               compute_increment(state.ack_delay - ack_threshold_, duration));
  if (increment > 0) RaiseScore(node, increment);
}

// One slow partner, or one link with slow requests, does not move the lower median of two reports.
void NodeScores::UpdateAckDelay(Node& state, Time now) const {
  absl::erase_if(state.ack_reports, [&](const auto& report) {
    return now - report.second.first > 2 * tuning_.heartbeat_interval;
  });
  std::vector<Duration> delays;
  delays.reserve(state.ack_reports.size());
  for (const auto& [reporter, report] : state.ack_reports) delays.push_back(report.second);
  state.ack_delay = delays.size() < 2 ? Duration::zero() : ComputeQuartile(delays, 2);
}

void NodeScores::RecordReturn(NodeId node, Duration stall_duration) {
  RaiseScore(node, tuning_.eviction_score *
                       std::min(1.0 * stall_duration / tuning_.score_rise_duration, 1.0));
}

bool NodeScores::NeedsMoreSamples(NodeId node) const {
  const Node& state = nodes_.at(node);
  return !state.is_excluded && state.score < tuning_.exclusion_score - 0.1 &&
         (std::min(std::max(state.last_delay, state.mean_delay), tuning_.max_counted_delay) >
              threshold_ ||
          state.last_heartbeat.time < state.client_report_end_time);
}

void NodeScores::RaiseScore(NodeId node, double increment) {
  Node& state = nodes_.at(node);
  const bool was_slow = state.IsSlow();
  state.score = std::min(state.score + increment, tuning_.exclusion_score);
  has_changed_ |= state.IsSlow() != was_slow;
  if (state.is_excluded || !state.IsSlow() || !ReserveExclusion(state.score)) return;
  state.score = tuning_.exclusion_score;
  state.is_excluded = has_changed_ = true;
}

bool NodeScores::ReserveExclusion(double score) {
  if (!allows_exclusion_ || nodes_.size() <= 2) return false;
  int64_t free_count = GetExclusionLimit();
  Node* lowest = nullptr;
  for (auto& [node, state] : nodes_) {
    if (!state.is_excluded) continue;
    --free_count;
    if (lowest == nullptr || state.score < lowest->score) lowest = &state;
  }
  if (free_count > 0) return true;
  if (lowest == nullptr || lowest->score + 1 > score) return false;
  lowest->score = 0;
  lowest->is_excluded = false;
  return true;
}

void NodeScores::UpdateScores(Duration elapsed, std::vector<Duration> delays) {
  const double decrement = ToSeconds(elapsed) / ToSeconds(tuning_.score_decay_duration);
  for (auto& [node, state] : nodes_) {
    const bool was_slow = state.IsSlow();
    state.score = std::max(state.score - decrement, 0.0);
    state.is_excluded &= state.score > 0;
    has_changed_ |= state.IsSlow() != was_slow;
  }
  if (delays.empty()) return;
  median_delay_ = ComputeQuartile(delays, 2);
  threshold_ = tuning_.slow_delay.ToDuration(ComputeQuartile(delays, 3));
  delays.clear();
  for (const auto& [node, state] : nodes_) {
    if (!state.is_excluded && state.ack_delay > Duration::zero()) delays.push_back(state.ack_delay);
  }
  ack_threshold_ = Duration::max();
  if (delays.empty()) return;
  const Duration usual_delay = ComputeQuartile(delays, 3);
  ack_threshold_ = usual_delay + tuning_.slow_ack_margin.ToDuration(usual_delay);
}

}  // namespace pairkv
