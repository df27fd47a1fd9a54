#include "controller/slow_node_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace pairkv {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxDelaySample = 35ms;  // One long pause does not make a node slow.
constexpr int kAveragedSampleCount = 8;
constexpr int kRelativeDelaySampleCount = 32;
// The threshold is this much above the median delay. That median includes the controller's own
// queue, which is several milliseconds while it sends map changes to hundreds of nodes.
constexpr Duration kThresholdMargin = 4500us;
// About 10 heartbeats of a very slow node, or 100 of one that is 2 ms above the threshold.
constexpr Duration kMaxExcessDelay = 200ms;
constexpr Duration kSuspectExcessDelay = 15ms;
// The penalty counts a delay once for each such interval since the previous heartbeat.
constexpr Duration kPenaltyInterval = 50ms;
constexpr int64_t kMaxPenaltyWeight = 5;
constexpr int kReplacementPenaltyFactor = 2;
// Above this median the cluster is overloaded, and fewer nodes would make that worse.
constexpr Duration kMaxMedianDelay = 12ms;
// A node whose log grows faster has a bulk load, a copy or a hot key, which would delay any node.
constexpr uint64_t kBusyLogBytesPerMicrosecond = 8;
constexpr Duration kBriefEvictionWindow = 5min;
constexpr Duration kStallQuarantineDuration = 2min;
constexpr Duration kSlowQuarantineDuration = 10min;
constexpr uint32_t kMaxQuarantineExponent = 3;
constexpr Duration kQuarantineMemory = 1h;
// Bounds the extra load on the other nodes. The first group of this size allows no quarantine.
constexpr int64_t kNodesPerQuarantine = 8;

double ToFractionalMilliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace

void SlowNodeDetector::AddNode(NodeId node) { nodes_[node] = NodeState(); }

void SlowNodeDetector::RecordHeartbeat(NodeId node, const Heartbeat& heartbeat) {
  NodeState& state = nodes_.at(node);
  const Heartbeat previous = std::exchange(state.last_heartbeat, heartbeat);
  state.min_round_trip = std::min(state.min_round_trip, heartbeat.round_trip);
  const Duration delay =
      std::min(heartbeat.round_trip - state.min_round_trip + heartbeat.sync_age, kMaxDelaySample);
  state.mean_delay += (delay - state.mean_delay) / kAveragedSampleCount;
  state.last_delay = delay;
  if (!threshold_) return;
  const Duration elapsed = heartbeat.time - previous.time;
  const auto elapsed_us = static_cast<uint64_t>(elapsed.count());
  const bool is_busy =
      heartbeat.log_position > previous.log_position + kBusyLogBytesPerMicrosecond * elapsed_us;
  if (is_busy && delay > *threshold_) return;
  const Duration median = *threshold_ - kThresholdMargin;
  if (!is_busy) {
    state.relative_delay += (delay - median - state.relative_delay) / kRelativeDelaySampleCount;
  }
  if (delay > *threshold_ && (state.is_quarantined || state.excess_delay >= kSuspectExcessDelay)) {
    const int64_t weight = std::clamp<int64_t>(elapsed / kPenaltyInterval, 1, kMaxPenaltyWeight);
    state.penalty.Add((delay - *threshold_) * weight, heartbeat.time);
  }
  if (state.is_quarantined) return;
  state.excess_delay =
      std::clamp(state.excess_delay + delay - *threshold_, Duration::zero(), kMaxExcessDelay);
}

void SlowNodeDetector::RecordBriefEviction(NodeId node, Time now) {
  NodeState& state = nodes_.at(node);
  state.penalty.Add(kMaxExcessDelay, now);
  const std::optional<Time> previous_time = std::exchange(state.brief_eviction_time, now);
  if (previous_time && now - *previous_time <= kBriefEvictionWindow && !state.is_quarantined &&
      ReserveQuarantine(node, now)) {
    StartQuarantine(node, now, kStallQuarantineDuration, "it was evicted twice for a short stall");
  }
}

