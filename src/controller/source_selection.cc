#include "controller/source_selection.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <tuple>

#include "common/planted_bug.h"

namespace pairkv {
namespace {

enum class HolderState {
  kUnchanged,    // The process that was activated is up.
  kUnreachable,  // It may return with a good copy.
  kDiscarded,    // Unreachable, and known to have lost its disk since the activation.
  kRemoved,
  kNoCopy,     // Restarted without a copy of the last activated epoch.
  kUntrusted,  // Restarted with such a copy, on a disk that may lack acknowledged writes.
  kTrusted,    // Restarted with such a copy, on a disk that checks out.
};

CopyPosition GetHolderPosition(const Member& holder, const Route& route, const ClusterView& view) {
  return view.nodes[holder.node].GetCopyPosition(
      route.bucket,
      /*accepts_log_only=*/route.has_log_only_holder() && holder == route.second_holder);
}

HolderState ClassifyHolder(const Member& holder, const Route& route, Epoch activated_epoch,
                           const ClusterView& view) {
  const NodeView& node = view.nodes[holder.node];
  if (view.IsLive(holder)) return HolderState::kUnchanged;
  if (IsPlanted(PlantedBug::kTrustRestartedNode) && node.is_usable) return HolderState::kUnchanged;
  if (node.is_removed) return HolderState::kRemoved;
  const bool is_trusted = node.first_trusted_incarnation <= holder.incarnation;
  if (!node.is_usable || node.inventory == nullptr) {
    // An untrusted copy that is about to be reported may still be the greater one.
    const bool is_starting = node.inventory != nullptr && node.is_responsive;
    return is_trusted || is_starting ? HolderState::kUnreachable : HolderState::kDiscarded;
  }
  if (GetHolderPosition(holder, route, view).marker_epoch < activated_epoch)
    return HolderState::kNoCopy;
  return is_trusted ? HolderState::kTrusted : HolderState::kUntrusted;
}

std::optional<NodeId> CompareRestartedHolders(const Route& route, Epoch activated_epoch,
                                              const ClusterView& view) {
  std::optional<NodeId> best_node;
  std::tuple<CopyPosition, bool> best_rank;
  bool has_trusted_copy = false;
  for (const Member& holder : {route.first_holder, route.second_holder}) {
    const HolderState state = ClassifyHolder(holder, route, activated_epoch, view);
    // An unchanged holder gets here only if another node that it needs is down.
    if (state == HolderState::kUnreachable || state == HolderState::kUnchanged) return std::nullopt;
    if (state != HolderState::kTrusted && state != HolderState::kUntrusted) continue;
    has_trusted_copy |= state == HolderState::kTrusted;
    const std::tuple rank(GetHolderPosition(holder, route, view), state == HolderState::kTrusted);
    if (!best_node || rank > best_rank) {
      best_node = holder.node;
      best_rank = rank;
    }
  }
  return has_trusted_copy ? best_node : std::nullopt;
}

std::string_view DescribeHolderState(HolderState state) {
  switch (state) {
    case HolderState::kUnchanged:
      return "is up";
    case HolderState::kUnreachable:
      return "is down (restart it, or remove it if its disk is gone)";
    case HolderState::kDiscarded:
      return "is down, and last started with an old, copied or empty disk";
    case HolderState::kRemoved:
      return "was removed";
    case HolderState::kNoCopy:
      return "restarted without a copy of that epoch";
    case HolderState::kUntrusted:
      return "restarted with a disk older than the one it last reported, or with copied files "
             "that may lack its last writes";
    case HolderState::kTrusted:
      return "restarted with a copy that checks out";
  }
  return "";
}

// `holder` has every acknowledged write. If it has only a suffix, the sources are the complete
// copies that the suffix continues.
void AddSourcesOfHolder(NodeId holder, const Route& route, const ClusterView& view,
                        SourceList& sources) {
  if (!route.has_log_only_holder() || holder != route.second_holder.node)
    return sources.push_back({holder});
  for (const Member& member : {route.first_holder, route.base.member}) {
    // An unchanged first holder is listed already, and needs no suffix.
    if (!sources.empty() && sources.front().node == member.node) continue;
    if (view.HasCopyAt(member, route.bucket, route.base.position)) {
      sources.push_back({member.node, Origin::kHolder, view.GetMember(holder)});
    }
  }
  for (const NodeId node : view.node_ids) {
    if (!sources.empty()) break;
    if (view.nodes[node].is_usable &&
        route.IsSpareCopy(node, view.nodes[node].GetCopyPosition(route.bucket).marker_epoch)) {
      sources.push_back({node, Origin::kHolder, view.GetMember(holder)});
    }
  }
}

SourceList ListHolderSources(const Route& route, Epoch activated_epoch, const ClusterView& view) {
  SourceList sources;
  for (const Member& holder : {route.first_holder, route.second_holder}) {
    if (ClassifyHolder(holder, route, activated_epoch, view) == HolderState::kUnchanged) {
      AddSourcesOfHolder(holder.node, route, view, sources);
    }
  }
  return sources;
}

// Returns true if the first holder has entries after `activated_epoch` that the early backup lacks.
bool IsAheadOfEarlyBackup(const Route& route, Epoch activated_epoch, const ClusterView& view) {
  const CopyPosition position = GetHolderPosition(route.first_holder, route, view);
  return position.marker_epoch > activated_epoch &&
         position > view.nodes[route.early_backup.node].GetCopyPosition(route.bucket,
                                                                        /*accepts_log_only=*/true);
}

// Restricts `sources`, which have the acknowledged writes of the activated epoch, to those that get
// the writes of an early epoch too. Those are on the first holder and on the early backup.
SourceList RequireEarlyWrites(SourceList sources, const Route& route, Epoch activated_epoch,
                              const ClusterView& view) {
  if (!route.has_early_backup() || IsPlanted(PlantedBug::kIgnoreEarlyBackup)) return sources;
  const HolderState first_state = ClassifyHolder(route.first_holder, route, activated_epoch, view);
  if (first_state == HolderState::kUnchanged) {
    sources = {{route.first_holder.node}};
    // The first holder may be up and still reach no target.
    if (view.IsLive(route.second_holder) && view.IsLive(route.early_backup)) {
      sources.push_back({route.second_holder.node, Origin::kHolder, route.early_backup});
    }
    return sources;
  }
  // The early backup may rightly have no copy, so no epoch is required of it.
  switch (ClassifyHolder(route.early_backup, route, /*activated_epoch=*/0, view)) {
    case HolderState::kTrusted:
      // A disk that checks out may still be an old one, which only the other copy can show.
      if (first_state == HolderState::kUnreachable) return {};
      if ((first_state == HolderState::kTrusted || first_state == HolderState::kUntrusted) &&
          IsAheadOfEarlyBackup(route, activated_epoch, view)) {
        return {{route.first_holder.node}};
      }
      [[fallthrough]];
    case HolderState::kUnchanged:
      for (Source& source : sources) source.suffix_holder = view.GetMember(route.early_backup.node);
      return sources;
    case HolderState::kUnreachable:
      return {};
    default:
      return first_state == HolderState::kTrusted ? SourceList{{route.first_holder.node}}
                                                  : SourceList();
  }
}

SourceList ListRestartedSources(const Route& route, Epoch activated_epoch,
                                const ClusterView& view) {
  SourceList sources;
  const std::optional<NodeId> node = CompareRestartedHolders(route, activated_epoch, view);
  if (!node) return sources;
  AddSourcesOfHolder(*node, route, view, sources);
  return RequireEarlyWrites(std::move(sources), route, activated_epoch, view);
}

// Returns true if each start of the node since `member` has proved that its log is complete.
bool HasProvenLog(const Member& member, const ClusterView& view) {
  const Incarnation first_incarnation = view.nodes[member.node].first_proven_incarnation;
  return first_incarnation != 0 && first_incarnation <= member.incarnation;
}

// Returns true if the last writes of a pair of `route` are only on a disk without a proven log.
// After an unclean reboot, a disk that was rolled back has the same bytes as an intact one.
bool DependsOnUnprovenDisk(const Route& route, Epoch activated_epoch, const ClusterView& view) {
  if (IsPlanted(PlantedBug::kTrustLoneDisk)) return false;
  const auto is_intact = [](HolderState state) {
    return state == HolderState::kTrusted || state == HolderState::kUnchanged;
  };
  const HolderState first_state = ClassifyHolder(route.first_holder, route, activated_epoch, view);
  const auto has_lone_disk = [&](const Member& partner, Epoch min_epoch) {
    const HolderState partner_state = ClassifyHolder(partner, route, min_epoch, view);
    if (is_intact(first_state) == is_intact(partner_state)) return false;
    return (first_state == HolderState::kTrusted && !HasProvenLog(route.first_holder, view)) ||
           (partner_state == HolderState::kTrusted && !HasProvenLog(partner, view));
  };
  return has_lone_disk(route.second_holder, activated_epoch) ||
         (route.has_early_backup() && has_lone_disk(route.early_backup, /*min_epoch=*/0));
}

// Returns true if the store may have lost a later epoch of `route` that no registered disk shows.
bool MayHaveUnknownEpoch(const Route& route, Epoch activated_epoch, const ClusterView& view) {
  // A removal does not show whether that holder was the source of such an epoch.
  if (view.awaits_majority || view.nodes[route.first_holder.node].is_removed_unverified ||
      view.nodes[route.second_holder.node].is_removed_unverified) {
    return true;
  }
  if (view.unverified_nodes.empty()) return false;
  // A node that was down can have a later epoch only after a return, which other disks show too.
  const auto missing_count = std::ranges::count_if(
      view.unverified_nodes, [&](NodeId node) { return !view.nodes[node].was_down_at_restart; });
  const auto is_witness = [&](NodeId node) {
    const CopyInventory* inventory = view.nodes[node].inventory;
    return !route.IsHolder(node) && inventory != nullptr && !inventory->empty();
  };
  for (const Member& holder : {route.first_holder, route.second_holder}) {
    if (ClassifyHolder(holder, route, activated_epoch, view) != HolderState::kTrusted) {
      return missing_count > 0 || std::ranges::none_of(view.node_ids, is_witness);
    }
  }
  // One of two complete holders would have been its source. Otherwise both of its members show it.
  return (!route.is_active || route.has_log_only_holder()) && missing_count >= 2;
}

bool HasUnregisteredNode(const ClusterView& view) {
  return std::ranges::any_of(view.node_ids, [&](NodeId node) {
    return view.nodes[node].is_usable && view.nodes[node].inventory == nullptr;
  });
}

// A holder that has lost its disk may have been the source of an epoch that the store has lost. The
// nodes that would show it register, or are evicted, soon after a takeover.
bool AwaitsFirstRegistrations(const Route& route, Epoch activated_epoch, const ClusterView& view) {
  const auto has_lost_disk = [&](const Member& holder) {
    const HolderState state = ClassifyHolder(holder, route, activated_epoch, view);
    return state == HolderState::kNoCopy || state == HolderState::kUntrusted;
  };
  return (has_lost_disk(route.first_holder) || has_lost_disk(route.second_holder)) &&
         HasUnregisteredNode(view);
}

// Returns true if `member` has restarted, and its copy of `min_epoch` needs no comparison.
bool HasProvenCopy(const Member& member, const Route& route, Epoch min_epoch,
                   const ClusterView& view) {
  return ClassifyHolder(member, route, min_epoch, view) == HolderState::kTrusted &&
         HasProvenLog(member, view) && view.nodes[member.node].has_waited_for_partners;
}

// Returns the sources that one restarted member provides while its partner is down or isolated.
SourceList ListProvenSources(const Route& route, Epoch activated_epoch, const ClusterView& view) {
  SourceList sources;
  const Member& second = route.second_holder;
  const bool is_second_proven = HasProvenCopy(second, route, activated_epoch, view);
  if (HasProvenCopy(route.first_holder, route, activated_epoch, view)) {
    sources.push_back({route.first_holder.node});
  } else if (!route.has_early_backup()) {
    if (is_second_proven) AddSourcesOfHolder(second.node, route, view, sources);
  } else if (HasProvenCopy(route.early_backup, route, /*min_epoch=*/0, view)
                 ? is_second_proven || view.IsLive(second)
                 : is_second_proven && view.IsLive(route.early_backup)) {
    sources.push_back({second.node, Origin::kHolder, view.GetMember(route.early_backup.node)});
  }
  // The partner may have been the source of an epoch that the store has lost.
  if (!sources.empty() &&
      (HasUnregisteredNode(view) || MayHaveUnknownEpoch(route, activated_epoch, view))) {
    sources.clear();
  }
  return sources;
}

}  // namespace

std::optional<Source> FindCurrentSource(const Route& route, const ClusterView& view) {
  if (route.is_active || !view.IsLive(route.source()) ||
      (route.has_suffix_holder() && !view.IsLive(route.suffix_holder))) {
    return std::nullopt;
  }
  return Source{route.source().node, route.RemoveBase().origin, route.suffix_holder};
}

SourceList ListSources(const Route& route, Epoch activated_epoch, const ClusterView& view) {
  SourceList sources;
  bool has_unproven_disk = false;
  if (activated_epoch != 0) {
    if (AwaitsFirstRegistrations(route, activated_epoch, view)) return sources;
    has_unproven_disk = DependsOnUnprovenDisk(route, activated_epoch, view);
    if (!has_unproven_disk) sources = ListHolderSources(route, activated_epoch, view);
    if (!sources.empty())
      sources = RequireEarlyWrites(std::move(sources), route, activated_epoch, view);
  }
  // The source of an unfinished epoch has been validated, and stays valid while its process runs.
  if (const std::optional<Source> source = FindCurrentSource(route, view);
      source && sources.empty()) {
    sources.push_back(*source);
  }
  if (sources.empty() && activated_epoch != 0 && !has_unproven_disk &&
      !MayHaveUnknownEpoch(route, activated_epoch, view)) {
    sources = ListRestartedSources(route, activated_epoch, view);
  }
  const auto is_cut_off = [&](const Source& source) {
    return view.nodes[source.node].IsIsolated() ||
           view.IsLinkCut(source.node, source.suffix_holder.node);
  };
  if (activated_epoch != 0 && std::ranges::all_of(sources, is_cut_off)) {
    for (const Source& source : ListProvenSources(route, activated_epoch, view))
      sources.push_back(source);
  }
  return sources;
}

void RankSources(const Route& route, const ClusterView& view, bool has_failed_copy,
                 SourceList& sources) {
  // Such a source sends an image before the bucket serves.
  const auto needs_suffix = [](const Source& source) {
    return source.suffix_holder.node != kNoNode;
  };
  const auto is_unfit = [&](const Source& source) {
    const NodeView& node = view.nodes[source.node];
    // A node that has not registered with this controller may only appear to be unchanged.
    if (node.inventory == nullptr || view.IsLinkCut(source.node, source.suffix_holder.node)) {
      return true;
    }
    // A pair that has lost only this controller serves until its clients learn of a later epoch.
    if (route.is_active && !node.is_responsive) return true;
    return needs_suffix(source) && view.IsServing(route) && !view.NeedsCutLink(route);
  };
  sources.erase(std::remove_if(sources.begin(), sources.end(), is_unfit), sources.end());
  const NodeId old_source = route.is_active ? route.primary.node : route.source().node;
  std::ranges::stable_sort(sources, {}, [&](const Source& source) {
    const NodeView& node = view.nodes[source.node];
    const bool is_old_source = source.node == old_source;
    return std::tuple(!node.is_responsive, is_old_source && has_failed_copy, node.IsIsolated(),
                      needs_suffix(source), node.GetLinkFaultRank(), node.is_demoted,
                      !is_old_source);
  });
}

std::optional<NodeId> FindAwaitedNode(const Route& route, Epoch activated_epoch,
                                      const ClusterView& view) {
  if (!view.unverified_nodes.empty() && MayHaveUnknownEpoch(route, activated_epoch, view) &&
      !ListRestartedSources(route, activated_epoch, view).empty()) {
    return std::ranges::min(view.unverified_nodes, {},
                            [&](NodeId node) { return view.nodes[node].was_down_at_restart; });
  }
  const auto is_absent = [&](NodeId node) {
    const NodeView& info = view.nodes[node];
    return info.incarnation != 0 && !info.is_removed &&
           (!info.is_usable || info.inventory == nullptr);
  };
  for (const Member& member :
       {route.first_holder, route.second_holder, route.early_backup, route.base.member,
        route.primary, route.backup, route.move_target, route.suffix_holder}) {
    if (member.node != kNoNode && is_absent(member.node)) return member.node;
  }
  // A node that has missed a change of the route may have a spare copy, or the last outdated one.
  for (const NodeId node : view.node_ids) {
    if (is_absent(node) && view.nodes[node].eviction_version < route.version) return node;
  }
  return std::nullopt;
}

Source ChooseForcedSource(BucketId bucket, NodeId node, const ClusterView& view) {
  CopyPosition position = view.nodes[node].GetCopyPosition(bucket);
  const bool has_complete_copy = position.marker_epoch != 0;
  Source source{node, Origin::kForced};
  for (const NodeId holder : view.node_ids) {
    const CopyPosition end = view.nodes[holder].GetCopyPosition(bucket, /*accepts_log_only=*/true);
    if (!view.nodes[holder].is_usable || end <= position) continue;
    position = end;
    source = has_complete_copy ? Source{node, Origin::kForced, view.GetMember(holder)}
                               : Source{holder, Origin::kForced};
  }
  return source;
}

std::string DescribeMissingSource(const Route& route, Epoch activated_epoch,
                                  const ClusterView& view) {
  const auto describe = [&](const Member& holder) {
    return DescribeHolderState(ClassifyHolder(holder, route, activated_epoch, view));
  };
  std::string text =
      fmt::format("of the holders of epoch {}, node {} {}, and node {} {}", activated_epoch,
                  route.first_holder.node, describe(route.first_holder), route.second_holder.node,
                  describe(route.second_holder));
  if (route.has_log_only_holder()) {
    const NodeView& base = view.nodes[route.base.member.node];
    text += fmt::format(
        "; node {} has only the end of the log, which continues the copy of node {}, which {}",
        route.second_holder.node, route.base.member.node,
        view.HasCopyAt(route.base.member, route.bucket, route.base.position) ? "is up"
        : base.is_removed                                                    ? "was removed"
        : base.is_usable ? "restarted without it"
                         : "is down (restart it)");
  }
  if (route.has_early_backup()) {
    text += fmt::format("; node {} may have later writes, and {}", route.early_backup.node,
                        DescribeHolderState(ClassifyHolder(route.early_backup, route,
                                                           /*activated_epoch=*/0, view)));
  }
  return text;
}

}  // namespace pairkv
