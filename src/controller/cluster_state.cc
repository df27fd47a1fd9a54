#include "controller/cluster_state.h"

#include <algorithm>
#include <utility>

#include "agent/messages.h"
#include "common/check.h"

namespace pairkv {
namespace {

// A route takes at most 100 bytes, a NodeRecord 250 and a NodeInfo 605, so changes and one
// checkpoint chunk together stay below the 1 MiB limit of a swap.
constexpr size_t kMaxChangedRouteCount = 4096;
// A packed route takes at most 45 bytes. A second swap would delay the rest of a failover, and make
// each client fetch another delta.
constexpr size_t kMaxPackedRouteCount = 8192;
constexpr size_t kMaxChangedRecordCount = 768;
constexpr size_t kMaxChangedNodeInfoCount = 192;
constexpr size_t kRoutesPerChunk = 2048;
constexpr size_t kNodesPerChunk = 256;

bool HasRecordForEachNode(const control::StateDelta& delta, const MapDelta& map_delta) {
  absl::btree_set<NodeId> nodes;
  for (const control::NodeRecord& record : delta.nodes()) nodes.insert(record.node());
  return std::all_of(map_delta.nodes.begin(), map_delta.nodes.end(),
                     [&](const NodeInfo& info) { return nodes.contains(info.node); });
}

}  // namespace

ClusterState::ClusterState(ClusterId cluster_id, uint32_t bucket_count)
    : activated_epochs_(bucket_count) {
  PAIRKV_CHECK(map_.Apply({cluster_id, bucket_count}), "bucket_count={}", bucket_count);
}

const control::NodeRecord* ClusterState::FindRecord(NodeId node) const {
  const auto iterator = records_.find(node);
  return iterator == records_.end() ? nullptr : &iterator->second;
}

MapDelta ClusterState::CreateMapDelta(MapVersion version) const {
  return {map_.cluster_id(), static_cast<uint32_t>(map_.bucket_count()), 0, version};
}

void ClusterState::SetRoute(Route route) {
  const Epoch old_epoch = map_.GetRoute(route.bucket).epoch;
  PAIRKV_CHECK(route.epoch >= old_epoch && route.primary.node != route.backup.node,
               "bucket={} epoch={} old_epoch={}", route.bucket, route.epoch, old_epoch);
  MapDelta delta = CreateMapDelta(map_.version() + 1);
  route.version = delta.version;
  delta.routes.push_back(route);
  PAIRKV_CHECK(map_.Apply(delta), "bucket={}", route.bucket);
  if (route.is_active) activated_epochs_[route.bucket] = route.epoch;
  changed_buckets_.insert(route.bucket);
}

void ClusterState::SetNodeInfo(NodeInfo info) {
  const NodeId node = info.node;
  MapDelta delta = CreateMapDelta(map_.version() + 1);
  info.version = delta.version;
  delta.nodes.push_back(std::move(info));
  PAIRKV_CHECK(map_.Apply(delta), "node={}", node);
  changed_nodes_.insert(node);
  changed_node_infos_.insert(node);
}

void ClusterState::SetRecord(const control::NodeRecord& record) {
  records_[record.node()] = record;
  changed_nodes_.insert(record.node());
}

void ClusterState::SetFormat(const ClusterFormat& format) {
  if (std::exchange(format_, format) != format) has_cluster_changed_ = true;
}

void ClusterState::SetClusterRecord(const control::ClusterRecord& record) {
  cluster_record_ = record;
  has_cluster_changed_ = true;
}

void ClusterState::SetClusterId(ClusterId cluster_id) {
  if (cluster_id == map_.cluster_id()) return;
  MapDelta whole_map = std::exchange(map_, {}).BuildDelta(0);
  whole_map.cluster_id = cluster_id;
  PAIRKV_CHECK(map_.Apply(whole_map), "cluster_id={:016x}", cluster_id);
}

bool ClusterState::HasRoomForRoute() const {
  return changed_buckets_.size() < (format_.active_version >= kVersion5FormatVersion
                                        ? kMaxPackedRouteCount
                                        : kMaxChangedRouteCount);
}

bool ClusterState::HasRoomForNode() const {
  return changed_nodes_.size() < kMaxChangedRecordCount &&
         changed_node_infos_.size() < kMaxChangedNodeInfoCount;
}

control::StateDelta ClusterState::TakeDelta() {
  control::StateDelta delta;
  MapDelta map_delta = CreateMapDelta(map_.version());
  for (const BucketId bucket : std::exchange(changed_buckets_, {})) {
    map_delta.routes.push_back(map_.GetRoute(bucket));
    delta.add_activated_epochs(activated_epochs_[bucket]);
  }
  for (const NodeId node : std::exchange(changed_node_infos_, {})) {
    map_delta.nodes.push_back(map_.nodes()[node]);
  }
  for (const NodeId node : std::exchange(changed_nodes_, {})) {
    *delta.add_nodes() = records_.at(node);
  }
  EncodeMapDelta(map_delta, format_, delta);
  delta.set_failover_count(failover_count_);
  *delta.mutable_cluster_format() = EncodeFormat(format_);
  *delta.mutable_cluster() = cluster_record_;
  has_cluster_changed_ = false;
  return delta;
}

size_t ClusterState::GetCheckpointChunkCount() const {
  return std::max((map_.bucket_count() + kRoutesPerChunk - 1) / kRoutesPerChunk,
                  (map_.nodes().size() + kNodesPerChunk - 1) / kNodesPerChunk);
}

void ClusterState::AddCheckpointChunk(size_t chunk_index) {
  const size_t end_bucket = std::min(map_.bucket_count(), (chunk_index + 1) * kRoutesPerChunk);
  for (size_t bucket = chunk_index * kRoutesPerChunk; bucket < end_bucket; ++bucket) {
    changed_buckets_.insert(static_cast<BucketId>(bucket));
  }
  for (auto node = static_cast<NodeId>(chunk_index * kNodesPerChunk);
       node < (chunk_index + 1) * kNodesPerChunk; ++node) {
    if (map_.FindNode(node) == nullptr) continue;
    changed_nodes_.insert(node);
    changed_node_infos_.insert(node);
  }
}

bool ClusterState::Apply(const control::StateDelta& delta) {
  MapDelta map_delta;
  if (!DecodeMapDelta(delta, map_delta) ||
      std::cmp_not_equal(map_delta.routes.size(), delta.activated_epochs_size()) ||
      !HasRecordForEachNode(delta, map_delta)) {
    return false;
  }
  map_delta.cluster_id = map_.cluster_id();  // The entries before a fork have the parent's.
  if (!map_.Apply(map_delta)) return false;
  int index = 0;
  for (const Route& route : map_delta.routes) {
    activated_epochs_[route.bucket] = delta.activated_epochs(index++);
  }
  for (const control::NodeRecord& record : delta.nodes()) records_[record.node()] = record;
  failover_count_ = delta.failover_count();
  cluster_record_ = delta.cluster();
  format_ = DecodeFormat(delta.cluster_format());
  return true;
}

}  // namespace pairkv
