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
  Attempt* FindHolder(std::string_view key) const {
    const auto iterator = queues_.find(key);
    return iterator == queues_.end() ? nullptr : iterator->second.front();
  }

  // `attempt` has no contended key. It is the holder if `key` had none.
  void Join(std::string_view key, Attempt& attempt) {
    queues_[attempt.contended_key.emplace(key)].push_back(&attempt);
  }

  // Moves the reservation that `holder` has to `successor`.
  void Transfer(Attempt& holder, Attempt& successor) {
    queues_.at(*holder.contended_key).front() = &successor;
    successor.contended_key = std::exchange(holder.contended_key, std::nullopt);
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
