// Turns on contended keys, for callers that retry a failed version check.
#ifndef PAIRKV_TRANSACTION_RESERVATIONS_H_
#define PAIRKV_TRANSACTION_RESERVATIONS_H_

#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/node_hash_map.h"
#include "transaction/attempt.h"
#include "transaction/key_hash.h"

namespace pairkv {

// Of all callers that are told one version of a key, only one can commit. So they are told one at a
// time: the holder of the key's reservation has the turn. A reservation is no lock, and delays only
// other retrying callers. See journal/reservations.md.
//
// Attempts with all of their votes get turns in the order of arrival until a backlog forms. Then
// most turns go to new attempts, which can still be on time. While there is no such attempt, one
// that still awaits votes gets an early turn.
//
// An early holder is preempted by any attempt with all of its votes, so no turn waits for another
// pair. A holder whose retry is overdue is preempted too. It may still commit, if it is the first.
class Reservations {
 public:
  static constexpr Duration kMaxTurnTimeout = std::chrono::milliseconds(50);

  bool empty() const { return queues_.empty(); }
  bool IsContended(std::string_view key) const { return queues_.contains(key); }
  // Returns true if an attempt that joined now would wait too long to lock its other keys.
  bool IsCrowded(std::string_view key, Time now) const;
  // Returns true if a round trip to the callers takes milliseconds.
  bool HasSlowTurns() const;
  Attempt* FindHolder(std::string_view key) const;
  // Returns the holder and the preempted attempts.
  absl::InlinedVector<Attempt*, 4> ListPastHolders(std::string_view key) const;
  // Returns a released attempt whose turn is near, or null.
  Attempt* FindAttemptToPrepare(std::string_view key) const;

  // `attempt` has no contended key. If it is early, it becomes the holder of a key that has none.
  void Join(std::string_view key, Attempt& attempt, Time now);
  // `attempt` has all of its votes, and `is_current` says whether it checks for the current version
  // of its contended key. Returns true if it is the holder now, and else makes it a waiter.
  bool TryTakeTurn(Attempt& attempt, bool is_current = false);
  // Gives the position of `attempt` to `successor`.
  void Transfer(Attempt& attempt, Attempt& successor);
  // Passes the turn on if `attempt` has it. Returns true if other attempts remain for its key.
  bool Leave(Attempt& attempt, Time now);

  // The caller of `holder` was told the key's version. Returns when its retry is overdue.
  Time StartTurn(Attempt& holder, Time now);
  // The retry of `attempt` has arrived.
  void RecordRetry(const Attempt& attempt, Time now);
  // Preempts the idle holders that are overdue, and appends their keys to `advanced_keys`. Returns
  // when the next one is overdue, or Time::max().
  Time ExpireTurns(Time now, std::vector<std::string>& advanced_keys);

 private:
  struct Queue {
    Attempt* holder = nullptr;
    Time turn_deadline{};             // Of an idle holder.
    std::deque<Attempt*> waiters;     // Oldest first.
    std::vector<Attempt*> voters;     // Early attempts that have had no turn, oldest first.
    std::vector<Attempt*> preempted;  // Idle or voting.
    uint32_t bypass_count = 0;        // Consecutive turns that went to the newest waiters.
    uint32_t timeout_count = 0;       // Overdue turns since the last retry.

    bool HasBacklog(Time now) const;
    void AddWaiter(Attempt& attempt);
    // Returns null if no waiter is ready.
    Attempt* ChooseWaiter(Time now);
    // The queue has no holder.
    void PassTurn(Time now);
    void PreemptHolder();
    // Returns the element that refers to `attempt`.
    Attempt*& FindEntry(const Attempt& attempt);
    void Remove(Attempt& attempt);
  };

  absl::node_hash_map<std::string, Queue, KeyHash, std::equal_to<>> queues_;
  Duration mean_turn_duration_ = kMaxTurnTimeout / 10;  // A moving average over all keys.
  bool has_measured_turn_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_RESERVATIONS_H_
