#include "client/write_call.h"

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "client/operation_codec.h"
#include "common/planted_bug.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

// Probes run one after another, so a large transaction checks only some of its participants.
constexpr size_t kMaxProbeCount = 6;
// The deadline must not pass while a node waits for a lock, which would leave the outcome unknown.
constexpr Duration kMinTimeForLockWait = std::chrono::milliseconds(250);
constexpr size_t kMaxReservationCount = 4096;

}  // namespace

WriteCall::WriteCall(CallContext& context, std::vector<Operation> operations, CallOptions options,
                     ClientCore::ResultCallback done)
    : TransactionCall(context, std::move(operations), options, std::move(done)),
      options_(std::move(options)) {}

bool WriteCall::Validate() {
  if (options_.token.size() > kMaxKeyBytes) {
    FinishWith(MakeInvalidResult(ErrorCode::kKeyTooLarge));
    return false;
  }
  return ValidateOperations();
}

bool WriteCall::IsContinuation() const {
  return std::any_of(operations().begin(), operations().end(),
                     [](const Operation& each) { return each.code == OpCode::kCheckVersion; });
}

void WriteCall::Start() {
  if (!options_.token.empty()) {
    token_ = std::make_unique<Token>(options_.token, EncodeOperations(),
                                     context().options.token_retention);
    Encoder encoder(context().encode_buffer);
    encoder.Write(Token::kGuardOperationCount + operations().size());
    token_->EncodeGuard(encoder);
    for (const Operation& operation : operations()) encoder.Write(ToView(operation));
    body_ = context().TakeEncodedBytes();
  }
  buckets_.clear();
  for (const Operation& operation : operations())
    buckets_.push_back(ComputeKeyBucket(operation.key));
  ChooseHome();
  if (!RefuseIfOverloaded(home_)) BeginAttempt();
}

void WriteCall::Abort(ErrorCode error) {
  // Without a sealed record, an earlier or concurrent call with the same token may have applied.
  if (!options_.token.empty() || phase_ == Phase::kResolve ||
      (phase_ == Phase::kOneRound && one_round_->may_commit()) ||
      (phase_ == Phase::kExecute && request_.is_in_flight())) {
    context().runtime.counters().Increment("client_unknown_outcomes");
    FinishWith({.outcome = Outcome::kUnknown, .error = error});
  } else if (error != ErrorCode::kNone) {
    FinishWith(MakeInvalidResult(error));
  } else if (has_conflicted_) {
    FinishWith({.outcome = Outcome::kConflict, .failed_index = conflict_index_});
  } else {
    FinishWith({.outcome = Outcome::kUnavailable});
  }
}

bool WriteCall::IsEvictable() const {
  // A call with a token ends in kUnknown, but resending it is safe.
  return phase_ <= Phase::kExecute && !request_.is_in_flight();
}

void WriteCall::OnReply(const Reply& reply) {
  switch (phase_) {
    case Phase::kProbe:
      return SendProbeOrAttempt();
    case Phase::kExecute:
      return HandleExecuteReply(reply);
    case Phase::kOneRound:
      return HandleOneRoundReply(reply);
    case Phase::kResolve:
      return HandleResolveReply(reply);
    case Phase::kSeal:
      return HandleSealReply(reply);
  }
}

void WriteCall::CancelRequests() {
  dispatcher().Cancel(request_);
  if (one_round_ != nullptr) one_round_->CancelRequests();
}

void WriteCall::Retry() {
  if (phase_ != Phase::kExecute) return SendAuxiliaryRequest();
  ChooseHome();
  BeginAttempt();
}

// A call with a token can report its conflict only after storing it, so it cannot use Abort.
void WriteCall::StopRetrying() {
  if (!has_conflicted_) return Abort(ErrorCode::kNone);
  FinishFailed({.outcome = Outcome::kConflict, .failed_index = conflict_index_});
}

void WriteCall::ChooseHome() {
  if (operations().empty()) {
    home_ = ComputeKeyBucket(token_->key());
    return;
  }
  options_.validates_reads = options_.validates_reads && token_ == nullptr && ChooseUnusedHome();
  if (options_.validates_reads) return;
  has_reservation_ = options_.retries_failed_check && ClaimReservation();
  if (has_reservation_) return;
  const auto first_write = std::find_if(operations().begin(), operations().end(),
                                        [](const Operation& each) { return IsWrite(each.code); });
  const size_t default_index =
      static_cast<size_t>(first_write - operations().begin()) % operations().size();
  const HomeChoice choice = ChooseHomeOperation(default_index);
  home_ = buckets_[choice.operation_index];
  max_heat_ = choice.max_heat;
}

