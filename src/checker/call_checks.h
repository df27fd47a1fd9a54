// The checks that need no order of the transactions.
#ifndef PAIRKV_CHECKER_CALL_CHECKS_H_
#define PAIRKV_CHECKER_CALL_CHECKS_H_

#include "checker/analysis.h"

namespace pairkv::checker {

// Merges the calls that share a token, and reports those whose results differ.
std::vector<LogicalTransaction> MergeTokenCalls(const History& history, CheckReport& report);

void CheckSums(const History& history, CheckReport& report);
void CheckConflicts(const History& history, const CheckOptions& options, CheckReport& report);
void CheckProvisionalFailures(const History& history, const CheckOptions& options,
                              CheckReport& report);
void CheckOutages(const History& history, const CheckOptions& options, CheckReport& report);

}  // namespace pairkv::checker

#endif  // PAIRKV_CHECKER_CALL_CHECKS_H_
