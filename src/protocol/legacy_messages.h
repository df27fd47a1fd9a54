// Translates requests and replies to and from the encoding of release 0.1.3, so that its clients
// and nodes work during a rolling upgrade. The next release can drop this. See
// journal/wire-format.md.
#ifndef PAIRKV_PROTOCOL_LEGACY_MESSAGES_H_
#define PAIRKV_PROTOCOL_LEGACY_MESSAGES_H_

#include <string_view>

#include "protocol/client_messages.h"

namespace pairkv {

struct LegacyRequest {
  static constexpr MessageType kType = MessageType::kLegacyRequest;
  uint64_t id = 0;
  uint8_t kind = 0;
  BucketId bucket = 0;
  Epoch epoch = 0;
  std::string_view body;
  PAIRKV_FIELDS(id, kind, bucket, epoch, body)
};

struct LegacyReply {
  static constexpr MessageType kType = MessageType::kLegacyReply;
  Reply reply;
  PAIRKV_FIELDS(reply.id, reply.code, reply.error)
  // The choice of the field must follow the decoding of `reply.code`.
  PAIRKV_FIELDS_IF(true, reply.code == ReplyCode::kOk ? reply.settled_distance : reply.failed_index,
                   reply.read_stamp, reply.map_version, reply.node_time_ms, reply.body)
};

// If release 0.1.3 lacks the kind or the mode of `request`, a node of that release refuses the
// result with ErrorCode::kInvalidOperation. The result borrows the body.
LegacyRequest ConvertToLegacy(const Request& request);

// Returns false if `payload` is no LegacyRequest of a known kind. `request` borrows from `payload`.
[[nodiscard]] bool DecodeLegacyRequest(std::string_view payload, Request& request);

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_LEGACY_MESSAGES_H_
