#include "tests/unit/bench/model_backend.h"

#include <algorithm>

#include "protocol/keys.h"

namespace pairkv::bench {
namespace {

class ModelBackend final : public Backend {
 public:
  ModelBackend(Runtime& runtime, ModelStore& store) : runtime_(runtime), store_(store) {}

  void WaitUntilReady(StatusCallback done) override { Reply(std::move(done), absl::OkStatus()); }
  void Execute(std::vector<Operation> operations, ResultCallback done) override {
    Reply(std::move(done), store_.Execute(operations));
  }
  size_t GetPartitionCount() const override { return 8; }
  size_t GetPartition(std::string_view key) const override {
    return ComputeBucket(key, GetPartitionCount());
  }
  Placement GetPlacement(size_t partition) const override {
    return {.partition = static_cast<uint32_t>(partition),
            .primary = static_cast<NodeId>(partition),
            .backup = static_cast<NodeId>(partition + 1),
            .is_serving = store_.defect() != Defect::kUnavailableTrades};
  }
  size_t GetServerCount() const override { return 1; }
  bool HasOrderedVersions() const override { return true; }
  void CompareCopies(size_t partition, StatusCallback done) override {
    const bool is_equal = store_.defect() != Defect::kUnequalCopies || partition != 5;
    Reply(std::move(done), is_equal ? absl::OkStatus() : absl::DataLossError("the copies differ"));
  }

 private:
  template <typename Function, typename Value>
  void Reply(Function done, Value value) {
    runtime_.Schedule(Duration(0), [done = std::move(done), value = std::move(value)]() mutable {
      done(std::move(value));
    });
  }

  Runtime& runtime_;
  ModelStore& store_;
};

}  // namespace

Result ModelStore::Execute(const std::vector<Operation>& operations) {
  const std::lock_guard lock(mutex_);
  const bool is_trade = std::any_of(operations.begin(), operations.end(),
                                    [](const Operation& item) { return IsCheck(item.code); });
  if (is_trade && defect_ == Defect::kUnavailableTrades) return {Outcome::kUnavailable};
  for (size_t index = 0; index < operations.size() && defect_ != Defect::kIgnoredCheck; ++index) {
    const Operation& operation = operations[index];
    if (operation.code == OpCode::kCheckVersion &&
        entries_[operation.key].version != static_cast<uint64_t>(operation.number)) {
      return {Outcome::kCheckFailed, {}, index, Read(operation.key, false)};
    }
  }
  if (is_trade) ++trade_count_;
  if (is_trade && defect_ == Defect::kUnknownOutcomes && trade_count_ % 2 == 0) {
    return {Outcome::kUnknown};
  }
  ++last_version_;
  Result result{Outcome::kCommitted};
  for (const Operation& operation : operations) {
    if (!IsWrite(operation.code)) {
      result.results.push_back(Read(operation.key, defect_ == Defect::kStaleRead));
      continue;
    }
    const Entry previous = previous_entries_[operation.key] = entries_[operation.key];
    result.results.push_back(Write(operation));
    const bool is_skipped =
        defect_ == Defect::kLostTrade ||
        (defect_ == Defect::kPartialTrade && trade_count_ == 1 && &operation == &operations.back());
    if (is_trade && is_skipped) entries_[operation.key] = previous;
  }
  return is_trade && defect_ == Defect::kUnknownOutcomes ? Result{Outcome::kUnknown} : result;
}

OperationResult ModelStore::Read(const std::string& key, bool is_stale) {
  const Entry& entry =
      is_stale && previous_entries_[key].version != 0 ? previous_entries_[key] : entries_[key];
  OperationResult result{.found = entry.version != 0, .version = entry.version};
  for (const auto& [field, value] : entry.fields) {
    if (field.empty()) {
      result.value = value;
    } else {
      result.items.insert(result.items.end(), {field, value});
    }
  }
  if (defect_ == Defect::kCorruptValue && !result.value.empty()) result.value.back() ^= 1;
  return result;
}

OperationResult ModelStore::Write(const Operation& operation) {
  Entry& entry = entries_[operation.key];
  entry.version = last_version_;
  OperationResult result{.version = last_version_};
  if (operation.code == OpCode::kDelete) {
    entry.fields.clear();
  } else if (operation.code == OpCode::kHashDelete) {
    entry.fields.erase(operation.field);
  } else if (operation.code == OpCode::kSet || operation.code == OpCode::kHashSet) {
    entry.fields[operation.field] = operation.value;
  } else if (operation.code != OpCode::kExpire) {
    result.number = std::stoll(entry.fields.at(operation.field)) + operation.number;
    entry.fields[operation.field] = std::to_string(result.number);
  }
  return result;
}

std::unique_ptr<Backend> CreateModelBackend(Runtime& runtime, ModelStore& store) {
  return std::make_unique<ModelBackend>(runtime, store);
}

}  // namespace pairkv::bench
