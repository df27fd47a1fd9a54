#include "checker/history.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <iterator>
#include <utility>

#include "absl/strings/escaping.h"

namespace pairkv::checker {
namespace {

constexpr std::array kOpCodeNames = {
    "get",       "type",      "length",        "ttl",         "hget",         "hexists",
    "hgetall",   "hlen",      "check_version", "check_equal", "check_exists", "check_absent",
    "check_min", "check_max", "set",           "delete",      "increment",    "append",
    "expire",    "persist",   "hset",          "hdelete",     "hincrement",   "store_results"};
constexpr std::array kOutcomeNames = {"committed",   "conflict", "check_failed",
                                      "unavailable", "unknown",  "invalid"};

bool HasValueArgument(OpCode code) {
  return code == OpCode::kSet || code == OpCode::kAppend || code == OpCode::kHashSet ||
         code == OpCode::kCheckEqual;
}

std::vector<uint64_t> HashElements(std::string_view list) {
  std::vector<uint64_t> elements;
  while (!list.empty()) {
    const size_t length = std::min(list.find(kListSeparator), list.size() - 1) + 1;
    elements.push_back(ComputeDigest(list.substr(0, length)).hash);
    list.remove_prefix(length);
  }
  return elements;
}

Observation DescribeResult(const Access& access, const OperationResult& result, bool has_value) {
  Observation observation{
      .found = result.found, .version = result.version, .number = result.number};
  if (!has_value || !result.found) return observation;
  if (access.key.starts_with(kListKeyPrefix)) {
    observation.elements = HashElements(result.value);
  } else {
    observation.value = ComputeDigest(result.value);
  }
  return observation;
}

std::string FormatHash(uint64_t hash) { return fmt::format("#{:06x}", hash >> 40U); }

std::string FormatValue(const ValueDigest& value) {
  return value.integer ? std::to_string(*value.integer) : FormatHash(value.hash);
}

std::string FormatAccess(const Access& access) {
  std::string text = fmt::format("{}({}", kOpCodeNames.at(static_cast<size_t>(access.code)),
                                 absl::CHexEscape(access.key));
  if (!access.field.empty()) text += "." + absl::CHexEscape(access.field);
  if (access.value) text += ", " + FormatValue(*access.value);
  if (access.number != 0) text += fmt::format(", {}", access.number);
  text += ")";
  if (!access.result) return text;
  const Observation& result = *access.result;
  if (result.value) text += "=" + FormatValue(*result.value);
  if (result.number != 0) text += fmt::format("={}", result.number);
  if (!result.elements.empty()) {
    text += fmt::format("=[{} elements, last {}]", result.elements.size(),
                        FormatHash(result.elements.back()));
  }
  if (!result.found && (access.code == OpCode::kGet || access.code == OpCode::kHashGet)) {
    text += "=absent";
  }
  if (result.version != 0) text += fmt::format("@v{}", result.version);
  return text;
}

}  // namespace

ValueDigest ComputeDigest(std::string_view value) {
  ValueDigest digest{.hash = XXH3_64bits(value.data(), value.size())};
  int64_t integer = 0;
  const char* end = value.data() + value.size();
  const std::from_chars_result parsed = std::from_chars(value.data(), end, integer);
  if (parsed.ec == std::errc() && parsed.ptr == end) digest.integer = integer;
  return digest;
}

void History::Merge(History other) {
  std::move(other.transactions.begin(), other.transactions.end(), std::back_inserter(transactions));
  std::move(other.faults.begin(), other.faults.end(), std::back_inserter(faults));
}

Transaction DescribeCall(const std::vector<Operation>& operations, uint32_t clock_id,
                         int64_t start_us) {
  return DescribeCall(operations, clock_id, start_us, [](std::string_view) { return true; });
}

Transaction DescribeCall(const std::vector<Operation>& operations, uint32_t clock_id,
                         int64_t start_us, KeyFilter is_recorded) {
  Transaction transaction{.clock_id = clock_id, .start_us = start_us, .end_us = start_us};
  for (uint32_t index = 0; index < operations.size(); ++index) {
    const Operation& operation = operations[index];
    if (!is_recorded(operation.key)) {
      transaction.is_partial = true;
      continue;
    }
    Access& access = transaction.accesses.emplace_back(Access{.operation_index = index,
                                                              .code = operation.code,
                                                              .flags = operation.flags,
                                                              .key = operation.key,
                                                              .field = operation.field,
                                                              .number = operation.number});
    if (HasValueArgument(operation.code)) access.value = ComputeDigest(operation.value);
    const auto version = ProvisionalVersion::Decode(static_cast<uint64_t>(operation.number));
    if (operation.code == OpCode::kCheckVersion && version) {
      // If the call applies, the key must have had this version.
      access.provisional_number =
          std::exchange(access.number, static_cast<int64_t>(version->index));
    }
  }
  return transaction;
}

void RecordResult(const Result& result, int64_t end_us, Transaction& transaction) {
  transaction.end_us = end_us;
  transaction.outcome = result.outcome;
  for (Access& access : transaction.accesses) {
    if (result.outcome == Outcome::kCommitted) {
      const bool has_value = access.code == OpCode::kGet || access.code == OpCode::kHashGet ||
                             (access.flags & kReturnPrevious) != 0;
      access.result = DescribeResult(access, result.results.at(access.operation_index), has_value);
    } else if (result.outcome == Outcome::kCheckFailed &&
               result.failed_index == access.operation_index) {
      // A provisional version may fail although its index matches.
      access.number = access.provisional_number.value_or(access.number);
      access.result = DescribeResult(access, result.current, /*has_value=*/true);
    }
  }
}

std::string FormatTransaction(const Transaction& transaction) {
  std::string text =
      fmt::format("[{}..{} us, clock {}] {}", transaction.start_us, transaction.end_us,
                  transaction.clock_id, kOutcomeNames.at(static_cast<size_t>(transaction.outcome)));
  if (transaction.may_be_stale) text += " unconfirmed";
  if (!transaction.token.empty()) text += " token=" + absl::CHexEscape(transaction.token);
  for (const Access& access : transaction.accesses) text += " " + FormatAccess(access);
  return text;
}

}  // namespace pairkv::checker
