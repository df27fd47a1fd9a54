#include "controller/failure_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "protocol/failure_domain.h"

namespace pairkv {
namespace {

constexpr int kEvaluationsPerHeartbeat = 5;
// In a larger cluster the heartbeat interval grows, which bounds the controller's packet rate.
constexpr size_t kMaxHeartbeatsPerInterval = 200;
// An evaluation visits every node, and the rate of reports grows with their number too. Each node
// beyond kMaxHeartbeatsPerInterval adds this to the spacing, about ten times its cost.
constexpr Duration kEvaluationSpacingPerNode = std::chrono::microseconds(5);
constexpr int kSingleReportTimeoutFactor = 3;  // Of the failure timeout.
// A restarted node waits for its partners for this many heartbeat timeouts.
constexpr int kPartnerWaitFactor = 4;
// A node only estimates the queue of its copies, and the queue may grow until its next report.
constexpr int kCopyQueueFactor = 2;
constexpr Duration kCopyQueueRetention = std::chrono::seconds(1);

}  // namespace

FailureDetector::FailureDetector(Runtime& runtime, const ControllerTuning& tuning,
                                 bool drains_slow_nodes, Delegate& delegate)
    : runtime_(runtime),
      tuning_(tuning),
      drains_slow_nodes_(drains_slow_nodes),
      delegate_(delegate),
      scores_(tuning, drains_slow_nodes),
      now_(runtime.GetTime()),
      last_evaluation_time_(now_),
      next_evaluation_time_(now_),
      suspension_end_time_(now_),
      evaluation_timer_(runtime, [this] { EvaluateNodes(); }),
      immediate_evaluation_timer_(runtime, [this] { EvaluateNodes(); }) {
  evaluation_timer_.Start({});
}

// After a stall of this process, the answers that would refute a verdict may still be unread.
void FailureDetector::AdvanceClock() {
  const Duration tolerance = tuning_.failure_timeout.min / 4;
  Time time = runtime_.GetTime() - own_stall_duration_;
  if (time > next_evaluation_time_ + tolerance) {
    runtime_.counters().Increment("controller_own_pauses");
    next_evaluation_time_ = now_ + tolerance / 2;
    own_stall_duration_ += time - next_evaluation_time_;
    time = next_evaluation_time_;
  }
  now_ = time;
}

void FailureDetector::AddNode(const NodeInfo& info, bool is_excluded) {
  AdvanceClock();
  const auto old = nodes_.find(info.node);
  // A restart does not make a slow machine faster.
  const bool keeps_score = old != nodes_.end() && old->second.host == HashHost(info);
  double score = is_excluded ? tuning_.exclusion_score : 0;
  if (keeps_score && IsExcluded(info.node)) score = scores_.GetNode(info.node).score;
  RemoveNode(info.node);
  scores_.AddNode(info.node, score);
  NodeHealth& health = nodes_[info.node];
  SetLabels(info);
  if (!info.is_up) health.down_reason = "it was down when this controller took over";
  health.state_time = health.connection_time = health.silence_time = health.responsive_time = now_;
}

void FailureDetector::SetLabels(const NodeInfo& info) {
  NodeHealth& health = nodes_.at(info.node);
  health.host = HashHost(info);
  health.domain = HashFailureDomain(info);
  health.has_zone = !info.zone.empty();
  scores_.SetDomain(info.node, health.domain, health.has_zone);
}

void FailureDetector::RemoveNode(NodeId node) {
  if (nodes_.erase(node) == 0) return;
  scores_.RemoveNode(node);
  reachability_.RemoveNode(node);
  timeout_.RemoveNode(node);
  for (auto& [reporter, health] : nodes_) {
    std::erase_if(health.suspicions, [node](const auto& entry) { return entry.suspect == node; });
  }
}

void FailureDetector::SetConnected(NodeId node, bool is_connected) {
  AdvanceClock();
  NodeHealth& health = nodes_.at(node);
  // A connection that times out in a partition must not make its node look less silent.
  health.silence_time = health.ping_time.value_or(now_);
  health.is_connected = is_connected;
  health.has_disconnected = !is_connected;
  health.connection_time = health.responsive_time = now_;
  health.ping_time.reset();
  health.suspicions.clear();
  // A random phase spreads the heartbeats over the interval.
  health.last_ping_time =
      now_ - Duration(runtime_.GenerateRandom() % tuning_.heartbeat_interval.count());
  RequestEvaluation();
}

void FailureDetector::RecordReport(NodeId node, const NodeReport& report) {
  AdvanceClock();
  NodeHealth& health = nodes_.at(node);
  const std::vector<Suspicion> old_suspicions = std::exchange(health.suspicions, {});
  for (const auto& [suspect, unanswered_duration] : report.suspects) {
    if (suspect == node || !nodes_.contains(suspect)) continue;
    const auto old = std::ranges::lower_bound(old_suspicions, suspect, {}, &Suspicion::suspect);
    const bool is_new = old == old_suspicions.end() || old->suspect != suspect;
    health.suspicions.push_back(is_new ? Suspicion{node, suspect, now_ - unanswered_duration, now_}
                                       : *old);
    if (is_new) RequestEvaluation();
  }
  std::ranges::sort(health.suspicions, {}, &Suspicion::suspect);
  if (old_suspicions.empty()) health.reporter_start_time = now_;
  for (const NodeId other : report.nodes_unreachable_by_clients) {
    if (GetDownReason(other).empty()) scores_.RecordClientReport(other, now_);
  }

  // A move is sent in bursts, and a report between two of them has no queue.
  if (const Duration delay = kCopyQueueFactor * report.copy_queue_delay;
      delay >= health.copy_queue_delay || now_ - health.copy_queue_time > kCopyQueueRetention) {
    health.copy_queue_delay = delay;
    health.copy_queue_time = now_;
  }
  health.has_disk_failed = report.has_disk_failed;
  if (report.sync_age < tuning_.disk_stall_timeout / 2) {
    health.stall_time.reset();
  } else if (!health.stall_time) {
    health.stall_time = now_;
  }
  if (report.is_pong && health.ping_time) RecordPong(node, health, report);
  if (!health.is_up()) return;
  // A node that was paused reports one long stall; a real one is reported for longer.
  const Time stall_time = std::max(health.stall_time.value_or(now_), suspension_end_time_);
  if (health.has_disk_failed) {
    SetDownReason(health, "its disk failed");
  } else if (now_ - stall_time >= std::max(tuning_.disk_stall_timeout / 2, timeout_.value())) {
    SetDownReason(health, "its disk stalled");
  }
}

void FailureDetector::RecordPong(NodeId node, NodeHealth& health, const NodeReport& report) {
  const Time ping_time = *std::exchange(health.ping_time, std::nullopt);
  const Duration round_trip = now_ - ping_time;
  // A slow node's stalls say nothing about the cluster.
  const bool affects_backoff = !scores_.GetNode(node).IsSlow() && round_trip < timeout_.max_stall();
  if (affects_backoff) timeout_.RecordStall(node, round_trip, now_);
  health.min_round_trip = std::min(health.min_round_trip.value_or(round_trip), round_trip);
  if (round_trip - *health.min_round_trip + report.sync_age > timeout_.value()) {
    health.responsive_time = now_;
  }
  if (health.is_up()) {
    if (affects_backoff) timeout_.RecordAnswerBeforeVerdict(round_trip);
    ScoreHeartbeat(node, health, report, ping_time);
  } else if (health.return_time) {
    if (IsReadyToReturn(health)) SetDownReason(health, "");
  } else {
    // This pong may have waited in the network since before the verdict, so another must follow.
    health.return_time = now_;
    health.last_ping_time = now_ - tuning_.heartbeat_timeout;
    RequestEvaluation();
    // A later ping means that the node has reconnected, or that its disk was the reason.
    if (ping_time < health.state_time) {
      spdlog::info("node {} answered {} ms after its verdict", node,
                   ToMilliseconds(now_ - health.state_time));
      if (affects_backoff) {
        runtime_.counters().Increment("controller_wrong_verdicts");
        timeout_.RecordWrongVerdict(round_trip);
      }
      scores_.RecordReturn(node);
    }
  }
  health.answered_ping_time = ping_time;
  if (scores_.TakeChange()) delegate_.OnHealthChange();
}

void FailureDetector::ScoreHeartbeat(NodeId node, const NodeHealth& health,
                                     const NodeReport& report, Time ping_time) {
  const Duration round_trip = now_ - ping_time;
  // Its partners would have noticed so long a stall, so a packet of this heartbeat was lost.
  const bool was_retransmitted = round_trip >= tuning_.min_retransmission_delay &&
                                 health.quorum_time == Time::max() &&
                                 delegate_.CountPartners(node) > 0;
  // Exclusions cannot repair more faults than their limit, and would add to an overload.
  const bool is_scored = !was_retransmitted &&
                         ping_time - health.state_time >= tuning_.warm_up_duration &&
                         timeout_.fault_count() <= static_cast<double>(scores_.GetExclusionLimit());
  // A ping that a report triggered has missed the start of the stall.
  Duration missed_delay = ping_time - std::min(ping_time, health.quorum_time);
  if (health.quorum_time <= health.answered_ping_time) {
    // The node has answered since, so the fault is in its links, or in those of a lone reporter.
    missed_delay =
        GetQuorum(node) > 1 ? std::min(missed_delay, tuning_.max_counted_delay) : Duration::zero();
  }
  missed_delay -= std::min(missed_delay, health.copy_queue_delay);
  scores_.RecordHeartbeat(node,
                          {now_, round_trip, report.sync_age + missed_delay, report.log_position,
                           health.copy_queue_delay, report.pending_image_bytes, missed_delay,
                           report.request_count, report.machine_delay},
                          is_scored);
}

// After a partition, a node's links to its peers may recover later than that to the controller.
bool FailureDetector::IsReadyToReturn(const NodeHealth& health) const {
  if (health.stall_time || health.has_disk_failed) return false;
  return now_ - *health.return_time >= tuning_.heartbeat_timeout ||
         std::ranges::none_of(health.suspicions, [this](const Suspicion& suspicion) {
           return IsResponsive(nodes_.at(suspicion.suspect));
         });
}

Duration FailureDetector::GetEvaluationSpacing() const {
  return kEvaluationSpacingPerNode *
         std::max<int64_t>(std::ssize(nodes_) - int64_t{kMaxHeartbeatsPerInterval}, 0);
}

void FailureDetector::RequestEvaluation() {
  const Duration delay = last_evaluation_time_ + GetEvaluationSpacing() - now_;
  if (delay > Duration::zero()) {
    immediate_evaluation_timer_.Start(delay);
  } else {
    immediate_evaluation_timer_.Defer();
  }
}

void FailureDetector::EvaluateNodes() {
  AdvanceClock();
  runtime_.counters().Increment("controller_evaluations");
  const bool was_suspended = is_eviction_suspended();
  UpdateTimeout(now_ - std::exchange(last_evaluation_time_, now_));
  UpdateMajoritySilence();
  if (is_eviction_suspended() && !was_suspended) {
    runtime_.counters().Increment("controller_eviction_suspensions");
  }
  // The jitter keeps the heartbeats from always missing a node's periodic stalls.
  const Duration interval = tuning_.heartbeat_interval / kEvaluationsPerHeartbeat;
  next_evaluation_time_ =
      now_ + interval / 2 + Duration(runtime_.GenerateRandom() % interval.count());
  for (auto& [node, health] : nodes_) {
    const std::span<const Suspicion> reports = reachability_.ListSuspicions(node);
    SendPingIfDue(node, health, !reports.empty());
    if (!health.is_up() || is_suspended_) continue;
    if (health.ping_time && !reports.empty() && !std::exchange(health.is_process_probed, true)) {
      delegate_.ProbeProcess(node);
    }
    if (health.ping_time && !reports.empty() && reports.size() >= GetQuorum(node)) {
      health.quorum_time = std::min(health.quorum_time, reports[GetQuorum(node) - 1].start_time);
    }
    Verdict verdict = PredictVerdict(node, reports);
    verdict.time = std::max(verdict.time, GetEarliestVerdictTime(health, reports));
    if (verdict.time > now_) {
      next_evaluation_time_ = std::min(next_evaluation_time_, verdict.time);
      continue;
    }
    const Suspicion first = reports.empty() ? Suspicion{node, node, now_, now_} : reports.front();
    spdlog::info(
        "verdict on node {}: {} reports; first unanswered ping {} ms ago, reported {} ms ago; "
        "timeout {} ms",
        node, reports.size(), ToMilliseconds(now_ - first.start_time),
        ToMilliseconds(now_ - first.report_time), ToMilliseconds(timeout_.value()));
    SetDownReason(health, verdict.reason);
  }
  const bool have_links_changed =
      reachability_.UpdateCutLinks(now_, timeout_.value(), suspension_end_time_);
  if (scores_.TakeChange() || have_links_changed) delegate_.OnHealthChange();
  if (const Duration spacing = GetEvaluationSpacing(); spacing > Duration::zero()) {
    next_evaluation_time_ = std::max(next_evaluation_time_, now_ + spacing);
    immediate_evaluation_timer_.Stop();
  }
  evaluation_timer_.Stop();
  evaluation_timer_.Start(next_evaluation_time_ - now_);
}

// Any number of nodes without buckets may be stopped together. One that has never registered may
// have buckets of which a restored store knows nothing, so it counts unless it was drained.
bool FailureDetector::IsSampled(NodeId node, const NodeHealth& health) const {
  if (IsExcluded(node)) return false;
  if (IsResponsive(health) || delegate_.CountPartners(node) > 0) return true;
  return !health.is_connected && !health.has_disconnected && !delegate_.IsDraining(node);
}

std::vector<NodeId> FailureDetector::ListSampledNodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, health] : nodes_) {
    if (health.is_up() && IsSampled(node, health)) nodes.push_back(node);
  }
  // The failure of one zone or host is one fault, so none contributes more than half.
  for (const auto label : {&NodeHealth::domain, &NodeHealth::host}) {
    absl::flat_hash_map<uint64_t, size_t> sizes;
    for (const NodeId node : nodes) ++sizes[nodes_.at(node).*label];
    for (const auto& [group, size] : sizes) {
      if (2 * size <= nodes.size() || size == nodes.size()) continue;
      size_t quota = nodes.size() - size;
      std::vector<NodeId> sample;
      for (const NodeId node : nodes) {
        const bool is_in_group = nodes_.at(node).*label == group;
        if (is_in_group && quota == 0) continue;
        if (is_in_group) --quota;
        sample.push_back(node);
      }
      return sample;
    }
  }
  return nodes;
}

