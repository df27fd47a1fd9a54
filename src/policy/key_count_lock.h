// Limits how long counts of all keys may delay the writes that create or delete a key.
#ifndef PAIRKV_POLICY_KEY_COUNT_LOCK_H_
#define PAIRKV_POLICY_KEY_COUNT_LOCK_H_

#include <set>

#include "common/types.h"

namespace pairkv {

// A shared lock of one node that ends by itself. It then stays free for a multiple of its duration.
class KeyCountLock {
 public:
  static constexpr Duration kMaxDuration = std::chrono::milliseconds(400);

  // Does nothing while GetDelay is positive. `duration` counts from the start of a running lock.
  void AddOwner(uint64_t owner, Duration duration, Time now);
  void RemoveOwner(uint64_t owner, Time now);
  bool IsLocked(Time now) const { return now < end_time_; }
  // Returns the time until AddOwner has an effect.
  Duration GetDelay(Time now) const;

 private:
  Time start_time_{};
  Time end_time_{};
  std::set<uint64_t> owners_;
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_KEY_COUNT_LOCK_H_
