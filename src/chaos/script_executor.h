// Runs a transaction as a script with the same effect and results, so that the checker judges both
// alike. See docs/testing.md.
#ifndef PAIRKV_CHAOS_SCRIPT_EXECUTOR_H_
#define PAIRKV_CHAOS_SCRIPT_EXECUTOR_H_

#include <vector>

#include "chaos/workload.h"

namespace pairkv {

bool CanRunAsScript(const std::vector<Operation>& operations);

// The result takes only operations that pass CanRunAsScript. It reports no version for a read
// before a write of the same key, or for a failed check.
TransactionExecutor MakeScriptExecutor(TransactionExecutor executor);

}  // namespace pairkv

#endif  // PAIRKV_CHAOS_SCRIPT_EXECUTOR_H_
