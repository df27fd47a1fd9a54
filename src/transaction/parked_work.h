// Requests and messages for buckets of which this node may be about to become the primary.
#ifndef PAIRKV_TRANSACTION_PARKED_WORK_H_
#define PAIRKV_TRANSACTION_PARKED_WORK_H_

#include <deque>
#include <map>

#include "replication/copy_sender.h"
#include "transaction/transaction_context.h"

namespace pairkv {

// Its sender may hear of a new epoch before this node does. Parking the work lets it run at the
// activation, instead of after the sender's next timeout.
class ParkedWork {
 public:
  ParkedWork(TransactionContext& context, CopySender& copy_sender)
      : context_(context), copy_sender_(copy_sender) {}

  // Calls `resume` at the next change of the route of `bucket`, or after `deadline`. Returns false
  // instead if `deadline` has passed or too much is parked.
  bool TryPark(BucketId bucket, Time deadline, size_t retained_bytes, Callback resume);
  // Resumes the work of `bucket` in order of arrival, so that a RequestKind::kResolve never
  // overtakes the request that it asks about.
  void ResumeWork(BucketId bucket);

 private:
  struct Item {
    Time deadline{};
    size_t retained_bytes = 0;
    Callback resume;
  };

  void ResumeOverdueWork();

  TransactionContext& context_;
  CopySender& copy_sender_;
  std::map<BucketId, std::deque<Item>> items_;
  MemoryAccount account_{context_.node.runtime.memory_pool()};
  Timer timer_{context_.node.runtime, [this] { ResumeOverdueWork(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_PARKED_WORK_H_
