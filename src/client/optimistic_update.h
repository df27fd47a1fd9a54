// The read-then-commit loop behind Client::Update.
#ifndef PAIRKV_CLIENT_OPTIMISTIC_UPDATE_H_
#define PAIRKV_CLIENT_OPTIMISTIC_UPDATE_H_

#include <optional>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "pairkv/client.h"

namespace pairkv {

// `values` holds the first read of `keys`. `commit` returns nullopt once the time is up.
Result RunOptimisticUpdate(const std::vector<std::string>& keys,
                           std::vector<OperationResult> values,
                           const Client::UpdateFunction& update,
                           absl::FunctionRef<std::optional<Result>(Transaction)> commit);

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_OPTIMISTIC_UPDATE_H_
