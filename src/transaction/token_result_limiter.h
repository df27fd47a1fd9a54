// Keeps the copies of large results of tokens within a node's memory.
// See journal/bugs/bug-stored-results-exhaust-memory.md.
#ifndef PAIRKV_TRANSACTION_TOKEN_RESULT_LIMITER_H_
#define PAIRKV_TRANSACTION_TOKEN_RESULT_LIMITER_H_

#include "replication/node_context.h"
#include "store/evaluator.h"

namespace pairkv {

class TokenResultLimiter {
 public:
  explicit TokenResultLimiter(const NodeContext& node) : node_(node) {}

  // Precedes an entry of `bucket` with a token's results of `result_bytes`. Refuses with
  // kBucketFull if they do not fit, and with kOverloaded if they do not fit beside recent ones.
  Verdict AdmitResults(const Bucket& bucket, size_t result_bytes);

 private:
  const NodeContext& node_;
  size_t admitted_bytes_ = 0;  // In the interval that ends at `interval_end_time_`.
  Time interval_end_time_ = Time::min();
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_TOKEN_RESULT_LIMITER_H_
