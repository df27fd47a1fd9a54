// Decides when a bucket moves back to the base of its route, and when the base may drop its copy.
#ifndef PAIRKV_CONTROLLER_RETURN_PLANNER_H_
#define PAIRKV_CONTROLLER_RETURN_PLANNER_H_

#include <optional>

#include "absl/container/btree_map.h"
#include "absl/functional/function_ref.h"
#include "controller/bucket_map.h"
#include "controller/cluster_view.h"

namespace pairkv {

class ReturnPlanner {
 public:
  enum class Action { kMoveToBase, kReleaseBase };
  // kPostponed leaves one bucket to a later pass, and kStopped all that remain.
  enum class Outcome { kDone, kPostponed, kStopped };
  using ActionHandler = absl::FunctionRef<Outcome(const Route&, Action)>;

  ReturnPlanner(size_t bucket_count, Duration base_retention)
      : base_retention_(base_retention), candidates_(bucket_count) {}

  bool empty() const { return candidates_.empty(); }

  // `route` has a base. Does nothing if that base is known already.
  void AddBucket(const Route& route, Time now);
  void PlanReturns(const ClusterMap& map, const ClusterView& view, Time now, ActionHandler handler);

 private:
  struct Candidate {
    Member base;
    Time start_time{};
    // A move to the base is tried once while the backup is log-only, and once afterwards.
    bool has_moved_early = false;
    bool has_moved_late = false;
  };

  std::optional<Action> ChooseAction(const Route& route, const Candidate& candidate,
                                     const ClusterView& view, Time now) const;

  Duration base_retention_;
  BucketMap<Candidate> candidates_;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_RETURN_PLANNER_H_
