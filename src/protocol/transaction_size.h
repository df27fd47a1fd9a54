// The limits on the operations of one transaction.
#ifndef PAIRKV_PROTOCOL_TRANSACTION_SIZE_H_
#define PAIRKV_PROTOCOL_TRANSACTION_SIZE_H_

#include "pairkv/operation.h"

namespace pairkv {

// Checks of absence have limits of their own, because MSETNX needs one beside each write.
class TransactionSize {
 public:
  // Returns false if the transaction is then too large. `byte_count` covers key, field and value.
  bool AddOperation(OpCode code, size_t byte_count) {
    Total& total = code == OpCode::kCheckAbsent ? absence_checks_ : others_;
    total.byte_count += byte_count;
    return ++total.operation_count <= kMaxOperationCount &&
           total.byte_count <= kMaxTransactionBytes;
  }
  size_t absence_check_bytes() const { return absence_checks_.byte_count; }

 private:
  struct Total {
    size_t operation_count = 0;
    size_t byte_count = 0;
  };

  Total absence_checks_;
  Total others_;
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_TRANSACTION_SIZE_H_
