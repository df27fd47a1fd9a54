// Gives each of several tokens of one request the results of its own operations.
#ifndef PAIRKV_TRANSACTION_TOKEN_RESULTS_H_
#define PAIRKV_TRANSACTION_TOKEN_RESULTS_H_

#include <optional>
#include <vector>

#include "store/evaluator.h"

namespace pairkv {

// `operations` have passed ValidateRequest, and are not empty.
inline bool HasRangeTokens(OperationSpan operations) {
  return operations[0].code == OpCode::kStoreResultRange;
}

// Returns the writes that complete the record of each OpCode::kStoreResultRange, sorted by bucket,
// or nullopt if they exceed kMaxDeferredResultBytes. `results` are those of all `operations`.
std::optional<std::vector<DeferredWrite>> BuildResultWrites(OperationSpan operations,
                                                            std::string_view results,
                                                            size_t bucket_count);

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_TOKEN_RESULTS_H_
