#include "policy/script_throttle.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {
constexpr size_t kMaxLongDigestCount = 1024;
}  // namespace

bool ScriptThrottle::IsAdmitted(std::string_view digest, Time now) {
  debt_ -= std::min(debt_, (now - std::exchange(update_time_, now)) / 2);
  if (debt_ == Duration::zero() && !long_digests_.empty()) long_digests_.clear();
  return debt_ < kMaxDebt ||
         (debt_ < kMaxTotalDebt && !long_digests_.contains(std::string(digest)));
}

void ScriptThrottle::RecordRun(std::string_view digest, Duration duration) {
  if (duration <= kMaxShortDuration) return;
  debt_ += duration;
  if (long_digests_.size() >= kMaxLongDigestCount) long_digests_.clear();
  long_digests_.emplace(digest);
}

}  // namespace pairkv
