#include "chaos/update_call.h"

#include <fmt/core.h>

namespace pairkv {

UpdateCall::UpdateCall(PlannedUpdate plan) : plan_(std::move(plan)), update_(plan_.keys) {
  for (const uint64_t version : plan_.cached_versions) {
    update_.RecordRead(read_count_++, {.version = version});
  }
}

PlannedCall UpdateCall::BuildNextCall() {
  if (reread_index_ || is_reading()) {
    CallRequest read = update_.BuildRead(reread_index_.value_or(read_count_));
    return {std::move(read.operations), std::move(read.options)};
  }
  ++attempt_count_;
  CallRequest commit = update_.BuildCommit(BuildChanges());
  PlannedCall call{std::move(commit.operations), std::move(commit.options)};
  for (const OperationResult& value : update_.values()) {
    call.assumed_values.push_back(ComputeResultDigest(value));
  }
  return call;
}

bool UpdateCall::HandleResult(Result result) {
  if (!reread_index_ && !is_reading()) {
    const std::optional<size_t> changed_index = update_.RecordCommit(result);
    if (changed_index && update_.NeedsRead(*changed_index)) reread_index_ = changed_index;
    return changed_index.has_value();
  }
  if (!result.is_committed()) return false;
  update_.RecordRead(reread_index_ ? *reread_index_ : read_count_++,
                     std::move(result.results.front()));
  reread_index_.reset();
  return true;
}

// The write of a key changes only with its version, so that a retry can reuse the other votes.
std::vector<Operation> UpdateCall::BuildChanges() const {
  Transaction changes;
  for (size_t index = 0; index < plan_.written_key_count; ++index) {
    if (plan_.deletes_first_key && index == 0) {
      changes.Delete(plan_.keys[index]);
    } else {
      changes.Set(plan_.keys[index],
                  fmt::format("{}:{}", plan_.id, update_.values()[index].version));
    }
  }
  for (const Operation& operation : plan_.constant_operations) changes.AddOperation(operation);
  if (!plan_.list_key.empty()) {
    changes.Append(plan_.list_key,
                   fmt::format("{}:{}{}", plan_.id, attempt_count_, checker::kListSeparator));
  }
  return changes.TakeOperations();
}

}  // namespace pairkv
