// Everything that the controller stores, and its encoding as log entries.
#ifndef PAIRKV_CONTROLLER_CLUSTER_STATE_H_
#define PAIRKV_CONTROLLER_CLUSTER_STATE_H_

#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "agent/control.pb.h"
#include "common/format_version.h"
#include "protocol/cluster_map.h"

namespace pairkv {

class ClusterState {
 public:
  ClusterState() = default;
  ClusterState(ClusterId cluster_id, uint32_t bucket_count);

  const ClusterMap& map() const { return map_; }
  const absl::btree_map<NodeId, control::NodeRecord>& records() const { return records_; }
  const control::NodeRecord* FindRecord(NodeId node) const;
  // Returns 0 if `bucket` has never been active.
  Epoch GetActivatedEpoch(BucketId bucket) const { return activated_epochs_[bucket]; }
  uint64_t failover_count() const { return failover_count_; }
  const ClusterFormat& format() const { return format_; }
  const control::ClusterRecord& cluster_record() const { return cluster_record_; }

  // These record a change for the next TakeDelta. The first two assign a new map version.
  void SetRoute(Route route);
  void SetNodeInfo(NodeInfo info);
  void SetRecord(const control::NodeRecord& record);
  void IncrementFailoverCount() { ++failover_count_; }
  void SetFormat(const ClusterFormat& format);
  void SetClusterRecord(const control::ClusterRecord& record);
  // The store has the ID in its head, not in a delta.
  void SetClusterId(ClusterId cluster_id);

  bool HasChanges() const {
    return !changed_buckets_.empty() || !changed_nodes_.empty() || has_cluster_changed_;
  }
  // These tell when to stop making changes, so that the delta fits into one swap.
  bool HasRoomForRoute() const;
  bool HasRoomForNode() const;
  control::StateDelta TakeDelta();

  // A checkpoint is every record, written over several deltas.
  size_t GetCheckpointChunkCount() const;
  void AddCheckpointChunk(size_t chunk_index);

  // Returns false if `delta` is malformed.
  [[nodiscard]] bool Apply(const control::StateDelta& delta);

 private:
  MapDelta CreateMapDelta(MapVersion version) const;

  ClusterMap map_;
  absl::btree_map<NodeId, control::NodeRecord> records_;
  std::vector<Epoch> activated_epochs_;
  uint64_t failover_count_ = 0;
  ClusterFormat format_;
  control::ClusterRecord cluster_record_;
  bool has_cluster_changed_ = false;  // `format_` or `cluster_record_`.
  absl::btree_set<BucketId> changed_buckets_;
  absl::btree_set<NodeId> changed_nodes_;
  absl::btree_set<NodeId> changed_node_infos_;  // A subset of changed_nodes_.
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_CLUSTER_STATE_H_
