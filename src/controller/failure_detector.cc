#include "controller/failure_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickInterval = 50ms;
constexpr Duration kEvaluationInterval = 10ms;  // While any node is under suspicion.
constexpr Duration kOwnPauseThreshold = 250ms;
constexpr Duration kMinHeartbeatInterval = 250ms;
constexpr Duration kHeartbeatIntervalPerNode = 1ms;  // At most 1,000 heartbeats per second.
constexpr Duration kHeartbeatTimeout = 2500ms;       // In addition to the probe timeout.
constexpr Duration kPortProbeInterval = 1s;
constexpr Duration kNoticeableStall = 100ms;
constexpr Duration kDiskStallTimeout = 1s;
constexpr Duration kMinDownDuration = 200ms;
constexpr Duration kStableDelay = 500ms;  // Doubles with each eviction that soon follows a return.
constexpr Duration kFlapWindow = 10s;
constexpr uint32_t kMaxFlapExponent = 3;
// A node that answers this soon after its eviction is slow rather than down.
constexpr Duration kMaxBriefEviction = 1s;
constexpr Duration kWrongPresumptionDelay = 3s;  // Bounds the rate of useless copies.
constexpr size_t kPollSampleSize = 24;

}  // namespace

FailureDetector::FailureDetector(Runtime& runtime, Delegate& delegate, bool drains_slow_nodes)
    : runtime_(runtime),
      delegate_(delegate),
      drains_slow_nodes_(drains_slow_nodes),
      slow_nodes_(runtime.counters()),
      cut_links_(runtime.counters()),
      overload_(runtime.counters(), runtime.GetTime()),
      grace_time_(runtime.GetTime()),
      last_tick_time_(runtime.GetTime()),
      tick_timer_(runtime, [this] { Tick(); }),
      evaluation_timer_(runtime, [this] { Evaluate(); }),
      immediate_evaluation_timer_(runtime, [this] { Evaluate(); }) {
  tick_timer_.Start(kTickInterval);
}

void FailureDetector::AddNode(const NodeInfo& info) {
  const Time now = runtime_.GetTime();
  RemoveNode(info.node);
  slow_nodes_.AddNode(info.node);
  NodeHealth& health = nodes_[info.node];
  health.address = info.address;
  if (!info.is_up) health.down_reason = "it was down when this controller took over";
  health.state_time = health.last_heard_time = now;
  health.stable_time = now + kStableDelay;
}

void FailureDetector::RemoveNode(NodeId node) {
  nodes_.erase(node);
  slow_nodes_.RemoveNode(node);
  cut_links_.RemoveNode(node);
  absl::erase_if(complaints_, [node](const auto& entry) { return HasEnd(entry.first, node); });
}

void FailureDetector::OnConnected(NodeId node) {
  NodeHealth& health = nodes_.at(node);
  health.is_connected = true;
  health.was_disconnected = false;
  health.last_heard_time = runtime_.GetTime();
  health.ping_time.reset();
  health.port_probe.reset();
  // A random phase spreads the heartbeats over the interval.
  health.next_ping_time = runtime_.GetTime();
  if (health.down_reason.empty()) {
    health.next_ping_time += Duration(runtime_.GenerateRandom() % GetHeartbeatInterval().count());
  }
}

void FailureDetector::OnDisconnected(NodeId node) {
  NodeHealth& health = nodes_.at(node);
  health.is_connected = false;
  health.was_disconnected = true;
  health.ping_time.reset();
  if (health.down_reason.empty()) ProbePort(health);
  immediate_evaluation_timer_.Defer();
}

void FailureDetector::OnPong(NodeId node) {
  NodeHealth& health = nodes_.at(node);
  if (!health.ping_time) return;
  const Time now = runtime_.GetTime();
  const Time ping_time = *std::exchange(health.ping_time, std::nullopt);
  health.last_heard_time = now;
  if (std::exchange(health.is_presumed_down, false)) {
    spdlog::debug("node {} was wrongly presumed down", node);
    next_presumption_time_ = now + kWrongPresumptionDelay;
    delegate_.OnHealthChange();
  }
  if (health.down_reason.empty()) {
    if (ping_time >= grace_time_) {
      health.probe_timeout.AddSample(now - ping_time, now);
      overload_.RecordRoundTrip(now - ping_time, now);
      // The additional pings would give a slow node too much weight.
      if (!slow_nodes_.NeedsMoreSamples(node)) probe_timeout_.AddSample(now - ping_time);
      if (drains_slow_nodes_) {
        slow_nodes_.RecordHeartbeat(
            node, {now, now - ping_time, health.stall_duration, health.log_position});
      }
    }
  } else if (!health.stall_time && !health.has_disk_failed &&
             now - health.state_time >= kMinDownDuration) {
    if (now - health.state_time <= kMaxBriefEviction) {
      health.probe_timeout.AddSample(now - ping_time, now);
      probe_timeout_.RecordBriefEviction(now);
      overload_.RecordRoundTrip(now - ping_time, now);
      overload_.RecordBriefEviction(node, now);
      if (!overload_.is_overloaded()) slow_nodes_.RecordBriefEviction(node, now);
    }
    SetDownReason(health, "");
  }
  if (poll_ && !poll_->eviction_time) immediate_evaluation_timer_.Defer();
}

