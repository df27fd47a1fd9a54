#include "policy/script_throttle.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {
constexpr size_t kMaxShortDigestCount = 1024;
}  // namespace

bool ScriptThrottle::IsAdmitted(std::string_view digest, Time now) {
  debt_ -= std::min(debt_, (now - std::exchange(update_time_, now)) / 2);
  return debt_ < kMaxDebt || (debt_ < kMaxTotalDebt && short_digests_.contains(absl::string_view(
                                                           digest.data(), digest.size())));
}

void ScriptThrottle::RecordRun(std::string_view digest, Duration duration) {
  const absl::string_view key(digest.data(), digest.size());
  if (duration > kMaxShortDuration) {
    debt_ += duration;
    short_digests_.erase(key);
  } else if (!short_digests_.contains(key)) {
    if (short_digests_.size() >= kMaxShortDigestCount) short_digests_.clear();
    short_digests_.emplace(key);
  }
}

}  // namespace pairkv
