// When a client stops waiting for the reply to a request.
#ifndef PAIRKV_PROTOCOL_REQUEST_DEADLINE_H_
#define PAIRKV_PROTOCOL_REQUEST_DEADLINE_H_

#include "common/codec.h"
#include "protocol/message_type.h"

namespace pairkv {

// Precedes a RequestKind::kExecute or kPrepare. The home takes the
// request out of a key's queue in time. No node appends it afterwards: the record of its token may
// have expired, or it could overtake the caller's next write.
struct RequestDeadline {
  static constexpr MessageType kType = MessageType::kRequestDeadline;
  uint64_t request_id = 0;
  uint64_t node_time_ms = 0;  // See Reply::node_time_ms.
  PAIRKV_FIELDS(request_id, node_time_ms)
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_REQUEST_DEADLINE_H_