void FailureDetector::UpdateTimeout(Duration elapsed) {
  const std::vector<NodeId> sampled_nodes = ListSampledNodes();
  std::vector<Duration> delays;
  int64_t connected_margin = 0;
  for (const NodeId node : sampled_nodes) {
    const NodeHealth& health = nodes_.at(node);
    const NodeScores::Node& score = scores_.GetNode(node);
    connected_margin += health.is_connected ? 1 : -1;
    Duration delay = health.GetUnansweredDuration(now_);
    if (health.is_connected) delay -= std::min(score.min_round_trip, delay);
    delays.push_back(std::max(score.mean_delay, delay));
  }
  is_majority_connected_ = connected_margin >= 0;
  scores_.UpdateZoneThresholds(sampled_nodes, delays);
  scores_.UpdateScores(elapsed, std::move(delays));
  timeout_.SetMedianDelay(scores_.median_delay());
  reachability_.AttributeFaults(now_, timeout_.base() / 2,
                                [this](NodeId node) { return delegate_.ListPartners(node); });
  timeout_.Update({now_, elapsed, nodes_.size(), reachability_.fault_count(),
                   reachability_.has_new_zone_fault()});
  if (is_suspended_) suspension_end_time_ = now_;
  is_suspended_ = timeout_.base() >= tuning_.failure_timeout.max;
}

