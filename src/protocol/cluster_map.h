// The configuration that controllers decide and that nodes and clients route by.
#ifndef PAIRKV_PROTOCOL_CLUSTER_MAP_H_
#define PAIRKV_PROTOCOL_CLUSTER_MAP_H_

#include <compare>
#include <optional>
#include <string>
#include <vector>

#include "common/codec.h"
#include "common/disk_origin.h"
#include "common/prefetch.h"
#include "common/types.h"

namespace pairkv {

// One run of a node's process.
struct Member {
  NodeId node = kNoNode;
  Incarnation incarnation = 0;
  PAIRKV_FIELDS(node, incarnation)
  bool operator==(const Member&) const = default;
};

// The progress of one copy of a bucket. Copies at equal positions are equal.
struct CopyPosition {
  Epoch marker_epoch = 0;  // Of the last epoch marker in the bucket's log; 0 without a copy.
  LogIndex index = 0;
  PAIRKV_FIELDS(marker_epoch, index)
  auto operator<=>(const CopyPosition&) const = default;
};

// One of the copies that a node reports to the controller.
struct InventoryItem {
  BucketId bucket = 0;
  CopyPosition position;
  bool is_log_only = false;
};

// Where the source of an inactive epoch takes the bucket's state from.
enum class Origin : uint8_t {
  kHolder,  // Its own copy, which has every acknowledged write.
  kNew,     // Nowhere: the bucket has never been active, and starts empty.
  kForced,  // Whatever copy it has, or none: an operator has accepted data loss.
  // As kHolder, in a route with a base or an early backup. Never sent to a client.
  kHolderExtended,
  kForcedExtended,  // Likewise for kForced, with a suffix holder.
};

// A former member that keeps its copy. The log suffix after `position` brings that copy up to date.
struct Base {
  Member member;
  CopyPosition position;
  // The second holder stores only that suffix, so the first has the only other copy of the rest.
  bool is_second_holder_log_only = false;
  // The first epoch that was activated with this base. The suffix has every marker since then.
  Epoch first_epoch = 0;
  PAIRKV_FIELDS(member, position, is_second_holder_log_only, first_epoch)
  bool operator==(const Base&) const = default;
};

struct Route {
  BucketId bucket = 0;
  MapVersion version = 0;  // The map version that last changed this route.
  Epoch epoch = 0;         // 0 until the first placement.
  // While false, the source copies the bucket to the other member; see `early_backup`.
  bool is_active = false;
  Member primary;
  Member backup;
  // These two apply while the epoch is inactive.
  bool is_backup_source = false;
  Origin origin = Origin::kHolder;
  // The last activated pair: primary and backup themselves while the epoch is active.
  Member first_holder;
  Member second_holder;
  // A planned move of an active epoch: `move_source`, a member of the pair, copies the bucket to
  // `move_target` ahead of the next epoch, in which they are the source and the target.
  NodeId move_source = kNoNode;
  Member move_target;
  // The next three are empty unless `origin` is an extended one.
  Base base;
  // With this log-only backup, the first holder serves before the activation is stored. Until one
  // is, any other source therefore needs this node's entries.
  Member early_backup;
  // The source of the inactive epoch first takes any later entries from this node.
  Member suffix_holder;
  PAIRKV_FIELDS(bucket, version, epoch, is_active, primary, backup, is_backup_source, origin,
                first_holder, second_holder, move_source, move_target)
  PAIRKV_FIELDS_IF(origin >= Origin::kHolderExtended, base, early_backup, suffix_holder)
  bool operator==(const Route&) const = default;

