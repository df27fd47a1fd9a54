#include "checker/call_checks.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/escaping.h"

namespace pairkv::checker {
namespace {

// A protocol that reports no version or no failed check still matches one that does.
bool HaveSameResult(const Access& left, const Access& right) {
  if (!left.result || !right.result) return true;
  const Observation& first = *left.result;
  const Observation& second = *right.result;
  const bool has_number = left.code == OpCode::kIncrement || left.code == OpCode::kHashIncrement ||
                          left.code == OpCode::kAppend;
  return (first.version == 0 || second.version == 0 || first.version == second.version) &&
         (!has_number || first.number == second.number) && first.value == second.value &&
         first.elements == second.elements;
}

bool HaveSameResults(const Transaction& left, const Transaction& right) {
  // RESP reports a conflict that outlasts its retries as unavailable.
  const auto normalize = [](Outcome outcome) {
    return outcome == Outcome::kConflict ? Outcome::kUnavailable : outcome;
  };
  return normalize(left.outcome) == normalize(right.outcome) &&
         std::equal(left.accesses.begin(), left.accesses.end(), right.accesses.begin(),
                    right.accesses.end(), HaveSameResult);
}

std::set<std::string_view> GetKeys(const Transaction& call) {
  std::set<std::string_view> keys;
  for (const Access& access : call.accesses) keys.insert(access.key);
  return keys;
}

// A replay of a token returns an old conflict, so only other calls are judged.
bool NeedsLockHolder(const Transaction& call, const CheckOptions& options) {
  return call.outcome == Outcome::kConflict && !call.is_partial && call.token.empty() &&
         call.end_us - call.start_us < options.min_self_conflict_latency.count();
}

// The periods in which calls may have locked one key.
struct LockPeriods {
  std::vector<int64_t> starts_us;
  std::vector<int64_t> ends_us;

  // Both vectors must be sorted.
  ptrdiff_t CountOverlaps(int64_t start_us, int64_t end_us) const {
    return (std::upper_bound(starts_us.begin(), starts_us.end(), end_us) - starts_us.begin()) -
           (std::lower_bound(ends_us.begin(), ends_us.end(), start_us) - ends_us.begin());
  }
};

}  // namespace

std::vector<LogicalTransaction> MergeTokenCalls(const History& history, CheckReport& report) {
  std::vector<LogicalTransaction> transactions;
  absl::flat_hash_map<std::string_view, size_t> token_indexes;
  for (const Transaction& call : history.transactions) {
    if (IsProvisionalRead(call)) continue;
    const bool is_unknown = call.outcome == Outcome::kUnknown;
    size_t index = transactions.size();
    if (!call.token.empty() && call.outcome != Outcome::kInvalid) {
      index = token_indexes.try_emplace(call.token, index).first->second;
    }
    if (index == transactions.size()) transactions.push_back({&call, call.start_us, kEndOfTimeUs});
    LogicalTransaction& merged = transactions[index];
    const bool is_stale_read = call.may_be_stale && call.outcome == Outcome::kCommitted;
    merged.start_us = std::min(merged.start_us, is_stale_read ? -kEndOfTimeUs : call.start_us);
    merged.has_single_clock &= merged.call->clock_id == call.clock_id;
    if (is_unknown) continue;
    merged.end_us = std::min(merged.end_us, std::max(call.start_us, call.end_us));
    if (merged.call != &call && !merged.is_unknown() && !HaveSameResults(*merged.call, call)) {
      report.AddViolation(Anomaly::kReplayMismatch,
                          fmt::format("two calls with one token had different results\n  {}\n  {}",
                                      FormatTransaction(*merged.call), FormatTransaction(call)));
    }
    if (merged.is_unknown() || (merged.is_failed() && call.outcome == Outcome::kCommitted)) {
      merged.call = &call;
    }
    merged.is_applied = merged.call->outcome == Outcome::kCommitted;
  }
  return transactions;
}

void CheckSums(const History& history, CheckReport& report) {
  for (const Transaction& call : history.transactions) {
    if (!call.expected_sum || call.outcome != Outcome::kCommitted || call.is_partial) continue;
    __int128_t sum = 0;
    for (const Access& access : call.accesses) {
      if (access.code == OpCode::kGet && access.result && access.result->value) {
        sum += access.result->value->integer.value_or(0);
      }
    }
    if (sum != *call.expected_sum) {
      report.AddViolation(Anomaly::kNotConserved,
                          fmt::format("the values add up to {}, expected {}\n  {}", sum,
                                      *call.expected_sum, FormatTransaction(call)));
    }
  }
}

void CheckConflicts(const History& history, const CheckOptions& options, CheckReport& report) {
  absl::flat_hash_map<std::string_view, LockPeriods> periods;
  for (const Transaction& call : history.transactions) {
    if (!NeedsLockHolder(call, options)) continue;
    for (const Access& access : call.accesses) periods.try_emplace(access.key);
  }
  if (periods.empty()) return;
  for (const Transaction& call : history.transactions) {
    const bool is_bounded = options.max_lock_retention && call.outcome != Outcome::kUnknown;
    for (const std::string_view key : GetKeys(call)) {
      const auto iterator = periods.find(key);
      if (iterator == periods.end()) continue;
      iterator->second.starts_us.push_back(call.start_us);
      iterator->second.ends_us.push_back(
          is_bounded ? call.end_us + options.max_lock_retention->count() : kEndOfTimeUs);
    }
  }
  for (auto& [key, key_periods] : periods) {
    std::sort(key_periods.starts_us.begin(), key_periods.starts_us.end());
    std::sort(key_periods.ends_us.begin(), key_periods.ends_us.end());
  }
  const int64_t skew_us = options.max_clock_skew.count();
  for (const Transaction& call : history.transactions) {
    const auto has_other_holder = [&](const Access& access) {
      return periods[access.key].CountOverlaps(call.start_us - skew_us, call.end_us + skew_us) > 1;
    };
    if (NeedsLockHolder(call, options) &&
        std::none_of(call.accesses.begin(), call.accesses.end(), has_other_holder)) {
      report.AddViolation(
          Anomaly::kFalseConflict,
          "no other call could hold a lock on these keys\n  " + FormatTransaction(call));
    }
  }
}

void CheckOutages(const History& history, const CheckOptions& options, CheckReport& report) {
  if (!options.max_outage) return;
  const int64_t skew_us = options.max_clock_skew.count();
  for (const Transaction& call : history.transactions) {
    if (call.outcome != Outcome::kUnavailable && call.outcome != Outcome::kUnknown) continue;
    if (!call.can_fail_over) continue;
    const FaultPeriod* last_fault = nullptr;
    for (const FaultPeriod& fault : history.faults) {
      if (fault.start_us <= call.end_us + skew_us &&
          (last_fault == nullptr || fault.end_us > last_fault->end_us)) {
        last_fault = &fault;
      }
    }
    const int64_t delay_us = last_fault != nullptr ? call.start_us - last_fault->end_us : 0;
    if (last_fault != nullptr && delay_us <= options.max_outage->count() + skew_us) continue;
    report.AddViolation(
        Anomaly::kOutage,
        fmt::format("a call failed {}\n  {}",
                    last_fault == nullptr
                        ? "before any fault"
                        : fmt::format("although it started {} ms after the fault \"{}\"",
                                      delay_us / 1000, absl::CHexEscape(last_fault->description)),
                    FormatTransaction(call)));
  }
}

}  // namespace pairkv::checker
