#include "policy/node_scores.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace pairkv {
namespace {

constexpr int kMeanSampleCount = 4;
constexpr int kRelativeDelaySampleCount = 64;

double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Half of `delays` may be extreme without moving `quartile` 2, and a quarter without moving 3.
Duration ComputeQuartile(std::vector<Duration>& delays, int64_t quartile) {
  const auto element = delays.begin() + (std::ssize(delays) - 1) * quartile / 4;
  std::ranges::nth_element(delays, element);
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
  if (is_scored && heartbeat.peer_round_trip > Duration::zero())
    RecordPeerRoundTrip(node, heartbeat.peer_round_trip);
  const double log_growth =
      static_cast<double>(heartbeat.log_position) - static_cast<double>(previous.log_position);
  if (!is_scored || log_growth > tuning_.busy_log_bytes_per_second * ToSeconds(elapsed)) return;

  const Duration counted_delay = std::min(delay, tuning_.max_counted_delay);
  state.relative_delay +=
      (counted_delay - median_delay_ - state.relative_delay) / kRelativeDelaySampleCount;
  if (counted_delay <= threshold_) return;
  // A heartbeat is evidence only for the time that it waited. Further heartbeats follow at once.
  const Duration duration = std::min({elapsed, delay, tuning_.heartbeat_interval});
  RaiseScore(node, ToSeconds(counted_delay - threshold_) / ToSeconds(tuning_.max_counted_delay) *
                       ToSeconds(duration) / ToSeconds(tuning_.score_rise_duration));
}

void NodeScores::RecordPeerRoundTrip(NodeId node, Duration round_trip) {
  Node& state = nodes_.at(node);
  state.peer_round_trip = round_trip;
  const bool is_slow = round_trip > peer_threshold_;
  state.slow_path_duration =
      std::clamp(state.slow_path_duration + (is_slow ? 1 : -1) * tuning_.heartbeat_interval,
                 Duration::zero(), tuning_.drain_delay);
  if (!is_slow || state.is_excluded || state.slow_path_duration < tuning_.demotion_delay) return;
  int64_t demoted_count = 0;
  bool has_drain = false;
  for (const auto& [other_node, other] : nodes_) {
    demoted_count += other.IsDemoted() ? 1 : 0;
    has_drain |= other.IsDemoted() && other.is_excluded;
  }
  const bool is_new = !state.IsDemoted();
  if (is_new && demoted_count >= GetExclusionLimit()) return;
  state.remaining_demotion = tuning_.score_decay_duration;
  has_changed_ |= is_new;
  if (is_new) spdlog::warn("node {} has a slow data path: {}", node, DescribeSlowness(node));
  // The copies of a drain slow down other nodes, so one drain must not start the next.
  if (state.slow_path_duration == tuning_.drain_delay && !has_drain) {
    state.slow_path_duration = {};
    RaiseScore(node, 1);
  }
}

std::string NodeScores::DescribeSlowness(NodeId node) const {
  if (!nodes_.contains(node) || !GetNode(node).IsSlow()) return "";
  const Node& state = GetNode(node);
  return fmt::format(
      "it is slow: score {:.1f}; its delay is {:.1f} ms, and the median's {:.1f} ms; its peer "
      "round trip is {:.1f} ms",
      state.score, 1e3 * ToSeconds(state.mean_delay), 1e3 * ToSeconds(median_delay_),
      1e3 * ToSeconds(state.peer_round_trip));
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
  if (state.is_excluded || state.score < 1 || !ReserveExclusion(state.score)) return;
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
  std::vector<Duration> round_trips;
  for (auto& [node, state] : nodes_) {
    if (!state.is_excluded && state.peer_round_trip > Duration::zero())
      round_trips.push_back(state.peer_round_trip);
    const bool was_slow = state.IsSlow();
    state.remaining_demotion -= std::min(elapsed, state.remaining_demotion);
    state.score = std::max(state.score - decrement, 0.0);
    state.is_excluded &= state.score > 0;
    has_changed_ |= state.IsSlow() != was_slow;
  }
  if (!round_trips.empty()) {
    const Duration round_trip = ComputeQuartile(round_trips, 3);
    peer_threshold_ = round_trip + tuning_.slow_path_margin.ToDuration(round_trip);
  }
  if (delays.empty()) return;
  median_delay_ = ComputeQuartile(delays, 2);
  threshold_ = tuning_.slow_delay.ToDuration(ComputeQuartile(delays, 3));
}

}  // namespace pairkv
