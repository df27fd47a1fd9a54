#include "controller/slow_node_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "controller/placement.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

// One long pause does not make a node slow, so a delay only exceeds this if the previous one did.
constexpr Duration kMaxSingleDelay = 35ms;
constexpr Duration kMaxRepeatedDelay = 100ms;
// A versioned trade makes up to three round trips to one node, so this makes about half late.
constexpr Duration kSevereDelay = 30ms;
constexpr int kAveragedSampleCount = 8;
constexpr int kRelativeDelaySampleCount = 32;
// The threshold is this much above the median delay. That median includes the controller's own
// queue, which is several milliseconds while it sends map changes to hundreds of nodes.
constexpr Duration kThresholdMargin = 4500us;
constexpr Duration kUrgentMargin = 2 * kThresholdMargin;  // Above the threshold.
// About 3 heartbeats of a very slow node, or 100 of one that is 2 ms above the threshold.
constexpr Duration kMaxExcessDelay = 200ms;
constexpr Duration kSuspectExcessDelay = 15ms;
// The penalty counts a delay once for each such interval since the previous heartbeat.
constexpr Duration kPenaltyInterval = 50ms;
constexpr int64_t kMaxPenaltyWeight = 5;
constexpr int kReplacementPenaltyFactor = 2;
// Above either delay many nodes are slow at once, and fewer nodes would make that worse.
constexpr Duration kMaxMedianDelay = 12ms;
constexpr int64_t kUpperPercentile = 80;
constexpr Duration kMaxUpperDelay = 18ms;
constexpr Duration kMaxOverloadHoldDuration = 300ms;  // Until every node has had another heartbeat.
// A node whose log grows faster has a bulk load, a copy or a hot key, which would delay any node.
constexpr uint64_t kBusyLogBytesPerMicrosecond = 8;
constexpr Duration kBriefEvictionWindow = 5min;
constexpr Duration kStallQuarantineDuration = 2min;
constexpr Duration kSlowQuarantineDuration = 10min;
constexpr uint32_t kMaxQuarantineExponent = 3;
constexpr Duration kQuarantineMemory = 1h;
// Bounds the extra load on the other nodes. The first group of this size allows no quarantine.
constexpr int64_t kNodesPerQuarantine = 8;
constexpr int64_t kNodesPerUrgentQuarantine = 25;  // A reserve that mild cases cannot fill.

double ToFractionalMilliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace

void SlowNodeDetector::AddNode(NodeId node) { nodes_[node] = NodeState(); }

void SlowNodeDetector::ResumeQuarantine(NodeId node, Time now) {
  nodes_.at(node).penalty.Add(kMaxExcessDelay, now);
  StartQuarantine(node, now, kSlowQuarantineDuration, "the previous controller found it slow");
}

void SlowNodeDetector::RecordHeartbeat(NodeId node, const Heartbeat& heartbeat) {
  NodeState& state = nodes_.at(node);
  const Heartbeat previous = std::exchange(state.last_heartbeat, heartbeat);
  state.min_round_trip = std::min(state.min_round_trip, heartbeat.round_trip);
  const Duration previous_delay = std::exchange(
      state.unlimited_delay, heartbeat.round_trip - state.min_round_trip + heartbeat.sync_age);
  const Duration delay = std::min(state.unlimited_delay,
                                  std::clamp(previous_delay, kMaxSingleDelay, kMaxRepeatedDelay));
  state.has_severe_delay = std::min(delay, previous_delay) >= kSevereDelay;
  state.mean_delay += (delay - state.mean_delay) / kAveragedSampleCount;
  state.last_delay = delay;
  if (!threshold_) return;
  const Duration elapsed = heartbeat.time - previous.time;
  const auto elapsed_us = static_cast<uint64_t>(elapsed.count());
  const bool is_busy =
      heartbeat.log_position > previous.log_position + kBusyLogBytesPerMicrosecond * elapsed_us;
  if (is_busy && delay > *threshold_) return;
  if (!is_busy) {
    state.relative_delay +=
        (delay - median_delay_ - state.relative_delay) / kRelativeDelaySampleCount;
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
      ReserveQuarantine(node, now, /*is_urgent=*/true)) {
    StartQuarantine(node, now, kStallQuarantineDuration, "it was evicted twice for a short stall");
  }
}

void SlowNodeDetector::RecordOverload(Time now) {
  if (std::exchange(threshold_, std::nullopt)) overload_start_time_ = now;
  // A failover's copies are a brief overload, after which a slow node should be found at once.
  resume_time_ = now + std::min((now - overload_start_time_) / 2, kMaxOverloadHoldDuration);
}

