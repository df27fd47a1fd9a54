#include "client/write_call.h"

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "client/backoff.h"
#include "client/operation_codec.h"
#include "common/check.h"
#include "protocol/failure_order.h"
#include "protocol/key_count_pass.h"
#include "protocol/operation_traits.h"
#include "protocol/provisional_version.h"

namespace pairkv {
namespace {
// The waits run one after another, so a large transaction awaits only some of its participants.
constexpr size_t kMaxAwaitedBucketCount = 6;
constexpr uint32_t kMaxConflictsInLowerQueue = 2;
constexpr uint32_t kMaxTokenHomeConflictCount = 8;
}  // namespace

bool WriteCall::IsContinuation() const {
  return std::ranges::count(operations(), OpCode::kCheckVersion, &Operation::code) > 0;
}

void WriteCall::Start() {
  for (const Operation& each : operations()) buckets_.push_back(ComputeKeyBucket(each.key));
  // Only a common home tells two sends of one token from a conflict, which would be final.
  may_use_one_round_ &=
      guard_count_ == 0 || (options().retry_conflicts && options().token_blocks.empty());
  validates_reads_ &= options().token.empty();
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
  if (body_.empty()) return;
  body_ = EncodeOperations();
  write_.ReplaceBody(body_);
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
  return write_.is_unresolved() || (state_ == State::kOneRound && one_round_->may_commit());
}

// The margin covers the call's early expiry, rounding, and the drift of the node's clock.
Time WriteCall::ComputeNodeDeadline() const {
  if (options().pending_write_counts.empty()) return Time::max();
  return deadline() - (deadline() - start_time()) / 16 - std::chrono::milliseconds(2);
}

void WriteCall::AbortAsUnknown(ErrorCode error) {
  if (!has_reported_unknown_) context().CountEvent("client_unknown_outcomes");
  if (!has_reported_unknown_ && HasPendingAttempt()) RecordUnknownSend();
  const auto has_reader = [](const std::weak_ptr<size_t>& count) { return !count.expired(); };
  const bool has_lost_epoch =
      has_reported_unknown_ &&
      (state_ == State::kOneRound ? one_round_->HasLostEpoch() : write_.HasLostEpoch());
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
      body_.empty() ? one_round_->DescribeSend()
                    : UnknownSends::Send{home_, write_.GetResolveBody(), submit_time_};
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
  write_.Cancel();
  if (wait_ != nullptr) dispatcher().Cancel(wait_->request);
  if (one_round_ != nullptr) one_round_->CancelRequests();
}

void WriteCall::Retry() {
  ChooseHome();
  is_two_phase_ = false;
  for (size_t index = 0; index < buckets_.size(); ++index) {
    const BucketId bucket = buckets_[index];
    if (bucket == home_) continue;
    is_two_phase_ = true;
    // Other callers wait for a reservation, and the read would wait for the call's own locks.
    if (!has_reservation_ && awaited_indexes_.size() < kMaxAwaitedBucketCount &&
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
  PAIRKV_CHECK(state != State::kIdle, "an unexpected reply; home={}", home_);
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
  PAIRKV_CHECK(state_ == State::kIdle, "home={} state={} new_state={}", home_,
               static_cast<int>(state_), static_cast<int>(new_state));
  state_ = new_state;
}

void WriteCall::ChooseHome() {
  if (fixed_home_) {
    home_ = *fixed_home_;
    validates_reads_ = may_use_one_round_ = false;
    return queue_home_.reset();
  }
  validates_reads_ = validates_reads_ && ChooseUnusedHome();
  if (validates_reads_) return;
  if (queue_home_ && MayQueueAt(*queue_home_)) {
    home_ = *queue_home_;
    return;
  }
  queue_home_.reset();
  // A retry that went to another home would leave the reserved key idle until a timeout.
  std::optional<size_t> index;
  if (options().retries_failed_check) index = context().homes.ClaimReservation(operations());
  has_reservation_ = index.has_value();
  if (!has_reservation_) {
    const auto first_write =
        std::find_if(operations().begin() + static_cast<ptrdiff_t>(guard_count_),
                     operations().end(), [](const Operation& each) { return IsWrite(each.code); });
    const size_t default_index =
        std::min(static_cast<size_t>(first_write - operations().begin()), operations().size() - 1);
    const HomeSelector::Choice choice =
        context().homes.FindHottestKey(operations(), default_index, context().now());
    index = choice.operation_index;
    has_hot_home_ = choice.log2_write_rate > 0;
    may_use_one_round_ &= choice.log2_write_rate <= context().options.one_round.max_log2_write_rate;
  }
  home_ = buckets_[*index];
}

bool WriteCall::ChooseUnusedHome() {
  const absl::flat_hash_set<BucketId> buckets(buckets_.begin(), buckets_.end());
  const size_t bucket_count = dispatcher().map().bucket_count();
  const size_t first_bucket = context().runtime.GenerateRandom() % bucket_count;
  // The failure of a node without any of the keys would leave them locked.
  absl::flat_hash_set<std::pair<NodeId, NodeId>> pairs;
  const auto get_pair = [&](BucketId bucket) -> std::pair<NodeId, NodeId> {
    const Route& route = dispatcher().map().GetRoute(bucket);
    return std::minmax(route.primary.node, route.backup.node);
  };
  for (const BucketId bucket : buckets) pairs.insert(get_pair(bucket));
  for (const bool needs_used_pair : {true, false}) {
    for (size_t offset = 0; offset < bucket_count; ++offset) {
      home_ = static_cast<BucketId>((first_bucket + offset) % bucket_count);
      if ((!needs_used_pair || pairs.contains(get_pair(home_))) && !buckets.contains(home_) &&
          !dispatcher().IsSuspect(home_)) {
        return true;
      }
    }
  }
  return false;
}

void WriteCall::ContinueAttempt() {
  if (awaited_indexes_.empty()) {
    if (TryOneRoundAttempt()) return;
    LeaveIdleState(State::kExecuting);
    if (body_.empty()) body_ = EncodeOperations();
    submit_time_ = context().now();
    return write_.Submit({.bucket = home_,
                          .body = body_,
                          .is_single_attempt = options().single_attempt,
                          .mode = ChooseExecuteMode(),
                          .deadline = std::min(deadline(), ComputeNodeDeadline()),
                          .sends_deadline = guard_count_ > 0 ||
                                            !options().pending_write_counts.empty() ||
                                            queue_home_ || options().retries_failed_check});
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
  if (!std::exchange(may_use_one_round_, false) || !is_two_phase_ || has_reservation_ ||
      validates_reads_) {
    return false;
  }
  const bool has_token = guard_count_ > 0;
  one_round_ = OneRoundAttempt::TryStart(
      context(), operations(), buckets_, has_token ? buckets_[0] : home_,
      options().retries_failed_check,
      std::min(has_token ? deadline() : Time::max(), ComputeNodeDeadline()), *this);
  if (one_round_ != nullptr) LeaveIdleState(State::kOneRound);
  return one_round_ != nullptr;
}

ExecuteMode WriteCall::ChooseExecuteMode() const {
  if (validates_reads_) return ExecuteMode::kUnlocksReads;
  if (queue_home_) return ExecuteMode::kFollowsConflict;
  if (options().retries_failed_check) return ExecuteMode::kRetriesFailedCheck;
  // A timed retry rarely finds a key free that a merged pipeline locks again and again. The
  // deadline must not pass during the node's wait, which would leave the outcome unknown.
  const bool waits_for_lock = conflict_count_ > 0 && !is_two_phase_ &&
                              deadline() - context().now() > context().tuning().repeat_interval;
  return waits_for_lock ? ExecuteMode::kFollowsConflict : ExecuteMode::kPlain;
}

void WriteCall::HandleOutcome(const Reply& reply, size_t failed_index) {
  conflict_index_.reset();
  if (queue_home_ && reply.error == ErrorCode::kInvalidOperation) {
    may_queue_ = false;  // The node has not been upgraded. A real error recurs.
    return ScheduleRetry(Duration::zero());
  }
  if (queue_home_ && reply.code == ReplyCode::kOverloaded &&
      context().now() - submit_time_ >=
          std::min(context().options.tuning.transaction.max_wait, deadline() - submit_time_) / 4) {
    conflict_index_ = failed_index;  // The attempt has timed out behind others on its keys.
    return ScheduleRetry(Duration::zero());
  }
  switch (reply.code) {
    case ReplyCode::kOk:
      return HandleCommit(reply.body);
    case ReplyCode::kConflict:
      return HandleConflict(reply, failed_index);
    case ReplyCode::kCheckFailed:
    case ReplyCode::kInvalid:
      return HandleFailure(reply, failed_index);
    case ReplyCode::kUnavailable:
      // Even a single attempt is repeated, because its caller would take the bucket for failed.
      if (reply.body == kKeyCountLockedBody) {
        RecordAbort(/*is_failure=*/true);
        return RetryWithBackoff(reply.code);
      }
      // `failed_index` names a participant that did not vote, or a lock whose home did not answer.
      awaited_indexes_.push_back(failed_index);
      [[fallthrough]];
    case ReplyCode::kOverloaded:
    case ReplyCode::kNotApplied:
      RecordAbort(/*is_failure=*/true);
      queue_home_.reset();
      // A failover has probably ended the attempt, and two rounds would delay the call further.
      may_use_one_round_ =
          body_.empty() && ++one_round_failure_count_ == 1 && options().retry_conflicts;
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
    if (options().retries_failed_check && !body_.empty() && buckets_[failed_index] == home_ &&
        operations()[failed_index].code == OpCode::kCheckVersion) {
      context().homes.RecordReservation(operations()[failed_index].key);
    }
  }
  // See kMaxDeferredResultBytes.
  if (reply.error == ErrorCode::kResultTooLarge && !options().token.empty() &&
      home_ != buckets_[0]) {
    fixed_home_ = buckets_[0];
    return ScheduleRetry(Duration::zero());
  }
  std::optional<Result> failure = ConvertFailure(reply, failed_index);
  if (failure && reply.read_stamp == kConfirmedFailureStamp)
    return EndAttempts(*std::move(failure));
  if (failure && !options().is_merged && (body_.empty() || buckets_[failed_index] != home_) &&
      !(options().retries_failed_check &&
        operations()[failed_index].code == OpCode::kCheckVersion) &&
      DependsOnOtherBucket(operations(), failed_index, failure->error,
                           dispatcher().map().bucket_count())) {
    context().CountEvent("client_failure_confirmations");
    fixed_home_ = buckets_[failed_index];
    return ScheduleRetry(Duration::zero());
  }
  if (failure && NeedsConfirmation(failed_index)) return ConfirmFailure(*std::move(failure));
  EndAttempts(std::move(failure).value_or(Result{.outcome = Outcome::kUnavailable}));
}

bool WriteCall::NeedsConfirmation(size_t failed_index) const {
  const bool is_one_round = body_.empty();
  // The home evaluates its part while all others are locked. After a confirmation that has failed,
  // each version had taken effect before this attempt.
  if ((!is_one_round && buckets_[failed_index] == home_) || confirmation_ != nullptr) return false;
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
  if (body_.empty()) return ScheduleRetry(Duration::zero());  // In two rounds.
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
  ConflictBody owner;
  const bool has_body = Decode(reply.body, owner);
  const bool has_owner = has_body && owner.has_owner;
  if (has_body) RecordWriteRate(failed_index, {.log2_write_rate = owner.log2_write_rate});
  const bool is_own_lock = has_owner && MayOwnLock(owner);
  // The retry after a failed validation has another home, and may meet this attempt's locks.
  RecordAbort(/*is_failure=*/validates_reads_);
  if (std::exchange(validates_reads_, false)) {
    // A failed validation does not prove that a lock conflicted, so the next attempt locks.
    if (options().single_attempt) conflict_index_ = failed_index;
    return RetryAfterFailure(reply.code);
  }
  // A lock on a token belongs to another send of this call, whose outcome is the one to report.
  if (is_own_lock || failed_index < guard_count_) {
    if (is_own_lock) context().CountEvent("client_own_lock_waits");
    return RetryAfterFailure(reply.code);
  }
  conflict_index_ = failed_index;
  if (has_owner && !options().retry_conflicts && TryJoinOtherSend(owner)) {
    return RetryAfterFailure(reply.code);
  }
  if (!options().retry_conflicts) return StopRetrying();
  if (has_owner && TryFollowOwner(owner, buckets_[failed_index]))
    return ScheduleRetry(Duration::zero());
  const bool is_rare = conflict_count_ == 0 && owner.log2_write_rate == 0;
  may_use_one_round_ = is_rare && body_.empty() && options().retry_conflicts;
  // A read returns when the lock ends. It would resume all contenders of a hot key at once.
  if (is_rare && FindRetriedCheck(failed_index)) {
    ++conflict_count_;
    awaited_indexes_.push_back(failed_index);
    return ScheduleRetry(Duration::zero());
  }
  const Duration round_trip = dispatcher().round_trip();
  // The round trip includes the waits in the homes' queues, and can reach the timeout.
  const Duration max_delay = std::min(round_trip * context().tuning().max_conflict_backoff_factor,
                                      std::max(deadline() - context().now(), Duration::zero()) / 2);
  ScheduleRetry(DrawBackoff(context().runtime, round_trip, conflict_count_++, max_delay));
}

// Contenders that share a home wait in its queue instead of aborting each other. Of two queues that
// conflict, the one with the lower bucket remains. See journal/overlapping-writes.md.
bool WriteCall::TryFollowOwner(const ConflictBody& owner, BucketId conflict_bucket) {
  const auto owner_home = static_cast<BucketId>(owner.owner_home);
  // A single hot key is better made the home: any other home locks it for a round trip, and so
  // sends its further callers into the queue too. A single conflict needs no queue.
  const bool is_hot = owner.log2_write_rate > 0;
  const bool expects_conflicts = queue_home_ || (has_hot_home_ ? is_hot && conflict_bucket != home_
                                                               : !is_hot && conflict_count_ > 0);
  // The calls of a busy queue hardly conflict, and so would never join that of this call.
  const bool stays =
      queue_home_ && (*queue_home_ == owner_home ||
                      (*queue_home_ < owner_home && conflict_count_ < kMaxConflictsInLowerQueue));
  if (!is_two_phase_ || !expects_conflicts || stays || !MayQueueAt(owner_home)) {
    return false;
  }
  context().CountEvent("client_queued_retries");
  queue_home_ = owner_home;
  ++conflict_count_;
  return true;
}

// Only a common home recognizes two sends of one token, and each client chooses the home by its own
// write rates. At the first conflict only one of two sends moves, so that they do not swap homes.
bool WriteCall::TryJoinOtherSend(const ConflictBody& owner) {
  const auto owner_home = static_cast<BucketId>(owner.owner_home);
  if (options().token.empty() || !owner.owner_sequence.empty() || owner_home == home_ ||
      std::ranges::count(buckets_, owner_home) == 0 ||
      conflict_count_ >= kMaxTokenHomeConflictCount) {
    return false;
  }
  fixed_home_ = conflict_count_++ == 0 ? std::min(home_, owner_home) : owner_home;
  return true;
}

// The deadline must not pass during the node's wait, which would leave the outcome unknown.
bool WriteCall::MayQueueAt(BucketId home) const {
  if (!may_queue_ || home >= dispatcher().map().bucket_count() || dispatcher().IsSuspect(home)) {
    return false;
  }
  return deadline() - context().now() > context().tuning().repeat_interval;
}

bool WriteCall::MayOwnLock(const ConflictBody& owner) const {
  if (!owner.owner_sequence.empty()) return one_round_ != nullptr && one_round_->MayOwnLock(owner);
  const auto home = known_homes_.find(static_cast<BucketId>(owner.owner_home));
  // The dispatcher resends an attempt whose home has left its epoch without telling this call.
  return (home != known_homes_.end() && home->second) ||
         (owner.owner_home == home_ && owner.owner_epoch < write_.epoch());
}

void WriteCall::RecordAbort(bool is_failure) {
  if (!is_two_phase_) return;
  // The locks of a one-round attempt name it exactly.
  known_homes_[home_] |= is_failure && !body_.empty();
}

}  // namespace pairkv
