#include "controller/overload_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "absl/container/btree_set.h"
#include "controller/probes.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

// The cluster is congested while it has one disjoint silent link for each such number of nodes.
// Half as many prolong an overload.
constexpr size_t kNodesPerSilentLink = 8;
constexpr size_t kMinSilentLinkCount = 6;
// Longer than the congestion that the copies of a failover cause.
constexpr Duration kMinCongestedDuration = 750ms;
// An overload ebbs unevenly, and its last congested nodes are not faulty.
constexpr Duration kHoldDuration = 5s;
constexpr size_t kMinBriefEvictionCount = 3;
constexpr Duration kBriefEvictionWindow = 10s;

// Returns the size of a maximal matching. One bad node adds at most 1, however many links it has.
size_t CountDisjointLinks(std::span<const Link> links) {
  absl::btree_set<NodeId> ends;
  for (const auto& [first, second] : links) {
    if (!ends.contains(first) && !ends.contains(second)) ends.insert({first, second});
  }
  return ends.size() / 2;
}

}  // namespace

void OverloadDetector::RecordRoundTrip(Duration round_trip, Time now) {
  max_round_trip_.Set(std::clamp(round_trip, max_round_trip_.Get(now), kMaxProbeTimeout), now);
}

void OverloadDetector::Update(std::span<const Link> silent_links, size_t node_count, Time now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  const size_t link_count = CountDisjointLinks(silent_links);
  const size_t link_limit = std::max(kMinSilentLinkCount, node_count / kNodesPerSilentLink);
  const bool has_many_links = link_count >= (is_overloaded_ ? link_limit / 2 + 1 : link_limit);
  if (link_count >= kMinSilentLinkCount) spdlog::debug("{} disjoint links are silent", link_count);
  congested_duration_ = std::clamp(congested_duration_ + (has_many_links ? elapsed : -elapsed / 2),
                                   Duration::zero(), kMinCongestedDuration);
  absl::erase_if(brief_eviction_times_,
                 [now](const auto& entry) { return now - entry.second > kBriefEvictionWindow; });
  // In a small cluster, the stalls of three nodes may be independent faults.
  const bool evicts_live_nodes = node_count >= 2 * kMinSilentLinkCount &&
                                 brief_eviction_times_.size() >= kMinBriefEvictionCount;
  if (congested_duration_ == kMinCongestedDuration || (is_overloaded_ && has_many_links) ||
      evicts_live_nodes) {
    end_time_ = now + kHoldDuration;
  }
  const bool was_overloaded = std::exchange(is_overloaded_, now < end_time_);
  if (is_overloaded_ == was_overloaded) return;
  if (!is_overloaded_) return spdlog::info("the overload has ended");
  counters_.Increment("controller_overloads");
  spdlog::warn("the cluster is overloaded: {} disjoint links are silent, and {} evicted nodes ran",
               link_count, brief_eviction_times_.size());
}

Duration OverloadDetector::GetMinProbeTimeout(Time now) const {
  if (!is_congested()) return Duration::zero();
  return std::clamp(kProbeSafetyFactor * max_round_trip_.Get(now), kMaxExtendedProbeTimeout,
                    kMaxProbeTimeout);
}

}  // namespace pairkv