void FailureDetector::OnDiskReport(NodeId node, Duration stall_duration, bool has_failed) {
  NodeHealth& health = nodes_.at(node);
  health.last_message_time = runtime_.GetTime();
  health.stall_duration = stall_duration;
  health.has_disk_failed = has_failed;
  if (stall_duration < kNoticeableStall) {
    health.stall_time.reset();
  } else if (!health.stall_time) {
    health.stall_time = runtime_.GetTime();
  }
  if (has_failed && health.down_reason.empty()) SetDownReason(health, "its disk failed");
}

Duration FailureDetector::GetHeartbeatInterval() const {
  return std::max(kMinHeartbeatInterval, kHeartbeatIntervalPerNode * std::ssize(nodes_));
}

void FailureDetector::Ping(NodeId node, NodeHealth& health) {
  if (!health.is_connected || health.ping_time) return;
  health.ping_time = runtime_.GetTime();
  delegate_.SendPing(node);
}

void FailureDetector::ProbePort(NodeHealth& health) {
  // The stored address of a node that never connected may belong to a copy of the cluster.
  if (!health.was_disconnected) return;
  if (health.port_probe &&
      runtime_.GetTime() - health.port_probe->start_time() < kPortProbeInterval) {
    return;
  }
  health.port_probe = std::make_unique<PortProbe>(runtime_, health.address,
                                                  [this] { immediate_evaluation_timer_.Defer(); });
}

void FailureDetector::Tick() {
  const Time now = runtime_.GetTime();
  for (auto& [node, health] : nodes_) {
    if (now < health.next_ping_time && !slow_nodes_.NeedsMoreSamples(node)) continue;
    health.next_ping_time = now + GetHeartbeatInterval();
    Ping(node, health);
  }
  Evaluate();
  overload_.Update(CollectSilentLinks(), nodes_.size(), now);
  UpdateCutLinks();
  if (overload_.is_congested()) slow_nodes_.RecordOverload(now);
  if (slow_nodes_.Update(now)) delegate_.OnHealthChange();
  tick_timer_.Start(kTickInterval);
}

Duration FailureDetector::GetProbeTimeout(const NodeHealth& health) const {
  const Time now = runtime_.GetTime();
  return std::max({probe_timeout_.Get(), probe_timeout_.GetBackoff(now),
                   health.probe_timeout.Get(now), overload_.GetMinProbeTimeout(now)});
}

bool FailureDetector::IsSuspected(const NodeHealth& health) const {
  return health.last_suspect_time &&
         runtime_.GetTime() - *health.last_suspect_time <= kReportLifetime + probe_timeout_.Get();
}

Duration FailureDetector::GetSilence(const NodeHealth& health) const {
  const Time now = runtime_.GetTime();
  return now - (health.is_connected ? health.ping_time.value_or(now) : health.last_heard_time);
}

bool FailureDetector::IsResponsive(const NodeHealth& health) const {
  return health.is_connected && health.stall_duration < kDiskStallTimeout / 2 &&
         GetSilence(health) < probe_timeout_.Get() / 2;
}

std::string_view FailureDetector::GetDownReason(NodeId node) const {
  const auto entry = nodes_.find(node);
  return entry == nodes_.end() ? "it was removed" : entry->second.down_reason;
}

bool FailureDetector::IsUnreachable(NodeId node) const {
  const auto entry = nodes_.find(node);
  return is_suspended_ && entry != nodes_.end() && !Diagnose(entry->second).empty();
}

std::string_view FailureDetector::Diagnose(const NodeHealth& health) const {
  const Time now = runtime_.GetTime();
  const Duration timeout = GetProbeTimeout(health);
  const Duration silence = std::min(GetSilence(health), now - grace_time_);
  if (health.port_probe && health.port_probe->is_refused()) return "its port refuses connections";
  if (IsSuspected(health)) {
    if (health.was_disconnected) return "its connection closed and a partner reported it";
    // A node that has never connected to this controller may only be looking for it.
    const bool has_waited = health.is_connected || now - health.first_suspect_time >= 2 * timeout;
    // A congested node gets its pings late, but its own reports show that it runs.
    const bool is_silent = now - health.last_message_time >= timeout ||
                           (silence >= kMaxExtendedProbeTimeout && !overload_.is_overloaded());
    if (has_waited && is_silent && silence >= timeout) {
      return "a partner reported it and a probe timed out";
    }
  }
  if (silence >= kHeartbeatTimeout + timeout) return "its heartbeat timed out";
  if (health.stall_time && health.stall_duration >= kDiskStallTimeout &&
      health.last_heard_time - std::max(*health.stall_time, grace_time_) >= kMinObservation) {
    return "its disk stalled";
  }
  return "";
}