void FailureDetector::UpdateMajoritySilence() {
  (is_majority_silent_ ? majority_silence_end_time_ : majority_silence_start_time_) = now_;
  int64_t silent_margin = 0;
  bool is_silent_node_up = false;
  for (const auto& [node, health] : nodes_) {
    // The eviction of one silent node must not turn the others into a minority.
    const bool is_counted = health.is_up() ? IsSampled(node, health) || IsExcluded(node)
                                           : health.state_time > majority_silence_start_time_;
    if (!is_counted) continue;
    const bool is_silent = !IsResponsive(health) &&
                           tuning_.failure_timeout.ToDuration(health.GetUnansweredDuration(now_)) >=
                               tuning_.failure_timeout.max;
    silent_margin += is_silent ? 1 : -1;
    is_silent_node_up |= is_silent && health.is_up() && delegate_.CountPartners(node) > 0;
  }
  is_majority_silent_ = silent_margin > 0 && is_silent_node_up;
}

Duration FailureDetector::GetPingInterval() const {
  return tuning_.heartbeat_interval * std::max(nodes_.size(), kMaxHeartbeatsPerInterval) /
         kMaxHeartbeatsPerInterval;
}

void FailureDetector::SendPingIfDue(NodeId node, NodeHealth& health, bool is_suspected) {
  if (!health.is_connected || health.ping_time) return;
  Duration interval = GetPingInterval();
  // The timeout is long in an overload, in which many more pings would congest the controller.
  if (is_suspected || (health.return_time && !health.suspicions.empty()) ||
      scores_.NeedsMoreSamples(node))
    interval = std::min(interval, timeout_.value() / 4);
  Time due_time = health.last_ping_time + interval;
  if (!health.suspicions.empty()) {
    // Most suspicions end sooner, and cost no ping.
    due_time = std::min(due_time, std::max(health.last_ping_time, health.reporter_start_time) +
                                      GetReporterPingInterval());
  }
  if (now_ < due_time && !reachability_.NeedsPing(health, now_)) return;
  health.ping_time = health.last_ping_time = now_;
  health.quorum_time = Time::max();
  health.is_process_probed = health.is_process_running = false;
  delegate_.SendPing(node);
}

