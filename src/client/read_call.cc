#include "client/read_call.h"

#include <algorithm>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "client/operation_codec.h"
#include "common/planted_bug.h"
#include "common/prefetch.h"

namespace pairkv {
namespace {

constexpr uint32_t kMaxPassCount = 3;
// Results of this size are validated without their values, at the price of a pass if they changed.
constexpr size_t kMinProbedBytes = 2048;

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
  if (reply.code == ReplyCode::kOk && passes_ == nullptr) {
    context().settled_indexes.RecordReply(home_, request_.attempt().epoch, reply);
  }
  if (reply.code == ReplyCode::kOk && TryFinishCommitted(Decoder(reply.body))) return;
  if (IsDefiniteFailure(reply.code)) {
    const size_t index = std::min<size_t>(reply.failed_index, operations().size() - 1);
    if (auto failure = ConvertFailure(reply, index)) return FinishWith(*std::move(failure));
  }
  RetryWithBackoff(reply.code);
}

void ReadCall::CancelRequests() {
  dispatcher().Cancel(request_);
  if (passes_ == nullptr) return;
  for (Part& part : passes_->parts) {
    if (part.own_request != nullptr) dispatcher().Cancel(part.own_request->request);
  }
  if (passes_->batch) passes_->batch->Cancel();
}

void ReadCall::Retry() {
  if (!body_.empty()) return SubmitRead(request_, home_, body_);
  Passes& passes = *passes_;
  // After a transient failure the parts need requests that wait for their route.
  const bool is_batched =
      std::exchange(passes.retry_code, ReplyCode::kOk) == ReplyCode::kOk && passes.batch;
  for (uint32_t index = 0; index < passes.parts.size(); ++index) {
    Part& part = passes.parts[index];
    if (!part.is_due) continue;
    // Parallel confirmation covers one key. A probe that is repeated would miss a change.
    if (!is_batched || part.end - part.begin > 1 || part.is_probing ||
        !passes.batch->TryAdd(index, part.bucket, part.body)) {
      SubmitPart(part);
    }
  }
  if (is_batched && passes.batch->Submit()) ++passes.pending_count;
}

void ReadCall::SubmitPart(Part& part) {
  part.is_due = true;
  ++passes_->pending_count;
  if (part.own_request == nullptr) part.own_request = std::make_unique<PartRequest>(*this, part);
  SubmitRead(part.own_request->request, part.bucket, part.is_probing ? part.probe_body : part.body);
}

void ReadCall::SubmitRead(BucketRequest& request, BucketId bucket, std::string_view body) {
  const RequestKind kind = is_checked_later_ && passes_ == nullptr
                               ? RequestKind::kExecuteUnconfirmed
                               : RequestKind::kExecute;
  const bool is_single_key_read = kind == RequestKind::kExecute &&
                                  std::ranges::all_of(operations(), [this](const Operation& each) {
                                    return each.key == operations()[0].key;
                                  });
  dispatcher().Submit(request, {kind, bucket, body, /*is_idempotent=*/true, is_single_attempt(),
                                is_single_key_read});
}

void ReadCall::SplitByBucket() {
  SettledIndexCache& settled_indexes = context().settled_indexes;
  settled_indexes.Enable(dispatcher().map().bucket_count());
  absl::InlinedVector<BucketId, 32> buckets;
  buckets.reserve(operations().size());
  for (const Operation& operation : operations()) {
    buckets.push_back(ComputeKeyBucket(operation.key));
    PrefetchObject(&dispatcher().map().GetRoute(buckets.back()));
    PrefetchObject(&settled_indexes.GetEntry(buckets.back()));
  }
  passes_ = std::make_unique<Passes>();
  passes_->results.resize(buckets.size());
  passes_->parts.reserve(std::min(buckets.size(), dispatcher().map().bucket_count()));
  GroupByBucket(buckets, passes_->order, passes_->parts);
  for (Part& part : passes_->parts) part.known = settled_indexes.GetEntry(part.bucket);
  EncodeParts(/*is_probe=*/false, passes_->bodies, &Part::body);
  // Each part is a read and a confirmation.
  if (2 * passes_->parts.size() >=
      context().options.min_load_for_parallel_confirmation * dispatcher().map().nodes().size()) {
    passes_->batch.emplace(dispatcher(), static_cast<ReadBatch::Handler&>(*this));
  }
}

void ReadCall::EncodeParts(bool is_probe, std::string& bodies, std::string_view Part::*body) {
  ByteBuffer& buffer = context().encode_buffer;
  absl::InlinedVector<size_t, 32> end_offsets;
  for (const Part& part : passes_->parts) {
    Encoder encoder(buffer);
    encoder.Write(part.end - part.begin);
    for (const uint32_t index : GetOperationIndexes(part)) {
      const Operation& operation = operations()[index];
      encoder.Write(is_probe ? OperationView{.code = OpCode::kGetType, .key = operation.key}
                             : ToView(operation));
    }
    end_offsets.push_back(buffer.size());
  }
  bodies = context().TakeEncodedBytes();
  size_t offset = 0;
  for (size_t index = 0; index < end_offsets.size(); ++index) {
    passes_->parts[index].*body = {bodies.data() + offset, end_offsets[index] - offset};
    offset = end_offsets[index];
  }
}

void ReadCall::PrepareWhole(BucketId home) {
  home_ = home;
  body_ = EncodeOperations();
}

void ReadCall::HandlePartReply(Part& part, const Reply& reply) {
  Passes& passes = *passes_;
  if (reply.code == ReplyCode::kOk) {
    StorePartResults(part, part.own_request->request.attempt().epoch, reply);
  } else if (IsDefiniteFailure(reply.code)) {
    const std::span<const uint32_t> indexes = GetOperationIndexes(part);
    const size_t index = indexes[std::min<size_t>(reply.failed_index, indexes.size() - 1)];
    if (!passes.failure || index < passes.failure->failed_index) {
      passes.failure = ConvertFailure(reply, index);
    }
  }
  if (part.is_due) {
    passes.retry_code = reply.code == ReplyCode::kOverloaded ? reply.code : ReplyCode::kUnavailable;
  }
  if (passes.retry_code != ReplyCode::kOk && is_single_attempt() && !passes.failure)
    return Abort(ErrorCode::kNone);
  EndPendingRequest();
}

bool ReadCall::OnBatchedReply(uint32_t part_index, Epoch epoch, const Reply& reply) {
  return StorePartResults(passes_->parts[part_index], epoch, reply);
}

void ReadCall::OnBatchEnded(std::span<const uint32_t> failed_indexes) {
  for (const uint32_t index : failed_indexes) SubmitPart(passes_->parts[index]);
  EndPendingRequest();
}

void ReadCall::EndPendingRequest() {
  Passes& passes = *passes_;
  if (passes.result_bytes > kMaxResultBytes) return Abort(ErrorCode::kResultTooLarge);
  if (--passes.pending_count > 0) return;
  if (passes.failure) return FinishWith(*std::move(passes.failure));
  if (passes.retry_code != ReplyCode::kOk) return RetryWithBackoff(passes.retry_code);
  CompletePass();
}

bool ReadCall::StorePartResults(Part& part, Epoch epoch, const Reply& reply) {
  Passes& passes = *passes_;
  // Stamps are compared only within one epoch, so that they need not survive a view change.
  const bool has_changed = epoch != part.known.epoch || reply.read_stamp > part.known.index;
  if (!part.is_probing) {
    Decoder decoder(reply.body);
    for (const uint32_t index : GetOperationIndexes(part)) {
      if (!DecodeResult(decoder, index, passes.results[index])) return false;
    }
    passes.result_bytes += reply.body.size() - std::exchange(part.result_bytes, reply.body.size());
  }
  context().settled_indexes.RecordReply(part.bucket, epoch, reply);
  part.known = {epoch, reply.read_stamp};
  if (has_changed) part.effective_pass = passes.number;
  part.confirmed_pass = part.is_probing && has_changed ? 0 : passes.number;
  part.is_due = false;
  return true;
}

const ReadCall::Part& ReadCall::FindNewestPart() const {
  return *std::max_element(passes_->parts.begin(), passes_->parts.end(),
                           [](const Part& left, const Part& right) {
                             return left.effective_pass < right.effective_pass;
                           });
}

// A part's results were current from `effective_pass` to `confirmed_pass`. Intervals that overlap
// pairwise have an instant in common. Within one pass the order of two parts is unknown.
bool ReadCall::MarkDueParts() {
  const Part& newest = FindNewestPart();
  PassNumber second_newest_pass = 0;
  for (const Part& part : passes_->parts) {
    if (&part != &newest) second_newest_pass = std::max(second_newest_pass, part.effective_pass);
  }
  bool has_due_parts = false;
  for (Part& part : passes_->parts) {
    part.is_due =
        part.confirmed_pass <= (&part == &newest ? second_newest_pass : newest.effective_pass);
    has_due_parts |= part.is_due;
  }
  return has_due_parts;
}

void ReadCall::CompletePass() {
  Passes& passes = *passes_;
  if (!MarkDueParts() || IsPlanted(PlantedBug::kSkipReadValidation)) {
    return FinishWith({.outcome = Outcome::kCommitted, .results = std::move(passes.results)});
  }

  Counters& counters = context().runtime.counters();
  counters.Increment(passes.number == 1 ? "client_second_pass_reads"
                                        : "client_read_validation_failures");
  if (passes.number > 1 && is_single_attempt()) return FinishWith({.outcome = Outcome::kConflict});
  if (passes.number == kMaxPassCount) {
    counters.Increment("client_locking_reads");
    const size_t home_index =
        ChooseHomeOperation(GetOperationIndexes(FindNewestPart()).front()).operation_index;
    PrepareWhole(ComputeKeyBucket(operations()[home_index].key));
    return Retry();
  }
  for (Part& part : passes.parts) {
    // After a probe that found a change, the stored results are outdated.
    part.is_probing = part.result_bytes >= kMinProbedBytes && part.effective_pass <= 1;
    if (part.is_probing && part.probe_body.empty()) {
      EncodeParts(/*is_probe=*/true, passes.probe_bodies, &Part::probe_body);
    }
  }
  ++passes.number;
  Retry();
}

}  // namespace pairkv
