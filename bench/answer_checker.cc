#include "bench/answer_checker.h"

#include <fmt/core.h>

#include "protocol/provisional_version.h"

namespace pairkv::bench {

std::optional<Holding> ParseOrReport(const ValueFormat& format, KeyId key,
                                     const OperationResult& result, Violations& violations) {
  const std::optional<Holding> holding = format.ParseRead(key, result);
  if (!holding) {
    violations.Add(fmt::format(
        "{}: {}", format.keys().FormatKey(key),
        result.found ? "the value is corrupt or belongs to another key" : "the key is absent"));
  }
  return holding;
}

AnswerChecker::AnswerChecker(const ValueFormat& format, bool has_ordered_versions,
                             Violations& violations)
    : format_(format),
      has_ordered_versions_(has_ordered_versions),
      violations_(violations),
      entries_(kEntryCount) {}

uint64_t AnswerChecker::GetMinVersion(KeyId key) const {
  const Entry& entry = entries_[key % kEntryCount];
  return entry.key == key ? entry.version : 0;
}

std::optional<Holding> AnswerChecker::CheckRead(KeyId key, uint64_t min_version,
                                                const OperationResult& result) {
  const std::optional<Holding> holding = ParseOrReport(format_, key, result, violations_);
  if (holding && format_.UsesTradeCountAsVersion(key)) {
    CheckVersion(key, min_version, holding->trade_count + 1, *holding);
  } else if (holding && !ProvisionalVersion::Decode(result.version)) {
    CheckVersion(key, min_version, result.version, *holding);
  }
  return holding;
}

void AnswerChecker::CheckWrite(KeyId key, uint64_t min_version, uint64_t version,
                               const Holding& holding) {
  CheckVersion(key, min_version + 1, version, holding);
}

void AnswerChecker::ReportViolation(KeyId key, std::string_view description) {
  violations_.Add(fmt::format("{}: {}", format_.keys().FormatKey(key), description));
}

void AnswerChecker::CheckVersion(KeyId key, uint64_t min_version, uint64_t version,
                                 const Holding& holding) {
  if (!has_ordered_versions_ && !format_.UsesTradeCountAsVersion(key)) return;
  if (version < min_version) {
    ReportViolation(key, fmt::format("got version {}; expected at least {}", version, min_version));
    return;
  }
  const uint64_t fingerprint = holding.write_id ^ static_cast<uint64_t>(holding.balance);
  Entry& entry = entries_[key % kEntryCount];
  if (entry.key != key || entry.version < version) {
    entry = {key, version, fingerprint};
  } else if (entry.version == version && entry.fingerprint != fingerprint) {
    ReportViolation(key, fmt::format("version {} has two different values", version));
  }
}

}  // namespace pairkv::bench
