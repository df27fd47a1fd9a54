#include "chaos/transaction_generator.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace pairkv {
namespace {

constexpr std::array<std::string_view, 5> kKindPrefixes = {
    checker::kListKeyPrefix, "register:", "account:", "hash:", "expiring:"};
constexpr std::array<const char*, 2> kHashFields = {"a", "b"};
constexpr int64_t kCreditLimit = 100;  // Accounts start at 0, so they need no loading.
constexpr size_t kKeysPerFinalRead = 16;
constexpr uint64_t kBulkKeyCount = 20'000;
constexpr uint64_t kMaxKeysPerBulkCall = 256;
constexpr uint64_t kMaxBulkPaddingBytes = 400;

}  // namespace

TransactionGenerator::TransactionGenerator(const WorkloadOptions& options)
    : key_prefix_(options.key_prefix),
      clock_id_(options.clock_id),
      keys_per_kind_(options.keys_per_kind),
      random_(options.seed ^ (uint64_t{options.clock_id} << 32U)) {}

// Key 0 of every kind has one hash tag, which yields multi-key transactions in one bucket.
std::string TransactionGenerator::MakeKey(KeyKind kind, int64_t generation, uint64_t index) const {
  const std::string_view prefix = kKindPrefixes.at(static_cast<size_t>(kind));
  return index == 0 ? fmt::format("{}{{{}:{}}}", prefix, key_prefix_, generation)
                    : fmt::format("{}{}:{}:{}", prefix, key_prefix_, generation, index);
}

std::string TransactionGenerator::MakeUniqueValue() {
  return fmt::format("{}.{}", clock_id_, ++value_count_);
}

void TransactionGenerator::AddRead(KeyKind kind, const std::string& key, PlannedCall& call) const {
  if (kind != KeyKind::kHash) return call.operations.push_back({.key = key});
  for (const char* field : kHashFields) {
    call.operations.push_back({.code = OpCode::kHashGet, .key = key, .field = field});
  }
}

PlannedCall TransactionGenerator::MakeAudit(int64_t generation) const {
  PlannedCall call{.expected_sum = 0};
  for (size_t index = 0; index < keys_per_kind_; ++index) {
    AddRead(KeyKind::kAccount, MakeKey(KeyKind::kAccount, generation, index), call);
  }
  return call;
}

void TransactionGenerator::SelectGeneration(int64_t generation) {
  generations_.insert(generation);
  generation_ = generation;
}

Operation TransactionGenerator::MakeVersionCheck(const std::string& key) {
  return {.code = OpCode::kCheckVersion,
          .key = key,
          .number = static_cast<int64_t>(register_versions_[key])};
}

void TransactionGenerator::AddRandomRead(PlannedCall& call) {
  const auto kind = static_cast<KeyKind>(Draw(kKindPrefixes.size()));
  AddRead(kind, DrawKey(kind), call);
}

void TransactionGenerator::AddRandomWrite(PlannedCall& call) {
  const uint64_t choice = Draw(10);
  if (choice < 4) {
    call.operations.push_back({.code = OpCode::kAppend,
                               .key = DrawKey(KeyKind::kList),
                               .value = MakeUniqueValue() + checker::kListSeparator});
  } else if (choice < 6) {
    AddRegisterWrite(call);
  } else if (choice < 8) {
    AddTransfer(call);
  } else if (choice < 9) {
    AddHashWrite(call);
  } else {
    call.operations.push_back({.code = OpCode::kSet,
                               .key = DrawKey(KeyKind::kExpiring),
                               .value = MakeUniqueValue(),
                               .number = 1 + static_cast<int64_t>(Draw(uint64_t{1} << Draw(10)))});
  }
}

void TransactionGenerator::AddRegisterWrite(PlannedCall& call) {
  const std::string key = DrawKey(KeyKind::kRegister);
  const bool is_delete = Draw(4) == 0;
  // A delete has no version, so only its read tells the checker which value it removed.
  if (Draw(2) == 0) {
    call.operations.push_back(MakeVersionCheck(key));
  } else if (is_delete) {
    call.operations.push_back({.key = key});
  }
  call.operations.push_back(
      is_delete ? Operation{.code = OpCode::kDelete, .key = key}
                : Operation{.code = OpCode::kSet, .key = key, .value = MakeUniqueValue()});
}

// A field has no version of its own, so each write reads the value that it replaces.
void TransactionGenerator::AddHashWrite(PlannedCall& call) {
  const std::string key = DrawKey(KeyKind::kHash);
  const char* field = kHashFields.at(Draw(kHashFields.size()));
  call.operations.push_back({.code = OpCode::kHashGet, .key = key, .field = field});
  const bool is_delete = field == kHashFields.back() && Draw(4) == 0;
  call.operations.push_back({.code = is_delete ? OpCode::kHashDelete : OpCode::kHashSet,
                             .key = key,
                             .field = field,
                             .value = is_delete ? "" : MakeUniqueValue()});
}

