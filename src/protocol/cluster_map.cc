#include "protocol/cluster_map.h"

#include <algorithm>

namespace pairkv {
namespace {

bool IsValidRoute(const Route& route, size_t bucket_count) {
  const auto is_valid_member = [](const Member& member) { return member.node <= kNoNode; };
  return route.bucket < bucket_count && route.origin <= Origin::kForcedExtended &&
         is_valid_member(route.primary) && is_valid_member(route.backup) &&
         is_valid_member(route.move_target) && is_valid_member(route.base.member) &&
         is_valid_member(route.early_backup) && is_valid_member(route.suffix_holder);
}

bool IsValidDelta(const MapDelta& delta) {
  return delta.bucket_count > 0 && delta.bucket_count <= kMaxBucketCount &&
         std::all_of(delta.nodes.begin(), delta.nodes.end(),
                     [](const NodeInfo& info) { return info.node <= kMaxNodeId; }) &&
         std::all_of(delta.routes.begin(), delta.routes.end(),
                     [&](const Route& route) { return IsValidRoute(route, delta.bucket_count); });
}

}  // namespace

bool ClusterMap::IsUp(const Member& member) const {
  const NodeInfo* info = FindNode(member.node);
  return info != nullptr && info->is_up && info->incarnation == member.incarnation;
}

bool ClusterMap::IsFullyReplicated() const {
  return !routes_.empty() && std::ranges::all_of(routes_, [this](const Route& route) {
    return route.is_active && !route.has_log_only_holder() && IsUp(route.primary) &&
           IsUp(route.backup);
  });
}

bool ClusterMap::IsFailingOver(const Route& route) const {
  return !route.is_active && !(IsUp(route.first_holder) && IsUp(route.second_holder));
}

std::optional<std::vector<BucketId>> ClusterMap::Apply(const MapDelta& delta) {
  if (!IsValidDelta(delta) || delta.base_version > version_) return std::nullopt;
  if (routes_.empty()) {
    cluster_id_ = delta.cluster_id;
    routes_.resize(delta.bucket_count);
    primary_nodes_.resize(delta.bucket_count, kNoNode);
    active_flags_.resize(delta.bucket_count);
    for (BucketId bucket = 0; bucket < delta.bucket_count; ++bucket)
      routes_[bucket].bucket = bucket;
    group_versions_.resize((routes_.size() + kRoutesPerGroup - 1) / kRoutesPerGroup);
  } else if (delta.cluster_id != cluster_id_ || delta.bucket_count != routes_.size()) {
    return std::nullopt;
  }
  for (const NodeInfo& info : delta.nodes) {
    if (info.node >= nodes_.size()) nodes_.resize(info.node + 1);
    if (info.version > nodes_[info.node].version) nodes_[info.node] = info;
  }
  std::vector<BucketId> changed_buckets;
  for (const Route& route : delta.routes) {
    if (LearnRoute(route)) changed_buckets.push_back(route.bucket);
  }
  version_ = std::max(version_, delta.version);
  last_swap_ = delta.swap;
  return changed_buckets;
}

bool ClusterMap::LearnRoute(const Route& route) {
  if (!IsValidRoute(route, routes_.size()) || route.version <= routes_[route.bucket].version) {
    return false;
  }
  routes_[route.bucket] = route;
  primary_nodes_[route.bucket] = static_cast<uint16_t>(route.primary.node);
  active_flags_[route.bucket] = route.is_active;
  MapVersion& group_version = group_versions_[route.bucket / kRoutesPerGroup];
  group_version = std::max(group_version, route.version);
  return true;
}

MapDelta ClusterMap::BuildDelta(MapVersion base_version) const {
  MapDelta delta{cluster_id_, static_cast<uint32_t>(routes_.size()), base_version, version_};
  for (const NodeInfo& info : nodes_) {
    if (info.version > base_version) delta.nodes.push_back(info);
  }
  // Each change of a route has a version of its own.
  delta.routes.reserve(
      std::min<uint64_t>(routes_.size(), version_ - std::min(version_, base_version)));
  for (size_t group = 0; group < group_versions_.size(); ++group) {
    if (group_versions_[group] <= base_version) continue;
    const size_t end = std::min(routes_.size(), (group + 1) * kRoutesPerGroup);
    for (size_t bucket = group * kRoutesPerGroup; bucket < end; ++bucket) {
      if (routes_[bucket].version > base_version) delta.routes.push_back(routes_[bucket]);
    }
  }
  return delta;
}

}  // namespace pairkv
