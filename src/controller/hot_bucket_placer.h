// Keeps contended buckets on fast nodes. See journal/hot-bucket-placement.md.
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
  // Returns a move that replaces the slowest member of any contended bucket. The caller starts it.
  std::optional<Move> PlanMove(const ClusterMap& map, const PairGraph& graph,
                               const ClusterView& view, Time now);

 private:
  struct BucketState {
    bool is_reported = false;  // Since the last pass.
    Time report_time{};
    Time next_move_time{};
    uint32_t move_count = 0;
  };

  std::optional<Move> FindMove(const ClusterMap& map, const PairGraph& graph,
                               const ClusterView& view, Time now) const;
  // Returns the number of contended buckets on each node.
  std::vector<uint32_t> CountContendedCopies(const ClusterMap& map, const ClusterView& view) const;

  absl::btree_map<BucketId, BucketState> buckets_;
  Time next_plan_time_{};
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_HOT_BUCKET_PLACER_H_
