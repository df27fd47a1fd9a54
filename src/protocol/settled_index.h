// A bucket's settled index: every write with a version up to it has taken effect, and every later
// change of a key in the same epoch gets a greater version. See journal/multi-key-reads.md.
//
// The reply to a one-bucket read has it as Reply::settled_distance: its distance from the read
// stamp plus 1, or 0 if the bucket has none.
#ifndef PAIRKV_PROTOCOL_SETTLED_INDEX_H_
#define PAIRKV_PROTOCOL_SETTLED_INDEX_H_

#include <algorithm>
#include <cstdint>
#include <optional>

#include "protocol/client_messages.h"

namespace pairkv {

// `read_stamp` is at most `settled_index`. A distance beyond 32 bits encodes a lower index.
inline uint32_t EncodeSettledIndex(LogIndex settled_index, uint64_t read_stamp) {
  return static_cast<uint32_t>(std::min<uint64_t>(settled_index - read_stamp + 1, UINT32_MAX));
}

// `reply` has the code kOk.
inline std::optional<LogIndex> DecodeSettledIndex(const Reply& reply) {
  if (reply.settled_distance == 0) return std::nullopt;
  return reply.read_stamp + reply.settled_distance - 1;
}

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_SETTLED_INDEX_H_
