// Answers RequestKind::kListKeys, over several loop iterations if the bucket is large.
#ifndef PAIRKV_TRANSACTION_KEY_LISTER_H_
#define PAIRKV_TRANSACTION_KEY_LISTER_H_

#include <deque>

#include "store/key_page.h"
#include "transaction/transaction_context.h"

namespace pairkv {

class KeyLister {
 public:
  explicit KeyLister(TransactionContext& context) : context_(context) {}

  void ListKeys(const Caller& caller, Bucket& bucket, uint32_t min_hash);

 private:
  struct Job {
    Caller caller;
    BucketEpoch bucket;
    KeyPageBuilder builder;
  };

  // Returns true if it has answered `job`.
  bool AdvanceJob(Job& job);
  void RunSlice();

  TransactionContext& context_;
  std::deque<Job> jobs_;
  Timer timer_{context_.node.runtime, [this] { RunSlice(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_KEY_LISTER_H_
