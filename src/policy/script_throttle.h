// Keeps long scripts from taking more than half of a node's time. See journal/script-protocol.md.
#ifndef PAIRKV_POLICY_SCRIPT_THROTTLE_H_
#define PAIRKV_POLICY_SCRIPT_THROTTLE_H_

#include <string>
#include <string_view>

#include "absl/container/flat_hash_set.h"
#include "common/types.h"

namespace pairkv {

// A short script costs what any request may, and the node's admission covers it. The time of a
// longer one is a debt, which shrinks by half of the time that passes.
class ScriptThrottle {
 public:
  static constexpr Duration kMaxShortDuration = std::chrono::microseconds(100);
  // From this debt on, only scripts whose last run was short are admitted.
  static constexpr Duration kMaxDebt = std::chrono::milliseconds(4);
  // From this one on none is, because any number of those may become long.
  static constexpr Duration kMaxTotalDebt = 10 * kMaxDebt;

  bool IsAdmitted(std::string_view digest, Time now);
  void RecordRun(std::string_view digest, Duration duration);

 private:
  Duration debt_{};
  Time update_time_{};
  absl::flat_hash_set<std::string> short_digests_;
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_SCRIPT_THROTTLE_H_