  const Member& source() const { return is_backup_source ? backup : primary; }
  const Member& target() const { return is_backup_source ? primary : backup; }
  bool IsHolder(NodeId node) const {
    return first_holder.node == node || second_holder.node == node;
  }
  bool is_forced() const { return origin == Origin::kForced || origin == Origin::kForcedExtended; }
  bool has_base() const { return base.member.node != kNoNode; }
  bool has_early_backup() const { return early_backup.node != kNoNode; }
  bool has_suffix_holder() const { return suffix_holder.node != kNoNode; }
  bool has_log_only_holder() const { return base.is_second_holder_log_only; }
  // Returns true if a later epoch may need the copy of `node`.
  bool NeedsCopyOf(NodeId node) const { return IsHolder(node) || base.member.node == node; }
  // Returns true if a complete copy on `node`, whose last marker is `marker_epoch`, can take the
  // log-only holder's entries as the base's copy can.
  bool IsSpareCopy(NodeId node, Epoch marker_epoch) const {
    return has_log_only_holder() && !NeedsCopyOf(node) && marker_epoch >= base.first_epoch;
  }
  // Returns the route as clients see it. A node must not adopt the result.
  Route RemoveBase() const {
    Route route = *this;
    if (origin == Origin::kHolderExtended) route.origin = Origin::kHolder;
    if (origin == Origin::kForcedExtended) route.origin = Origin::kForced;
    route.base = {};
    route.early_backup = route.suffix_holder = {};
    return route;
  }
};

struct NodeInfo {
  NodeId node = kNoNode;
  MapVersion version = 0;  // The map version that last changed this record.
  Incarnation incarnation = 0;
  bool is_up = false;   // False while the controller considers the node failed, or removed.
  std::string address;  // Of the native protocol.
  std::string host;     // The two members of a pair never share a host label. Empty once removed.
  // These two are encoded separately; see incarnation_tags.h.
  uint32_t incarnation_tag = 0;
  std::vector<uint32_t> replaced_tags;  // Of earlier processes that may still run.
  std::string zone;  // Optional, and known only to controllers and nodes. See EncodeMapDelta.
  PAIRKV_FIELDS(node, version, incarnation, is_up, address, host)
  bool operator==(const NodeInfo&) const = default;
};

// Everything that changed after `base_version`, up to `version`.
struct MapDelta {
  ClusterId cluster_id = 0;
  uint32_t bucket_count = 0;
  MapVersion base_version = 0;
  MapVersion version = 0;
  std::vector<NodeInfo> nodes;
  std::vector<Route> routes;
  StoreSwap swap;  // Known only to a node, and not encoded.
  PAIRKV_FIELDS(cluster_id, bucket_count, base_version, version, nodes, routes)
};

// Records only move forward, so deltas and single routes may arrive in any order.
class ClusterMap {
 public:
  ClusterId cluster_id() const { return cluster_id_; }
  // Every change up to this version has been applied; single records may be newer.
  MapVersion version() const { return version_; }
  const StoreSwap& last_swap() const { return last_swap_; }  // Of the last delta.
  size_t bucket_count() const { return routes_.size(); }     // 0 before the first delta.
  const std::vector<Route>& routes() const { return routes_; }
  const Route& GetRoute(BucketId bucket) const { return routes_[bucket]; }
  // As GetRoute(bucket).primary.node, from an array that is small enough to stay in the cache.
  NodeId GetPrimaryNode(BucketId bucket) const { return primary_nodes_[bucket]; }
  bool IsActive(BucketId bucket) const { return active_flags_[bucket]; }  // Likewise.
  void PrefetchPrimaryNode(BucketId bucket) const { PrefetchObject(&primary_nodes_[bucket]); }
  // Indexed by node ID; unused IDs have incarnation 0.
  const std::vector<NodeInfo>& nodes() const { return nodes_; }
  const NodeInfo* FindNode(NodeId node) const {
    return node < nodes_.size() && nodes_[node].incarnation != 0 ? &nodes_[node] : nullptr;
  }
  bool IsUp(const Member& member) const;
  // Returns true if `route` is inactive and lacks a holder, which cannot redirect its callers.
  bool IsFailingOver(const Route& route) const;
  // Returns true if every bucket serves from two complete copies on nodes that are up.
  bool IsFullyReplicated() const;

  // Returns the buckets whose route changed. Returns nullopt and changes nothing if `delta` is
  // malformed, belongs to another cluster, or starts after version().
  std::optional<std::vector<BucketId>> Apply(const MapDelta& delta);
  // Returns true if `route` is valid and newer than the stored one, which it then replaces.
  bool LearnRoute(const Route& route);
  MapDelta BuildDelta(MapVersion base_version) const;

 private:
  ClusterId cluster_id_ = 0;
  MapVersion version_ = 0;
  StoreSwap last_swap_;
  std::vector<NodeInfo> nodes_;
  std::vector<Route> routes_;
  std::vector<uint16_t> primary_nodes_;
  static_assert(kNoNode <= UINT16_MAX);
  std::vector<bool> active_flags_;
  // The highest Route::version in each run of kRoutesPerGroup routes, to keep BuildDelta cheap.
  static constexpr size_t kRoutesPerGroup = 16;
  std::vector<MapVersion> group_versions_;
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_CLUSTER_MAP_H_
