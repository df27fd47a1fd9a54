// The part of FailureDetector that evaluates the nodes' reports about each other.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/failure_detector.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

constexpr int kLinkTimeoutFactor = 4;      // Times the cluster's probe timeout.
constexpr int kSlowLinkTimeoutFactor = 2;  // Times that of the slower end.
// A congested link loses packets, and TCP needs 3 s for four retransmissions of one.
constexpr Duration kOverloadLinkTimeout = 4s;
// A node is presumed down once this many partners report it, and a ping has had time to return.
constexpr size_t kMinPresumptionReporterCount = 2;
constexpr size_t kMaxPresumptionReporterCount = 6;
constexpr size_t kNodesPerPresumptionReporter = 16;
constexpr Duration kMinPresumptionSilence = 10ms;

}  // namespace

void FailureDetector::OnSuspectReport(NodeId reporter, NodeId suspect, Duration silence) {
  const auto iterator = nodes_.find(suspect);
  if (iterator == nodes_.end() || reporter == suspect || !iterator->second.down_reason.empty()) {
    return;
  }
  const Time now = runtime_.GetTime();
  Complaint& complaint =
      complaints_.try_emplace({suspect, reporter}, Complaint{now, now}).first->second;
  complaint.last_time = now;
  complaint.silence = silence;

  NodeHealth& health = iterator->second;
  if (!IsSuspected(health)) {
    health.first_suspect_time = now;
    immediate_evaluation_timer_.Defer();
  }
  health.last_suspect_time = now;
  // In an overload most nodes are reported, and probing them all would congest the controller.
  if (now - health.last_heard_time >= kMinProbeInterval && !overload_.is_overloaded()) {
    Ping(suspect, health);
  }
  if (!health.is_connected) ProbePort(health);
}

void FailureDetector::UpdatePresumption(NodeId node, NodeHealth& health) {
  const Time now = runtime_.GetTime();
  if (health.is_presumed_down || !health.is_connected || now < next_presumption_time_ ||
      is_suspended_ || overload_.is_congested() || slow_nodes_.NeedsMoreSamples(node) ||
      now - health.last_message_time < kMinProbeInterval ||
      std::min(GetSilence(health), now - grace_time_) < kMinPresumptionSilence) {
    return;
  }
  const size_t reporter_count = std::count_if(
      complaints_.lower_bound({node, 0}), complaints_.lower_bound({node, kNoNode}),
      [&](const auto& entry) { return entry.second.last_time > health.last_heard_time; });
  if (reporter_count < std::clamp(nodes_.size() / kNodesPerPresumptionReporter,
                                  kMinPresumptionReporterCount, kMaxPresumptionReporterCount)) {
    return;
  }
  health.is_presumed_down = true;
  runtime_.counters().Increment("controller_presumptions");
  spdlog::debug("node {} is presumed down", node);
  delegate_.OnHealthChange();
}

std::vector<Link> FailureDetector::CollectSilentLinks() {
  const Time min_time = runtime_.GetTime() - kReportLifetime - probe_timeout_.Get();
  absl::erase_if(complaints_, [&](const auto& entry) { return entry.second.last_time < min_time; });
  std::vector<Link> links;
  for (const auto& [nodes, complaint] : complaints_) {
    if (complaint.silence > Duration::zero() && GetDownReason(nodes.first).empty() &&
        GetDownReason(nodes.second).empty()) {
      links.push_back(MakeLink(nodes.first, nodes.second));
    }
  }
  return links;
}

// A link is cut if one end keeps reporting the other although both answer this controller.
void FailureDetector::UpdateCutLinks() {
  const Time now = runtime_.GetTime();
  const Duration timeout = probe_timeout_.Get();
  bool has_changed = cut_links_.ExpireMarks(now);

  // One isolated node has many reporters. If most nodes have, the cluster is overloaded.
  absl::btree_map<NodeId, int> reporter_counts;
  size_t widely_suspected_count = 0;
  for (const auto& entry : complaints_) {
    if (++reporter_counts[entry.first.first] == 2) ++widely_suspected_count;
  }
  const bool ignores_reports = is_suspended_ || 2 * widely_suspected_count > nodes_.size();
  for (const auto& [nodes, complaint] : complaints_) {
    // A report without a silence may have no reporter.
    if (ignores_reports || complaint.silence == Duration::zero() ||
        complaint.last_time - std::max(complaint.first_time, grace_time_) < kMinObservation) {
      continue;
    }
    const Duration slower_timeout =
        std::max(GetProbeTimeout(nodes_.at(nodes.first)), GetProbeTimeout(nodes_.at(nodes.second)));
    const Duration link_timeout =
        std::max({kLinkTimeoutFactor * timeout, kSlowLinkTimeoutFactor * slower_timeout,
                  overload_.is_overloaded() ? kOverloadLinkTimeout : Duration::zero()});
    if (complaint.silence < link_timeout) continue;
    bool are_ends_healthy = true;
    for (const NodeId node : {nodes.first, nodes.second}) {
      NodeHealth& health = nodes_.at(node);
      are_ends_healthy &= health.down_reason.empty() && IsResponsive(health) &&
                          !health.stall_time && now - health.state_time >= link_timeout;
    }
    if (are_ends_healthy)
      has_changed |= cut_links_.MarkLink(MakeLink(nodes.first, nodes.second), now);
  }
  if (has_changed) delegate_.OnHealthChange();
}

}  // namespace pairkv
