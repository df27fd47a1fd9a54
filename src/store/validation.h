// The rules for operations that do not depend on stored data.
#ifndef PAIRKV_STORE_VALIDATION_H_
#define PAIRKV_STORE_VALIDATION_H_

#include "store/evaluator.h"

namespace pairkv {

// Checks the codes, keys, sizes and number of the operations of a request, or of a part of it.
Verdict ValidateOperations(OperationSpan operations);

// As ValidateOperations, for a whole request. The keys of tokens may only be used in these ways:
// - a kGet alone;
// - a kSet alone, which stores a failure unless the token has a record;
// - before all other operations, a kCheckAbsent and a kStoreResults of one token;
// - before all other operations, a kStoreResultRange of each of several tokens, whose ranges ascend
//   and do not overlap.
// So only the transaction itself supplies the results of a commit, and every record expires.
Verdict ValidateRequest(OperationSpan operations);

}  // namespace pairkv

#endif  // PAIRKV_STORE_VALIDATION_H_