size_t FailureDetector::GetQuorum(NodeId node) const {
  return std::min<size_t>(delegate_.CountPartners(node) / 2 + 1, tuning_.max_report_quorum);
}

FailureDetector::Verdict FailureDetector::PredictVerdict(
    NodeId node, std::span<const Suspicion> suspicions) const {
  const NodeHealth& health = nodes_.at(node);
  if (health.is_connected && !health.ping_time) return {};
  const Duration min_round_trip = scores_.GetNode(node).min_round_trip;
  const Time start_time =
      std::max(now_ - health.GetUnansweredDuration(now_), suspension_end_time_) +
      (min_round_trip == Duration::max() ? Duration::zero() : min_round_trip);
  if (health.has_disconnected && suspicions.empty() && delegate_.CountPartners(node) == 0) {
    return {start_time + kSingleReportTimeoutFactor * timeout_.value(),
            "its connection to the controller closed"};
  }
  if (suspicions.empty()) {
    return {start_time + tuning_.heartbeat_timeout + timeout_.value(), "its heartbeat timed out"};
  }
  const size_t quorum = GetQuorum(node);
  // A reporter that has lost its own connection too has probably seen a reset in the network.
  const auto is_independent = [&](const Suspicion& suspicion) {
    return nodes_.at(suspicion.reporter).connection_time < health.connection_time;
  };
  if (health.has_disconnected && is_majority_connected_ &&
      std::cmp_greater_equal(std::ranges::count_if(suspicions, is_independent), quorum)) {
    return {now_, "its connections to the controller and to its partners closed"};
  }
  // A node that receives nothing still sends pings, each of which restarts its peers' suspicions.
  const Time suspicion_time = std::min(suspicions.front().start_time, health.quorum_time);
  const Verdict single{
      std::max(start_time, suspicion_time) + kSingleReportTimeoutFactor * timeout_.value(),
      "it answered neither a peer nor the controller"};
  if (suspicions.size() < quorum) return single;
  const Time time = std::max(start_time + timeout_.value() / 2,
                             suspicions[quorum - 1].start_time + timeout_.value());
  return time < single.time ? Verdict{time, "it answered neither its partners nor the controller"}
                            : single;
}

