// What the planner knows about the nodes during one planning pass.
#ifndef PAIRKV_CONTROLLER_CLUSTER_VIEW_H_
#define PAIRKV_CONTROLLER_CLUSTER_VIEW_H_

#include <algorithm>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "protocol/cluster_map.h"

namespace pairkv {

using CopyInventory = absl::btree_map<BucketId, InventoryItem>;
using Link = std::pair<NodeId, NodeId>;          // The lower ID first.
using ZoneLink = std::pair<uint64_t, uint64_t>;  // Of NodeView::domain_hash, the lower first.

inline Link MakeLink(NodeId first, NodeId second) { return std::minmax(first, second); }
inline bool HasEnd(Link link, NodeId node) { return link.first == node || link.second == node; }

// The smallest failure that takes both of two nodes, in ascending order of safety.
enum class Separation : uint8_t { kSameHost, kSameZone, kIndependent };

struct NodeView {
  Incarnation incarnation = 0;
  Incarnation first_trusted_incarnation = 0;
  Incarnation first_proven_incarnation = 0;  // See NodeRecord.
  MapVersion eviction_version = 0;           // See NodeRecord. 0 unless it is evicted.
  uint64_t host_hash = 0;
  uint64_t domain_hash = host_hash;  // Of GetFailureDomain.
  bool has_zone = false;
  bool is_usable = false;      // Up, with its incarnation durable: it may be a member.
  bool is_responsive = false;  // Connected, and not under suspicion.
  bool is_stable = false;      // Healthy for long enough to take part in planned moves.
  bool is_slow = false;        // By its score. It gets no planned move.
  bool is_draining = false;    // On an operator's request, or because it is slow.
  bool is_evacuating = false;  // Excluded as slow: its buckets fail over at once.
  bool is_removed = false;
  bool is_removed_unverified = false;  // It was up before a cold start, and never registered since.
  bool has_waited_for_partners = false;    // Nodes that restart together with it are up by now.
  bool was_down_at_restart = false;        // See NodeRecord.
  bool is_unreachable_by_clients = false;  // It is demoted too.
  uint32_t cut_link_count = 0;
  uint32_t cut_host_count = 0;  // The hosts at the other ends of those links.
  // Any two primaries may share a transaction, so one end of each cut link should not be one.
  bool is_demoted = false;
  Duration relative_delay{};  // See NodeScores::Node.
  // The copies of the current incarnation; null until it has reported to this controller.
  const CopyInventory* inventory = nullptr;

  // Of the two ends of a cut link, the one with the greater result is probably at fault.
  auto GetLinkFaultRank() const { return std::pair(cut_host_count, cut_link_count); }
  // Returns true if its untried links are probably cut too.
  bool IsIsolated() const { return is_demoted && cut_link_count >= 2; }
  // Returns position 0 without a copy. A log-only one counts only if `accepts_log_only`.
  CopyPosition GetCopyPosition(BucketId bucket, bool accepts_log_only = false) const {
    if (inventory == nullptr) return {};
    const auto copy = inventory->find(bucket);
    return copy != inventory->end() && (accepts_log_only || !copy->second.is_log_only)
               ? copy->second.position
               : CopyPosition{};
  }
};

struct ClusterView {
  std::vector<NodeView> nodes;   // Indexed by node ID.
  std::vector<NodeId> node_ids;  // The IDs in use, in ascending order. They may be sparse.
  absl::btree_set<Link> cut_links;
  absl::btree_set<ZoneLink> cut_zone_links;  // Each cuts every link between its two zones.
  // The nodes that have not registered since the whole cluster restarted. Their disks may show that
  // the store has gone backwards.
  std::vector<NodeId> unverified_nodes;
  // False if the nodes that may receive buckets are all in one failure domain.
  bool has_several_domains = true;
  bool awaits_majority = false;  // See ClusterRecord.cold_start_node_count.

