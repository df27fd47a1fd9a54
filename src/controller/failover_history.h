// Measures how long each failover takes, for the status report.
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

  void AddFailover(const Member& member, std::string_view reason, std::vector<BucketId> buckets);
  // Called with the stored map after every swap.
  void Update(const ClusterMap& map);
  std::vector<FailoverSummary> ListFailovers() const;

 private:
  struct Failover {
    FailoverSummary summary;
    Member member;
    Time start_time{};
    std::vector<BucketId> pending_buckets;
  };

  Runtime& runtime_;
  std::deque<Failover> failovers_;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_FAILOVER_HISTORY_H_
