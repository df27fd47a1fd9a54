// The timing of code that measures no round trip: tools, handshakes and the control plane. See
// journal/timing-constants.md.
#ifndef PAIRKV_POLICY_SHARED_TIMEOUTS_H_
#define PAIRKV_POLICY_SHARED_TIMEOUTS_H_

#include "common/types.h"

namespace pairkv {

// From a failed connection, request or check to its first retry.
inline constexpr Duration kRetryDelay = std::chrono::milliseconds(20);
// A remote process that leaves a message unanswered for this long counts as failed.
inline constexpr Duration kResponseTimeout = std::chrono::seconds(3);
// The longest wait of a MapRequest for a change.
inline constexpr Duration kLongPollTimeout = std::chrono::seconds(1);
// A server frees what it holds for a caller that has sent no request for this long.
inline constexpr Duration kIdleCallerTimeout = std::chrono::seconds(15);
// The shortest time between two log lines about the same persistent error.
inline constexpr Duration kWarningInterval = std::chrono::seconds(10);

}  // namespace pairkv

#endif  // PAIRKV_POLICY_SHARED_TIMEOUTS_H_
