#include "client/write_call.h"

#include <algorithm>
#include <utility>

#include "client/backoff.h"
#include "client/operation_codec.h"
#include "common/check.h"
#include "protocol/failure_order.h"
#include "protocol/key_count_pass.h"
#include "protocol/operation_traits.h"
#include "protocol/provisional_version.h"
#include "protocol/script_request.h"

namespace pairkv {
namespace {
// The waits run one after another, so a large transaction awaits only some of its participants.
constexpr size_t kMaxAwaitedBucketCount = 6;
// While one caller waits, the next of its queue runs. So the delay must let whole queues drain.
constexpr uint32_t kQueueBackoffFactor = 6;
}  // namespace

bool WriteCall::IsContinuation() const {
  return std::ranges::count(operations(), OpCode::kCheckVersion, &Operation::code) > 0;
}

void WriteCall::Start() {
  for (const Operation& each : operations()) buckets_.push_back(ComputeKeyBucket(each.key));
  may_use_one_round_ &= options().token_blocks.empty() && !HasScript(operations());
  coordinated_.SetTransaction(operations(), buckets_, guard_count_);
  if (options().is_merged) {
    operations().back().flags |= kEndsMergedCalls;
    may_use_one_round_ = false;
  }
  for (Operation& each : operations()) {
    if (options().rereads_keys && each.code == OpCode::kCheckVersion)
      each.flags |= kRetryRereadsKeys;
  }
  InvalidateOutdatedVersions();
  Retry();
}

// The cluster must still decide, because an earlier attempt or send may have applied.
void WriteCall::InvalidateOutdatedVersions() {
  if (!IsOutdatedCheck(guard_count_)) return;
  operations()[guard_count_].number = kImpossibleVersion;
  if (form_ == CommitForm::kCoordinated) coordinated_.SetBody(EncodeOperations());
}

void WriteCall::Abort(ErrorCode error) {
  if (has_reported_unknown_ || HasPendingAttempt()) {
    AbortAsUnknown(error);
  } else if (error != ErrorCode::kNone) {
    FinishWith(MakeInvalidResult(error));
  } else {
    FinishWith({.outcome = conflict_index_ ? Outcome::kConflict : Outcome::kUnavailable,
                .failed_index = conflict_index_.value_or(0)});
  }
}

bool WriteCall::HasPendingAttempt() const {
  return coordinated_.request().is_unresolved() ||
         (state_ == State::kOneRound && one_round_->may_commit());
}

// The margin covers the call's early expiry, rounding, and the drift of the node's clock.
Time WriteCall::ComputeNodeDeadline() const {
  if (options().pending_write_counts.empty()) return guard_count_ > 0 ? deadline() : Time::max();
  return deadline() - (deadline() - start_time()) / 16 - std::chrono::milliseconds(2);
}

void WriteCall::AbortAsUnknown(ErrorCode error) {
  if (!has_reported_unknown_) context().CountEvent("client_unknown_outcomes");
  if (!has_reported_unknown_ && HasPendingAttempt()) RecordUnknownSend();
  const auto has_reader = [](const std::weak_ptr<size_t>& count) { return !count.expired(); };
  const bool has_lost_epoch =
      has_reported_unknown_ && (state_ == State::kOneRound ? one_round_->HasLostEpoch()
                                                           : coordinated_.request().HasLostEpoch());
  if (!HasPendingAttempt() || has_lost_epoch ||
      std::ranges::none_of(options().pending_write_counts, has_reader)) {
    if (has_reported_unknown_) ChangePendingCounts(-1);
    return FinishWith({.outcome = Outcome::kUnknown, .error = error});
  }
  // A RESP connection refuses the resends of a pending call itself.
  if (!options().token.empty()) context().unknown_sends.RefreshToken(options().token);
  for (const TokenBlock& block : options().token_blocks) {
    context().unknown_sends.RefreshToken(block.token);
  }
  ExtendDeadline();
  if (std::exchange(has_reported_unknown_, true)) return;
  ChangePendingCounts(1);
  ReportEarly({.outcome = Outcome::kUnknown, .error = error});
}

void WriteCall::RecordUnknownSend() {
  if (guard_count_ == 0) return;
  const UnknownSends::Send send =
      form_ == CommitForm::kOneRound ? one_round_->DescribeSend() : coordinated_.DescribeSend();
  if (!options().token.empty()) context().unknown_sends.AddSend(options().token, send);
  for (const TokenBlock& block : options().token_blocks) {
    context().unknown_sends.AddSend(block.token, send);
  }
}

void WriteCall::ChangePendingCounts(int change) const {
  for (const std::weak_ptr<size_t>& weak_count : options().pending_write_counts) {
    if (const auto count = weak_count.lock()) *count += static_cast<size_t>(change);
  }
}

void WriteCall::CancelRequests() {
  state_ = State::kIdle;
  coordinated_.request().Cancel();
  if (wait_ != nullptr) dispatcher().Cancel(wait_->request);
  if (one_round_ != nullptr) one_round_->CancelRequests();
}

void WriteCall::Retry() {
  may_use_one_round_ &= coordinated_.ChooseHome();
  for (size_t index = 0; index < buckets_.size(); ++index) {
    const BucketId bucket = buckets_[index];
    if (bucket == coordinated_.home()) continue;
    // Other callers wait for a reservation, and the read would wait for the call's own locks.
    if (!coordinated_.has_reservation() && awaited_indexes_.size() < kMaxAwaitedBucketCount &&
        dispatcher().IsSuspect(bucket) && std::ranges::none_of(awaited_indexes_, [&](size_t other) {
          return buckets_[other] == bucket;
        })) {
      awaited_indexes_.push_back(index);
    }
  }
  ContinueAttempt();
}

void WriteCall::StopRetrying() {
  EndAttempts({.outcome = conflict_index_ ? Outcome::kConflict : Outcome::kUnavailable,
               .failed_index = conflict_index_.value_or(0)});
}

void WriteCall::OnReply(const Reply& reply) {
  const State state = std::exchange(state_, State::kIdle);
  PAIRKV_CHECK(state != State::kIdle, "an unexpected reply; home={}", coordinated_.home());
  if (has_reported_unknown_) {
    context().CountEvent("client_late_outcomes");
    return AbortAsUnknown(ErrorCode::kNone);
  }
  if (state == State::kWaitingForBucket) return HandleAwaitedRead(reply);
  if (state == State::kConfirmingFailure) {
    if (confirmation_->IsConfirmedBy(reply)) return EndAttempts(confirmation_->failure());
    return ScheduleRetry(Duration::zero());
  }
  HandleOutcome(reply, std::min<size_t>(reply.failed_index, operations().size() - 1));
}

void WriteCall::LeaveIdleState(State new_state) {
  PAIRKV_CHECK(state_ == State::kIdle, "home={} state={} new_state={}", coordinated_.home(),
               static_cast<int>(state_), static_cast<int>(new_state));
  state_ = new_state;
}

void WriteCall::ContinueAttempt() {
  if (awaited_indexes_.empty()) {
    if (TryOneRoundAttempt()) return;
    LeaveIdleState(State::kExecuting);
    if (std::exchange(form_, CommitForm::kCoordinated) != CommitForm::kCoordinated) {
      coordinated_.SetBody(EncodeOperations());
    }
    return coordinated_.Submit(ComputeNodeDeadline());
  }
  if (options().single_attempt) return StopRetrying();
  LeaveIdleState(State::kWaitingForBucket);
  context().CountEvent("client_bucket_waits");
  const size_t index = awaited_indexes_.back();
  awaited_indexes_.pop_back();
  const std::optional<size_t> check_index = FindRetriedCheck(index);
  OperationView read{.code = OpCode::kGetType, .key = operations()[index].key};
  if (check_index) read = {.code = OpCode::kGet, .flags = kAcceptProvisional, .key = read.key};
  wait_.reset(new BucketWait{{*this, this}, EncodeToString(size_t{1}, read), check_index});
  dispatcher().Submit(wait_->request,
                      {.bucket = buckets_[index],
                       .body = wait_->body,
                       .mode = check_index ? ExecuteMode::kUnconfirmed : ExecuteMode::kPlain});
}

std::optional<size_t> WriteCall::FindRetriedCheck(size_t operation_index) const {
  if (!options().retries_failed_check) return std::nullopt;
  for (size_t index = 0; index < operations().size(); ++index) {
    const Operation& check = operations()[index];
    if (check.code != OpCode::kCheckVersion || check.flags != 0 || index < guard_count_) break;
    if (check.key == operations()[operation_index].key) return index;
  }
  return std::nullopt;
}

// Versions only grow, so an attempt that checks for an older one would fail after all its votes.
void WriteCall::HandleAwaitedRead(const Reply& reply) {
  const std::optional<size_t> index = wait_->check_index;
  ResultView value;
  if (!index || reply.code != ReplyCode::kOk || !Decode(reply.body, value) ||
      RemoveEpoch(value.version) <=
          RemoveEpoch(static_cast<uint64_t>(operations()[*index].number))) {
    return ContinueAttempt();
  }
  // The read was not confirmed, and a failure with a plain version promises the latest value.
  if (!ProvisionalVersion::Decode(value.version)) {
    const auto version = ProvisionalVersion{wait_->request.attempt().epoch, value.version}.Encode();
    if (!version) return ContinueAttempt();
    value.version = *version;
  }
  const std::string body = EncodeToString(value);
  context().CountEvent("client_checks_failed_by_read");
  RecordWriteRate(*index, value);
  EndAttempts(ConvertFailure({.code = ReplyCode::kCheckFailed, .body = body}, *index)
                  .value_or(Result{.outcome = Outcome::kUnavailable}));
}

bool WriteCall::TryOneRoundAttempt() {
  if (!std::exchange(may_use_one_round_, false)) return false;
  const BucketId home = guard_count_ > 0 ? buckets_[0] : coordinated_.home();
  one_round_ =
      OneRoundAttempt::TryStart(context(), operations(), buckets_, home,
                                options().retries_failed_check, ComputeNodeDeadline(), *this);
  if (one_round_ != nullptr) LeaveIdleState(State::kOneRound);
  return one_round_ != nullptr;
}

void WriteCall::HandleOutcome(const Reply& reply, size_t failed_index) {
  conflict_index_.reset();
  if (coordinated_.IsQueueTimeout(reply)) {
    RecordLockConflict();
    conflict_index_ = failed_index;
    return ScheduleRetry(Duration::zero());
  }
  switch (reply.code) {
    case ReplyCode::kOk:
      return HandleCommit(reply.body);
    case ReplyCode::kConflict:
      return HandleConflict(reply, failed_index);
    case ReplyCode::kCheckFailed:
    case ReplyCode::kInvalid:
      return reply.code == ReplyCode::kInvalid && HasScript(operations())
                 ? HandleScriptFailure(reply, failed_index)
                 : HandleFailure(reply, failed_index);
    case ReplyCode::kUnavailable:
      // Even a single attempt is repeated, because its caller would take the bucket for failed.
      if (reply.body == kKeyCountLockedBody) {
        if (form_ == CommitForm::kCoordinated) coordinated_.RecordFailure();
        return RetryWithBackoff(reply.code);
      }
      // `failed_index` names a participant that did not vote, or a lock whose home did not answer.
      awaited_indexes_.push_back(failed_index);
      [[fallthrough]];
    case ReplyCode::kOverloaded:
    case ReplyCode::kNotApplied:
      if (form_ == CommitForm::kCoordinated) coordinated_.RecordFailure();
      coordinated_.LeaveQueue();
      // A failover has probably ended the attempt, and two rounds would delay the call further.
      may_use_one_round_ = form_ == CommitForm::kOneRound && ++one_round_failure_count_ == 1 &&
                           options().retry_conflicts;
      return RetryAfterFailure(reply.code);
    default:
      context().CountEvent("client_unknown_outcomes");
      RecordUnknownSend();
      return EndAttempts({.outcome = Outcome::kUnknown, .error = reply.error});
  }
}

void WriteCall::HandleCommit(std::string_view body) {
  Decoder decoder(body);
  std::vector<OperationResult> results(operations().size());
  bool is_valid = true;
  for (size_t index = 0; is_valid && index < results.size(); ++index) {
    is_valid = DecodeResult(decoder, index, results[index]);
  }
  if (!is_valid || !decoder.empty()) return EndAttempts({.outcome = Outcome::kUnknown});
  EndAttempts({.outcome = Outcome::kCommitted, .results = std::move(results)});
}

void WriteCall::HandleFailure(const Reply& reply, size_t failed_index) {
  if (ResultView view; reply.code == ReplyCode::kCheckFailed && Decode(reply.body, view)) {
    RecordWriteRate(failed_index, view);
    if (options().retries_failed_check && form_ == CommitForm::kCoordinated &&
        buckets_[failed_index] == coordinated_.home() &&
        operations()[failed_index].code == OpCode::kCheckVersion) {
      context().homes.RecordReservation(operations()[failed_index].key);
    }
  }
  // See kMaxDeferredResultBytes.
  if (reply.error == ErrorCode::kResultTooLarge && !options().token.empty() &&
      coordinated_.home() != buckets_[0]) {
    coordinated_.FixHome(buckets_[0]);
    return ScheduleRetry(Duration::zero());
  }
  std::optional<Result> failure = ConvertFailure(reply, failed_index);
  if (failure && reply.read_stamp == kConfirmedFailureStamp)
    return EndAttempts(*std::move(failure));
  if (failure && !options().is_merged &&
      (form_ == CommitForm::kOneRound || buckets_[failed_index] != coordinated_.home()) &&
      !(options().retries_failed_check &&
        operations()[failed_index].code == OpCode::kCheckVersion) &&
      DependsOnOtherBucket(operations(), failed_index, failure->error,
                           dispatcher().map().bucket_count())) {
    context().CountEvent("client_failure_confirmations");
    coordinated_.FixHome(buckets_[failed_index]);
    return ScheduleRetry(Duration::zero());
  }
  if (failure && NeedsConfirmation(failed_index)) return ConfirmFailure(*std::move(failure));
  EndAttempts(std::move(failure).value_or(Result{.outcome = Outcome::kUnavailable}));
}

void WriteCall::HandleScriptFailure(Reply reply, size_t failed_index) {
  if (reply.error == ErrorCode::kScriptNotCached && TryIncludeScriptSource()) {
    context().CountEvent("client_script_sources_sent");
    coordinated_.SetBody(EncodeOperations());
    return ScheduleRetry(Duration::zero());
  }
  // The values of the home's keys have no limit, because no vote carries them.
  if (reply.error == ErrorCode::kValueTooLarge && IsDeclaration(operations()[failed_index].code) &&
      !std::exchange(has_moved_script_, true)) {
    coordinated_.FixHome(buckets_[failed_index]);
    return ScheduleRetry(Duration::zero());
  }
  // The request has passed FindViolation, so only an earlier format can refuse it.
  if (reply.error == ErrorCode::kInvalidOperation) reply.error = ErrorCode::kScriptsDisabled;
  EndAttempts(ConvertFailure(reply, failed_index).value_or(Result()));
}

bool WriteCall::NeedsConfirmation(size_t failed_index) const {
  const bool is_one_round = form_ == CommitForm::kOneRound;
  // The home evaluates its part while all others are locked. After a confirmation that has failed,
  // each version had taken effect before this attempt.
  if ((!is_one_round && buckets_[failed_index] == coordinated_.home()) || confirmation_ != nullptr)
    return false;
  // The first refusal of a one-round attempt unlocks the other parts.
  const bool was_unlocked = is_one_round && one_round_->CountRefusals() > 1;
  const bool is_retried =
      options().retries_failed_check && operations()[failed_index].code == OpCode::kCheckVersion;
  for (size_t index = guard_count_; index < failed_index && !is_retried; ++index) {
    const Operation& check = operations()[index];
    if (check.code != OpCode::kCheckVersion) break;
    if (buckets_[index] != buckets_[failed_index] &&
        (was_unlocked || ProvisionalVersion::Decode(static_cast<uint64_t>(check.number)))) {
      return true;
    }
  }
  return false;
}

void WriteCall::ConfirmFailure(Result failure) {
  context().CountEvent("client_failure_confirmations");
  if (form_ == CommitForm::kOneRound) return ScheduleRetry(Duration::zero());  // In two rounds.
  const BucketId bucket = buckets_[failure.failed_index];
  const size_t count = failure.failed_index + 1 - guard_count_;
  confirmation_ = std::make_unique<FailureConfirmation>(
      std::span(operations()).subspan(guard_count_, count),
      std::span(buckets_).subspan(guard_count_, count), std::move(failure));
  LeaveIdleState(State::kConfirmingFailure);
  wait_.reset(new BucketWait{{*this, this}});
  dispatcher().Submit(wait_->request, {.bucket = bucket, .body = confirmation_->body()});
}

void WriteCall::HandleConflict(const Reply& reply, size_t failed_index) {
  context().CountEvent("client_conflicts");
  RecordLockConflict();
  ConflictBody owner;
  const bool has_body = Decode(reply.body, owner);
  const bool has_owner = has_body && owner.has_owner;
  if (has_body) RecordWriteRate(failed_index, {.log2_write_rate = owner.log2_write_rate});
  const bool is_own_lock =
      has_owner &&
      (owner.owner_sequence.empty() ? coordinated_.MayOwnLock(owner)
                                    : one_round_ != nullptr && one_round_->MayOwnLock(owner));
  if (coordinated_.StopValidatingReads()) {
    // A failed validation does not prove that a lock conflicted, so the next attempt locks.
    if (options().single_attempt) conflict_index_ = failed_index;
    return RetryAfterFailure(reply.code);
  }
  // A lock on a token belongs to another send of this call, whose outcome is the one to report. Any
  // other lock may too, and only a common home tells that from a conflict, which would be final.
  if (is_own_lock || failed_index < guard_count_ ||
      (guard_count_ > 0 && form_ == CommitForm::kOneRound && !options().retry_conflicts)) {
    if (is_own_lock) context().CountEvent("client_own_lock_waits");
    return RetryAfterFailure(reply.code);
  }
  conflict_index_ = failed_index;
  if (has_owner && !options().retry_conflicts && coordinated_.TryJoinOtherSend(owner)) {
    return RetryAfterFailure(reply.code);
  }
  if (!options().retry_conflicts) return StopRetrying();
  if (has_owner && coordinated_.TryFollowOwner(owner, buckets_[failed_index]) &&
      !coordinated_.IsBetweenQueues()) {
    return ScheduleRetry(Duration::zero());
  }
  const bool is_rare = !coordinated_.has_conflicted() && owner.log2_write_rate == 0;
  may_use_one_round_ = is_rare && form_ == CommitForm::kOneRound && options().retry_conflicts;
  // A read returns when the lock ends. It would resume all contenders of a hot key at once.
  if (is_rare && FindRetriedCheck(failed_index)) {
    coordinated_.CountConflict();
    awaited_indexes_.push_back(failed_index);
    return ScheduleRetry(Duration::zero());
  }
  const Duration round_trip = dispatcher().round_trip();
  // The round trip includes the waits in the homes' queues, and can reach the timeout.
  const uint32_t max_factor = context().tuning().max_conflict_backoff_factor *
                              (coordinated_.IsBetweenQueues() ? kQueueBackoffFactor : 1);
  const Duration max_delay = std::min(round_trip * max_factor,
                                      std::max(deadline() - context().now(), Duration::zero()) / 2);
  ScheduleRetry(
      DrawBackoff(context().runtime, round_trip, coordinated_.CountConflict(), max_delay));
}

}  // namespace pairkv
