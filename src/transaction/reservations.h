// Turns on contended keys, for callers that retry a failed version check.
#ifndef PAIRKV_TRANSACTION_RESERVATIONS_H_
#define PAIRKV_TRANSACTION_RESERVATIONS_H_

#include <algorithm>
#include <deque>
#include <map>
#include <string>
#include <string_view>

#include "transaction/attempt.h"

namespace pairkv {

// Of all callers that are told one version of a key, only one can commit. So they are told one at a
// time, in order of arrival. A reservation is no lock: it delays only other retrying callers.
class Reservations {
 public:
  // Returns the attempt at `position` in the queue of `key`, or null. The holder is at 0.
  Attempt* Find(std::string_view key, size_t position) const {
    const auto iterator = queues_.find(key);
    const bool exists = iterator != queues_.end() && position < iterator->second.size();
    return exists ? iterator->second[position] : nullptr;
  }
  Attempt* FindHolder(std::string_view key) const { return Find(key, 0); }

  bool empty() const { return queues_.empty(); }

  // `attempt` has no contended key. It is the holder if `key` had none.
  void Join(std::string_view key, Attempt& attempt) {
    queues_[attempt.contended_key.emplace(key)].push_back(&attempt);
  }

  // Gives the position of `attempt` to `successor`.
  void Transfer(Attempt& attempt, Attempt& successor) {
    std::deque<Attempt*>& queue = queues_.at(*attempt.contended_key);
    *std::find(queue.begin(), queue.end(), &attempt) = &successor;
    successor.contended_key = std::exchange(attempt.contended_key, std::nullopt);
  }

  // Returns the attempt that becomes the holder, if any.
  Attempt* Leave(Attempt& attempt) {
    if (!attempt.contended_key) return nullptr;
    const auto iterator = queues_.find(*std::exchange(attempt.contended_key, std::nullopt));
    std::deque<Attempt*>& queue = iterator->second;
    const bool was_holder = queue.front() == &attempt;
    queue.erase(std::find(queue.begin(), queue.end(), &attempt));
    if (!queue.empty()) return was_holder ? queue.front() : nullptr;
    queues_.erase(iterator);
    return nullptr;
  }

 private:
  std::map<std::string, std::deque<Attempt*>, std::less<>> queues_;  // The holder is first.
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_RESERVATIONS_H_
