#include "backup/cut_coordinator.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/planted_bug.h"

namespace pairkv {
namespace {

constexpr Duration kConfirmationTimeout = std::chrono::seconds(2);
// Epoch changes come in bursts, and each one fails a cut. So a backup first waits for a pause.
constexpr Duration kStableMapTimeout = std::chrono::seconds(10);
// Moves are paused only at the start of each period, so that they progress if no cut succeeds.
constexpr Duration kMovePausePeriod = std::chrono::seconds(10);
constexpr Duration kCutRetryDelay = std::chrono::milliseconds(25);
// After an attempt that has delayed commits, the delay is this many times the limit of a hold.
constexpr int kHoldRetryFactor = 10;

}  // namespace

CutCoordinator::CutCoordinator(Runtime& runtime, SnapshotChannels& channels, Duration max_hold,
                               CutCallback on_cut)
    : runtime_(runtime),
      channels_(channels),
      max_hold_(max_hold),
      on_cut_(std::move(on_cut)),
      step_timer_(runtime, [this] { FailAttempt(); }),
      retry_timer_(runtime, [this] { StartAttempt(); }) {}

void CutCoordinator::StartCut() {
  first_failure_time_.reset();
  stable_map_deadline_ = runtime_.GetTime() + kStableMapTimeout;
  StartAttempt();
}

// Nodes are only held if all primaries have just answered quickly.
void CutCoordinator::StartAttempt() {
  attempt_map_version_.reset();
  has_map_changed_ = false;
  StartStep(CutStep::kList, channels_.ConnectNodes(), max_hold_);
}

void CutCoordinator::StartStep(CutStep step, const std::vector<NodeId>& nodes, Duration timeout) {
  step_ = step;
  step_start_time_ = runtime_.GetTime();
  asked_nodes_ = nodes;
  awaited_nodes_ = {nodes.begin(), nodes.end()};
  node_buckets_.clear();
  evicted_node_buckets_.clear();
  is_listed_.assign(is_listed_.size(), false);
  listed_count_ = 0;
  is_any_node_busy_ = false;
  // A node waits for the slowest reply, and then for its own release.
  const Duration hold_timeout =
      step == CutStep::kList && ShouldPauseMoves() ? kMovePauseDuration : 2 * max_hold_;
  const CutRequest request{++request_id_, step, static_cast<uint64_t>(hold_timeout.count()),
                           channels_.map_version()};
  for (const NodeId node : nodes) channels_.SendRequest(node, request);
  step_timer_.Stop();
  step_timer_.Start(timeout);
}

void CutCoordinator::OnReply(NodeId node, const CutReply& reply) {
  channels_.LearnNodes(node, reply);
  if (!step_ || reply.id != request_id_ || awaited_nodes_.erase(node) == 0) return;
  is_any_node_busy_ |= reply.is_busy;
  const bool is_evicted = channels_.IsEvicted(node);
  if (step_ != CutStep::kRelease && !reply.buckets.empty() && !is_evicted &&
      runtime_.GetTime() < stable_map_deadline_) {
    has_map_changed_ = attempt_map_version_.value_or(reply.map_version) != reply.map_version;
    attempt_map_version_ = reply.map_version;
    if (has_map_changed_) return FailAttempt();
  }
  if (!SnapshotChannels::IsSeed(node) && reply.bucket_count <= kMaxBucketCount) {
    if (is_listed_.empty()) is_listed_.resize(reply.bucket_count);
    if (is_evicted) {
      evicted_node_buckets_[node] = reply.buckets;
    } else {
      // A replaced primary may list a bucket too, but cannot confirm it.
      AddListedBuckets(node, reply.buckets, /*allows_duplicates=*/step_ != CutStep::kRelease);
    }
  }
  if (step_ == CutStep::kHold && IsPlanted(PlantedBug::kCutReleasedEarly)) {
    return StartStep(CutStep::kRelease, std::vector(asked_nodes_), kConfirmationTimeout);
  }
  FinishStepIfDecided();
}

void CutCoordinator::AddListedBuckets(NodeId node, const std::vector<BucketId>& buckets,
                                      bool allows_duplicates) {
  for (const BucketId bucket : buckets) {
    if (bucket >= is_listed_.size() || (is_listed_[bucket] && !allows_duplicates)) continue;
    node_buckets_[node].push_back(bucket);
    listed_count_ += is_listed_[bucket] ? 0 : 1;
    is_listed_[bucket] = true;
  }
}

void CutCoordinator::FinishStepIfDecided() {
  if (std::ranges::all_of(awaited_nodes_, [&](NodeId node) { return channels_.IsEvicted(node); })) {
    for (const auto& [node, buckets] : std::exchange(evicted_node_buckets_, {})) {
      AddListedBuckets(node, buckets, /*allows_duplicates=*/false);
    }
  }
  if (listed_count_ > 0 && listed_count_ == is_listed_.size()) return AdvanceStep();
  if (awaited_nodes_.empty()) FailAttempt();
}

void CutCoordinator::OnNodeClosed(NodeId node, const absl::Status& reason) {
  last_close_reason_ = reason;
  if (!step_) return;
  // Its snapshots are gone, and the other nodes should not wait for a timeout.
  const bool was_needed = step_ != CutStep::kList && std::ranges::count(asked_nodes_, node) > 0;
  if (was_needed) return FailAttempt();
  if (awaited_nodes_.erase(node) > 0) FinishStepIfDecided();
}

void CutCoordinator::AdvanceStep() {
  if (step_ == CutStep::kList) {
    ++hold_count_;
    StartStep(CutStep::kHold, ListPrimaries(), max_hold_);
  } else if (step_ == CutStep::kHold) {
    // A node that has not answered may take its snapshot after the others are released.
    cut_.hold_duration = runtime_.GetTime() - step_start_time_;
    cut_.unix_time_ms = runtime_.GetUnixTimeMs();
    std::vector<NodeId> other_nodes = asked_nodes_;
    std::erase_if(other_nodes, [&](NodeId node) { return node_buckets_.contains(node); });
    AbortCuts(other_nodes);
    StartStep(CutStep::kRelease, ListPrimaries(), kConfirmationTimeout + max_hold_);
  } else {
    step_.reset();
    step_timer_.Stop();
    cut_.bucket_count = static_cast<uint32_t>(is_listed_.size());
    cut_.node_buckets = std::move(node_buckets_);
    on_cut_(std::exchange(cut_, {}));
  }
}

void CutCoordinator::FailAttempt() {
  last_failure_ = DescribeFailure();
  first_failure_time_ = first_failure_time_.value_or(runtime_.GetTime());
  if (is_any_node_busy_) first_failure_time_.reset();
  const bool has_held_commits = step_ != CutStep::kList;
  if (has_held_commits) AbortCuts(asked_nodes_);
  step_.reset();
  step_timer_.Stop();
  const Duration delay = has_held_commits ? kHoldRetryFactor * max_hold_ : kCutRetryDelay;
  retry_timer_.Start(delay / 2 + Duration(runtime_.GenerateRandom() % delay.count()));
}

bool CutCoordinator::ShouldPauseMoves() const {
  return first_failure_time_ && (runtime_.GetTime() - *first_failure_time_) % kMovePausePeriod <
                                    kMovePausePeriod / 2 - kMovePauseDuration;
}

std::string CutCoordinator::DescribeFailure() const {
  if (is_any_node_busy_) return "another backup of this cluster is running";
  if (has_map_changed_) return "buckets are moving or failing over";
  if (channels_.cluster_id() == 0) {
    return last_close_reason_.ok() ? "no seed has answered"
                                   : std::string(last_close_reason_.message());
  }
  std::string text = "no primary has answered in time";
  if (const auto unlisted = std::find(is_listed_.begin(), is_listed_.end(), false);
      unlisted != is_listed_.end()) {
    text = fmt::format("{} buckets, such as {}, {}", is_listed_.size() - listed_count_,
                       unlisted - is_listed_.begin(),
                       step_ == CutStep::kRelease
                           ? "changed their epoch, or the hold of their primary timed out"
                           : "had no serving primary that answered in time");
  }
  if (!awaited_nodes_.empty() && !SnapshotChannels::IsSeed(*awaited_nodes_.begin())) {
    text += fmt::format("; nodes {} did not answer within {} ms (see --max-hold-ms)",
                        fmt::join(awaited_nodes_, ", "),
                        ToMilliseconds(runtime_.GetTime() - step_start_time_));
  }
  if (!last_close_reason_.ok()) text += "; " + std::string(last_close_reason_.message());
  return text;
}

void CutCoordinator::AbortCuts(const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    channels_.SendRequest(node, CutRequest{.map_version = channels_.map_version()});
  }
}

std::vector<NodeId> CutCoordinator::ListPrimaries() const {
  std::vector<NodeId> nodes;
  nodes.reserve(node_buckets_.size());
  for (const auto& [node, buckets] : node_buckets_) nodes.push_back(node);
  return nodes;
}

}  // namespace pairkv
