#include "client/read_call.h"

#include <algorithm>
#include <utility>

#include "client/operation_codec.h"
#include "common/planted_bug.h"
#include "common/prefetch.h"

namespace pairkv {
namespace {

constexpr uint32_t kMaxPassCount = 3;

bool IsDefiniteFailure(const Reply& reply) {
  return reply.code == ReplyCode::kCheckFailed || reply.code == ReplyCode::kInvalid;
}

}  // namespace

bool ReadCall::Validate() {
  if (!operations().empty()) return ValidateOperations();
  FinishWith({.outcome = Outcome::kCommitted});
  return false;
}

void ReadCall::Start() {
  const BucketId first_bucket = ComputeKeyBucket(operations().front().key);
  // Encoding hides the cache miss on the route.
  PrefetchBytes(&dispatcher().map().GetRoute(first_bucket), sizeof(Route));
  const auto is_in_first_bucket = [&](const Operation& operation) {
    return ComputeKeyBucket(operation.key) == first_bucket;
  };
  if (std::all_of(operations().begin() + 1, operations().end(), is_in_first_bucket)) {
    PrepareWhole(first_bucket);
  } else {
    SplitByBucket();
  }
  if (!RefuseIfOverloaded(first_bucket)) Retry();
}

void ReadCall::Abort(ErrorCode error) {
  FinishWith(error == ErrorCode::kNone ? Result{.outcome = Outcome::kUnavailable}
                                       : MakeInvalidResult(error));
}

void ReadCall::OnReply(const Reply& reply) {
  if (reply.code == ReplyCode::kOk && TryFinishCommitted(Decoder(reply.body))) return;
  if (IsDefiniteFailure(reply)) {
    const size_t index = std::min<size_t>(reply.failed_index, operations().size() - 1);
    if (auto failure = ConvertFailure(reply, index)) return FinishWith(*std::move(failure));
  }
  RetryWithBackoff(reply.code);
}

void ReadCall::CancelRequests() {
  dispatcher().Cancel(request_);
  if (passes_ == nullptr) return;
  for (Part& part : passes_->parts) dispatcher().Cancel(part.request);
}

void ReadCall::Retry() {
  if (!body_.empty()) return SubmitRead(request_, home_, body_);
  passes_->retry_code = ReplyCode::kOk;
  for (Part& part : passes_->parts) {
    if (part.has_answer) continue;
    ++passes_->pending_count;
    SubmitRead(part.request, part.bucket, part.body);
  }
}

void ReadCall::SubmitRead(BucketRequest& request, BucketId bucket, std::string_view body) {
  const RequestKind kind = is_checked_later_ && passes_ == nullptr
                               ? RequestKind::kExecuteUnconfirmed
                               : RequestKind::kExecute;
  const bool is_single_key_read = kind == RequestKind::kExecute && operations().size() == 1;
  dispatcher().Submit(request, {kind, bucket, body, /*is_idempotent=*/true, is_single_attempt(),
                                is_single_key_read});
}

void ReadCall::SplitByBucket() {
  std::vector<std::pair<BucketId, size_t>> order;
  order.reserve(operations().size());
  for (size_t index = 0; index < operations().size(); ++index) {
    order.emplace_back(ComputeKeyBucket(operations()[index].key), index);
  }
  std::sort(order.begin(), order.end());
  passes_ = std::make_unique<Passes>();
  passes_->results.resize(operations().size());
  std::list<Part>& parts = passes_->parts;
  for (const auto& [bucket, index] : order) {
    if (parts.empty() || parts.back().bucket != bucket) parts.emplace_back(*this, bucket);
    parts.back().indexes.push_back(index);
  }
  Encoder encoder(context().encode_buffer);
  for (Part& part : parts) {
    encoder.Write(part.indexes.size());
    for (const size_t index : part.indexes) encoder.Write(ToView(operations()[index]));
    part.body = TakeEncodedBytes();
  }
}

void ReadCall::PrepareWhole(BucketId home) {
  home_ = home;
  body_ = EncodeOperations();
}

void ReadCall::HandlePartReply(Part& part, const Reply& reply) {
  Passes& passes = *passes_;
  if (reply.code == ReplyCode::kOk) {
    part.has_answer = StorePartResults(part, reply);
    if (passes.result_bytes > kMaxResultBytes) return Abort(ErrorCode::kResultTooLarge);
  } else if (IsDefiniteFailure(reply)) {
    const size_t index =
        part.indexes[std::min<size_t>(reply.failed_index, part.indexes.size() - 1)];
    if (!passes.failure || index < passes.failure->failed_index) {
      passes.failure = ConvertFailure(reply, index);
    }
  }
  if (!part.has_answer) {
    passes.retry_code = reply.code == ReplyCode::kOverloaded ? reply.code : ReplyCode::kUnavailable;
  }
  if (passes.retry_code != ReplyCode::kOk && is_single_attempt() && !passes.failure)
    return Abort(ErrorCode::kNone);
  if (--passes.pending_count > 0) return;
  if (passes.failure) return FinishWith(*std::move(passes.failure));
  if (passes.retry_code != ReplyCode::kOk) return RetryWithBackoff(passes.retry_code);
  CompletePass();
}

bool ReadCall::StorePartResults(Part& part, const Reply& reply) {
  Decoder decoder(reply.body);
  for (const size_t index : part.indexes) {
    if (!DecodeResult(decoder, index, passes_->results[index])) return false;
  }
  passes_->result_bytes += reply.body.size();
  // Stamps are compared only within one epoch, so that they need not survive a view change.
  const Epoch epoch = part.request.attempt().epoch;
  if (epoch != part.epoch || reply.read_stamp != part.read_stamp) {
    passes_->changed_index = part.indexes.front();
  }
  part.epoch = epoch;
  part.read_stamp = reply.read_stamp;
  return true;
}

void ReadCall::CompletePass() {
  Passes& passes = *passes_;
  const bool is_first_pass = ++passes.completed_count == 1;
  if ((!is_first_pass && !passes.changed_index) || IsPlanted(PlantedBug::kSkipReadValidation)) {
    return FinishWith({.outcome = Outcome::kCommitted, .results = std::move(passes.results)});
  }
  if (!is_first_pass) context().runtime.counters().Increment("client_read_validation_failures");
  if (!is_first_pass && is_single_attempt()) return FinishWith({.outcome = Outcome::kConflict});
  if (passes.completed_count == kMaxPassCount) {
    context().runtime.counters().Increment("client_locking_reads");
    PrepareWhole(ComputeKeyBucket(operations()[ChooseHomeOperation(*passes.changed_index)].key));
    return Retry();
  }
  passes.changed_index.reset();
  passes.result_bytes = 0;
  for (Part& part : passes.parts) part.has_answer = false;
  Retry();
}

}  // namespace pairkv
