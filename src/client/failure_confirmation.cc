#include "client/failure_confirmation.h"

#include <utility>
#include <vector>

#include "client/operation_codec.h"
#include "protocol/operation_traits.h"

namespace pairkv {

FailureConfirmation::FailureConfirmation(std::span<const Operation> operations,
                                         std::span<const BucketId> buckets, Result failure)
    : failure_(std::move(failure)) {
  const Operation& failed = operations.back();
  std::vector<OperationView> part;
  for (size_t index = 0; index + 1 < operations.size(); ++index) {
    if (buckets[index] != buckets.back()) continue;
    part.push_back(ToView(operations[index]));
    is_key_written_ |= IsWrite(part.back().code) && part.back().key == failed.key;
  }
  failed_index_ = part.size();
  part.push_back(ToView(failed));
  part.push_back({.code = OpCode::kCheckVersion, .key = failed.key, .number = kImpossibleVersion});
  body_ = EncodeToString(part);
}

bool FailureConfirmation::IsConfirmedBy(const Reply& reply) const {
  if (!IsDefiniteFailure(reply.code) || reply.failed_index != failed_index_) return false;
  const std::optional<Result> repeated = ConvertFailure(reply, failed_index_);
  return repeated && repeated->outcome == failure_.outcome && repeated->error == failure_.error &&
         (is_key_written_ ? repeated->current.value == failure_.current.value
                          : repeated->current.version == failure_.current.version);
}

}  // namespace pairkv
