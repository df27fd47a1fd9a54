#include "tests/simulation/cluster/ledger_load.h"

#include <algorithm>
#include <numeric>

#include "chaos/script_executor.h"
#include "cluster/status_macros.h"
#include "pairkv/transaction.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

constexpr size_t kLedgerCount = 48;
constexpr size_t kIdBytes = 6;
constexpr int64_t kExpiryMs = int64_t{1} << 50U;

std::string FormatId(size_t id) { return fmt::format("{:0{}}", id, kIdBytes); }
std::string FormatKey(size_t ledger, std::string_view suffix) {
  return fmt::format("{{ledger{}}}{}", ledger, suffix);
}

// What the call with `id` leaves in the key "last" of its ledgers.
StoredValue GetLastValue(size_t id) {
  if (id % 3 == 0) return {};
  const uint64_t expiry_ms = id % 2 == 0 ? kExpiryMs + id : 0;
  if (id % 3 == 1) return {ValueType::kString, FormatId(id), expiry_ms};
  return {ValueType::kHash, EncodeToString(std::string_view("id"), FormatId(id)), expiry_ms};
}

void AddLedgerWrites(size_t ledger, size_t id, Transaction& transaction) {
  const std::string last_key = FormatKey(ledger, "last");
  const StoredValue last = GetLastValue(id);
  transaction.Set(FormatKey(ledger, FormatId(id)), "").Delete(last_key);
  if (last.type == ValueType::kString) transaction.Set(last_key, FormatId(id));
  if (last.type == ValueType::kHash) transaction.HashSet(last_key, "id", FormatId(id));
  if (last.expiry_ms == 0) return;
  transaction.AddOperation({.code = OpCode::kExpire,
                            .flags = kAbsoluteTime,
                            .key = last_key,
                            .number = static_cast<int64_t>(last.expiry_ms)});
}

StoredValue FindValue(const StoredValues& values, const std::string& key) {
  const auto iterator = values.find(key);
  return iterator == values.end() ? StoredValue() : iterator->second;
}

template <typename... Arguments>
absl::Status MakeViolation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::InternalError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace

absl::StatusOr<StoredValues> ReadStoredValues(BackupStorage& storage, BackupNumber number) {
  PAIRKV_TRY_VALUE(reader, BackupReader::Open(storage, number));
  StoredValues values;
  size_t user_key_count = 0;
  for (BucketId bucket = 0; bucket < reader.manifest().bucket_count; ++bucket) {
    PAIRKV_TRY_VALUE(content, reader.ReadBucket(bucket));
    for (const EncodedRecord& record : content.records) {
      // Each bucket has its own token time, so only a token's remaining TTL is comparable.
      const uint64_t base_ms = IsTokenKey(record.key) ? content.token_time_ms : 0;
      values[std::string(record.key)] = {record.type, std::string(record.value),
                                         record.expiry_ms - base_ms};
      user_key_count += IsTokenKey(record.key) ? 0 : 1;
    }
  }
  if (user_key_count == reader.manifest().user_key_count) return values;
  return MakeViolation("the manifest counts {} keys instead of {}",
                       reader.manifest().user_key_count, user_key_count);
}

LedgerLoad::LedgerLoad(SimCluster& cluster, size_t session_count, Duration max_think_time,
                       double script_probability)
    : cluster_(cluster),
      random_(cluster.simulation().random()),
      max_think_time_(max_think_time),
      script_probability_(script_probability) {
  for (size_t index = 0; index < session_count; ++index) StartCall();
}

void LedgerLoad::StartCall() {
  if (!is_running_) return;
  const size_t id = calls_.size();
  Call& call = calls_.emplace_back(Call{cluster_.simulation().now()});
  std::vector<size_t> ledgers(kLedgerCount);
  std::iota(ledgers.begin(), ledgers.end(), 0);
  random_.Shuffle(ledgers);
  ledgers.resize(random_.DrawElement<size_t>({1, 1, 2, 2, 3}));
  Transaction transaction;
  for (const size_t ledger : ledgers) {
    if (random_.DrawBool(0.25)) {
      transaction.AddOperation({.code = OpCode::kGetLength, .key = FormatKey(ledger, "")});
    } else {
      transaction.Append(FormatKey(ledger, ""), FormatId(id));
      call.written_ledgers.push_back(ledger);
    }
  }
  for (const size_t ledger : call.written_ledgers) AddLedgerWrites(ledger, id, transaction);
  if (!call.written_ledgers.empty() && random_.DrawBool(0.1)) call.token = "ledger" + FormatId(id);
  TransactionExecutor executor =
      cluster_.MakeExecutor(random_.DrawIndex(cluster_.clients().size()));
  if (script_probability_ > 0 && random_.DrawBool(script_probability_))
    executor = MakeScriptExecutor(std::move(executor));
  executor(transaction.TakeOperations(),
           {.token = call.token, .validates_reads = random_.DrawBool(0.1)},
           [this, &call, ledgers](const Result& result) {
             call.end_time = cluster_.simulation().now();
             call.outcome = result.outcome;
             for (size_t index = 0; result.is_committed() && index < ledgers.size(); ++index) {
               call.seen_lengths[ledgers[index]] = result.results[index].number;
             }
             cluster_.driver().Schedule(random_.DrawDuration(Duration(10), max_think_time_),
                                        [this] { StartCall(); });
           });
}

