#include "client/transaction_call.h"

#include <utility>

#include "client/operation_codec.h"
#include "protocol/keys.h"

namespace pairkv {

TransactionCall::TransactionCall(CallContext& context, std::vector<Operation> operations,
                                 const CallOptions& options, ClientCore::ResultCallback done)
    : Call(context, options.timeout, options.single_attempt),
      operations_(std::move(operations)),
      done_(std::move(done)) {}

bool TransactionCall::ValidateOperations() {
  if (std::optional<Result> violation = FindViolation(operations_)) {
    FinishWith(*std::move(violation));
    return false;
  }
  for (Operation& operation : operations_) EscapeKey(operation.key);
  return true;
}

BucketId TransactionCall::ComputeKeyBucket(std::string_view key) const {
  return ComputeBucket(key, dispatcher().map().bucket_count());
}

TransactionCall::HomeChoice TransactionCall::ChooseHomeOperation(size_t default_index) const {
  HomeChoice choice{default_index};
  if (operations_.size() == 1) return choice;
  const Time now = context().runtime.GetTime();
  for (size_t index = 0; index < operations_.size(); ++index) {
    const uint8_t heat = context().heat.GetHeat(operations_[index].key, now);
    if (heat > choice.max_heat || (heat == choice.max_heat && index == default_index)) {
      choice = {index, heat};
    }
  }
  if (context().options.home_policy == HomePolicy::kFirstKey)
    choice.operation_index = default_index;
  return choice;
}

std::string TransactionCall::EncodeOperations() const {
  Encoder encoder(context().encode_buffer);
  encoder.Write(operations_.size());
  for (const Operation& operation : operations_) encoder.Write(ToView(operation));
  return context().TakeEncodedBytes();
}

bool TransactionCall::DecodeResult(Decoder& decoder, size_t index, OperationResult& result) const {
  ResultView view;
  if (!decoder.Read(view)) return false;
  const Operation& operation = operations_[index];
  // Cold keys, the common case, are not hashed; a key that cooled down decays instead.
  if (view.heat != 0)
    context().heat.RecordHeat(operation.key, view.heat, context().runtime.GetTime());
  return ConvertResult(operation.code, view, result);
}

void TransactionCall::RecordFailureHeat(const Reply& reply, size_t index) const {
  if (ResultView view; index < operations_.size() && Decode(reply.body, view) && view.heat != 0) {
    context().heat.RecordHeat(operations_[index].key, view.heat, context().runtime.GetTime());
  }
}

bool TransactionCall::TryFinishCommitted(Decoder decoder) {
  std::vector<OperationResult> results(operations_.size());
  for (size_t index = 0; index < results.size(); ++index) {
    if (!DecodeResult(decoder, index, results[index])) return false;
  }
  if (!decoder.ok() || !decoder.empty()) return false;
  FinishWith({.outcome = Outcome::kCommitted, .results = std::move(results)});
  return true;
}

void TransactionCall::FinishWith(Result result) {
  result_ = std::move(result);
  Finish();
}

bool TransactionCall::RefuseIfOverloaded(BucketId bucket) {
  if (!dispatcher().IsOverloaded(bucket) || IsContinuation()) return false;
  context().runtime.counters().Increment("client_refused_calls");
  Abort(ErrorCode::kNone);
  return true;
}

}  // namespace pairkv
