// Tells the controller which buckets have a contended key. See journal/hot-bucket-placement.md.
#ifndef PAIRKV_TRANSACTION_CONTENTION_REPORTER_H_
#define PAIRKV_TRANSACTION_CONTENTION_REPORTER_H_

#include "absl/container/btree_map.h"
#include "transaction/transaction_context.h"

namespace pairkv {

class ContentionReporter {
 public:
  explicit ContentionReporter(NodeContext& node)
      : node_(node), report_timer_(node.runtime, [this] { SendReports(); }) {}

  // A caller has been granted the reservation of a key of `bucket`.
  void RecordGrant(BucketId bucket);

 private:
  void SendReports();

  NodeContext& node_;
  absl::btree_map<BucketId, uint32_t> grant_counts_;  // Since the last reports.
  Timer report_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_CONTENTION_REPORTER_H_