void FailureDetector::Evaluate() {
  const Time now = runtime_.GetTime();
  if (now - std::exchange(last_tick_time_, now) > kOwnPauseThreshold) {
    runtime_.counters().Increment("controller_own_pauses");
    grace_time_ = now;
    poll_.reset();
  }
  std::vector<NodeId> candidates;
  bool has_suspect = false;
  for (auto& [node, health] : nodes_) {
    if (!health.down_reason.empty()) continue;
    if (IsSuspected(health)) {
      has_suspect = true;
      UpdatePresumption(node, health);
    }
    if (!Diagnose(health).empty()) candidates.push_back(node);
  }
  if (candidates.empty() && !is_suspended_) {
    poll_.reset();
  } else if (ConfirmClusterHealth()) {
    const bool is_due = now >= *poll_->eviction_time;
    if (is_due) poll_.reset();
    for (const NodeId node : candidates) {
      NodeHealth& health = nodes_.at(node);
      // More time does not help a node whose connection has closed.
      if (is_due || health.was_disconnected) SetDownReason(health, Diagnose(health));
    }
  }
  if (!is_suspended_ && (has_suspect || poll_)) evaluation_timer_.Start(kEvaluationInterval);
}

void FailureDetector::StartPoll() {
  poll_ = Poll{runtime_.GetTime()};
  std::vector<NodeId>& sample = poll_->sample;
  for (const auto& [node, health] : nodes_) {
    if (health.down_reason.empty()) sample.push_back(node);
  }
  const size_t sample_size = std::min(sample.size(), kPollSampleSize);
  for (size_t index = 0; index < sample_size; ++index) {
    std::swap(sample[index], sample[index + runtime_.GenerateRandom() % (sample.size() - index)]);
    Ping(sample[index], nodes_.at(sample[index]));
  }
  sample.resize(sample_size);
}

// Returns true once a poll that began after the diagnosis has shown that the rest of the cluster,
// and this controller's own network, work.
bool FailureDetector::ConfirmClusterHealth() {
  const Time now = runtime_.GetTime();
  if (!poll_) StartPoll();
  const Duration elapsed = now - poll_->start_time;
  if (!poll_->eviction_time) {
    const auto answer_count =
        std::count_if(poll_->sample.begin(), poll_->sample.end(), [this](NodeId node) {
          const auto entry = nodes_.find(node);
          return entry != nodes_.end() && IsResponsive(entry->second) &&
                 entry->second.last_heard_time >= poll_->start_time;
        });
    // The sample can err; the nodes that are already known to be silent are counted exactly.
    int64_t health_margin = 0;
    for (const auto& [node, health] : nodes_) {
      if (health.down_reason.empty()) health_margin += IsResponsive(health) ? 1 : -1;
    }
    if (2 * answer_count < std::ssize(poll_->sample) || health_margin < 0) {
      if (elapsed < probe_timeout_.Get()) return false;
      if (!std::exchange(is_suspended_, true)) {
        runtime_.counters().Increment("controller_eviction_suspensions");
      }
      poll_.reset();
      return false;
    }
    if (std::exchange(is_suspended_, false)) {
      grace_time_ = now;
      poll_.reset();
      return false;
    }
    // If the median node was slow to answer, the slowest ones get proportionally more time.
    poll_->eviction_time = elapsed < kEvaluationInterval ? now : now + 2 * elapsed;
  }
  return true;
}

void FailureDetector::SetDownReason(NodeHealth& health, std::string_view reason) {
  const Time now = runtime_.GetTime();
  if (reason.empty()) {
    health.stable_time =
        now +
        kStableDelay * (1U << std::min(health.recent_eviction_count, kMaxFlapExponent + 1)) / 2;
    health.last_suspect_time.reset();
  } else {
    if (now - health.state_time > kFlapWindow) health.recent_eviction_count = 0;
    ++health.recent_eviction_count;
  }
  health.down_reason = reason;
  health.is_presumed_down = false;
  health.state_time = now;
  delegate_.OnHealthChange();
}

void FailureDetector::DescribeHealth(ClusterView& view) const {
  cut_links_.DescribeLinks(view);
  for (const auto& [node, health] : nodes_) {
    NodeView& info = view.nodes[node];
    info.is_responsive = IsResponsive(health) && !health.is_presumed_down;
    info.is_slow = slow_nodes_.IsSlow(node);
    info.is_stable = info.is_usable && info.is_responsive && info.cut_link_count == 0 &&
                     !is_suspended_ && runtime_.GetTime() >= health.stable_time;
    // A quarantined node that fails is reported as down, not as drained.
    info.is_draining |= info.is_usable && slow_nodes_.IsQuarantined(node);
    info.is_evacuating = info.is_usable && slow_nodes_.NeedsEvacuation(node);
    info.is_presumed_down = health.is_presumed_down;
    info.relative_delay = slow_nodes_.GetRelativeDelay(node);
  }
}

}  // namespace pairkv
