// Answers RequestKind::kScanKeys, over several loop iterations if the bucket is large or has many
// expired keys.
#ifndef PAIRKV_TRANSACTION_KEY_SCANNER_H_
#define PAIRKV_TRANSACTION_KEY_SCANNER_H_

#include <deque>
#include <optional>

#include "store/key_page.h"
#include "transaction/transaction_context.h"

namespace pairkv {

class KeyScanner {
 public:
  explicit KeyScanner(TransactionContext& context) : context_(context) {}

  // Lists the keys of `bucket` from `min_hash`.
  void StartScan(const Caller& caller, const Bucket& bucket, uint32_t min_hash);

 private:
  static constexpr size_t kExpiredKeysPerSlice = 2000;

  struct Job {
    Caller caller;
    BucketEpoch bucket;
    uint32_t min_hash = 0;
    std::optional<KeyPageBuilder> builder;  // Set once the expired keys are deleted.
  };

  // Returns true if it has answered `job`.
  bool AdvanceJob(Job& job);
  void RunSlice();

  TransactionContext& context_;
  std::deque<Job> jobs_;
  size_t expiry_budget_ = kExpiredKeysPerSlice;  // For all jobs, until the next RunSlice.
  Timer timer_{context_.node.runtime, [this] { RunSlice(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_KEY_SCANNER_H_
