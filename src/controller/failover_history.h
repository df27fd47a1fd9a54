// Measures how long each failover takes, for the status report and the log.
#ifndef PAIRKV_CONTROLLER_FAILOVER_HISTORY_H_
#define PAIRKV_CONTROLLER_FAILOVER_HISTORY_H_

#include <deque>
#include <vector>

#include "controller/admin.h"
#include "protocol/cluster_map.h"

namespace pairkv {

class FailoverHistory {
 public:
  explicit FailoverHistory(Runtime& runtime) : runtime_(runtime) {}

  // Returns false if `node` has no bucket in `map`. If `ends_on_return`, a bucket may stay with it.
  bool AddFailover(const ClusterMap& map, NodeId node, std::string_view reason,
                   bool ends_on_return);
  // Takes the stored `map` after every swap. Returns true if that swap advanced a failover.
  bool UpdateFailovers(const ClusterMap& map);
  std::vector<FailoverSummary> ListFailovers() const;

 private:
  struct Failover {
    FailoverSummary summary;
    Member member;
    Time start_time{};
    std::vector<BucketId> pending_buckets;
    bool ends_on_return = false;
    bool is_stored = false;
  };

  Runtime& runtime_;
  std::deque<Failover> failovers_;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_FAILOVER_HISTORY_H_
