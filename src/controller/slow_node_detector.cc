#include "controller/slow_node_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace pairkv {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxDelaySample = 30ms;  // One long pause does not make a window slow.
constexpr int kMinSampleCount = SlowNodeDetector::kHeartbeatsPerWindow / 2;
// A window is slow if its mean delay exceeds the median node's by both of these.
constexpr int kSlowFactor = 2;
constexpr Duration kMinExcessDelay = 2ms;
constexpr int kMinSlowWindowCount = 2;
// Above this median the cluster is overloaded, and fewer nodes would make that worse.
constexpr Duration kMaxMedianDelay = 6ms;
constexpr Duration kBriefEvictionWindow = 5min;
constexpr Duration kMinQuarantineDuration = 2min;
constexpr uint32_t kMaxQuarantineExponent = 4;
constexpr Duration kQuarantineMemory = 1h;
constexpr int64_t kNodesPerQuarantine = 16;  // Bounds the extra load on the other nodes.

double ToFractionalMilliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace

void SlowNodeDetector::RecordHeartbeat(NodeId node, Duration round_trip, Duration sync_age) {
  NodeState& state = nodes_.at(node);
  state.min_round_trip = std::min(state.min_round_trip, round_trip);
  state.delay_sum += std::min(round_trip - state.min_round_trip + sync_age, kMaxDelaySample);
  ++state.sample_count;
}

void SlowNodeDetector::RecordBriefEviction(NodeId node, Time now) {
  NodeState& state = nodes_.at(node);
  const std::optional<Time> previous_time = std::exchange(state.brief_eviction_time, now);
  if (previous_time && now - *previous_time <= kBriefEvictionWindow && !state.is_quarantined) {
    StartQuarantine(node, now, "it stalled twice for long enough to be evicted");
  }
}

bool SlowNodeDetector::Update(Time now, Duration window_duration) {
  bool has_changed = false;
  for (auto& [node, state] : nodes_) {
    if (!state.is_quarantined || now < state.quarantine_end_time) continue;
    spdlog::info("the quarantine of node {} has ended", node);
    state.is_quarantined = false;
    has_changed = true;
  }
  if (!window_start_time_) window_start_time_ = now;
  if (now - *window_start_time_ < window_duration) return has_changed;
  window_start_time_ = now;
  return EndWindow(now) || has_changed;
}

bool SlowNodeDetector::IsQuarantined(NodeId node) const {
  const auto entry = nodes_.find(node);
  return entry != nodes_.end() && entry->second.is_quarantined;
}

bool SlowNodeDetector::EndWindow(Time now) {
  std::vector<std::pair<Duration, NodeId>> delays;
  for (auto& [node, state] : nodes_) {
    if (state.sample_count >= kMinSampleCount && !state.is_quarantined) {
      delays.emplace_back(state.delay_sum / state.sample_count, node);
    } else {
      state.slow_window_count = 0;
    }
    state.delay_sum = {};
    state.sample_count = 0;
  }
  if (delays.empty()) return false;
  std::sort(delays.begin(), delays.end(), std::greater());
  const Duration median = delays[delays.size() / 2].first;
  const Duration threshold = std::max(kSlowFactor * median, median + kMinExcessDelay);
  bool has_changed = false;
  for (const auto& [delay, node] : delays) {
    int& slow_window_count = nodes_.at(node).slow_window_count;
    slow_window_count = median <= kMaxMedianDelay && delay > threshold ? slow_window_count + 1 : 0;
    if (slow_window_count < kMinSlowWindowCount) continue;
    has_changed |= StartQuarantine(
        node, now,
        fmt::format("its heartbeats wait {:.1f} ms, and the median node's {:.1f} ms",
                    ToFractionalMilliseconds(delay), ToFractionalMilliseconds(median)));
  }
  return has_changed;
}

bool SlowNodeDetector::StartQuarantine(NodeId node, Time now, std::string_view reason) {
  const auto quarantined_count = std::count_if(
      nodes_.begin(), nodes_.end(), [](const auto& entry) { return entry.second.is_quarantined; });
  if (quarantined_count >= std::ssize(nodes_) / kNodesPerQuarantine) return false;
  NodeState& state = nodes_.at(node);
  if (now - state.quarantine_end_time > kQuarantineMemory) state.quarantine_count = 0;
  const Duration duration =
      kMinQuarantineDuration * (1U << std::min(state.quarantine_count++, kMaxQuarantineExponent));
  state.quarantine_end_time = now + duration;
  state.is_quarantined = true;
  counters_.Increment("controller_quarantines");
  spdlog::warn("node {} is drained for {} s because {}", node, duration / 1s, reason);
  return true;
}

}  // namespace pairkv