Time FailureDetector::GetEarliestVerdictTime(const NodeHealth& health,
                                             std::span<const Suspicion> suspicions) const {
  // Only a node that this controller reaches can show that one of a silent majority has failed.
  Time time = majority_silence_end_time_ + tuning_.heartbeat_timeout;
  for (const Suspicion& suspicion : suspicions) {
    if (!IsResponsive(nodes_.at(suspicion.reporter))) continue;
    time = std::min(time, suspicion.start_time + tuning_.running_process_timeout);
  }
  if (!is_majority_silent_ &&
      now_ - health.GetUnansweredDuration(now_) > majority_silence_end_time_) {
    // A standby that reaches the largest zone takes over in this time.
    time = reachability_.is_largest_zone_silent()
               ? now_ - health.GetUnansweredDuration(now_) + tuning_.running_process_timeout
               : Time::min();
  }
  if (!health.ping_time) return time;
  // The pong may wait behind the node's copies.
  const Duration min_wait = health.is_process_running ? tuning_.running_process_timeout
                                                      : std::min(health.copy_queue_delay,
                                                                 tuning_.running_process_timeout);
  return std::max(time, *health.ping_time + min_wait);
}

void FailureDetector::SetDownReason(NodeHealth& health, std::string_view reason) {
  health.down_reason = reason;
  health.return_time.reset();
  health.state_time = health.responsive_time = now_;
  delegate_.OnHealthChange();
}

