#include "controller/failover_reserve.h"

#include <algorithm>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "controller/placement.h"
#include "protocol/failure_domain.h"

namespace pairkv {
namespace {

// This fraction of a target's capacity absorbs the growth between two reports.
constexpr int64_t kMarginDivisor = 10;

struct DomainLoad {
  std::vector<BucketId> large_buckets;
  int64_t small_bucket_bytes = 0;
  int64_t node_count = 0;
};

// Returns, by node ID, the labels of the groups whose failure the reserve covers. Those are the
// zones if a failover has a third one to go to, and otherwise the hosts.
std::vector<std::string> ListReserveLabels(const ClusterMap& map) {
  std::set<std::string> domains;
  for (const NodeInfo& info : map.nodes()) {
    if (!info.host.empty()) domains.insert(GetFailureDomain(info));
  }
  std::vector<std::string> labels;
  for (const NodeInfo& info : map.nodes()) {
    labels.push_back(domains.size() > 2 ? GetFailureDomain(info) : NormalizeLabel(info.host));
  }
  return labels;
}

class ReservePlanner {
 public:
  // A node that is down counts too, because the reserve is in use for its data.
  ReservePlanner(const ClusterMap& map, const MemoryLedger& memory)
      : map_(map), memory_(memory), labels_(ListReserveLabels(map)) {
    for (const NodeInfo& info : map.nodes()) {
      if (info.host.empty()) continue;
      used_bytes_[info.node] = 0;
      ++domains_[GetLabel(info.node)].node_count;
    }
    for (const Route& route : map.routes()) {
      for (const NodeId node : {route.primary.node, route.backup.node}) {
        const auto entry = used_bytes_.find(node);
        if (entry == used_bytes_.end()) continue;
        entry->second += memory.GetBucketBytes(route.bucket);
        DomainLoad& load = domains_[GetLabel(node)];
        if (memory.IsLarge(route)) {
          load.large_buckets.push_back(route.bucket);
        } else {
          load.small_bucket_bytes += memory.GetBucketBytes(route.bucket);
        }
      }
    }
  }

  std::map<NodeId, GrowthLimits> ComputeLimits() {
    for (const auto& [label, load] : domains_) {
      // With two hosts, a failure moves nothing.
      if (domains_.size() > 2 && !load.large_buckets.empty()) PlanFailure(load);
    }
    return std::move(limits_);
  }

 private:
  std::string_view GetLabel(NodeId node) const { return labels_[node]; }

  void PlanFailure(const DomainLoad& load) {
    const int64_t share_bytes =
        load.small_bucket_bytes / (std::ssize(used_bytes_) - load.node_count);
    std::map<NodeId, int64_t> used_bytes = used_bytes_;
    for (const BucketId bucket : load.large_buckets) {
      const Route& route = map_.GetRoute(bucket);
      const auto get_free_bytes = [&](NodeId node) {
        return memory_.GetFreeBytesWithImage(node, used_bytes[node] + share_bytes, bucket);
      };
      BestNode<int64_t> best;
      for (const auto& [node, byte_count] : used_bytes) {
        if (GetLabel(node) != GetLabel(route.primary.node) &&
            GetLabel(node) != GetLabel(route.backup.node)) {
          best.Offer(node, -get_free_bytes(node));
        }
      }
      const std::optional<NodeId> target = best.node();
      if (!target) continue;
      AddLimits(route, *target, get_free_bytes(*target));
      used_bytes[*target] += memory_.GetBucketBytes(bucket);
    }
  }

  void AddLimits(const Route& route, NodeId target, int64_t free_bytes) {
    const auto lower_limit = [](size_t& limit_bytes, int64_t byte_count) {
      limit_bytes = std::min(limit_bytes, static_cast<size_t>(std::max<int64_t>(byte_count, 0)));
    };
    const int64_t margin_bytes = memory_.GetCapacityBytes(target) / kMarginDivisor;
    const int64_t spare_bytes = free_bytes - margin_bytes;
    for (const NodeId node : {route.primary.node, route.backup.node}) {
      const auto entry = limits_[node].bucket_bytes.emplace(route.bucket, kUnlimitedMemoryBytes);
      lower_limit(entry.first->second, memory_.GetBucketBytes(route.bucket) + spare_bytes / 2);
    }
    // Refusing the target's own writes would not make room for a bucket that is far too large.
    if (free_bytes < -margin_bytes) return;
    // One bucket must not stop the unrelated writes of a node that is nearly empty.
    lower_limit(limits_[target].node_bytes, std::max(memory_.GetAssignedBytes(target) + spare_bytes,
                                                     memory_.GetCapacityBytes(target) / 2));
  }

  const ClusterMap& map_;
  const MemoryLedger& memory_;
  const std::vector<std::string> labels_;
  std::map<NodeId, int64_t> used_bytes_;
  std::map<std::string_view, DomainLoad> domains_;
  std::map<NodeId, GrowthLimits> limits_;
};

}  // namespace

std::map<NodeId, GrowthLimits> ComputeGrowthLimits(const ClusterMap& map,
                                                   const MemoryLedger& memory) {
  const auto is_large = [&](const Route& route) { return memory.IsLarge(route); };
  if (std::ranges::none_of(map.routes(), is_large)) return {};
  return ReservePlanner(map, memory).ComputeLimits();
}

void LimitToShares(const PairGraph& graph, const ClusterView& view, size_t bucket_count,
                   const CapacityWeights& weights, std::map<NodeId, GrowthLimits>& limits) {
  if (weights.weights.empty()) return;
  double total_weight = 0;
  for (const NodeId node : view.node_ids) {
    if (!view.nodes[node].is_removed) total_weight += weights.GetWeight(node);
  }
  for (const NodeId node : view.node_ids) {
    // A node with more than its normal share is using the reserve for what it was kept for.
    const double share =
        std::max(2 * weights.GetWeight(node) / total_weight,
                 graph.GetVertex(node).copy_count / static_cast<double>(bucket_count));
    size_t& limit_bytes = limits[node].node_bytes;
    limit_bytes =
        std::min(limit_bytes, static_cast<size_t>(kMaxFillRatio * weights.max_data_bytes * share));
  }
}

}  // namespace pairkv
