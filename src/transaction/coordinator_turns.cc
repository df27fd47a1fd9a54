// The part of Coordinator that gives retrying callers turns on a contended key.
#include <algorithm>
#include <utility>

#include "transaction/coordinator.h"

namespace pairkv {
namespace {

using Part = Attempt::Part;
using Phase = Attempt::Phase;

constexpr Duration kQueueTimeout = std::chrono::milliseconds(1000);
// From 256 writes per second on, turns are short, and the preempted ones cost more than they save.
constexpr uint8_t kMaxEarlyTurnHeat = 7;

// Returns the index in the request of the first version check of the attempt's contended key.
uint32_t FindContendedCheck(const Attempt& attempt) {
  const auto* check = std::ranges::find_if(attempt.operations, [&](const OperationView& operation) {
    return IsKeyVersionCheck(operation) && operation.key == attempt.contended_key;
  });
  return static_cast<uint32_t>(check - attempt.operations.begin());
}

bool ChecksCurrentVersion(const Attempt& attempt, const Bucket& home) {
  const OperationView& check = attempt.operations[FindContendedCheck(attempt)];
  return home.state.table().Find(check.key).version == ResolveCheckedVersion(check, home);
}

OperationSpan GetLeadingChecks(const Attempt& attempt) {
  return {attempt.operations.begin(),
          std::ranges::find_if_not(attempt.operations, IsKeyVersionCheck)};
}

bool HaveSameKeys(OperationSpan left, OperationSpan right) {
  return std::ranges::equal(left, right, {}, &OperationView::key, &OperationView::key);
}

}  // namespace

// A retry comes from the same client, and checks for the version that the client was told. Other
// calls of that client may have read the same version.
Attempt* Coordinator::FindIdleAttempt(Attempt& retry) const {
  Attempt* match = nullptr;
  for (const OperationView& operation : retry.operations) {
    if (!IsKeyVersionCheck(operation)) continue;
    for (Attempt* attempt : reservations_.ListPastHolders(operation.key)) {
      if (attempt->phase == Phase::kIdle && attempt->id.home == retry.id.home &&
          attempt->caller.client_id == retry.caller.client_id &&
          attempt->reported_version == static_cast<LogIndex>(operation.number) &&
          HaveSameKeys(GetLeadingChecks(*attempt), GetLeadingChecks(retry)) &&
          (match == nullptr || HaveSameKeys(attempt->operations, retry.operations))) {
        match = attempt;
      }
    }
  }
  return match;
}

bool Coordinator::JoinQueue(Attempt& attempt, bool only_if_crowded) {
  if (!attempt.will_retry || reservations_.empty()) return false;
  const Time now = context_.node.runtime.GetTime();
  for (const OperationView& operation : attempt.GetOperations(attempt.GetHomePart())) {
    if (IsKeyVersionCheck(operation) &&
        (only_if_crowded ? reservations_.IsCrowded(operation.key, now)
                         : reservations_.IsContended(operation.key))) {
      reservations_.Join(operation.key, attempt, now);
      return true;
    }
  }
  return false;
}

bool Coordinator::WaitWithoutVotes(Attempt& attempt) {
  if (!JoinQueue(attempt, /*only_if_crowded=*/true)) return false;
  attempt.is_released = true;
  StartWaiting(attempt);
  return true;
}

// An attempt is in at most one queue, so no cycle can form.
bool Coordinator::WaitForTurn(Attempt& attempt, const Bucket& home) {
  if (attempt.failure) return false;
  if (!attempt.contended_key && !JoinQueue(attempt, /*only_if_crowded=*/false)) return false;
  if (reservations_.TryTakeTurn(attempt, ChecksCurrentVersion(attempt, home))) return false;
  StartWaiting(attempt);
  return true;
}

void Coordinator::StartWaiting(Attempt& attempt) const {
  context_.node.CountEvent("reservation_waits");
  attempt.phase = Phase::kQueued;
  attempt.deadline = context_.node.runtime.GetTime() + kQueueTimeout;
}

// Only the leading version checks qualify, because any other failure is reported in request order.
void Coordinator::RequestEarlyTurn(Attempt& attempt, Bucket& home) {
  if (!attempt.will_retry) return;
  const Part& part = attempt.GetHomePart();
  const size_t check_count = GetLeadingChecks(attempt).size();
  for (uint32_t index = 0; index < part.end - part.begin; ++index) {
    const uint32_t request_index = attempt.GetRequestIndex(part, index);
    if (request_index >= check_count) return;
    const std::string_view key = attempt.operations[request_index].key;
    const uint8_t heat = context_.GetHeat(key);
    if (heat == 0) continue;
    if (heat > kMaxEarlyTurnHeat) return;
    attempt.turn.is_early = true;
    reservations_.Join(key, attempt, context_.node.runtime.GetTime());
    if (reservations_.FindHolder(key) == &attempt) StartEarlyTurn(attempt, home);
    return;
  }
}

void Coordinator::StartEarlyTurn(Attempt& holder, Bucket& home) {
  const uint32_t check_index = FindContendedCheck(holder);
  const OperationSpan check(&holder.operations[check_index], 1);
  if (holder.failure || context_.FindLockConflict(home, check).owner != nullptr) return;
  Evaluation evaluation = context_.Evaluate(home, check);
  if (evaluation.verdict.code != ReplyCode::kCheckFailed) return;
  context_.node.CountEvent("early_turns");
  evaluation.verdict.failed_index = check_index;
  holder.failure = {evaluation.verdict, std::string(evaluation.body)};
  holder.has_inherited_prepares = true;
  RequestRetry(holder, home);
}

void Coordinator::RequestRetry(Attempt& attempt, Bucket& home) {
  const Time now = context_.node.runtime.GetTime();
  const std::string_view key = attempt.operations[attempt.failure->verdict.failed_index].key;
  attempt.reported_version = ReportFailedCheck(attempt, home);
  if (attempt.contended_key != key) {
    if (reservations_.FindHolder(key) != nullptr) return Abort(attempt);
    LeaveQueue(attempt);
    reservations_.Join(key, attempt, now);
    reservations_.TryTakeTurn(attempt);
  }
  contention_.RecordTurn(home.id);
  attempt.phase = Phase::kIdle;
  attempt.deadline = now + Reservations::kMaxTurnTimeout;
  ScheduleTurnExpiry(reservations_.StartTurn(attempt, now));
}

// A refusal holds no lock, so it may be outdated by the start of the retry, which must ask again.
void Coordinator::OnInheritedVote(Attempt& attempt, Part& part, const Vote& vote) {
  if (!vote.verdict.ok()) {
    context_.node.CountEvent("inherited_prepares_refused");
    ReleaseParticipants(attempt);
    if (attempt.phase != Phase::kIdle) Restart(attempt);
    return;
  }
  part.results = vote.body;
  if (--attempt.missing_vote_count > 0) return;
  attempt.turn.is_early = false;
  if (attempt.phase != Phase::kIdle) Decide(vote.attempt, true);
}

// The reply does not wait for the key's last write to commit, which would double the turn.
uint64_t Coordinator::ReportFailedCheck(const Attempt& attempt, Bucket& home) {
  const Attempt::Failure& failure = *attempt.failure;
  const Evaluation evaluation{failure.verdict, failure.body};
  if (const auto version = context_.RespondProvisionally(home, attempt.caller, evaluation)) {
    return *version;
  }
  context_.RespondWhenCommitted(home, attempt.caller, evaluation, false);
  return home.state.table().Find(attempt.operations[failure.verdict.failed_index].key).version;
}

void Coordinator::LeaveQueue(Attempt& attempt) {
  if (!attempt.contended_key) return;
  std::string key = *attempt.contended_key;
  if (reservations_.Leave(attempt, context_.node.runtime.GetTime())) {
    advanced_keys_.push_back(std::move(key));
    queue_timer_.Defer();
  }
}

void Coordinator::AdvanceQueues() {
  for (const std::string& key : std::exchange(advanced_keys_, {})) {
    // The next attempts collect their votes during the holder's turn.
    while (Attempt* attempt = reservations_.FindAttemptToPrepare(key)) Restart(*attempt);
    Attempt* holder = reservations_.FindHolder(key);
    if (holder == nullptr) continue;
    if (holder->phase == Phase::kQueued) {
      Decide(AttemptId(holder->id), true);
    } else if (holder->turn.is_early && holder->turn.count == 0) {
      Bucket* home = context_.node.buckets.FindPrimary(holder->id.home, holder->id.epoch);
      if (home != nullptr) StartEarlyTurn(*holder, *home);
    }
  }
}

void Coordinator::ScheduleTurnExpiry(Time deadline) {
  if (turn_timer_.is_running() && turn_expiry_time_ <= deadline) return;
  turn_expiry_time_ = deadline;
  turn_timer_.Stop();
  turn_timer_.Start(deadline - context_.node.runtime.GetTime());
}

void Coordinator::ExpireTurns() {
  const size_t old_key_count = advanced_keys_.size();
  const Time deadline = reservations_.ExpireTurns(context_.node.runtime.GetTime(), advanced_keys_);
  context_.node.runtime.counters().Get("turns_overdue") += advanced_keys_.size() - old_key_count;
  if (deadline != Time::max()) ScheduleTurnExpiry(deadline);
  AdvanceQueues();
}

void Coordinator::Restart(Attempt& attempt) {
  Bucket* home = context_.node.buckets.FindPrimary(attempt.id.home, attempt.id.epoch);
  if (home == nullptr) return RefuseRoute(attempt);
  absl::InlinedVector<BucketId, 8> buckets(attempt.operations.size());
  for (const Part& part : attempt.parts) {
    for (uint32_t position = part.begin; position < part.end; ++position) {
      buckets[attempt.order[position]] = part.bucket;
    }
  }
  Begin(CreateAttempt(attempt.caller, *home, attempt.body, buckets, attempt.will_retry), *home,
        &attempt);
}

}  // namespace pairkv