Duration FailureDetector::GetSilenceDuration(NodeId node) const {
  const NodeHealth& health = nodes_.at(node);
  return health.is_connected ? health.GetUnansweredDuration(now_) : now_ - health.connection_time;
}

std::string_view FailureDetector::GetDownReason(NodeId node) const {
  const auto entry = nodes_.find(node);
  return entry == nodes_.end() ? "it was removed" : entry->second.down_reason;
}

bool FailureDetector::IsUnreachable(NodeId node) const {
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end() || IsResponsive(entry->second)) return false;
  // The heartbeat timeout of a node of a silent majority starts only when that majority ends.
  return is_eviction_suspended() ||
         (entry->second.is_up() &&
          now_ - entry->second.GetUnansweredDuration(now_) < majority_silence_end_time_);
}

bool FailureDetector::IsSuspectedByResponsiveNode(NodeId node) const {
  return std::ranges::any_of(nodes_, [&](const auto& entry) {
    return IsResponsive(entry.second) &&
           std::ranges::count(entry.second.suspicions, node, &Suspicion::suspect) > 0;
  });
}

std::string FailureDetector::DescribeSlowness(NodeId node) const {
  return nodes_.contains(node) ? scores_.DescribeSlowness(node) : "";
}

void FailureDetector::DescribeHealth(ClusterView& view) const {
  reachability_.DescribeLinks(view);
  for (const auto& [node, health] : nodes_) {
    NodeView& info = view.nodes[node];
    const NodeScores::Node& score = scores_.GetNode(node);
    info.is_responsive = IsResponsive(health);
    info.is_stable = info.is_usable && info.is_responsive && !is_eviction_suspended() &&
                     now_ - health.state_time >= tuning_.warm_up_duration;
    info.has_waited_for_partners =
        now_ - health.state_time >= kPartnerWaitFactor * tuning_.heartbeat_timeout;
    // An excluded node that fails is reported as down, not as drained.
    info.is_evacuating = info.is_usable && score.is_excluded;
    info.is_draining |= info.is_evacuating;
    if (!drains_slow_nodes_) continue;
    info.is_slow = score.IsSlow();
    info.is_unreachable_by_clients = info.is_usable && score.is_unreachable_by_clients;
    info.is_demoted |= info.is_unreachable_by_clients;
    info.relative_delay = score.relative_delay;
  }
}

}  // namespace pairkv