void TransactionGenerator::AddTransfer(PlannedCall& call) {
  const std::string payer = DrawKey(KeyKind::kAccount);
  const int64_t amount = 1 + static_cast<int64_t>(Draw(kCreditLimit / 2));
  call.operations.push_back(
      {.code = OpCode::kCheckMin, .key = payer, .number = amount - kCreditLimit});
  call.operations.push_back({.code = OpCode::kIncrement, .key = payer, .number = -amount});
  call.operations.push_back(
      {.code = OpCode::kIncrement, .key = DrawKey(KeyKind::kAccount), .number = amount});
}

// The transfer is the same in each retry, so the home can reuse its participants' votes.
void TransactionGenerator::AddOptimisticUpdate(PlannedCall& call) {
  const std::string key = MakeKey(KeyKind::kRegister, generation_, Draw(2) % keys_per_kind_);
  call.operations.push_back(MakeVersionCheck(key));
  call.operations.push_back({.code = OpCode::kSet, .key = key, .value = MakeUniqueValue()});
  if (Draw(4) != 0) AddTransfer(call);
  call.options.retries_failed_check = true;
}

// Two such calls in opposite directions form a write skew unless their reads are validated.
void TransactionGenerator::AddCrossedUpdate(PlannedCall& call) {
  const uint64_t index = Draw(2);
  AddRead(KeyKind::kList, MakeKey(KeyKind::kList, generation_, index % keys_per_kind_), call);
  call.operations.push_back(
      {.code = OpCode::kAppend,
       .key = MakeKey(KeyKind::kList, generation_, (1 - index) % keys_per_kind_),
       .value = MakeUniqueValue() + checker::kListSeparator});
  call.options.validates_reads = true;
}

bool TransactionGenerator::PrepareRetry(const Result& result, PlannedCall& call) {
  if (!call.options.retries_failed_check || result.outcome != Outcome::kCheckFailed ||
      result.failed_index != 0 || Draw(8) == 0) {
    return false;
  }
  call.operations[0].number = static_cast<int64_t>(result.current.version);
  call.assumed_values = {ComputeResultDigest(result.current)};
  call.operations[1].value = MakeUniqueValue();
  if (Draw(8) == 0) AddTransfer(call);
  return true;
}

// No other call uses these keys, but one of them shares a bucket with contended keys.
void TransactionGenerator::AddPrivateWrites(PlannedCall& call) {
  for (uint64_t index = 0; index < 2; ++index) {
    const std::string value = MakeUniqueValue();
    private_keys_.push_back(MakeKey(KeyKind::kRegister, generation_, index) + ":private:" + value);
    call.operations.push_back({.code = OpCode::kSet, .key = private_keys_.back(), .value = value});
  }
  call.options.retry_conflicts = false;
}

// A token must have the same operations through every protocol, so the reads that RESP needs for
// versions are part of the transaction.
void TransactionGenerator::AddToken(PlannedCall& call) {
  call.options.token = key_prefix_ + ":" + MakeUniqueValue();
  for (const Operation& operation : std::exchange(call.operations, {})) {
    call.operations.push_back(operation);
    if (NeedsVersion(operation)) call.operations.push_back({.key = operation.key});
  }
}

PlannedCall TransactionGenerator::GenerateCall(int64_t generation) {
  SelectGeneration(generation);
  PlannedCall call;
  const uint64_t choice = Draw(100);
  if (choice < 45) {
    if (Draw(8) == 0) generation_ = *generations_.lower_bound(generation - 1);
    if (choice < 5) return MakeAudit(generation_);
    for (uint64_t count = choice < 25 ? 1 : 2 + Draw(3); count > 0; --count) AddRandomRead(call);
  } else if (choice < 50) {
    AddPrivateWrites(call);
  } else if (choice < 58) {
    AddOptimisticUpdate(call);
  } else if (choice < 63) {
    AddCrossedUpdate(call);
  } else {
    call.options.validates_reads = choice >= 95;
    for (uint64_t count = 1 + Draw(3); count > 0; --count) {
      if (call.options.validates_reads || Draw(4) == 0) AddRandomRead(call);
      AddRandomWrite(call);
    }
    call.options.retry_conflicts = Draw(4) != 0;
    if (Draw(6) == 0) AddToken(call);
  }
  return call;
}

