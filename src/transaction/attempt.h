// A transaction at its home, from its arrival to its decision.
#ifndef PAIRKV_TRANSACTION_ATTEMPT_H_
#define PAIRKV_TRANSACTION_ATTEMPT_H_

#include <memory>
#include <optional>

#include "common/check.h"
#include "policy/ticket.h"
#include "transaction/lock_waiters.h"
#include "transaction/vote_round.h"

namespace pairkv {

// docs/architecture.md has the diagram.
enum class AttemptState : uint8_t {
  kQueued,          // Waits for another attempt on its keys. It may collect votes meanwhile.
  kAwaitingRetry,   // Its caller has been told a newer version, and has no request here.
  kVoting,          // Decides once its VoteRound is complete.
  kWaitingForLock,  // Has its votes, and has met a lock on a key of the home.
  kEnded,
};

constexpr bool IsLegalTransition(AttemptState from, AttemptState to) {
  using enum AttemptState;
  switch (from) {
    case kQueued:
      return to != kWaitingForLock;
    case kAwaitingRetry:
      return to == kQueued || to == kEnded;
    case kVoting:
      return to != kAwaitingRetry;
    case kWaitingForLock:
      return to == kVoting || to == kEnded;
    case kEnded:
      break;
  }
  return false;
}

// The retry of a failed version check continues the same Attempt with a new `caller` and
// `transaction`. Each VoteRound has its own AttemptId.
class Attempt {
 public:
  Attempt(Ticket ticket, BucketEpoch home, ExecuteMode mode)
      : ticket(ticket), home(home), mode(mode) {}

  AttemptState state() const { return state_; }
  void SetState(AttemptState state) {
    PAIRKV_CHECK(IsLegalTransition(state_, state), "transition from={} to={} in bucket={} epoch={}",
                 static_cast<int>(state_), static_cast<int>(state), home.bucket, home.epoch);
    PAIRKV_CHECK(state != AttemptState::kWaitingForLock || HasAllVotes(),
                 "lock wait without votes in bucket={} epoch={}", home.bucket, home.epoch);
    PAIRKV_CHECK(state != AttemptState::kEnded || !round,
                 "end with a vote round in bucket={} epoch={}", home.bucket, home.epoch);
    state_ = state;
  }
  bool HasAllVotes() const { return round && round->state() == VoteRound::State::kComplete; }

  const Ticket ticket;
  const BucketEpoch home;
  ExecuteMode mode;

  Caller caller;
  std::unique_ptr<SplitTransaction> transaction;
  Time arrival_time{};
  LockWait lock_wait;
  uint32_t restart_count = 0;        // Rounds that ended in a conflict.
  uint32_t expired_round_count = 0;  // Rounds during which a key may have expired.

  std::optional<VoteRound> round;
  // `round` began before the current request did, so only its votes to commit are current. If it
  // has ended, no new one starts while the attempt is queued.
  bool is_round_inherited = false;

 private:
  AttemptState state_ = AttemptState::kQueued;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_ATTEMPT_H_
