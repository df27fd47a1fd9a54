#include "client/read_call.h"

#include <algorithm>
#include <utility>

#include "client/backoff.h"
#include "client/operation_codec.h"
#include "common/check.h"
#include "common/planted_bug.h"
#include "common/prefetch.h"
#include "protocol/failure_order.h"
#include "protocol/relative_ttl.h"

namespace pairkv {
namespace {

constexpr uint32_t kMaxPassCount = 3;
// Results of this size are validated without their values, at the price of a pass if they changed.
constexpr size_t kMinOmittedBytes = 2048;
constexpr size_t kMinChargedBytes = size_t{16} << 10U;

OperationView MakeTimedTtlRead(std::string_view key) {
  return {OpCode::kGetTtl, kReturnEvaluationTime, key};
}

// Returns the evaluation time in the last of `results`, or 0.
uint64_t DecodeEvaluationTimeMs(std::string_view results) {
  Decoder decoder(results);
  ResultView result;
  while (!decoder.empty() && decoder.Read(result)) {
  }
  uint64_t time_ms = 0;
  return Decode(result.value, time_ms) ? time_ms : 0;
}

}  // namespace

bool ReadCall::Validate() {
  if (!operations().empty()) return TransactionCall::Validate();
  FinishWith({.outcome = Outcome::kCommitted});
  return false;
}

void ReadCall::Start() {
  disconnection_count_ = context().disconnection_count;
  absl::InlinedVector<BucketId, 32> buckets;
  for (const Operation& operation : operations()) {
    buckets.push_back(ComputeKeyBucket(operation.key));
    PrefetchObject(&dispatcher().map().GetRoute(buckets.back()));
    reads_ttl_ |= operation.code == OpCode::kGetTtl;
  }
  results_.resize(buckets.size());
  GroupByBucket(buckets, order_, parts_);
  if (parts_.size() > 1) {
    SettledIndexCache& settled_indexes = context().settled_indexes;
    settled_indexes.Enable(dispatcher().map().bucket_count());
    for (Part& part : parts_) part.known = settled_indexes.GetEntry(part.bucket);
  }
  EncodeParts();
  Retry();
}

void ReadCall::Abort(ErrorCode error) {
  FinishWith(error == ErrorCode::kNone ? Result{.outcome = Outcome::kUnavailable}
                                       : MakeInvalidResult(error));
}

bool ReadCall::OnBatchedReply(uint32_t part_index, const ReplySource& source, const Reply& reply) {
  const bool is_charged = parts_.size() > 1 && result_bytes_ + reply.body.size() > kMinChargedBytes;
  return (!is_charged || ChargePartialResults(result_bytes_ + reply.body.size())) &&
         StorePartResults(parts_[part_index], source, reply);
}

void ReadCall::OnBatchEnded(std::span<const uint32_t> failed_indexes) {
  for (const uint32_t index : failed_indexes) SubmitPart(index);
  EndPendingRequest();
}

void ReadCall::CancelRequests() {
  for (Part& part : parts_) {
    if (part.own_request != nullptr) dispatcher().Cancel(part.own_request->request);
  }
  if (batch_ != nullptr) batch_->Cancel();
  context().partial_results.RemoveBytes(std::exchange(charged_bytes_, 0));
}

void ReadCall::ScheduleRestart(Duration delay) {
  context().CountEvent("client_restarted_reads");
  CancelRequests();
  results_.clear();
  failure_.reset();
  pending_count_ = result_bytes_ = 0;
  pass_ = 1;
  must_restart_ = true;  // One of `parts_` may be running its callback.
  ScheduleRetry(delay);
}

bool ReadCall::ChargePartialResults(size_t byte_count) {
  constexpr size_t kFreeMemoryDivisor = 16;
  MemoryAccount& account = context().partial_results;
  const size_t other_bytes = account.byte_count() - charged_bytes_;
  const size_t total_bytes = other_bytes + byte_count;
  const size_t limit_bytes =
      (account.pool().GetFreeBytes() + account.byte_count()) / kFreeMemoryDivisor;
  if (total_bytes > limit_bytes && other_bytes > limit_bytes / 2) return false;
  // The reads that wait for a failover must not keep the space from the others.
  const auto is_stalled = [this](const Part& part) {
    return part.is_due && dispatcher().IsSuspect(part.bucket);
  };
  if (total_bytes > limit_bytes / 2 && std::ranges::any_of(parts_, is_stalled)) return false;
  account.SetBytes(total_bytes);
  charged_bytes_ = byte_count;
  return true;
}

void ReadCall::Retry() {
  if (std::exchange(must_restart_, false)) {
    parts_.clear();
    return Start();
  }
  PAIRKV_CHECK(pending_count_ == 0, "pass={} pending_count={}", pass_, pending_count_);
  // After a transient failure the parts need requests that wait for their route.
  const bool is_batched =
      std::exchange(retry_code_, ReplyCode::kOk) == ReplyCode::kOk && ShouldBatch();
  ReadBatch::Reads reads;
  for (uint32_t index = 0; index < parts_.size(); ++index) {
    const Part& part = parts_[index];
    if (!part.is_due) continue;
    // A part that fails in the batch is repeated, and without values would then miss a change.
    if (is_batched && part.end - part.begin == 1 && !part.omits_values &&
        ReadBatch::CanRead(context(), part.bucket)) {
      reads.push_back({index, part.bucket, part.body});
    } else {
      SubmitPart(index);
    }
  }
  if (reads.empty()) return;
  ++pending_count_;
  batch_ = std::make_unique<ReadBatch>(context(), static_cast<ReadBatch::Handler&>(*this),
                                       std::move(reads));
}

bool ReadCall::HasTimeProbe(const Part& part) const {
  return NeedsTimes() && operations()[GetOperationIndexes(part).back()].code != OpCode::kGetTtl;
}

void ReadCall::EncodeParts() {
  ByteBuffer& buffer = context().encode_buffer;
  absl::InlinedVector<size_t, 32> end_offsets;
  for (const Part& part : parts_) {
    Encoder encoder(buffer);
    const std::span<const uint32_t> indexes = GetOperationIndexes(part);
    encoder.Write(indexes.size() + (HasTimeProbe(part) ? 1 : 0));
    for (const uint32_t index : indexes) {
      const Operation& operation = operations()[index];
      if (operation.code == OpCode::kGetTtl && NeedsTimes()) {
        encoder.Write(MakeTimedTtlRead(operation.key));
      } else {
        encoder.Write(part.omits_values
                          ? OperationView{.code = OpCode::kGetType, .key = operation.key}
                          : ToView(operation));
      }
    }
    if (HasTimeProbe(part)) encoder.Write(MakeTimedTtlRead(operations()[indexes.back()].key));
    end_offsets.push_back(buffer.size());
  }
  bodies_ = context().TakeEncodedBytes();
  for (size_t index = 0, offset = 0; index < parts_.size(); offset = end_offsets[index++]) {
    parts_[index].body = {bodies_.data() + offset, end_offsets[index] - offset};
  }
}

// With fewer requests, a confirmation and its reply would need packets of their own, whereas a
// primary combines the confirmations of all its clients. Each part is a read and a confirmation.
bool ReadCall::ShouldBatch() const {
  const size_t min_load = context().options.min_load_for_parallel_confirmation;
  if (parts_.size() == 1) return !options().is_checked_later && dispatcher().HasLoad(min_load);
  return 2 * parts_.size() >= min_load * dispatcher().map().nodes().size();
}

void ReadCall::SubmitPart(uint32_t part_index) {
  Part& part = parts_[part_index];
  part.is_due = true;
  ++pending_count_;
  if (part.own_request == nullptr)
    part.own_request = std::make_unique<PartRequest>(*this, part_index);
  const bool is_unconfirmed = options().is_checked_later && parts_.size() == 1 && pass_ == 1;
  dispatcher().Submit(part.own_request->request,
                      {.bucket = part.bucket,
                       .body = part.body,
                       .is_single_attempt = options().single_attempt,
                       .mode = is_unconfirmed ? ExecuteMode::kUnconfirmed : ExecuteMode::kPlain});
}

void ReadCall::HandlePartReply(uint32_t part_index, const Reply& reply) {
  Part& part = parts_[part_index];
  part.has_failed = IsDefiniteFailure(reply.code);
  if (reply.code == ReplyCode::kOk) {
    StorePartResults(part, part.own_request->request.GetSource(), reply);
  } else if (IsDefiniteFailure(reply.code)) {
    const std::span<const uint32_t> indexes = GetOperationIndexes(part);
    const size_t index = indexes[std::min<size_t>(reply.failed_index, indexes.size() - 1)];
    std::optional<Result> failure = ConvertFailure(reply, index);
    if (failure && (failure_ == nullptr || index < failure_->failed_index)) {
      failure_ = std::make_unique<Result>(*std::move(failure));
    }
  }
  if (part.is_due) {
    retry_code_ = reply.code == ReplyCode::kOverloaded ? reply.code : ReplyCode::kUnavailable;
    if (options().single_attempt && failure_ == nullptr && retry_code_ != ReplyCode::kOverloaded) {
      return Abort(ErrorCode::kNone);
    }
  }
  EndPendingRequest();
}

bool ReadCall::StorePartResults(Part& part, const ReplySource& source, const Reply& reply) {
  // Stamps are compared only for one source, so that they need not survive a view change.
  const bool has_changed = source != part.known.source || reply.read_stamp > part.known.index;
  if (NeedsTimes()) part.confirmed_time_ms = DecodeEvaluationTimeMs(reply.body);
  if (!part.omits_values) {
    part.result_time_ms = part.confirmed_time_ms;
    Decoder decoder(reply.body);
    for (const uint32_t index : GetOperationIndexes(part)) {
      if (!DecodeResult(decoder, index, results_[index])) return false;
    }
    if (ResultView probe; HasTimeProbe(part) && !decoder.Read(probe)) return false;
    if (!decoder.empty()) return false;
    result_bytes_ += reply.body.size() - std::exchange(part.result_bytes, reply.body.size());
  }
  if (pass_ <= kMaxPassCount) context().settled_indexes.RecordReply(part.bucket, source, reply);
  part.known = {source, reply.read_stamp};
  if (has_changed) part.effective_pass = pass_;
  part.confirmed_pass = part.omits_values && has_changed ? 0 : pass_;
  part.is_due = false;
  return true;
}

void ReadCall::EndPendingRequest() {
  // A node limits the results of one part itself.
  if (result_bytes_ > kMaxResultBytes && parts_.size() > 1)
    return Abort(ErrorCode::kResultTooLarge);
  if (result_bytes_ > kMinChargedBytes && pending_count_ > 1 &&
      !ChargePartialResults(result_bytes_)) {
    const Duration interval = context().tuning().repeat_interval;
    return ScheduleRestart(DrawBackoff(context().runtime, interval, 0, interval));
  }
  if (--pending_count_ > 0) return;
  // The versions may be from both sides of a restore.
  if (options().version_origin != nullptr &&
      disconnection_count_ != context().disconnection_count) {
    return ScheduleRestart(Duration::zero());
  }
  const bool has_result = retry_code_ == ReplyCode::kOk || failure_ != nullptr;
  if (has_result && IsOutdatedCheck(0)) return FinishWith({.outcome = Outcome::kCheckFailed});
  if (failure_ != nullptr && IsFailureFirst()) {
    const std::optional<BucketId> home = FindConfirmingHome();
    if (!home) return FinishWith(std::move(*failure_));
    context().CountEvent("client_failure_confirmations");
    failure_.reset();
    JoinParts(*home);
    EncodeParts();
    return Retry();
  }
  failure_.reset();
  if (retry_code_ != ReplyCode::kOk) return RetryAfterFailure(retry_code_);
  CompletePass();
}

bool ReadCall::IsFailureFirst() const {
  return std::ranges::none_of(parts_, [this](const Part& part) {
    return part.is_due && !part.has_failed && order_[part.begin] < failure_->failed_index;
  });
}

std::optional<BucketId> ReadCall::FindConfirmingHome() const {
  const BucketId bucket = ComputeKeyBucket(operations()[failure_->failed_index].key);
  const bool is_home = parts_.size() == 1 && parts_[0].bucket == bucket;
  if (is_home || options().is_merged ||
      !DependsOnOtherBucket(operations(), failure_->failed_index, failure_->error,
                            dispatcher().map().bucket_count())) {
    return std::nullopt;
  }
  return bucket;
}

void ReadCall::JoinParts(BucketId home) {
  context().CountEvent("client_locking_reads");
  pass_ = kMaxPassCount + 1;
  std::ranges::sort(order_);
  parts_.resize(1);
  parts_[0] = {.bucket = home,
               .end = static_cast<uint32_t>(order_.size()),
               .own_request = std::move(parts_[0].own_request)};
}

const ReadCall::Part& ReadCall::FindNewestPart() const {
  return *std::ranges::max_element(parts_, {}, &Part::effective_pass);
}

// A part's results were current from `effective_pass` to `confirmed_pass`. Intervals that overlap
// pairwise have an instant in common. Within one pass the order of two parts is unknown.
bool ReadCall::MarkDueParts() {
  const Part& newest = FindNewestPart();
  PassNumber second_newest_pass = 0;
  for (const Part& part : parts_) {
    if (&part != &newest) second_newest_pass = std::max(second_newest_pass, part.effective_pass);
  }
  bool has_due_parts = false;
  for (Part& part : parts_) {
    part.is_due =
        part.confirmed_pass <= (&part == &newest ? second_newest_pass : newest.effective_pass);
    has_due_parts |= part.is_due;
  }
  return has_due_parts;
}

// The intervals of MarkDueParts all contain the earliest of their ends.
void ReadCall::AlignTtls() {
  uint64_t common_time_ms = UINT64_MAX;
  for (const Part& part : parts_) common_time_ms = std::min(common_time_ms, part.confirmed_time_ms);
  // Each node rounds its time down to milliseconds.
  const auto max_age_ms =
      static_cast<uint64_t>(ToMilliseconds(context().runtime.ReadPreciseTime() - start_time()) + 1);
  for (const Part& part : parts_) {
    // A greater difference is a clock offset, and a key expires by the clock of its own primary.
    const uint64_t time_ms = part.confirmed_time_ms - common_time_ms <= max_age_ms
                                 ? common_time_ms
                                 : part.result_time_ms;
    for (const uint32_t index : GetOperationIndexes(part)) {
      if (operations()[index].code != OpCode::kGetTtl) continue;
      OperationResult& result = results_[index];
      result.number =
          AdvanceTtl(result.number, static_cast<int64_t>(time_ms - part.result_time_ms));
      result.value.clear();
    }
  }
}

void ReadCall::CompletePass() {
  if (!MarkDueParts() || IsPlanted(PlantedBug::kSkipReadValidation)) {
    if (NeedsTimes()) AlignTtls();
    return FinishWith({.outcome = Outcome::kCommitted, .results = std::move(results_)});
  }
  PAIRKV_CHECK(parts_.size() > 1 && pass_ <= kMaxPassCount, "pass={}", pass_);
  context().CountEvent(pass_ == 1 ? "client_second_pass_reads" : "client_read_validation_failures");
  if (pass_ > 1 && options().single_attempt) return FinishWith({.outcome = Outcome::kConflict});
  if (pass_++ == kMaxPassCount) {
    const HomeSelector::Choice home = context().homes.FindHottestKey(
        operations(), GetOperationIndexes(FindNewestPart()).front(), context().now());
    JoinParts(ComputeKeyBucket(operations()[home.operation_index].key));
  }
  bool has_changed_bodies = pass_ > kMaxPassCount;
  for (Part& part : parts_) {
    // After a pass without values has found a change, the stored results are outdated.
    const bool omits_values = part.result_bytes >= kMinOmittedBytes && part.effective_pass <= 1;
    has_changed_bodies |= std::exchange(part.omits_values, omits_values) != omits_values;
  }
  if (has_changed_bodies) EncodeParts();
  Retry();
}

}  // namespace pairkv