bool WriteCall::ChooseUnusedHome() {
  const absl::flat_hash_set<BucketId> buckets(buckets_.begin(), buckets_.end());
  const size_t bucket_count = dispatcher().map().bucket_count();
  if (buckets.size() == bucket_count) return false;
  shares_buckets_ = buckets.size() < operations().size();
  home_ = static_cast<BucketId>(context().runtime.GenerateRandom() % bucket_count);
  while (buckets.contains(home_)) home_ = static_cast<BucketId>((home_ + 1) % bucket_count);
  return true;
}

// A retry that went to another home would leave the reserved key idle until a timeout.
bool WriteCall::ClaimReservation() {
  if (context().reservations.empty()) return false;
  for (const Operation& operation : operations()) {
    if (operation.code == OpCode::kCheckVersion &&
        context().reservations.erase({HashBytes(operation.key), operation.number}) > 0) {
      home_ = ComputeKeyBucket(operation.key);
      return true;
    }
  }
  return false;
}

void WriteCall::RecordReservation(const Result& failure) {
  if (kind_ != RequestKind::kExecuteOptimistic || failure.outcome != Outcome::kCheckFailed ||
      operations().empty() || buckets_[failure.failed_index] != home_) {
    return;
  }
  // Entries remain only where a caller gave up.
  if (context().reservations.size() >= kMaxReservationCount) context().reservations.clear();
  context().reservations.emplace(HashBytes(operations()[failure.failed_index].key),
                                 failure.current.version);
}

void WriteCall::BeginAttempt() {
  is_two_phase_ = false;
  const auto consider_key = [&](std::string_view key, BucketId bucket) {
    if (bucket == home_) return;
    is_two_phase_ = true;
    // Other callers wait for a reserved turn, and a probe would wait for the call's own locks.
    if (has_reservation_ || probe_keys_.size() == kMaxProbeCount || !dispatcher().IsSuspect(bucket))
      return;
    const auto is_same_bucket = [&](std::string_view other) {
      return ComputeKeyBucket(other) == bucket;
    };
    if (std::none_of(probe_keys_.begin(), probe_keys_.end(), is_same_bucket)) {
      probe_keys_.push_back(key);
    }
  };
  if (token_ != nullptr) consider_key(token_->key(), ComputeKeyBucket(token_->key()));
  for (size_t index = 0; index < buckets_.size(); ++index) {
    consider_key(operations()[index].key, buckets_[index]);
  }
  SendProbeOrAttempt();
}

void WriteCall::SendProbeOrAttempt() {
  if (probe_keys_.empty()) {
    if (TryOneRoundAttempt()) return;
    phase_ = Phase::kExecute;
    if (body_.empty()) body_ = EncodeOperations();
    kind_ = ChooseRequestKind();
    dispatcher().Submit(request_, {.kind = *kind_,
                                   .bucket = home_,
                                   .body = body_,
                                   .is_idempotent = false,
                                   .is_single_attempt = is_single_attempt(),
                                   .is_two_phase = is_two_phase_});
    return;
  }
  if (is_single_attempt()) return Abort(ErrorCode::kNone);
  context().runtime.counters().Increment("client_probes");
  phase_ = Phase::kProbe;
  const std::string_view key = probe_keys_.back();
  probe_keys_.pop_back();
  auxiliary_body_ = EncodeToString(size_t{1}, OperationView{.code = OpCode::kGetType, .key = key});
  dispatcher().Submit(request_, {RequestKind::kExecute, ComputeKeyBucket(key), auxiliary_body_});
}

bool WriteCall::TryOneRoundAttempt() {
  // The record of a token needs the joined results.
  if (!is_two_phase_ || kind_ || token_ != nullptr || has_reservation_ ||
      options_.validates_reads || max_heat_ > context().options.one_round.max_heat) {
    return false;
  }
  one_round_ = OneRoundAttempt::TryStart(context(), operations(), buckets_, home_, *this);
  if (one_round_ == nullptr) return false;
  phase_ = Phase::kOneRound;
  kind_ = RequestKind::kPrepare;
  return true;
}

RequestKind WriteCall::ChooseRequestKind() const {
  if (options_.validates_reads) {
    return shares_buckets_ ? RequestKind::kExecuteValidatedByKey : RequestKind::kExecuteValidated;
  }
  if (options_.retries_failed_check) return RequestKind::kExecuteOptimistic;
  // A timed retry rarely finds a key free that a merged pipeline locks again and again.
  const bool waits_for_lock = conflict_count_ > 0 && !is_two_phase_ && !uses_basic_kinds_ &&
                              deadline() - context().runtime.GetTime() > kMinTimeForLockWait;
  return waits_for_lock ? RequestKind::kExecuteAfterConflict : RequestKind::kExecute;
}