// Most updates include one of two hot registers, so that they wait for each other's reservations.
PlannedUpdate TransactionGenerator::GenerateUpdate(int64_t generation) {
  SelectGeneration(generation);
  PlannedUpdate update{.id = MakeUniqueValue()};
  update.keys.push_back(MakeKey(KeyKind::kRegister, generation, Draw(4) / 3 % keys_per_kind_));
  for (uint64_t count = Draw(3); count > 0; --count) {
    std::string key = DrawKey(KeyKind::kRegister);
    if (std::find(update.keys.begin(), update.keys.end(), key) != update.keys.end()) continue;
    update.keys.insert(Draw(2) == 0 ? update.keys.begin() : update.keys.end(), std::move(key));
  }
  if (Draw(2) == 0) {
    for (const std::string& key : update.keys) {
      update.cached_versions.push_back(register_versions_[key]);
    }
  }
  update.written_key_count = Draw(4) == 0 ? Draw(update.keys.size()) : update.keys.size();
  update.deletes_first_key = Draw(12) == 0;
  PlannedCall constant_part;
  if (Draw(2) == 0) AddTransfer(constant_part);
  if (Draw(12) == 0) {
    constant_part.operations.push_back(MakeVersionCheck(DrawKey(KeyKind::kRegister)));
  }
  update.constant_operations = std::move(constant_part.operations);
  if (Draw(5) == 0) update.list_key = DrawKey(KeyKind::kList);
  return update;
}

// Its value may be stale but must be committed, and the failure of its check must be current.
PlannedCall TransactionGenerator::GenerateUnconfirmedRead(int64_t generation) {
  SelectGeneration(generation);
  PlannedCall call{.options = {.is_checked_later = true}};
  if (Draw(3) == 0) {
    AddRandomRead(call);
  } else {
    call.operations.push_back(MakeVersionCheck(DrawKey(KeyKind::kRegister)));
  }
  return call;
}

// Only a large bucket is copied, compacted and hashed in slices, with writes between them.
PlannedCall TransactionGenerator::GenerateBulkCall(int64_t generation) {
  SelectGeneration(generation);
  PlannedCall call;
  const uint64_t choice = Draw(8);
  const uint64_t first_index = Draw(kBulkKeyCount);
  const uint64_t end_index = std::min(first_index + 1 + Draw(kMaxKeysPerBulkCall), kBulkKeyCount);
  for (uint64_t index = first_index; index < end_index; ++index) {
    const std::string& key =
        *bulk_keys_.insert(fmt::format("register:{{{}:bulk}}{}", key_prefix_, index)).first;
    if (choice < 2) call.operations.push_back({.key = key});
    if (choice == 1) call.operations.push_back({.code = OpCode::kDelete, .key = key});
    if (choice < 2) continue;
    std::string value = MakeUniqueValue();
    value.append(Draw(kMaxBulkPaddingBytes), '_');
    call.operations.push_back({.code = OpCode::kSet, .key = key, .value = std::move(value)});
  }
  if (Draw(4) == 0) AddRandomWrite(call);
  return call;
}

void TransactionGenerator::LearnVersions(const checker::Transaction& call) {
  for (const checker::Access& access : call.accesses) {
    if (!access.result) continue;
    if (const auto version = ProvisionalVersion::Decode(access.result->version)) {
      provisional_results_[{access.key, version->index}] = *access.result;
      continue;
    }
    const auto iterator = register_versions_.find(access.key);
    if (iterator != register_versions_.end()) iterator->second = access.result->version;
    if (access.code == OpCode::kSet) PlanDelayedRetry(access);
  }
}

// A failover can give the index of a lost write to another write of its key. The epoch in a
// provisional version matters only to a retry that arrives just then, which is rare by chance.
void TransactionGenerator::PlanDelayedRetry(const checker::Access& committed) {
  const auto entry = provisional_results_.extract({committed.key, committed.result->version});
  if (entry.empty() || entry.mapped().value == committed.value) return;
  delayed_retry_ = {
      .operations = {{.code = OpCode::kCheckVersion,
                      .key = committed.key,
                      .number = static_cast<int64_t>(entry.mapped().version)},
                     {.code = OpCode::kSet, .key = committed.key, .value = MakeUniqueValue()}},
      .options = {.retries_failed_check = true},
      .assumed_values = {entry.mapped().value}};
}

std::vector<PlannedCall> TransactionGenerator::GenerateFinalReads() const {
  std::vector<PlannedCall> calls;
  for (const int64_t generation : generations_) {
    calls.push_back(MakeAudit(generation));
    for (size_t index = 0; index < keys_per_kind_; ++index) {
      PlannedCall& call = calls.emplace_back();
      for (const KeyKind kind :
           {KeyKind::kList, KeyKind::kRegister, KeyKind::kHash, KeyKind::kExpiring}) {
        AddRead(kind, MakeKey(kind, generation, index), call);
      }
    }
  }
  for (size_t index = 0; index < private_keys_.size(); ++index) {
    if (index % kKeysPerFinalRead == 0) calls.emplace_back();
    AddRead(KeyKind::kRegister, private_keys_[index], calls.back());
  }
  for (size_t index = 0; const std::string& key : bulk_keys_) {
    if (index++ % kMaxKeysPerBulkCall == 0) calls.emplace_back();
    AddRead(KeyKind::kRegister, key, calls.back());
  }
  return calls;
}

}  // namespace pairkv
