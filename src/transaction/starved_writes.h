// Keeps overlapping shared locks from excluding the writers of a key indefinitely.
#ifndef PAIRKV_TRANSACTION_STARVED_WRITES_H_
#define PAIRKV_TRANSACTION_STARVED_WRITES_H_

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "transaction/transaction_context.h"

namespace pairkv {

class StarvedWrites {
 public:
  // While one exists, its key gets no further shared lock.
  using Priority = std::shared_ptr<const void>;

  explicit StarvedWrites(TransactionContext& context) : context_(context) {}

  // A write has met a shared lock on `key`. Returns null unless writes have been doing so for
  // TransactionTuning::query_timeout, and none has succeeded.
  Priority RecordConflict(const Bucket& bucket, std::string_view key);
  // Returns the index of an operation that would add a shared lock to a key with a Priority.
  // `operations` conflict with no lock.
  std::optional<uint32_t> FindBlockedOperation(const Bucket& bucket,
                                               OperationSpan operations) const;

 private:
  struct Conflicts {
    uint64_t version = 0;
    Time first_time{};
    Time last_time{};
    std::weak_ptr<const void> priority;
  };

  void EraseIdleKeys();

  TransactionContext& context_;
  std::map<std::string, Conflicts, std::less<>> keys_;
  Timer cleanup_timer_{context_.node.runtime, [this] { EraseIdleKeys(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_STARVED_WRITES_H_
