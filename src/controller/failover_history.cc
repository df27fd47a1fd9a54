#include "controller/failover_history.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace pairkv {
namespace {

constexpr size_t kMaxFailoverCount = 32;

}  // namespace

bool FailoverHistory::AddFailover(const ClusterMap& map, NodeId node, std::string_view reason,
                                  bool ends_on_return) {
  std::vector<BucketId> buckets;
  for (const Route& route : map.routes()) {
    if (route.primary.node == node || route.backup.node == node) buckets.push_back(route.bucket);
  }
  if (buckets.empty()) return false;
  if (failovers_.size() == kMaxFailoverCount) failovers_.pop_front();
  const auto bucket_count = static_cast<uint32_t>(buckets.size());
  failovers_.push_back({{node, std::string(reason), runtime_.GetUnixTimeMs(), bucket_count},
                        {node, map.nodes()[node].incarnation},
                        runtime_.GetTime(),
                        std::move(buckets),
                        ends_on_return});
  return true;
}

bool FailoverHistory::UpdateFailovers(const ClusterMap& map) {
  bool has_advanced = false;
  for (Failover& failover : failovers_) {
    if (failover.pending_buckets.empty()) continue;
    FailoverSummary& summary = failover.summary;
    summary.duration = runtime_.GetTime() - failover.start_time;
    const int64_t duration_ms = ToMilliseconds(summary.duration);
    if (!std::exchange(failover.is_stored, true)) {
      has_advanced = true;
      spdlog::info("the failover of node {} is stored after {} ms", summary.node, duration_ms);
    }
    const bool has_returned = failover.ends_on_return && map.IsUp(failover.member);
    const size_t activated_count = std::erase_if(failover.pending_buckets, [&](BucketId bucket) {
      const Route& route = map.GetRoute(bucket);
      return route.is_active && (has_returned || (route.primary != failover.member &&
                                                  route.backup != failover.member));
    });
    if (activated_count == 0) continue;
    has_advanced = true;
    if (failover.pending_buckets.empty()) {
      spdlog::info("the {} buckets of node {} serve again after {} ms", summary.bucket_count,
                   summary.node, duration_ms);
    } else {
      spdlog::info("{} of the {} buckets of node {} are activated after {} ms",
                   summary.bucket_count - failover.pending_buckets.size(), summary.bucket_count,
                   summary.node, duration_ms);
    }
  }
  return has_advanced;
}

std::vector<FailoverSummary> FailoverHistory::ListFailovers() const {
  std::vector<FailoverSummary> summaries;
  for (const Failover& failover : failovers_) {
    summaries.push_back(failover.summary);
    summaries.back().pending_bucket_count = static_cast<uint32_t>(failover.pending_buckets.size());
  }
  return summaries;
}

}  // namespace pairkv
