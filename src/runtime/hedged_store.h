// Repeats a late request of one ConfigStore on a second one with the same data.
#ifndef PAIRKV_RUNTIME_HEDGED_STORE_H_
#define PAIRKV_RUNTIME_HEDGED_STORE_H_

#include <memory>

#include "runtime/config_store.h"
#include "runtime/runtime.h"

namespace pairkv {

// A request that `primary` has not answered within `min_delay`, or three times its last latency,
// also goes to `hedge`, again after each error of that. The first answer is the result, as is an
// error of `primary`. A failed guard is an error if another attempt may have been applied, so the
// caller must tolerate that a swap is applied again wherever its guard holds.
std::unique_ptr<ConfigStore> CreateHedgedStore(Runtime& runtime,
                                               std::unique_ptr<ConfigStore> primary,
                                               std::unique_ptr<ConfigStore> hedge,
                                               Duration min_delay);

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_HEDGED_STORE_H_
