// What read-only and writing transactions share: validation, encoding and the choice of home.
#ifndef PAIRKV_CLIENT_TRANSACTION_CALL_H_
#define PAIRKV_CLIENT_TRANSACTION_CALL_H_

#include <string>
#include <vector>

#include "client/call.h"

namespace pairkv {

class TransactionCall : public Call {
 public:
  TransactionCall(CallContext& context, std::vector<Operation> operations,
                  const CallOptions& options, ClientCore::ResultCallback done);

  void InvokeCallback() final { done_(std::move(result_)); }

 protected:
  // With keys in stored form, once ValidateOperations has returned true.
  const std::vector<Operation>& operations() const { return operations_; }

  // Finishes the call and returns false if an operation is not allowed.
  bool ValidateOperations();
  BucketId ComputeKeyBucket(std::string_view key) const;
  struct HomeChoice {
    size_t operation_index = 0;
    uint8_t max_heat = 0;  // Of all keys, if there are several.
  };
  // Chooses the operation of the hottest key, or that at `default_index` if none is hotter.
  HomeChoice ChooseHomeOperation(size_t default_index) const;
  std::string EncodeOperations() const;
  // Reads the result of operation `index` and records its heat. Returns false if it is malformed.
  bool DecodeResult(Decoder& decoder, size_t index, OperationResult& result) const;
  // Records the heat in a kConflict or kCheckFailed reply for operation `index`.
  void RecordFailureHeat(const Reply& reply, size_t index) const;
  // Finishes with kCommitted, unless the rest of `decoder` is not one result for each operation.
  bool TryFinishCommitted(Decoder decoder);
  void FinishWith(Result result);
  // Finishes the call and returns true if `bucket` cannot take another one.
  bool RefuseIfOverloaded(BucketId bucket);

 private:
  std::vector<Operation> operations_;
  ClientCore::ResultCallback done_;
  Result result_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_TRANSACTION_CALL_H_
