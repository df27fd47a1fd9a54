#include "client/transaction_call.h"

#include <algorithm>
#include <utility>

#include "client/operation_codec.h"
#include "protocol/keys.h"
#include "protocol/script_request.h"

namespace pairkv {

TransactionCall::TransactionCall(CallContext& context, std::vector<Operation> operations,
                                 CallOptions options, ClientCore::ResultCallback done)
    : Call(context, options.timeout),
      operations_(std::move(operations)),
      options_(std::move(options)),
      done_(std::move(done)) {}

bool TransactionCall::Validate() {
  if (std::optional<Result> violation = FindViolation(operations_)) {
    FinishWith(*std::move(violation));
    return false;
  }
  for (Operation& operation : operations_) EscapeKey(operation.key);
  if (options_.version_origin != nullptr) dispatcher().RequireVerifiedLinks();
  return true;
}

bool TransactionCall::NeedsSuspectBucket() const {
  return std::ranges::any_of(operations_, [this](const Operation& operation) {
    return dispatcher().IsSuspect(ComputeKeyBucket(operation.key));
  });
}

Call::NodeList TransactionCall::ListPrimaries() const {
  NodeList nodes;
  for (const Operation& operation : operations_) {
    const NodeId node = dispatcher().map().GetPrimaryNode(ComputeKeyBucket(operation.key));
    if (std::ranges::find(nodes, node) == nodes.end()) nodes.push_back(node);
  }
  return nodes;
}

bool TransactionCall::IsOutdatedCheck(size_t index) const {
  VersionOrigin* origin = options_.version_origin.get();
  if (origin == nullptr) return false;
  if (!origin->disconnection_count) origin->disconnection_count = context().disconnection_count;
  if (origin->disconnection_count == context().disconnection_count) return false;
  origin->is_outdated = true;
  return index < operations_.size() && operations_[index].code == OpCode::kCheckVersion;
}

BucketId TransactionCall::ComputeKeyBucket(std::string_view key) const {
  return ComputeBucket(key, dispatcher().map().bucket_count());
}

std::string TransactionCall::EncodeOperations() const {
  Encoder encoder(context().encode_buffer);
  encoder.Write(operations_.size());
  for (const Operation& operation : operations_) {
    OperationView view = ToView(operation);
    if (view.code == OpCode::kRunScript && !sends_script_source_) RemoveScriptSource(view);
    encoder.Write(view);
  }
  return context().TakeEncodedBytes();
}

bool TransactionCall::DecodeResult(Decoder& decoder, size_t index, OperationResult& result) const {
  ResultView view;
  if (!decoder.Read(view)) return false;
  RecordWriteRate(index, view);
  return ConvertResult(operations_[index].code, view, result);
}

void TransactionCall::RecordWriteRate(size_t index, const ResultView& view) const {
  // Cold keys, the common case, are not hashed; a key that cooled down decays instead.
  if (view.log2_write_rate == 0) return;
  context().homes.RecordWriteRate(operations_[index].key, view.log2_write_rate, context().now());
}

void TransactionCall::RetryAfterFailure(ReplyCode code) {
  if (code == ReplyCode::kOverloaded && context().calls.TryRequeueCall(*this)) return;
  options_.single_attempt ? StopRetrying() : RetryWithBackoff(code);
}

void TransactionCall::FinishWith(Result result) {
  if (result.outcome == Outcome::kCheckFailed && result.failed_index == 0 &&
      options_.version_origin != nullptr && options_.version_origin->is_outdated) {
    result.error = ErrorCode::kVersionsOutdated;
  }
  DescribeDelays(result);
  result_ = std::move(result);
  Finish();
}

void TransactionCall::ReportEarly(Result result) {
  DescribeDelays(result);
  context().calls.DeferCallback(
      [done = std::exchange(done_, nullptr), result = std::move(result)]() mutable {
        done(std::move(result));
      });
}

}  // namespace pairkv
