#include "controller/confirmations.h"

#include <fmt/format.h>

#include <algorithm>

#include "controller/registration.h"
#include "controller/source_selection.h"

namespace pairkv {
namespace {

// A process that restarts at its address has proved that its predecessor released the port.
bool MayStillRun(const ClusterState& state, const Member& member) {
  if (member.node == kNoNode) return false;
  const control::NodeRecord& record = *state.FindRecord(member.node);
  return (record.is_removed() || member.incarnation < record.relocated_incarnation()) &&
         state.map().nodes()[member.node].version >
             state.cluster_record().stopped_confirmation_version();
}

// True if no node has registered since a cold start, so that the store may be a copy as well.
bool MayBeCopiedCluster(const ClusterState& state) {
  return std::ranges::all_of(state.records(), [&](const auto& entry) {
    return entry.second.is_removed() || IsUnverified(state, entry.first);
  });
}

}  // namespace

std::string_view GetConfirmationName(Confirmation kind) {
  switch (kind) {
    case Confirmation::kDisks:
      return "disks";
    case Confirmation::kStopped:
      return "stopped";
    case Confirmation::kMove:
      return "move";
    case Confirmation::kFork:
      return "fork";
  }
  return "unknown";
}

std::string FormatConfirmationCommand(Confirmation kind) {
  return fmt::format("pairkv admin confirm {}", GetConfirmationName(kind));
}

std::string FormatConfirmations(const std::vector<PendingConfirmation>& confirmations) {
  std::vector<std::string> parts;
  parts.reserve(confirmations.size());
  for (const auto& [kind, condition] : confirmations) {
    parts.push_back(fmt::format("{}, run `{}`", condition, FormatConfirmationCommand(kind)));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

ClusterView AssumeCurrentDisks(ClusterView view) {
  for (NodeView& node : view.nodes) {
    node.first_proven_incarnation = 1;
    node.is_removed_unverified = false;
  }
  view.unverified_nodes.clear();
  view.awaits_majority = false;
  return view;
}

std::optional<Confirmation> FindBucketConfirmation(const ClusterState& state, const Route& route,
                                                   const ClusterView& view,
                                                   const ClusterView& confirmed_view) {
  const Epoch activated_epoch = state.GetActivatedEpoch(route.bucket);
  if (!ListSources(route, activated_epoch, confirmed_view).empty()) return Confirmation::kDisks;
  // Either member ends an epoch, so a second pair needs both.
  const bool may_still_serve =
      MayStillRun(state, route.first_holder) &&
      (MayStillRun(state, route.second_holder) || MayStillRun(state, route.early_backup));
  if (may_still_serve && !FindAwaitedNode(route, activated_epoch, view)) {
    return Confirmation::kStopped;
  }
  return std::nullopt;
}

PendingConfirmation DescribeBucketConfirmation(Confirmation kind, size_t bucket_count,
                                               const ClusterView& view) {
  if (kind == Confirmation::kStopped) {
    return {kind, fmt::format("the removed or replaced holders of {} lost buckets may still serve "
                              "them behind a partition. If those processes have ended",
                              bucket_count)};
  }
  return {kind,
          fmt::format("{} buckets have a disk that checks out, but {}. If no missing node "
                      "can start, and neither etcd nor the disk of a running node was "
                      "rolled back",
                      bucket_count,
                      view.awaits_majority ? "no majority of the nodes has started with its data"
                                           : "nothing proves that it has the last writes")};
}

absl::Status CheckBucketNeedsNoConfirmation(const ClusterState& state, BucketId bucket,
                                            const ClusterView& view) {
  if (bucket >= state.map().bucket_count() || state.GetActivatedEpoch(bucket) == 0) {
    return absl::OkStatus();
  }
  const Route& route = state.map().GetRoute(bucket);
  if (!ListSources(route, state.GetActivatedEpoch(bucket), view).empty()) return absl::OkStatus();
  const std::optional<Confirmation> kind =
      FindBucketConfirmation(state, route, view, AssumeCurrentDisks(view));
  if (!kind) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("bucket {} needs a confirmation: {}", bucket,
                  FormatConfirmations({DescribeBucketConfirmation(*kind, 1, view)})));
}

std::vector<PendingConfirmation> ListCopyConfirmations(const ClusterState& state,
                                                       const std::vector<NodeId>& copied_nodes) {
  if (copied_nodes.empty()) return {};
  std::vector<PendingConfirmation> confirmations = {
      {Confirmation::kMove,
       fmt::format("node {} has started from copied files, with other addresses. If the originals "
                   "will never run again",
                   fmt::join(copied_nodes, ", "))}};
  if (MayBeCopiedCluster(state)) {
    confirmations.push_back({Confirmation::kFork,
                             "if these nodes and this etcd are a copy that gets a new cluster ID, "
                             "and may run beside the original"});
  }
  return confirmations;
}

void StoreConfirmation(ClusterState& state, Confirmation kind, ClusterId random_cluster_id) {
  control::ClusterRecord record = state.cluster_record();
  switch (kind) {
    case Confirmation::kDisks:
      record.set_disks_confirmation_version(state.map().version());
      record.set_cold_start_node_count(0);
      break;
    case Confirmation::kStopped:
      record.set_stopped_confirmation_version(state.map().version());
      break;
    case Confirmation::kFork:
      record.set_parent_cluster_id(state.map().cluster_id());
      state.SetClusterId(random_cluster_id);
      [[fallthrough]];
    case Confirmation::kMove:
      if (MayBeCopiedCluster(state)) record.set_are_copies_confirmed(true);
      break;
  }
  state.SetClusterRecord(record);
}

void BeginColdStart(ClusterState& state) {
  const auto node_count = std::ranges::count_if(state.records(), [](const auto& entry) {
    return !entry.second.is_removed() && !entry.second.was_down_at_restart();
  });
  control::ClusterRecord record = state.cluster_record();
  // Neither a removal nor another cold start lowers the count: those nodes may have the evidence.
  record.set_cold_start_node_count(
      std::max(record.cold_start_node_count(), static_cast<uint32_t>(node_count)));
  record.set_disks_confirmation_version(0);
  record.set_are_copies_confirmed(false);
  state.SetClusterRecord(record);
}

bool FinishColdStart(ClusterState& state) {
  const uint32_t node_count = state.cluster_record().cold_start_node_count();
  if (node_count == 0) return false;
  uint32_t registered_count = 0;
  uint32_t trusted_count = 0;  // An old or empty disk cannot contradict the store.
  for (const auto& [node, record] : state.records()) {
    if (record.is_removed() || record.was_down_at_restart() || IsUnverified(state, node)) continue;
    ++registered_count;
    if (record.first_trusted_incarnation() < state.map().nodes()[node].incarnation) ++trusted_count;
  }
  if (registered_count < node_count && 2 * trusted_count <= node_count) return false;
  control::ClusterRecord record = state.cluster_record();
  record.set_cold_start_node_count(0);
  state.SetClusterRecord(record);
  return true;
}

}  // namespace pairkv
