// Every read of one bucket, alone or as an item of a node's batch.
#ifndef PAIRKV_TRANSACTION_BUCKET_READER_H_
#define PAIRKV_TRANSACTION_BUCKET_READER_H_

#include <variant>

#include "protocol/batched_read.h"
#include "replication/backup.h"
#include "transaction/key_counter.h"
#include "transaction/retry_scheduler.h"

namespace pairkv {

// What a read proves. A failure is always confirmed, because no later check would detect that it is
// stale.
enum class Freshness : uint8_t {
  kConfirmed,    // The values are committed, and the backup has confirmed the epoch.
  kCommitted,    // The caller confirms the epoch, or checks the versions in a later commit.
  kProvisional,  // The value may never commit, and has a ProvisionalVersion then.
};

class BucketReader {
 public:
  BucketReader(TransactionContext& context, const Backup& backup, RetryScheduler& retries)
      : context_(context), backup_(backup), retries_(retries) {}

  // Answers `operations`, which have no write, unless it returns the owner of a lock in their way.
  const PreparedWrite* ReadBucket(const Caller& caller, Bucket& bucket, OperationSpan operations,
                                  Freshness freshness);
  // RequestKind::kReadBuckets and kCountNodeKeys are answered at once. A bucket that would have to
  // wait is left to the caller. Only a KeyCountPassRequest waits.
  void ReadBuckets(const Caller& caller, std::string_view body);
  void CountNodeKeys(const Caller& caller, std::string_view body);

 private:
  std::variant<Evaluation, LockConflict> EvaluateRead(Bucket& bucket, OperationSpan operations);
  // Adds the result of `item`, if it has one, to `results_`.
  Verdict HandleItem(const BatchedReadItem& item);

  TransactionContext& context_;
  const Backup& backup_;
  RetryScheduler& retries_;
  KeyCounter key_counter_{context_};
  ByteBuffer results_;
  uint64_t& batched_read_counter_ = context_.node.runtime.counters().Get("batched_reads");
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_BUCKET_READER_H_