absl::Status LedgerLoad::CheckCut(const StoredValues& values, Time start_time) const {
  std::map<size_t, size_t> ledger_counts;
  std::vector<size_t> lengths;
  for (size_t index = 0; index < kLedgerCount; ++index) {
    PAIRKV_TRY_VALUE(length, CheckLedger(values, index, ledger_counts));
    lengths.push_back(length);
  }
  const Time min_cut_time =
      ledger_counts.empty()
          ? start_time
          : std::max(start_time, calls_[ledger_counts.rbegin()->first].start_time);
  for (size_t id = 0; id < calls_.size(); ++id) {
    PAIRKV_TRY(CheckCall(values, id, ledger_counts[id], lengths, min_cut_time));
  }
  return absl::OkStatus();
}

absl::Status LedgerLoad::CheckSerialStep(
    std::span<const Mutation> mutations,
    absl::FunctionRef<size_t(const std::string&)> get_length) const {
  std::vector<size_t> ids;  // Of the keys that a call creates beside each of its ledgers.
  for (const Mutation& mutation : mutations) {
    const std::string_view suffix = mutation.key.substr(mutation.key.find('}') + 1);
    if (mutation.key.starts_with("{ledger") && suffix.size() == kIdBytes) {
      ids.push_back(std::stoul(std::string(suffix)));
    }
  }
  if (ids.empty()) return absl::OkStatus();
  const Call& call = calls_.at(ids[0]);
  if (call.outcome != Outcome::kCommitted && call.outcome != Outcome::kUnknown) {
    return MakeViolation("a call that failed is included\ncall {}", ids[0]);
  }
  if (ids != std::vector(call.written_ledgers.size(), ids[0])) {
    return MakeViolation("a call is not whole\ncall {}", ids[0]);
  }
  for (const auto& [ledger, length] : call.seen_lengths) {
    if (get_length(FormatKey(ledger, "")) == length) continue;
    return MakeViolation("the order is not serial\ncall {} saw length {} of ledger {}, not {}",
                         ids[0], length, ledger, get_length(FormatKey(ledger, "")));
  }
  return absl::OkStatus();
}

absl::StatusOr<size_t> LedgerLoad::CheckLedger(const StoredValues& values, size_t index,
                                               std::map<size_t, size_t>& ledger_counts) const {
  const std::string ledger = FindValue(values, FormatKey(index, "")).value;
  StoredValue expected_last;
  for (size_t offset = 0; offset < ledger.size(); offset += kIdBytes) {
    const size_t id = std::stoul(ledger.substr(offset, kIdBytes));
    const Call& call = calls_.at(id);
    if (call.outcome == Outcome::kCommitted && call.seen_lengths.at(index) != offset + kIdBytes) {
      return MakeViolation("call {} is at another offset of ledger {} than it returned", id, index);
    }
    ++ledger_counts[id];
    expected_last = GetLastValue(id);
  }
  if (FindValue(values, FormatKey(index, "last")) == expected_last) return ledger.size();
  return MakeViolation("the last value of ledger {} is not that of its last call", index);
}

// `ledger_count` ledgers have `id`. The cut was taken no earlier than `min_cut_time`.
absl::Status LedgerLoad::CheckCall(const StoredValues& values, size_t id, size_t ledger_count,
                                   const std::vector<size_t>& lengths, Time min_cut_time) const {
  const Call& call = calls_[id];
  const bool is_included = ledger_count > 0;
  if (is_included && call.outcome != Outcome::kCommitted && call.outcome != Outcome::kUnknown) {
    return MakeViolation("call {} failed, but is included", id);
  }
  if ((is_included && ledger_count != call.written_ledgers.size()) ||
      std::ranges::any_of(call.written_ledgers, [&](size_t ledger) {
        return values.contains(FormatKey(ledger, FormatId(id))) != is_included;
      })) {
    return MakeViolation("call {} is partly included", id);
  }
  // The record of a token ends with the results, which are longer than its 11-byte header.
  if (!call.token.empty() && call.outcome == Outcome::kCommitted &&
      (FindValue(values, MakeTokenKey(call.token)).value.size() > 11) != is_included) {
    return MakeViolation("the token of call {} does not match its writes", id);
  }
  if (!is_included && call.end_time >= min_cut_time) return absl::OkStatus();
  for (const auto& [ledger, length] : call.seen_lengths) {
    if (lengths[ledger] < length) {
      return MakeViolation("call {} {} and saw length {} of ledger {}, which has {}", id,
                           is_included ? "is included" : "returned before the cut", length, ledger,
                           lengths[ledger]);
    }
  }
  return absl::OkStatus();
}

}  // namespace pairkv
