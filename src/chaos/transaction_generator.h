// Chooses the transactions of the workload. journal/history-checker.md says what each shows.
#ifndef PAIRKV_CHAOS_TRANSACTION_GENERATOR_H_
#define PAIRKV_CHAOS_TRANSACTION_GENERATOR_H_

#include <map>
#include <optional>
#include <random>
#include <set>

#include "chaos/workload.h"

namespace pairkv {

struct PlannedCall {
  std::vector<Operation> operations;
  CallOptions options;
  std::optional<int64_t> expected_sum;
  // What the caller received with the versions that its first operations check.
  std::vector<std::optional<checker::ValueDigest>> assumed_values;
  bool runs_as_script = false;
};

// The keys and the function of one Client::Update.
struct PlannedUpdate {
  std::string id;                 // Unique; a part of every value that it writes.
  std::vector<std::string> keys;  // Distinct registers.
  // If not empty, these replace the first reads, which would wait during a failover.
  std::vector<uint64_t> cached_versions;
  size_t written_key_count = 0;  // The remaining keys are only checked.
  bool deletes_first_key = false;
  std::vector<Operation> constant_operations;  // The same in every attempt.
  std::string list_key;  // If not empty, each attempt appends another element.
};

inline std::optional<checker::ValueDigest> ComputeResultDigest(const OperationResult& result) {
  return result.found ? std::optional(checker::ComputeDigest(result.value)) : std::nullopt;
}

// True for the writes that the checker orders by their version.
inline bool NeedsVersion(const Operation& operation) {
  return operation.code == OpCode::kSet || operation.code == OpCode::kIncrement;
}

class TransactionGenerator {
 public:
  explicit TransactionGenerator(const WorkloadOptions& options);

  // Returns a number below `limit`, the same on every platform.
  uint64_t Draw(uint64_t limit) { return random_() % limit; }

  PlannedCall GenerateCall(int64_t generation);
  PlannedCall GenerateUnconfirmedRead(int64_t generation);
  PlannedCall GenerateBulkCall(int64_t generation);
  PlannedUpdate GenerateUpdate(int64_t generation);
  // Returns the delayed retry of a check whose provisional write has turned out to be lost.
  std::optional<PlannedCall> TakeDelayedRetry() { return std::exchange(delayed_retry_, {}); }
  // Usually turns an optimistic update that failed its version check into its retry.
  bool PrepareRetry(const Result& result, PlannedCall& call);
  // Remembers the versions in `result`, so that later version checks often pass.
  void LearnVersions(const checker::Transaction& call);
  // Covers every key that a generated call writes.
  std::vector<PlannedCall> GenerateFinalReads() const;

 private:
  enum class KeyKind { kList, kRegister, kAccount, kHash, kExpiring };

  std::string MakeKey(KeyKind kind, int64_t generation, uint64_t index) const;
  std::string DrawKey(KeyKind kind) { return MakeKey(kind, generation_, Draw(keys_per_kind_)); }
  std::string MakeUniqueValue();
  void AddRead(KeyKind kind, const std::string& key, PlannedCall& call) const;
  PlannedCall MakeAudit(int64_t generation) const;

  void SelectGeneration(int64_t generation);
  Operation MakeVersionCheck(const std::string& key);
  void PlanDelayedRetry(const checker::Access& committed);

  void AddRandomRead(PlannedCall& call);
  void AddRandomWrite(PlannedCall& call);
  void AddRegisterWrite(PlannedCall& call);
  void AddHashWrite(PlannedCall& call);
  void AddTransfer(PlannedCall& call);
  void AddOptimisticUpdate(PlannedCall& call);
  void AddCrossedUpdate(PlannedCall& call);
  void AddPrivateWrites(PlannedCall& call);
  void AddToken(PlannedCall& call);

  const std::string key_prefix_;
  const uint32_t clock_id_;
  const size_t keys_per_kind_;
  std::mt19937_64 random_;
  uint64_t value_count_ = 0;
  int64_t generation_ = 0;  // Of the call that is being generated.
  std::set<int64_t> generations_;
  std::vector<std::string> private_keys_;
  std::set<std::string> bulk_keys_;
  std::map<std::string, uint64_t> register_versions_;
  // By key and log index.
  std::map<std::pair<std::string, LogIndex>, checker::Observation> provisional_results_;
  std::optional<PlannedCall> delayed_retry_;
};

}  // namespace pairkv

#endif  // PAIRKV_CHAOS_TRANSACTION_GENERATOR_H_
