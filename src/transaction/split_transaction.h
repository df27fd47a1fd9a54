// The operations of one request, grouped by the buckets that evaluate them.
#ifndef PAIRKV_TRANSACTION_SPLIT_TRANSACTION_H_
#define PAIRKV_TRANSACTION_SPLIT_TRANSACTION_H_

#include <optional>
#include <span>
#include <string>

#include "protocol/bucket_groups.h"
#include "transaction/bucket_evaluator.h"

namespace pairkv {

// Not movable, because its operations refer to its copy of the request's body.
class SplitTransaction {
 public:
  // The operations that are in one bucket, and are all locked or all unlocked.
  struct Part {
    BucketId bucket = 0;
    uint32_t begin = 0;  // `begin` and `end` are positions in the OperationOrder.
    uint32_t end = 0;
    // Keys that are not written, and are read twice instead. See journal/unlocked-reads.md.
    bool is_unlocked = false;

    uint32_t size() const { return end - begin; }
  };

  // `body` is a valid sequence of operations, and `buckets` has the bucket of each but a
  // kRunScript. The part of `home` may be empty, and must be with `unlocks_reads`.
  SplitTransaction(BucketId home, std::string_view body, std::span<const BucketId> buckets,
                   bool unlocks_reads);
  SplitTransaction(const SplitTransaction&) = delete;
  SplitTransaction& operator=(const SplitTransaction&) = delete;

  size_t byte_count() const { return body_.size(); }
  bool is_read_only() const { return is_read_only_; }
  // A participant sets a relative TTL.
  bool needs_commit_time() const { return needs_commit_time_; }
  // The participant that stores the results for a token, if any.
  std::optional<BucketId> results_bucket() const { return results_bucket_; }
  // The request's OpCode::kRunScript, which is not among `operations` and in no part.
  const std::optional<OperationView>& script() const { return script_; }
  const OperationList& operations() const { return operations_; }
  const OperationOrder& order() const { return order_; }
  std::span<const Part> parts() const { return parts_; }  // Sorted by bucket.
  const Part& home_part() const { return parts_[home_part_index_]; }

  std::optional<size_t> FindPartIndex(BucketId bucket, bool is_unlocked) const;
  // Converts `index` among the operations of `part` to an index in the request.
  uint32_t GetRequestIndex(const Part& part, uint32_t index = 0) const {
    return order_[part.begin + index];
  }
  // Omits the operations whose index in the request is `end_index` or higher.
  OperationList GetOperations(const Part& part, uint32_t end_index = UINT32_MAX) const;
  // Returns true if the participants' prepares for `earlier` are valid for this transaction too.
  bool HasSamePrepares(const SplitTransaction& earlier) const;
  CommitDecision BuildDecision(const AttemptId& attempt) const;
  // For the prepares that follow. `index` is that of a participant's OpCode::kDeclareKey.
  void SetReservedBytes(size_t index, int64_t byte_count) {
    operations_[index].number = byte_count;
  }

 private:
  // Gives the keys of each part that are not written an unlocked part of their own.
  void SeparateUnlockedParts();
  const Part* FindLowerBound(BucketId bucket, bool is_unlocked) const;

  const std::string body_;
  OperationList operations_;
  std::optional<OperationView> script_;
  OperationOrder order_;
  absl::InlinedVector<Part, 4> parts_;
  size_t home_part_index_ = 0;
  bool is_read_only_ = false;
  bool needs_commit_time_ = false;
  std::optional<BucketId> results_bucket_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_SPLIT_TRANSACTION_H_
