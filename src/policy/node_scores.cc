#include "policy/node_scores.h"

#include <fmt/core.h>

#include <algorithm>

#include "absl/container/btree_set.h"

namespace pairkv {
namespace {

constexpr int kMeanSampleCount = 4;
constexpr int kRelativeDelaySampleCount = 64;
constexpr Duration kObservationLifetime = std::chrono::seconds(1);
constexpr Duration kRequestRateDuration = std::chrono::milliseconds(250);
constexpr Duration kClientReportDecayDuration = std::chrono::seconds(2);  // Subtracts 1.
constexpr Duration kPeakDecayDuration = std::chrono::seconds(8);
constexpr double kOverloadRequestFactor = 1.5;  // Of the median node's rate.
// A write crosses the machine of its primary in two round trips.
constexpr int kMachineDelayWeight = 2;
// The machine delay omits the disk, so only a log that grows this much faster excuses it.
constexpr double kMachineBusyLogFactor = 4;
constexpr size_t kMinMachineDelayNodeCount = 3;

double ToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

void NodeScores::AddNode(NodeId node, double excluded_score) {
  nodes_[node] = excluded_score > 0 && allows_exclusion_ ? Node{excluded_score, true} : Node{};
}

void NodeScores::SetDomain(NodeId node, uint64_t domain, bool has_zone) {
  nodes_.at(node).domain = domain;
  nodes_.at(node).has_zone = has_zone;
}

std::string NodeScores::DescribeSlowness(NodeId node) const {
  const Node& state = nodes_.at(node);
  if (!state.IsSlow()) return "";
  if (!state.HasHighScore()) return "it is slow: clients report that it does not answer them";
  if (state.slow_delay_kind == DelayKind::kNone) {
    return fmt::format("it is slow: earlier delays or evictions gave it score {:.1f}", state.score);
  }
  // `median_delay_` is that of the heartbeats, and is not comparable with a machine delay.
  if (state.slow_delay_kind == DelayKind::kPackets) {
    return fmt::format("it is slow: its machine delayed its packets by {:.1f} ms; score {:.1f}",
                       1000 * ToSeconds(state.slow_delay), state.score);
  }
  const Duration delay = std::max(state.slow_delay, state.mean_delay);
  return fmt::format(
      "it is slow: its {} took {:.1f} ms, and the median delay is {:.1f} ms; score {:.1f}",
      state.slow_delay_kind == DelayKind::kLogWrites ? "log writes" : "answers",
      1000 * ToSeconds(delay), 1000 * ToSeconds(median_delay_), state.score);
}

Duration NodeScores::GetThreshold(const Node& state) const {
  const auto zone = large_zones_.find(state.domain);
  return zone == large_zones_.end() ? threshold_ : std::min(threshold_, zone->second.threshold);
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
  const Duration threshold = GetThreshold(state);
  if (delay > std::max(threshold, tuning_.max_counted_delay / 2)) {
    state.stall_end_time = heartbeat.time + kObservationLifetime;
  }
  state.last_delay = delay;
  state.mean_delay +=
      (std::min(delay, tuning_.failure_timeout.max) - state.mean_delay) / kMeanSampleCount;
  const Duration sync_age = heartbeat.other_delay - heartbeat.missed_delay;
  state.mean_sync_age +=
      (std::min(sync_age, tuning_.failure_timeout.max) - state.mean_sync_age) / kMeanSampleCount;
  if (previous.request_count != 0 && heartbeat.request_count >= previous.request_count) {
    const auto request_count =
        static_cast<double>(heartbeat.request_count - previous.request_count);
    state.requests_per_second += (request_count - state.requests_per_second * ToSeconds(elapsed)) /
                                 ToSeconds(std::max(elapsed, kRequestRateDuration));
  }
  const bool is_overloaded =
      state.requests_per_second > std::max(tuning_.busy_requests_per_second,
                                           kOverloadRequestFactor * median_requests_per_second_);
  const double log_growth =
      static_cast<double>(heartbeat.log_position) - static_cast<double>(previous.log_position);
  if (log_growth > 0) state.write_end_time = heartbeat.time + kObservationLifetime;
  state.peak_other_delay =
      std::clamp(heartbeat.other_delay, state.peak_other_delay, tuning_.max_counted_delay);
  const bool is_busy = log_growth > tuning_.busy_log_bytes_per_second * ToSeconds(elapsed);
  const double machine_increment = RecordMachineDelay(state);
  if (!is_scored) return;
  if (machine_increment > 0 && !is_overloaded &&
      log_growth <=
          kMachineBusyLogFactor * tuning_.busy_log_bytes_per_second * ToSeconds(elapsed)) {
    state.slow_delay = state.mean_machine_delay;
    state.slow_delay_kind = DelayKind::kPackets;
    RaiseScore(node, machine_increment);
  }
  if (previous.time < state.client_report_end_time)
    RaiseClientReportScore(state, elapsed, is_busy || is_overloaded);
  if (is_busy) return;

  delay -= std::min(heartbeat.round_trip - state.min_round_trip, heartbeat.copy_queue_delay);
  if (is_overloaded) delay = sync_age;  // Its requests explain the rest.
  // An image counts as growth of the log only after the sync that it delays.
  Duration normal_sync_age = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      static_cast<double>(heartbeat.pending_image_bytes) / tuning_.busy_log_bytes_per_second));
  if (sync_threshold_ > threshold) {
    // Idle nodes have no pending sync however slow their disks are, and so lower `threshold_`.
    normal_sync_age += sync_threshold_ - threshold;
  }
  delay -= std::min({delay, heartbeat.other_delay, normal_sync_age});
  const Duration counted_delay = std::min(delay, tuning_.max_counted_delay);
  state.relative_delay +=
      (counted_delay - median_delay_ - state.relative_delay) / kRelativeDelaySampleCount;
  if (counted_delay <= threshold) return;
  state.slow_delay = state.mean_delay;
  state.slow_delay_kind =
      2 * state.mean_sync_age > state.mean_delay ? DelayKind::kLogWrites : DelayKind::kAnswers;
  RaiseScore(node, ComputeIncrement(delay, threshold, elapsed));
}

