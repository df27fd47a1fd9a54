// A read or a failed check with a provisional version reports a value that may never commit. It has
// no position in the serial order, so it is checked here and not as a read.
#include <map>

#include "absl/container/flat_hash_set.h"
#include "checker/call_checks.h"

namespace pairkv::checker {
namespace {

// The values that any call tried to store, including the calls that failed.
class WrittenValues {
 public:
  explicit WrittenValues(const History& history) {
    for (const Transaction& call : history.transactions) {
      for (const Access& access : call.accesses) {
        if (access.code == OpCode::kSet && access.value) {
          values_.emplace(access.key, access.value->hash);
        } else if (IsWrite(access.code) && access.code != OpCode::kDelete) {
          untracked_keys_.insert(access.key);
        }
      }
    }
  }

  bool MayContain(std::string_view key, const ValueDigest& value) const {
    return untracked_keys_.contains(key) || values_.contains(std::pair(key, value.hash));
  }

 private:
  absl::flat_hash_set<std::pair<std::string_view, uint64_t>> values_;
  absl::flat_hash_set<std::string_view> untracked_keys_;
};

}  // namespace

void CheckProvisionalFailures(const History& history, const CheckOptions& options,
                              CheckReport& report) {
  std::optional<WrittenValues> written_values;
  std::map<std::pair<std::string_view, uint64_t>, std::optional<ValueDigest>> version_values;
  for (const Transaction& call : history.transactions) {
    const auto add_violation = [&](Anomaly anomaly, std::string summary) {
      report.AddViolation(anomaly, std::move(summary) + "\n  " + FormatTransaction(call));
    };
    for (const Access& check : call.accesses) {
      if (!HasProvisionalResult(check)) continue;
      const Observation& current = *check.result;
      if (!IsProvisionalRead(call) &&
          (!call.accepts_provisional_version || call.outcome != Outcome::kCheckFailed)) {
        add_violation(Anomaly::kProvisionalResult, "a final result has a provisional version");
      }
      // A committed version is unique, whereas a provisional one is unique only in its epoch.
      const auto checked_version = static_cast<uint64_t>(check.number);
      if (checked_version == current.version ||
          checked_version == ProvisionalVersion::Decode(current.version)->index) {
        add_violation(Anomaly::kWrongCheckResult, "a check that holds failed");
      }
      const auto entry = version_values.try_emplace({check.key, current.version}, current.value);
      if (entry.first->second != current.value) {
        add_violation(Anomaly::kDivergentValues, "a provisional version has two values");
      }
      if (!options.keys_start_absent || !current.value) continue;
      if (!written_values) written_values.emplace(history);
      if (!written_values->MayContain(check.key, *current.value)) {
        add_violation(Anomaly::kUnexplainedValue,
                      "a check or read returned a value that no call wrote");
      }
    }
  }
}

}  // namespace pairkv::checker
