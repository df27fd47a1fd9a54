#include "policy/node_scores.h"

#include <algorithm>

namespace pairkv {
namespace {

constexpr int kMeanSampleCount = 4;
constexpr int kRelativeDelaySampleCount = 64;
constexpr Duration kObservationLifetime = std::chrono::seconds(1);
constexpr Duration kPeakDecayDuration = std::chrono::seconds(8);

double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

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
  if (delay > std::max(threshold_, tuning_.max_counted_delay / 2)) {
    state.stall_end_time = heartbeat.time + kObservationLifetime;
  }
  state.last_delay = delay;
  state.mean_delay +=
      (std::min(delay, tuning_.failure_timeout.max) - state.mean_delay) / kMeanSampleCount;
  const double log_growth =
      static_cast<double>(heartbeat.log_position) - static_cast<double>(previous.log_position);
  if (log_growth > 0) state.write_end_time = heartbeat.time + kObservationLifetime;
  state.peak_other_delay =
      std::clamp(heartbeat.other_delay, state.peak_other_delay, tuning_.max_counted_delay);
  const bool is_busy = log_growth > tuning_.busy_log_bytes_per_second * ToSeconds(elapsed);
  if (!is_scored) return;
  if (previous.time < state.client_report_end_time) RaiseClientReportScore(state, elapsed, is_busy);
  if (is_busy) return;

  delay -= std::min(heartbeat.round_trip - state.min_round_trip, heartbeat.copy_queue_delay);
  // An image counts as growth of the log only after the sync that it delays.
  Duration normal_sync_age = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      static_cast<double>(heartbeat.pending_image_bytes) / tuning_.busy_log_bytes_per_second));
  if (sync_threshold_ > threshold_) {
    // Idle nodes have no pending sync however slow their disks are, and so lower `threshold_`.
    normal_sync_age += sync_threshold_ - threshold_;
  }
  delay -= std::min(heartbeat.other_delay, normal_sync_age);
  const Duration counted_delay = std::min(delay, tuning_.max_counted_delay);
  state.relative_delay +=
      (counted_delay - median_delay_ - state.relative_delay) / kRelativeDelaySampleCount;
  if (counted_delay > threshold_) RaiseScore(node, ComputeIncrement(delay, elapsed));
}

double NodeScores::ComputeIncrement(Duration delay, Duration elapsed) const {
  const Duration counted_delay = std::min(delay, tuning_.max_counted_delay);
  if (counted_delay <= threshold_) return 0;
  // A heartbeat is evidence only for the time that it waited. Further heartbeats follow at once.
  const Duration duration = std::min({elapsed, delay, tuning_.heartbeat_interval});
  return ToSeconds(counted_delay - threshold_) / ToSeconds(tuning_.max_counted_delay) *
         ToSeconds(duration) / ToSeconds(tuning_.score_rise_duration);
}

void NodeScores::RaiseClientReportScore(Node& state, Duration elapsed, bool is_busy) {
  // A bulk load or an overload explains the reports of a node that stalls.
  const auto is_unreachable = [](const auto& entry) {
    return entry.second.is_unreachable_by_clients;
  };
  if (state.last_heartbeat.time < state.stall_end_time &&
      (is_busy ||
       std::count_if(nodes_.begin(), nodes_.end(), is_unreachable) >= GetExclusionLimit())) {
    return;
  }
  state.client_report_score += ComputeIncrement(tuning_.max_counted_delay, elapsed);
  if (state.client_report_score < 1) return;
  state.client_report_score = tuning_.exclusion_score;
  has_changed_ |= !std::exchange(state.is_unreachable_by_clients, true);
}

bool NodeScores::NeedsMoreSamples(NodeId node) const {
  const Node& state = nodes_.at(node);
  return !state.is_excluded && state.score < tuning_.exclusion_score - 0.1 &&
         (std::min(std::max(state.last_delay, state.mean_delay), tuning_.max_counted_delay) >
              threshold_ ||
          (!state.is_unreachable_by_clients &&
           state.last_heartbeat.time < state.client_report_end_time));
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

void NodeScores::UpdateSyncThreshold(Duration elapsed) {
  std::vector<Duration> peaks;
  for (auto& [node, state] : nodes_) {
    state.peak_other_delay -= state.peak_other_delay *
                              std::min(elapsed, kPeakDecayDuration).count() /
                              kPeakDecayDuration.count();
    if (state.last_heartbeat.time < state.write_end_time) peaks.push_back(state.peak_other_delay);
  }
  sync_threshold_ = {};
  // Every write has two nodes, so the lower median is never that of a single slow disk.
  if (peaks.size() < 2) return;
  const auto median = peaks.begin() + (std::ssize(peaks) - 1) / 2;
  std::nth_element(peaks.begin(), median, peaks.end());
  // The mean age of a pending sync is half of its peak.
  sync_threshold_ = tuning_.slow_delay.ToDuration(*median / 2);
}

void NodeScores::UpdateScores(Duration elapsed, std::vector<Duration> delays) {
  UpdateSyncThreshold(elapsed);
  const double decrement = ToSeconds(elapsed) / ToSeconds(tuning_.score_decay_duration);
  for (auto& [node, state] : nodes_) {
    const bool was_slow = state.IsSlow();
    state.score = std::max(state.score - decrement, 0.0);
    state.is_excluded &= state.score > 0;
    state.client_report_score = std::max(state.client_report_score - decrement, 0.0);
    state.is_unreachable_by_clients &= state.client_report_score > 0;
    has_changed_ |= state.IsSlow() != was_slow;
  }
  if (delays.empty()) return;
  // Half of the nodes may fail, and a quarter may be slow, without moving these two.
  const auto median = delays.begin() + (std::ssize(delays) - 1) / 2;
  const auto upper_quartile = delays.begin() + (std::ssize(delays) - 1) * 3 / 4;
  std::nth_element(delays.begin(), upper_quartile, delays.end());
  std::nth_element(delays.begin(), median, upper_quartile);
  median_delay_ = *median;
  threshold_ = tuning_.slow_delay.ToDuration(*upper_quartile);
}

}  // namespace pairkv
