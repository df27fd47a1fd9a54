#include "client/optimistic_update.h"

#include <algorithm>
#include <utility>

#include "client/operation_codec.h"

namespace pairkv {

Result RunOptimisticUpdate(const std::vector<std::string>& keys,
                           std::vector<OperationResult> values,
                           const Client::UpdateFunction& update,
                           absl::FunctionRef<std::optional<Result>(Transaction)> commit) {
  while (true) {
    Transaction changes;
    update(values, changes);
    // A token would make the first failed version check final.
    if (!changes.token().empty()) return MakeInvalidResult(ErrorCode::kInvalidOperation);
    Transaction transaction;
    for (size_t index = 0; index < keys.size(); ++index) {
      transaction.CheckVersion(keys[index], values[index].version);
    }
    for (Operation& operation : changes.TakeOperations()) {
      transaction.AddOperation(std::move(operation));
    }

    std::optional<Result> result = commit(std::move(transaction));
    if (!result) return {.outcome = Outcome::kConflict};
    if (result->outcome == Outcome::kCheckFailed && result->failed_index < keys.size()) {
      values[result->failed_index] = std::move(result->current);
      continue;
    }
    if (result->is_committed()) {
      result->results.erase(result->results.begin(), result->results.begin() + std::ssize(keys));
    }
    result->failed_index -= std::min(result->failed_index, keys.size());
    return *std::move(result);
  }
}

}  // namespace pairkv
