// What read-only and writing transactions share: validation, encoding and the result.
#ifndef PAIRKV_CLIENT_TRANSACTION_CALL_H_
#define PAIRKV_CLIENT_TRANSACTION_CALL_H_

#include <string>
#include <utility>
#include <vector>

#include "client/call.h"

namespace pairkv {

class TransactionCall : public Call {
 public:
  TransactionCall(CallContext& context, std::vector<Operation> operations, CallOptions options,
                  ClientCore::ResultCallback done);

  // Also converts the keys to their stored form.
  bool Validate() override;
  AdmissionGroup* GetAdmissionGroup() const final { return options_.admission_group.get(); }
  bool NeedsSuspectBucket() const final;
  NodeList ListPrimaries() const final;
  void InvokeCallback() final {
    if (done_) done_(std::move(result_));
  }

 protected:
  std::vector<Operation>& operations() { return operations_; }
  const std::vector<Operation>& operations() const { return operations_; }
  const CallOptions& options() const { return options_; }

  // Returns true if the operation at `index` checks a version whose VersionOrigin is outdated.
  bool IsOutdatedCheck(size_t index) const;
  BucketId ComputeKeyBucket(std::string_view key) const;
  std::string EncodeOperations() const;
  // Returns false if EncodeOperations already includes the source of the call's script.
  bool TryIncludeScriptSource() { return !std::exchange(sends_script_source_, true); }
  // Reads the result of the operation at `index`. Returns false if it is malformed.
  bool DecodeResult(Decoder& decoder, size_t index, OperationResult& result) const;
  // Records the write rate in `view`, which describes the key of the operation at `index`.
  void RecordWriteRate(size_t index, const ResultView& view) const;
  // As RetryWithBackoff, but ends a call with CallOptions::single_attempt. Any call that a node has
  // refused for lack of credit waits for that.
  void RetryAfterFailure(ReplyCode code);
  void FinishWith(Result result);
  // Gives the caller `result` although the call continues.
  void ReportEarly(Result result);

 private:
  std::vector<Operation> operations_;
  const CallOptions options_;
  ClientCore::ResultCallback done_;
  Result result_;
  bool sends_script_source_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_TRANSACTION_CALL_H_
