// Bounds the memory of the results that a node holds for requests in progress.
#ifndef PAIRKV_TRANSACTION_RESULT_BUDGET_H_
#define PAIRKV_TRANSACTION_RESULT_BUDGET_H_

#include <algorithm>

#include "replication/node_context.h"
#include "store/evaluator.h"

namespace pairkv {

// Smaller results are always allowed. The limits on the number of requests bound their sum.
inline constexpr size_t kSmallResultBytes = size_t{16} << 10U;

// A node has one budget for each place where results wait. None is below the results of one
// request, so a request that is refused because of its own parts is too large anyway.
class ResultBudget {
 public:
  explicit ResultBudget(const NodeContext& node) : node_(node) {}

  static size_t GetLimitBytes(const NodeContext& node) {
    return std::max(kMaxResultBytes, node.memory.budget().limit_bytes() / 32);
  }
  // An evaluation that has exceeded the limit counts in full, which bounds the time for such ones.
  static size_t GetChargedBytes(const Evaluation& evaluation) {
    return evaluation.verdict.error == ErrorCode::kResultTooLarge ? kMaxResultBytes + 1
                                                                  : evaluation.body.size();
  }

  size_t byte_count() const { return byte_count_; }
  bool IsExhausted() const { return byte_count_ > GetLimitBytes(node_); }
  void AddBytes(size_t byte_count) { byte_count_ += byte_count; }
  void RemoveBytes(size_t byte_count) { byte_count_ -= byte_count; }

 private:
  const NodeContext& node_;
  size_t byte_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_RESULT_BUDGET_H_