void WriteCall::HandleOneRoundReply(const Reply& reply) {
  if (reply.code == ReplyCode::kUnknown) return Abort(ErrorCode::kNone);
  phase_ = Phase::kExecute;
  if (reply.code == ReplyCode::kNotApplied) return ScheduleRetry(Duration::zero());
  HandleExecuteReply(reply);
}

void WriteCall::SendAuxiliaryRequest() {
  if (phase_ == Phase::kResolve) {
    dispatcher().Submit(request_, {RequestKind::kResolve, home_, auxiliary_body_});
  } else {
    dispatcher().Submit(request_,
                        {RequestKind::kExecute, ComputeKeyBucket(token_->key()), auxiliary_body_});
  }
}

void WriteCall::HandleExecuteReply(const Reply& reply) {
  if (TryFallBackToBasicKind(reply)) return;
  has_conflicted_ &= reply.code == ReplyCode::kConflict;
  if (reply.code > ReplyCode::kInvalid) {
    aborted_homes_.insert(home_);
    RecordAbort();
  }
  switch (reply.code) {
    case ReplyCode::kOk:
      return FinishCommitted(reply.body);
    case ReplyCode::kConflict:
      HandleConflict(reply);
      return RecordAbort();
    case ReplyCode::kCheckFailed:
    case ReplyCode::kInvalid: {
      const size_t index = ToUserIndex(reply.failed_index);
      std::optional<Result> failure = ConvertFailure(reply, index);
      if (!failure) return Abort(ErrorCode::kNone);
      if (token_ != nullptr && reply.code == ReplyCode::kCheckFailed && reply.failed_index == 0) {
        return FinishFromRecord(failure->current.value);
      }
      RecordFailureHeat(reply, index);
      RecordReservation(*failure);
      return FinishFailed(*std::move(failure));
    }
    case ReplyCode::kUnavailable:
      // `failed_index` names the participant that did not vote.
      if (!operations().empty()) probe_keys_.push_back(GetKeyAt(reply.failed_index));
      return RetryWithBackoff(reply.code);
    case ReplyCode::kOverloaded:
      return RetryWithBackoff(reply.code);
    default:
      if (IsPlanted(PlantedBug::kResendWithoutResolve)) return Retry();
      context().runtime.counters().Increment("client_resolves");
      phase_ = Phase::kResolve;
      auxiliary_body_ = EncodeToString(request_.attempt());
      return SendAuxiliaryRequest();
  }
}

// A real error recurs in the next attempt. OneRoundAttempt handles the refusal of a kPrepare, which
// depends on the cluster's format version and so concerns every call.
bool WriteCall::TryFallBackToBasicKind(const Reply& reply) {
  if (reply.error != ErrorCode::kInvalidOperation ||
      (kind_ != RequestKind::kExecuteValidatedByKey &&
       kind_ != RequestKind::kExecuteAfterConflict)) {
    return false;
  }
  uses_basic_kinds_ = true;
  options_.validates_reads = false;
  has_conflicted_ |= is_single_attempt();  // Its caller retries after a conflict.
  ScheduleRetry(Duration::zero());
  return true;
}

// After a fault, a participant can keep the locks of an aborted attempt of this call for a while.
bool WriteCall::MayOwnStrandedLock(const ResultView& owner) const {
  if (!owner.value.empty()) return one_round_ != nullptr && one_round_->MayOwnLock(owner);
  const auto owner_home = static_cast<BucketId>(owner.number);
  // The dispatcher resends an attempt whose home has left its epoch without telling this call.
  return aborted_homes_.contains(owner_home) ||
         (owner_home == home_ && owner.version < request_.attempt().epoch);
}

void WriteCall::RecordAbort() {
  if (!is_two_phase_) return;
  context().abort_times[home_] = context().runtime.GetTime();
  asked_homes_.insert(home_);
}

// A node does not ask the home about a lock that was taken after the request arrived. That lock may
// be a late prepare of an earlier call, and the next attempt arrives after it.
bool WriteCall::ShouldAskAboutLock(const ResultView& owner) {
  const auto abort = context().abort_times.find(owner.number);
  return abort != context().abort_times.end() &&
         abort->second > start_time() - context().options.timeout &&
         asked_homes_.insert(abort->first).second;
}

