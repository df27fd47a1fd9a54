// The part of Coordinator that gives retrying callers turns on a contended key.
#include <utility>

#include "common/check.h"
#include "protocol/provisional_version.h"
#include "transaction/coordinator.h"

namespace pairkv {
namespace {

using Part = Attempt::Part;
using Phase = Attempt::Phase;

constexpr Duration kQueueTimeout = std::chrono::milliseconds(1000);

}  // namespace

// A retry comes from the same client, and checks for the version that the client was told.
Attempt* Coordinator::FindIdleAttempt(Attempt& retry) const {
  for (const OperationView& operation : retry.operations) {
    Attempt* holder =
        IsKeyVersionCheck(operation) ? reservations_.FindHolder(operation.key) : nullptr;
    if (holder != nullptr && holder->phase == Phase::kIdle && holder->id.home == retry.id.home &&
        holder->caller.client_id == retry.caller.client_id &&
        holder->reported_version == static_cast<LogIndex>(operation.number)) {
      return holder;
    }
  }
  return nullptr;
}

bool Coordinator::JoinQueue(Attempt& attempt, bool only_if_crowded) {
  if (!attempt.will_retry || reservations_.empty()) return false;
  const Time now = context_.node.runtime.GetTime();
  for (const OperationView& operation : attempt.GetOperations(attempt.GetHomePart())) {
    if (IsKeyVersionCheck(operation) &&
        (only_if_crowded ? reservations_.IsCrowded(operation.key, now)
                         : reservations_.IsContended(operation.key))) {
      context_.node.CountEvent("reservation_waits");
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
bool Coordinator::WaitForTurn(Attempt& attempt) {
  if (attempt.failure) return false;
  if (!attempt.contended_key && !JoinQueue(attempt, /*only_if_crowded=*/false)) return false;
  if (reservations_.TryTakeTurn(attempt)) return false;
  StartWaiting(attempt);
  return true;
}

void Coordinator::StartWaiting(Attempt& attempt) const {
  attempt.phase = Phase::kQueued;
  attempt.deadline = context_.node.runtime.GetTime() + kQueueTimeout;
}

// The reply does not wait for the key's last write to commit, which would double the turn.
uint64_t Coordinator::RequestRetry(const Attempt& attempt, Bucket& home) {
  const Attempt::Failure& failure = *attempt.failure;
  ResultView current;
  PAIRKV_CHECK(Decode(failure.body, current), "invalid check result in bucket={}", home.id);
  const std::optional<uint64_t> version =
      ProvisionalVersion{home.primary_epoch, current.version}.Encode();
  if (version) {
    current.version = *version;
    context_.responder.Respond(attempt.caller, failure.verdict, EncodeToString(current), 0);
  } else {
    context_.RespondWhenCommitted(home, attempt.caller, {failure.verdict, failure.body}, false);
  }
  return current.version;
}

void Coordinator::AwaitRetry(Attempt& attempt, std::string_view key, LogIndex version) {
  if (attempt.contended_key != key) {
    if (reservations_.FindHolder(key) != nullptr) return Abort(attempt);
    LeaveQueue(attempt);
    reservations_.Join(key, attempt, context_.node.runtime.GetTime());
    reservations_.TryTakeTurn(attempt);
  }
  contention_.RecordTurn(attempt.id.home);
  attempt.phase = Phase::kIdle;
  attempt.reported_version = version;
  attempt.deadline = context_.node.runtime.GetTime() + kRetryTimeout;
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
    while (Attempt* attempt = reservations_.FindAttemptToPrepare(key)) {
      if (const Bucket* home =
              context_.node.buckets.FindPrimary(attempt->id.home, attempt->id.epoch)) {
        Restart(*attempt, *home);
      } else {
        RefuseRoute(*attempt);
      }
    }
    const Attempt* holder = reservations_.FindHolder(key);
    if (holder != nullptr && holder->phase == Phase::kQueued) Decide(AttemptId(holder->id), true);
  }
}

void Coordinator::Restart(Attempt& attempt, const Bucket& home) {
  absl::InlinedVector<BucketId, 8> buckets(attempt.operations.size());
  for (const Part& part : attempt.parts) {
    for (uint32_t position = part.begin; position < part.end; ++position) {
      buckets[attempt.order[position]] = part.bucket;
    }
  }
  auto successor =
      std::make_unique<Attempt>(AttemptId{home.id, home.primary_epoch, next_sequence_++},
                                attempt.caller, attempt.body, buckets);
  successor->will_retry = attempt.will_retry;
  Begin(std::move(successor), home, &attempt);
}

}  // namespace pairkv