  void UpdateDomainCount() {
    absl::btree_set<uint64_t> domains;
    for (const NodeId node : node_ids) {
      if (nodes[node].is_usable && !nodes[node].is_draining)
        domains.insert(nodes[node].domain_hash);
      if (domains.size() > 1) break;
    }
    has_several_domains = domains.size() > 1;
  }
  Separation GetSeparation(NodeId first, NodeId second) const {
    if (nodes[first].host_hash == nodes[second].host_hash) return Separation::kSameHost;
    return nodes[first].domain_hash == nodes[second].domain_hash ? Separation::kSameZone
                                                                 : Separation::kIndependent;
  }
  // Returns true if `target` is at least as separate from `source` as `replaced` is.
  bool KeepsSeparation(NodeId source, NodeId replaced, NodeId target) const {
    return GetSeparation(source, target) >= GetSeparation(source, replaced);
  }
  Member GetMember(NodeId node) const { return {node, nodes[node].incarnation}; }
  bool IsCurrent(const Member& member) const {
    return member.node < nodes.size() && nodes[member.node].incarnation == member.incarnation;
  }
  bool IsLive(const Member& member) const {
    return IsCurrent(member) && nodes[member.node].is_usable;
  }
  bool HasLiveMembers(const Route& route) const {
    return IsLive(route.primary) && IsLive(route.backup);
  }
  bool IsServing(const Route& route) const { return route.is_active && HasLiveMembers(route); }
  // Returns true if `member`, which once held `bucket`, is usable and still has a complete copy at
  // `position` or later.
  bool HasCopyAt(const Member& member, BucketId bucket, CopyPosition position) const {
    const NodeView& node = nodes[member.node];
    return node.is_usable && (IsCurrent(member) || node.GetCopyPosition(bucket) >= position);
  }
  bool IsLinkCut(NodeId first, NodeId second) const {
    if (!cut_zone_links.empty() && std::max(first, second) < nodes.size() &&
        cut_zone_links.contains(
            ZoneLink(std::minmax(nodes[first].domain_hash, nodes[second].domain_hash)))) {
      return true;
    }
    return !cut_links.empty() && cut_links.contains(MakeLink(first, second));
  }
  // Returns true if `route` cannot serve until a cut link heals.
  bool NeedsCutLink(const Route& route) const {
    return IsLinkCut(route.primary.node, route.backup.node) ||
           IsLinkCut(route.source().node, route.suffix_holder.node);
  }
  // Returns true if `target` is fit to replace a member of a serving pair beside `source`.
  bool IsMoveTarget(NodeId source, NodeId target) const {
    const NodeView& node = nodes[target];
    return node.is_stable && !node.is_draining && !node.IsIsolated() &&
           !node.is_unreachable_by_clients && !IsLinkCut(source, target);
  }
  // Returns the member of a serving `route` that must soon do without the other, or kNoNode.
  NodeId FindSurvivor(const Route& route) const {
    if (!IsServing(route)) return kNoNode;
    const auto is_leaving = [this](const Member& member) {
      return nodes[member.node].is_evacuating;
    };
    if (is_leaving(route.primary) == is_leaving(route.backup)) {
      const bool has_no_reachable_member = nodes[route.primary.node].is_unreachable_by_clients &&
                                           nodes[route.backup.node].is_unreachable_by_clients;
      return has_no_reachable_member ? route.primary.node : kNoNode;
    }
    if (is_leaving(route.backup)) return route.primary.node;
    return route.has_log_only_holder() ? kNoNode : route.backup.node;
  }
  bool PrefersAsPrimary(NodeId preferred, NodeId other) const {
    return nodes[other].is_demoted && !nodes[preferred].is_demoted;
  }
  // A node shares its host with itself, so it cannot pair with itself either.
  bool CanPair(NodeId source, NodeId target) const {
    return nodes[target].is_usable && nodes[source].host_hash != nodes[target].host_hash;
  }
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_CLUSTER_VIEW_H_
