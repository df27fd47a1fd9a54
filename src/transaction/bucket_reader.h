// Answers RequestKind::kReadBuckets and kCountNodeKeys at once. A bucket that would have to wait is
// left to the caller.
#ifndef PAIRKV_TRANSACTION_BUCKET_READER_H_
#define PAIRKV_TRANSACTION_BUCKET_READER_H_

#include "protocol/batched_read.h"
#include "replication/backup.h"
#include "transaction/transaction_context.h"

namespace pairkv {

// Returns Reply::failed_index for a successful read of `bucket`; see protocol/settled_index.h.
uint32_t ComputeSettledIndex(const Bucket& bucket, uint64_t read_stamp);

class BucketReader {
 public:
  BucketReader(TransactionContext& context, const Backup& backup)
      : context_(context), backup_(backup) {}

  void ReadBuckets(const Caller& caller, std::string_view body);
  void CountKeys(const Caller& caller, std::string_view body);

 private:
  // Adds the result of `item`, if it has one, to `results_`.
  Verdict HandleItem(const BatchedReadItem& item);
  BatchedReadResult ReadBucket(Bucket& bucket, OperationSpan operations);

  TransactionContext& context_;
  const Backup& backup_;
  ByteBuffer results_;
  uint64_t& read_counter_ = context_.node.runtime.counters().Get("batched_reads");
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_BUCKET_READER_H_