double NodeScores::RecordMachineDelay(Node& state) const {
  const Heartbeat& heartbeat = state.last_heartbeat;
  if (!heartbeat.machine_delay) return 0;
  const Time previous_time = std::exchange(state.machine_delay_time, heartbeat.time);
  const Duration duration =
      heartbeat.time - std::max(previous_time, heartbeat.time - tuning_.heartbeat_interval);
  const Duration delay = std::clamp(*heartbeat.machine_delay - heartbeat.copy_queue_delay,
                                    Duration::zero(), tuning_.max_counted_delay);
  // Weighted by time, because a suspect node is pinged more often.
  state.mean_machine_delay += (delay - state.mean_machine_delay) * duration.count() /
                              (kMeanSampleCount * tuning_.heartbeat_interval).count();
  // Both must be high, so neither one stall nor the decay of the mean after it counts for long.
  const Duration counted_delay = std::min(delay, state.mean_machine_delay);
  if (counted_delay <= machine_threshold_) return 0;
  return kMachineDelayWeight * ToSeconds(counted_delay - machine_threshold_) /
         ToSeconds(tuning_.max_counted_delay) * ToSeconds(duration) /
         ToSeconds(tuning_.score_rise_duration);
}

void NodeScores::UpdateMachineThreshold() {
  std::vector<Duration> delays;
  for (const auto& [node, state] : nodes_) {
    if (!state.is_excluded &&
        state.last_heartbeat.time < state.machine_delay_time + kObservationLifetime) {
      delays.push_back(state.mean_machine_delay);
    }
  }
  machine_threshold_ = Duration::max();
  if (delays.size() < kMinMachineDelayNodeCount) return;
  const auto upper_quartile = delays.begin() + (std::ssize(delays) - 1) * 3 / 4;
  std::ranges::nth_element(delays, upper_quartile);
  machine_threshold_ = tuning_.slow_delay.ToDuration(*upper_quartile);
}

double NodeScores::ComputeIncrement(Duration delay, Duration threshold, Duration elapsed) const {
  const Duration counted_delay = std::min(delay, tuning_.max_counted_delay);
  if (counted_delay <= threshold) return 0;
  // A heartbeat is evidence only for the time that it waited. Further heartbeats follow at once.
  const Duration duration = std::min({elapsed, delay, tuning_.heartbeat_interval});
  return ToSeconds(counted_delay - threshold) / ToSeconds(tuning_.max_counted_delay) *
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
  state.client_report_score += ComputeIncrement(tuning_.max_counted_delay, threshold_, elapsed);
  if (state.client_report_score < 1) return;
  state.client_report_score = tuning_.exclusion_score;
  has_changed_ |= !std::exchange(state.is_unreachable_by_clients, true);
}

