#include "client/optimistic_update.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "client/operation_codec.h"
#include "common/planted_bug.h"
#include "protocol/provisional_version.h"

namespace pairkv {

OptimisticUpdate::OptimisticUpdate(std::vector<std::string> keys)
    : keys_(std::move(keys)), values_(keys_.size()), checked_versions_(keys_.size()) {}

CallRequest OptimisticUpdate::BuildRead(size_t index) const {
  CallRequest read{.options = {.is_checked_later = true}};
  read.operations.push_back({.flags = kAcceptProvisional, .key = keys_[index]});
  return read;
}

// If the attempt commits, the index of a provisional version was the key's version.
void OptimisticUpdate::RecordRead(size_t index, OperationResult value) {
  checked_versions_[index] = value.version;
  if (const auto version = ProvisionalVersion::Decode(value.version))
    value.version = version->index;
  values_[index] = std::move(value);
}

CallRequest OptimisticUpdate::BuildCommit(std::vector<Operation> changes) const {
  CallRequest commit;
  // The failure of a version check among `changes` is final, so it must not be provisional.
  commit.options.retries_failed_check =
      IsPlanted(PlantedBug::kProvisionalFinalResult) ||
      std::none_of(changes.begin(), changes.end(),
                   [](const Operation& change) { return change.code == OpCode::kCheckVersion; });
  commit.operations.reserve(keys_.size() + changes.size());
  for (size_t index = 0; index < keys_.size(); ++index) {
    commit.operations.push_back({.code = OpCode::kCheckVersion,
                                 .key = keys_[index],
                                 .number = static_cast<int64_t>(checked_versions_[index])});
  }
  std::move(changes.begin(), changes.end(), std::back_inserter(commit.operations));
  return commit;
}

std::optional<size_t> OptimisticUpdate::RecordCommit(Result& result) {
  if (result.outcome == Outcome::kCheckFailed && result.failed_index < keys_.size()) {
    RecordRead(result.failed_index, std::move(result.current));
    return result.failed_index;
  }
  if (result.is_committed()) {
    result.results.erase(result.results.begin(), result.results.begin() + std::ssize(keys_));
  }
  result.failed_index -= std::min(result.failed_index, keys_.size());
  return std::nullopt;
}

Result RunOptimisticUpdate(OptimisticUpdate& state, const Client::UpdateFunction& update,
                           absl::FunctionRef<std::optional<Result>(CallRequest)> execute) {
  while (true) {
    Transaction changes;
    update(state.values(), changes);
    // A token would make the first failed version check final.
    if (!changes.token().empty()) return MakeInvalidResult(ErrorCode::kInvalidOperation);
    std::optional<Result> result = execute(state.BuildCommit(changes.TakeOperations()));
    if (!result) return {.outcome = Outcome::kConflict};
    const std::optional<size_t> changed_index = state.RecordCommit(*result);
    if (!changed_index) return *std::move(result);
    if (!state.NeedsRead(*changed_index)) continue;
    result = execute(state.BuildRead(*changed_index));
    if (!result) return {.outcome = Outcome::kConflict};
    if (!result->is_committed()) return *std::move(result);
    state.RecordRead(*changed_index, std::move(result->results.front()));
  }
}

}  // namespace pairkv
