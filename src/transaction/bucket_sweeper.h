// Periodic work on every primary bucket: key expiry, result retention and lost decisions.
#ifndef PAIRKV_TRANSACTION_BUCKET_SWEEPER_H_
#define PAIRKV_TRANSACTION_BUCKET_SWEEPER_H_

#include "transaction/outcome_announcer.h"

namespace pairkv {

// Visits each bucket about once a second, in slices.
class BucketSweeper {
 public:
  BucketSweeper(TransactionContext& context, OutcomeAnnouncer& announcer);

 private:
  void SweepSlice();

  TransactionContext& context_;
  OutcomeAnnouncer& announcer_;
  BucketId next_bucket_ = 0;
  uint64_t sweep_count_ = 0;  // Of complete sweeps.
  Timer timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_BUCKET_SWEEPER_H_
