// The messages that find unreachable nodes. See docs/internals.md.
#ifndef PAIRKV_PROTOCOL_LIVENESS_MESSAGES_H_
#define PAIRKV_PROTOCOL_LIVENESS_MESSAGES_H_

#include "common/codec.h"
#include "common/types.h"
#include "protocol/message_type.h"

namespace pairkv {

// Between nodes. The receiver answers at once.
struct PeerPing {
  static constexpr MessageType kType = MessageType::kPeerPing;
  uint64_t send_time_us = 0;  // On the sender's monotonic clock.
  PAIRKV_FIELDS(send_time_us)
};

struct PeerPong {
  static constexpr MessageType kType = MessageType::kPeerPong;
  uint64_t ping_send_time_us = 0;
  PAIRKV_FIELDS(ping_send_time_us)
};

// From a client that receives nothing from the primary of `bucket`, to the backup. It has no
// answer.
struct UnreachableReport {
  static constexpr MessageType kType = MessageType::kUnreachableReport;
  BucketId bucket = 0;
  PAIRKV_FIELDS(bucket)
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_LIVENESS_MESSAGES_H_
