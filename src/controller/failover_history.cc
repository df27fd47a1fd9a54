#include "controller/failover_history.h"

#include <spdlog/spdlog.h>

namespace pairkv {
namespace {

constexpr size_t kMaxFailoverCount = 32;

}  // namespace

void FailoverHistory::AddFailover(const Member& member, std::string_view reason,
                                  std::vector<BucketId> buckets) {
  if (failovers_.size() == kMaxFailoverCount) failovers_.pop_front();
  const auto bucket_count = static_cast<uint32_t>(buckets.size());
  failovers_.push_back({{member.node, std::string(reason), runtime_.GetUnixTimeMs(), bucket_count},
                        member,
                        runtime_.GetTime(),
                        std::move(buckets)});
}

void FailoverHistory::Update(const ClusterMap& map) {
  for (Failover& failover : failovers_) {
    if (failover.pending_buckets.empty()) continue;
    const NodeInfo& info = map.nodes()[failover.member.node];
    const bool has_returned = info.is_up && info.incarnation == failover.member.incarnation;
    std::erase_if(failover.pending_buckets, [&](BucketId bucket) {
      const Route& route = map.GetRoute(bucket);
      return route.is_active && (has_returned || (route.primary != failover.member &&
                                                  route.backup != failover.member));
    });
    failover.summary.duration = runtime_.GetTime() - failover.start_time;
    if (failover.pending_buckets.empty()) {
      spdlog::info("the {} buckets of node {} serve again after {} ms",
                   failover.summary.bucket_count, info.node,
                   ToMilliseconds(failover.summary.duration));
    }
  }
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
