#include "policy/key_count_lock.h"

#include <algorithm>

namespace pairkv {
namespace {
constexpr int kUnlockedTimeFactor = 3;
constexpr size_t kMaxOwnerCount = 4096;
}  // namespace

void KeyCountLock::AddOwner(uint64_t owner, Duration duration, Time now) {
  if (GetDelay(now) > Duration::zero()) return;
  if (!IsLocked(now)) {
    start_time_ = now;
    owners_.clear();
  }
  end_time_ = std::max(end_time_, start_time_ + std::min(duration, kMaxDuration));
  if (owners_.size() < kMaxOwnerCount) owners_.insert(owner);
}

void KeyCountLock::RemoveOwner(uint64_t owner, Time now) {
  if (owners_.erase(owner) > 0 && owners_.empty()) end_time_ = std::min(end_time_, now);
}

Duration KeyCountLock::GetDelay(Time now) const {
  if (IsLocked(now)) return Duration::zero();
  return std::max(end_time_ + kUnlockedTimeFactor * (end_time_ - start_time_), now) - now;
}

}  // namespace pairkv
