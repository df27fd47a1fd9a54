// Keeps contended buckets on fast nodes, and spreads their primaries.
// See journal/hot-bucket-placement.md.
#ifndef PAIRKV_CONTROLLER_HOT_BUCKET_PLACER_H_
#define PAIRKV_CONTROLLER_HOT_BUCKET_PLACER_H_

#include <optional>
#include <vector>

#include "controller/rebalancer.h"

namespace pairkv {

// Versioned trades on one key run one at a time, so a node that is too mildly slow to be drained
// still makes many of them late. Moving their one bucket costs far less than a drain.
class HotBucketPlacer {
 public:
  // The primary of `bucket` has reported it as contended.
  void RecordReport(BucketId bucket) { buckets_[bucket].is_reported = true; }
  bool IsContended(BucketId bucket) const { return buckets_.contains(bucket); }
  void PlanMoves(const ClusterMap& map, const PairGraph& graph, const ClusterView& view, Time now,
                 Rebalancer::StartMove start_move);

 private:
  struct BucketState {
    bool is_reported = false;  // Since the last pass.
    std::optional<Time> report_time;
    Time next_move_time{};
    uint32_t move_count = 0;
  };
  // The contended buckets of one node.
  struct NodeLoad {
    uint32_t copy_count = 0;
    uint32_t primary_count = 0;
  };

  void UpdateBuckets(Time now);
  std::vector<NodeLoad> MeasureLoads(const ClusterMap& map, const ClusterView& view) const;
  // Returns a move that replaces the slowest member of any of `routes`.
  static std::optional<Move> FindEvacuation(const std::vector<Route>& routes,
                                            const std::vector<NodeLoad>& loads,
                                            const PairGraph& graph, const ClusterView& view);

  absl::btree_map<BucketId, BucketState> buckets_;
  Time next_plan_time_{};
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_HOT_BUCKET_PLACER_H_
