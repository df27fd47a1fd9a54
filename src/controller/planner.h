// The view change: turns node health and node reports into new routes. It does no I/O.
#ifndef PAIRKV_CONTROLLER_PLANNER_H_
#define PAIRKV_CONTROLLER_PLANNER_H_

#include <optional>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "common/counters.h"
#include "controller/bucket_map.h"
#include "controller/capacity_weights.h"
#include "controller/cluster_state.h"
#include "controller/hot_bucket_placer.h"
#include "controller/memory_ledger.h"
#include "controller/rebalancer.h"
#include "controller/return_planner.h"
#include "controller/source_selection.h"
#include "policy/planner_tuning.h"

namespace pairkv {

struct PlannerOptions {
  uint32_t initial_node_count = 2;
  uint32_t partner_count = 0;  // 0 for kDefaultPartnerCount.
  PlannerTuning tuning;
};

class Planner {
 public:
  // The planner is the only writer of the routes in `state`.
  Planner(ClusterState& state, PlannerOptions options, Counters& counters);

  // Notes `report` for the next Plan, unless it is obsolete or `sender` is not entitled to it.
  void AddReport(const Member& sender, const control::BucketReport& report);
  void AddMemoryReport(NodeId sender, const control::MemoryReport& report);
  // Makes the next Plan examine every bucket, after a node or a link has changed.
  void RequestFullScan() { needs_full_scan_ = true; }
  // Changes as many routes as fit into one delta.
  void Plan(const ClusterView& view, Time now);
  // Succeeds if a failover of `nodes`, whose buckets serve, would find a target for each bucket.
  absl::Status CheckFailoverTargets(const std::vector<NodeId>& nodes, ClusterView view);
  absl::Status ForceRecoverBucket(BucketId bucket, const ClusterView& view, Time now);

  const PairGraph& graph() const { return graph_; }
  const MemoryLedger& memory() const { return memory_; }
  const CapacityWeights& weights() const { return weights_; }
  bool is_balanced() const { return is_balanced_; }

 private:
  // The volatile state of a bucket that is inactive, moving, damaged or partly log-only.
  struct Progress {
    std::optional<Time> start_time;  // Of the current inactive epoch or move.
    uint32_t attempt_count = 0;      // Consecutive inactive epochs.
    bool is_planned = false;         // The inactive epoch ends a move; it is not a failover.
    bool is_ready = false;           // The source has finished the copy.
    bool is_broken = false;
    bool has_image = false;              // The log-only holder has reported a complete copy.
    std::optional<Base> base;            // With `is_ready`, if the target is log-only.
    bool was_first_holder_down = false;  // At the start of the inactive epoch.
  };
  struct Pass {
    const ClusterView& view;
    Time now;
    bool can_place = false;
    uint32_t partner_count = 0;
  };

  // Returns false while new weights wait for further reports.
  bool UpdateWeights(const ClusterView& view, Time now);
  void MeasureTransferLoads(const ClusterView& view);
  // Returns true if the bucket needs no more attention.
  bool ReconcileBucket(const Pass& pass, BucketId bucket, Progress& progress);
  bool HasTimedOut(const Pass& pass, const Route& route, const Progress& progress) const;
  bool RepairBucket(const Pass& pass, const Route& route, bool has_timed_out, Progress& progress);
  void RetargetToSurvivor(const Pass& pass, const Route& route, Progress& progress);
  void ReplaceMember(const Pass& pass, const Route& route, NodeId survivor, Progress& progress);
  std::optional<NodeId> ChooseRepairTarget(const ClusterView& view, const Route& route,
                                           NodeId source, NodeFilter is_allowed) const;
  void AdvanceMove(const Pass& pass, const Route& route, Progress& progress);
  // Returns false if a return waits for others to finish.
  bool PlanReturns(const Pass& pass);
  void Rebalance(const Pass& pass);
  // Returns false if the delta is full, the backup is log-only, or the target lacks the memory.
  bool TryStartMove(const Pass& pass, const Move& move);
  void StartMove(const Pass& pass, const Move& move, Progress& progress);
  void CancelMove(Route route, Progress& progress);
  void StartEpoch(const Pass& pass, const Route& route, Source source, NodeId target,
                  NodeId primary, Progress& progress);
  void Activate(const Pass& pass, Route route, Progress& progress);
  void SetRoute(const Route& route);

  ClusterState& state_;
  PlannerOptions options_;
  Counters& counters_;
  PairGraph graph_;
  MemoryLedger memory_{state_.map()};
  CapacityWeights weights_;       // Those in `graph_`.
  CapacityWeights next_weights_;  // They replace `weights_` at `weight_change_time_`.
  Time weight_change_time_{};
  HotBucketPlacer hot_buckets_;
  ReturnPlanner returns_{state_.map().bucket_count(), options_.tuning.base_retention};
  BucketMap<Progress> unsettled_{state_.map().bucket_count()};
  absl::btree_map<BucketId, uint32_t> move_timeout_counts_;  // Since the last finished move.
  std::vector<Time> last_copy_times_;         // When each node last finished a copy as the source.
  std::vector<TransferLoad> transfer_loads_;  // By node ID.
  bool needs_full_scan_ = true;
  bool has_repaired_bucket_ = false;  // In the current pass.
  int64_t arrived_count_ = 0;
  Time last_arrival_time_{};
  bool is_balanced_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_PLANNER_H_
