// A record of what clients sent and received, and its file format. See docs/formats.md.
//
//   Transaction record = DescribeCall(operations, clock_id, now_us);  // Before Execute.
//   RecordResult(result, now_us, record);                             // In its callback.
//   history.transactions.push_back(std::move(record));
//
// A history must hold every write to the keys that it mentions, from its first call on. A call
// that never completed is recorded as DescribeCall returned it.
#ifndef PAIRKV_CHECKER_HISTORY_H_
#define PAIRKV_CHECKER_HISTORY_H_

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "common/codec.h"
#include "pairkv/operation.h"
#include "protocol/provisional_version.h"

namespace pairkv::checker {

// A key with this prefix is only written by kAppend of unique elements, each of which ends in
// kListSeparator. Its reads are recorded element by element.
inline constexpr std::string_view kListKeyPrefix = "list:";
inline constexpr char kListSeparator = ' ';

// What a history keeps of a value.
struct ValueDigest {
  uint64_t hash = 0;
  std::optional<int64_t> integer;  // If the value is a decimal integer.
  PAIRKV_FIELDS(hash, integer)
  bool operator==(const ValueDigest&) const = default;
};

ValueDigest ComputeDigest(std::string_view value);

// An OperationResult.
struct Observation {
  bool found = false;
  uint64_t version = 0;  // 0 if the key is absent or the protocol did not report it.
  int64_t number = 0;
  std::optional<ValueDigest> value;
  std::vector<uint64_t> elements;  // For a list key: the hash of each element.
  PAIRKV_FIELDS(found, version, number, value, elements)
};

// An Operation with its result.
struct Access {
  uint32_t operation_index = 0;
  OpCode code = OpCode::kGet;
  uint8_t flags = 0;
  std::string key;
  std::string field;
  int64_t number = 0;
  // For kCheckVersion: the value that the caller believes this version to have, if it is known.
  std::optional<ValueDigest> value;
  std::optional<int64_t> provisional_number;  // As sent; only kept until RecordResult.
  // Set for every access of a committed transaction, and for a failed check.
  std::optional<Observation> result;
  PAIRKV_FIELDS(operation_index, code, flags, key, field, number, value, result)
};

// Such a result has a value that may never commit, so it is not a read.
inline bool HasProvisionalResult(const Access& access) {
  return access.result && ProvisionalVersion::Decode(access.result->version);
}

// One call. Read the clock for `end_us` after the reply arrived: Runtime::GetTime() may be cached,
// so it is only exact among the calls of one event loop.
struct Transaction {
  uint32_t clock_id = 0;  // Times with equal IDs compare exactly; others within the skew bound.
  int64_t start_us = 0;
  int64_t end_us = 0;
  Outcome outcome = Outcome::kUnknown;
  bool is_partial = false;  // The key filter dropped some operations.
  // False for a call through one fixed node. It may fail for as long as that node is faulty.
  bool can_fail_over = true;
  std::string token;  // CallOptions::token. Calls with one token are one transaction.
  // If set and the transaction commits, the integers that its kGet operations read add up to this.
  std::optional<int64_t> expected_sum;
  std::vector<Access> accesses;
  PAIRKV_FIELDS(clock_id, start_us, end_us, outcome, is_partial, can_fail_over, token, expected_sum,
                accesses)

  // These two follow the other fields in a file, from format version 2 on.
  // CallOptions::is_checked_later: if the call commits, it may take effect before its start.
  bool may_be_stale = false;
  // False if a failure is the final result, whose version must then be a committed one.
  bool accepts_provisional_version = true;
};

// Returns true for a read that asked for a provisional result, and got one.
inline bool IsProvisionalRead(const Transaction& call) {
  return call.may_be_stale && call.accesses.size() == 1 && call.accesses[0].code == OpCode::kGet &&
         (call.accesses[0].flags & kAcceptProvisional) != 0 &&
         HasProvisionalResult(call.accesses[0]);
}

// A period in which calls may fail. The outage bound counts from `end_us`: the time of injection
// for a fault that the cluster must fail over from, else the time of repair.
struct FaultPeriod {
  int64_t start_us = 0;
  int64_t end_us = 0;
  std::string description;
  PAIRKV_FIELDS(start_us, end_us, description)
};

struct History {
  std::vector<Transaction> transactions;  // In any order.
  std::vector<FaultPeriod> faults;

  void Merge(History other);
};

// Returns true for the keys to record. Every recorder of one history must use the same filter.
using KeyFilter = absl::FunctionRef<bool(std::string_view key)>;

// Returns the record of a call that has no result yet. With a filter its accesses may be empty,
// and then it need not be kept.
Transaction DescribeCall(const std::vector<Operation>& operations, uint32_t clock_id,
                         int64_t start_us);
Transaction DescribeCall(const std::vector<Operation>& operations, uint32_t clock_id,
                         int64_t start_us, KeyFilter is_recorded);
void RecordResult(const Result& result, int64_t end_us, Transaction& transaction);

// One line of text, with keys escaped.
std::string FormatTransaction(const Transaction& transaction);

std::string EncodeHistory(const History& history);
absl::StatusOr<History> DecodeHistory(std::string_view bytes);
absl::Status WriteHistoryFile(const History& history, const std::string& path);
absl::StatusOr<History> ReadHistoryFile(const std::string& path);

}  // namespace pairkv::checker

#endif  // PAIRKV_CHECKER_HISTORY_H_