bool NodeScores::NeedsMoreSamples(NodeId node) const {
  const Node& state = nodes_.at(node);
  return !state.is_excluded && state.score < tuning_.exclusion_score - 0.1 &&
         (std::min(std::max(state.last_delay, state.mean_delay), tuning_.max_counted_delay) >
              GetThreshold(state) ||
          (!state.is_unreachable_by_clients &&
           state.last_heartbeat.time < state.client_report_end_time));
}

void NodeScores::RaiseScore(NodeId node, double increment) {
  Node& state = nodes_.at(node);
  const bool was_slow = state.IsSlow();
  state.score = std::min(state.score + increment, tuning_.exclusion_score);
  has_changed_ |= state.IsSlow() != was_slow;
  if (!allows_exclusion_ || state.is_excluded || state.score < 1) return;
  if (!IsInSlowZone(state) && !ReserveExclusion(state.score)) return;
  state.score = tuning_.exclusion_score;
  state.is_excluded = has_changed_ = true;
}

bool NodeScores::IsInSlowZone(const Node& state) const {
  const auto zone = large_zones_.find(state.domain);
  if (zone == large_zones_.end() || !zone->second.is_dispensable) return false;
  int64_t slow_margin = 0;
  for (const auto& [node, other] : nodes_) {
    if (other.domain == state.domain) slow_margin += other.HasHighScore() ? 1 : -1;
  }
  return slow_margin > 0;
}

bool NodeScores::ReserveExclusion(double score) {
  if (nodes_.size() <= 2) return false;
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

void NodeScores::UpdateZoneThresholds(std::span<const NodeId> nodes,
                                      std::span<const Duration> delays) {
  absl::btree_map<uint64_t, int64_t> zone_sizes;
  for (const auto& [node, state] : nodes_) {
    if (state.has_zone) ++zone_sizes[state.domain];
  }
  large_zones_.clear();
  for (const auto& [zone, size] : zone_sizes) {
    if (size <= GetExclusionLimit()) continue;
    std::vector<Duration> other_delays;
    absl::btree_set<uint64_t> other_domains;
    for (size_t index = 0; index < nodes.size(); ++index) {
      const uint64_t domain = nodes_.at(nodes[index]).domain;
      if (domain == zone) continue;
      other_delays.push_back(delays[index]);
      other_domains.insert(domain);
    }
    if (other_delays.empty()) continue;
    const auto upper_quartile = other_delays.begin() + (std::ssize(other_delays) - 1) * 3 / 4;
    std::ranges::nth_element(other_delays, upper_quartile);
    large_zones_[zone] = {tuning_.slow_zone_delay.ToDuration(*upper_quartile),
                          other_domains.size() >= 2 && 2 * other_delays.size() > nodes_.size()};
  }
}

void NodeScores::UpdateMedianRequestRate() {
  std::vector<double> rates;
  for (const auto& [node, state] : nodes_) {
    if (!state.is_excluded) rates.push_back(state.requests_per_second);
  }
  if (rates.empty()) return;
  const auto median = rates.begin() + (std::ssize(rates) - 1) / 2;
  std::ranges::nth_element(rates, median);
  median_requests_per_second_ = *median;
}

void NodeScores::UpdateScores(Duration elapsed, std::vector<Duration> delays) {
  UpdateMedianRequestRate();
  UpdateMachineThreshold();
  UpdateSyncThreshold(elapsed);
  const double decrement = ToSeconds(elapsed) / ToSeconds(tuning_.score_decay_duration);
  for (auto& [node, state] : nodes_) {
    const bool was_slow = state.IsSlow();
    state.score = std::max(state.score - decrement, 0.0);
    state.is_excluded &= state.score > 0;
    // Lost packets cause reports too, but unlike a cut path they do not cause them without a break.
    const double report_decrement =
        state.is_unreachable_by_clients
            ? decrement
            : ToSeconds(elapsed) / ToSeconds(kClientReportDecayDuration);
    state.client_report_score = std::max(state.client_report_score - report_decrement, 0.0);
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
