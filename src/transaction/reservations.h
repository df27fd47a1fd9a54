// Turns on contended keys, for callers that retry a failed version check.
#ifndef PAIRKV_TRANSACTION_RESERVATIONS_H_
#define PAIRKV_TRANSACTION_RESERVATIONS_H_

#include <deque>
#include <map>
#include <string>
#include <string_view>

#include "transaction/attempt.h"

namespace pairkv {

// Of all callers that are told one version of a key, only one can commit. So they are told one at a
// time: the holder of the key's reservation has the turn. A reservation is no lock, and delays only
// other retrying callers. See journal/reservations.md.
//
// Only an attempt with all of its votes gets a turn, so no turn waits for another pair. The order
// is that of arrival until a backlog forms. Then most turns go to new attempts, which can still be
// on time.
class Reservations {
 public:
  bool empty() const { return queues_.empty(); }
  bool IsContended(std::string_view key) const { return queues_.contains(key); }
  // Returns true if an attempt that joined now would wait too long to lock its other keys.
  bool IsCrowded(std::string_view key, Time now) const;
  Attempt* FindHolder(std::string_view key) const;
  // Returns a released attempt whose turn is near, or null.
  Attempt* FindAttemptToPrepare(std::string_view key) const;

  // `attempt` has no contended key.
  void Join(std::string_view key, Attempt& attempt, Time now);
  // Makes `attempt` the holder if its contended key has none. Returns true if it is the holder.
  bool TryTakeTurn(Attempt& attempt);
  // Gives the position of `attempt` to `successor`.
  void Transfer(Attempt& attempt, Attempt& successor);
  // Passes the turn on if `attempt` has it. Returns true if other attempts remain for its key.
  bool Leave(Attempt& attempt, Time now);

 private:
  struct Waiter {
    Attempt* attempt = nullptr;
    Time join_time{};
  };
  struct Queue {
    Attempt* holder = nullptr;   // Null while no attempt near its turn has all of its votes.
    std::deque<Waiter> waiters;  // Oldest first.
    uint32_t bypass_count = 0;   // Consecutive turns that went to the newest waiters.

    bool HasBacklog(Time now) const;
    std::deque<Waiter>::iterator FindWaiter(const Attempt& attempt);
    // Returns null if no waiter is ready.
    Attempt* ChooseHolder(Time now);
    void GiveTurn(Attempt& attempt);
  };

  std::map<std::string, Queue, std::less<>> queues_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_RESERVATIONS_H_