bool SlowNodeDetector::Update(Time now) {
  UpdateThreshold(now);
  if (!threshold_) return false;
  bool has_changed = QuarantineSlowestNode(now);
  for (auto& [node, state] : nodes_) {
    if (!state.is_quarantined) continue;
    if (now >= state.quarantine_end_time && state.mean_delay <= *threshold_) {
      EndQuarantine(node, now);
      has_changed = true;
    } else if (state.has_severe_delay && !std::exchange(state.needs_evacuation, true)) {
      spdlog::info("node {} is so slow that its buckets fail over", node);
      has_changed = true;
    }
  }
  return has_changed;
}

void SlowNodeDetector::UpdateThreshold(Time now) {
  // The latest samples follow an overload or the controller's queue sooner than the averages do.
  median_delay_ = std::max(ComputePercentile(&NodeState::mean_delay, 50),
                           ComputePercentile(&NodeState::last_delay, 50));
  const Duration upper_delay = ComputePercentile(&NodeState::last_delay, kUpperPercentile);
  if (median_delay_ > kMaxMedianDelay || upper_delay > kMaxUpperDelay) RecordOverload(now);
  if (now > resume_time_) threshold_ = std::max(median_delay_ + kThresholdMargin, upper_delay);
}

bool SlowNodeDetector::QuarantineSlowestNode(Time now) {
  BestNode<std::pair<bool, Duration>> slowest;
  const auto is_mild = [this](const NodeState& state) {
    return state.mean_delay < *threshold_ + kUrgentMargin;
  };
  for (const auto& [node, state] : nodes_) {
    const bool is_on_probation =
        state.quarantine_count > 0 && now - state.quarantine_end_time <= kQuarantineMemory;
    if (state.excess_delay >= (is_on_probation ? kMaxExcessDelay / 2 : kMaxExcessDelay)) {
      slowest.Offer(node, {is_mild(state), -state.penalty.Get(now)});
    }
  }
  if (!slowest.node()) return false;
  const NodeState& state = nodes_.at(*slowest.node());
  if (!ReserveQuarantine(*slowest.node(), now, !is_mild(state))) return false;
  StartQuarantine(*slowest.node(), now, kSlowQuarantineDuration,
                  fmt::format("its heartbeats wait {:.1f} ms, and the median node's {:.1f} ms",
                              ToFractionalMilliseconds(state.mean_delay),
                              ToFractionalMilliseconds(median_delay_)));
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
  const NodeState& state = nodes_.at(node);
  // At its limit, a node that found no room is watched as long as its delays rise.
  return threshold_ && state.excess_delay >= kSuspectExcessDelay &&
         (state.excess_delay < kMaxExcessDelay || state.last_delay >= *threshold_ + kUrgentMargin);
}

Duration SlowNodeDetector::ComputePercentile(Duration NodeState::*delay, int64_t percent) const {
  std::vector<Duration> delays;
  for (const auto& [node, state] : nodes_) {
    if (!state.is_quarantined) delays.push_back(state.*delay);
  }
  if (delays.empty()) return {};
  const auto percentile = delays.begin() + std::ssize(delays) * percent / 100;
  std::nth_element(delays.begin(), percentile, delays.end());
  return *percentile;
}

bool SlowNodeDetector::ReserveQuarantine(NodeId node, Time now, bool is_urgent) {
  int64_t free_count = std::ssize(nodes_) / kNodesPerQuarantine - 1;
  if (is_urgent) free_count += std::ssize(nodes_) / kNodesPerUrgentQuarantine;
  BestNode<std::pair<uint32_t, Duration>> mildest;  // A node that has relapsed would do so again.
  for (const auto& [other, state] : nodes_) {
    if (!state.is_quarantined) continue;
    --free_count;
    mildest.Offer(other, {state.quarantine_count, state.penalty.Get(now)});
  }
  if (free_count > 0) return true;
  if (!is_urgent || !mildest.node() ||
      nodes_.at(node).penalty.Get(now) <=
          kReplacementPenaltyFactor * nodes_.at(*mildest.node()).penalty.Get(now)) {
    return false;
  }
  EndQuarantine(*mildest.node(), now);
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
  state.is_quarantined = state.needs_evacuation = false;
  state.quarantine_end_time = now;
  spdlog::info("the quarantine of node {} has ended", node);
}

}  // namespace pairkv