void WriteCall::HandleConflict(const Reply& reply) {
  context().runtime.counters().Increment("client_conflicts");
  // A lock on the token belongs to another send of this call, whose outcome is the one to report.
  if (token_ != nullptr && reply.failed_index < Token::kGuardOperationCount) {
    return RetryWithBackoff(reply.code);
  }
  has_conflicted_ = true;
  conflict_index_ = ToUserIndex(reply.failed_index);
  // A failed validation does not prove that a lock conflicted.
  if (std::exchange(options_.validates_reads, false)) {
    has_conflicted_ = is_single_attempt();
    validating_home_ = home_;
    return ScheduleRetry(Duration::zero());
  }
  RecordFailureHeat(reply, conflict_index_);
  ResultView owner;
  const bool has_owner = Decode(reply.body, owner) && owner.found;
  const bool is_stranded = has_owner && MayOwnStrandedLock(owner);
  if (is_stranded || (has_owner && validating_home_ == owner.number)) {
    context().runtime.counters().Increment("client_own_lock_waits");
    // If the call ends now, the cause is a fault or else the writer that failed its validation.
    has_conflicted_ = options_.retry_conflicts && !is_stranded;
    return RetryWithBackoff(reply.code);
  }
  if (!options_.retry_conflicts && !(has_owner && ShouldAskAboutLock(owner))) {
    return FinishFailed({.outcome = Outcome::kConflict, .failed_index = conflict_index_});
  }
  const BackoffPolicy policy = context().options.backoff_policy;
  if (policy == BackoffPolicy::kWaitForUnlock && !operations().empty()) {
    probe_keys_.push_back(GetKeyAt(reply.failed_index));
  }
  ScheduleRetry(
      DrawConflictBackoff(context().runtime, policy, dispatcher().round_trip(), conflict_count_++));
}

void WriteCall::HandleResolveReply(const Reply& reply) {
  switch (reply.code) {
    case ReplyCode::kOk:
      context().runtime.counters().Increment("client_resolved_committed");
      return FinishCommitted(reply.body);
    case ReplyCode::kNotApplied:
      context().runtime.counters().Increment("client_resolved_not_applied");
      phase_ = Phase::kExecute;
      return ScheduleRetry(Duration::zero());
    case ReplyCode::kUnknown:
    case ReplyCode::kInvalid:
      return Abort(reply.error);
    default:
      // Not charged to the retry budget: giving up would leave the outcome unknown.
      return RetryWithBackoff(ReplyCode::kPending);
  }
}

void WriteCall::HandleSealReply(const Reply& reply) {
  if (reply.code == ReplyCode::kInvalid) return Abort(reply.error);
  if (reply.code != ReplyCode::kOk) return RetryWithBackoff(ReplyCode::kPending);
  ResultView previous;
  size_t operation_count = 0;
  OperationView seal;
  if (!Decode(reply.body, previous) || !Decode(auxiliary_body_, operation_count, seal)) {
    return Abort(ErrorCode::kNone);
  }
  FinishFromRecord(previous.found ? previous.value : seal.value);
}

void WriteCall::FinishCommitted(std::string_view body) {
  Decoder decoder(body);
  if (token_ != nullptr) {
    ResultView ignored;
    for (uint32_t index = 0; index < Token::kGuardOperationCount; ++index) decoder.Read(ignored);
  }
  if (!TryFinishCommitted(decoder)) FinishWith({.outcome = Outcome::kUnknown});
}

void WriteCall::FinishFromRecord(std::string_view value) {
  if (phase_ == Phase::kExecute) context().runtime.counters().Increment("client_token_replays");
  std::optional<Token::Record> record = token_->DecodeRecord(value);
  if (!record) return Abort(ErrorCode::kNone);
  if (record->failure) return FinishWith(*std::move(record->failure));
  FinishCommitted(record->results);
}

void WriteCall::FinishFailed(Result failure) {
  if (token_ == nullptr) return FinishWith(std::move(failure));
  context().runtime.counters().Increment("client_token_seals");
  phase_ = Phase::kSeal;
  auxiliary_body_ = token_->EncodeSeal(failure);
  SendAuxiliaryRequest();
}

std::string_view WriteCall::GetKeyAt(uint32_t wire_index) const {
  if (token_ != nullptr && wire_index < Token::kGuardOperationCount) return token_->key();
  return operations()[ToUserIndex(wire_index)].key;
}

size_t WriteCall::ToUserIndex(uint32_t wire_index) const {
  const uint32_t guard_count = token_ != nullptr ? Token::kGuardOperationCount : 0;
  if (wire_index < guard_count || operations().empty()) return 0;
  return std::min<size_t>(wire_index - guard_count, operations().size() - 1);
}

}  // namespace pairkv