bool SlowNodeDetector::Update(Time now) {
  bool has_changed = false;
  std::optional<NodeId> slowest;
  for (const auto& [node, state] : nodes_) {
    if (state.is_quarantined && now >= state.quarantine_end_time) {
      EndQuarantine(node, now);
      has_changed = true;
    } else if (state.excess_delay == kMaxExcessDelay &&
               (!slowest || state.penalty.Get(now) > nodes_.at(*slowest).penalty.Get(now))) {
      slowest = node;
    }
  }
  // The latest samples follow an overload or the controller's queue sooner than the averages do.
  const Duration median =
      std::max(ComputeMedian(&NodeState::mean_delay), ComputeMedian(&NodeState::last_delay));
  threshold_.reset();
  if (median > kMaxMedianDelay) return has_changed;
  threshold_ = median + kThresholdMargin;
  if (!slowest || !ReserveQuarantine(*slowest, now)) return has_changed;
  const Duration delay = nodes_.at(*slowest).mean_delay;
  StartQuarantine(*slowest, now, kSlowQuarantineDuration,
                  fmt::format("its heartbeats wait {:.1f} ms, and the median node's {:.1f} ms",
                              ToFractionalMilliseconds(delay), ToFractionalMilliseconds(median)));
  return true;
}

bool SlowNodeDetector::IsQuarantined(NodeId node) const {
  const auto entry = nodes_.find(node);
  return entry != nodes_.end() && entry->second.is_quarantined;
}

Duration SlowNodeDetector::GetRelativeDelay(NodeId node) const {
  const auto entry = nodes_.find(node);
  return entry != nodes_.end() ? entry->second.relative_delay : Duration::zero();
}

bool SlowNodeDetector::IsSlow(NodeId node) const {
  const NodeState& state = nodes_.at(node);
  return !threshold_ || state.excess_delay >= kSuspectExcessDelay || state.mean_delay > *threshold_;
}

bool SlowNodeDetector::NeedsMoreSamples(NodeId node) const {
  const Duration excess_delay = nodes_.at(node).excess_delay;
  return threshold_ && excess_delay >= kSuspectExcessDelay && excess_delay < kMaxExcessDelay;
}

Duration SlowNodeDetector::ComputeMedian(Duration NodeState::*delay) const {
  std::vector<Duration> delays;
  for (const auto& [node, state] : nodes_) {
    if (!state.is_quarantined) delays.push_back(state.*delay);
  }
  if (delays.empty()) return {};
  const auto median = delays.begin() + std::ssize(delays) / 2;
  std::nth_element(delays.begin(), median, delays.end());
  return *median;
}

bool SlowNodeDetector::ReserveQuarantine(NodeId node, Time now) {
  std::vector<std::pair<Duration, NodeId>> penalties;
  for (const auto& [other, state] : nodes_) {
    if (state.is_quarantined) penalties.emplace_back(state.penalty.Get(now), other);
  }
  if (std::ssize(penalties) < std::ssize(nodes_) / kNodesPerQuarantine - 1) return true;
  const auto lowest = std::min_element(penalties.begin(), penalties.end());
  if (lowest == penalties.end() ||
      nodes_.at(node).penalty.Get(now) <= kReplacementPenaltyFactor * lowest->first) {
    return false;
  }
  EndQuarantine(lowest->second, now);
  return true;
}

void SlowNodeDetector::StartQuarantine(NodeId node, Time now, Duration min_duration,
                                       std::string_view reason) {
  NodeState& state = nodes_.at(node);
  if (now - state.quarantine_end_time > kQuarantineMemory) state.quarantine_count = 0;
  const Duration duration =
      min_duration * (1U << std::min(state.quarantine_count++, kMaxQuarantineExponent));
  state.is_quarantined = true;
  state.quarantine_end_time = now + duration;
  state.excess_delay = {};
  counters_.Increment("controller_quarantines");
  spdlog::warn("node {} is drained for {} s because {}", node, duration / 1s, reason);
}

void SlowNodeDetector::EndQuarantine(NodeId node, Time now) {
  NodeState& state = nodes_.at(node);
  state.is_quarantined = false;
  state.quarantine_end_time = now;
  spdlog::info("the quarantine of node {} has ended", node);
}

}  // namespace pairkv
