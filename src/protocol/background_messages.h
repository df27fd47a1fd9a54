// The frames that keep large messages from delaying small ones. See docs/formats.md.
#ifndef PAIRKV_PROTOCOL_BACKGROUND_MESSAGES_H_
#define PAIRKV_PROTOCOL_BACKGROUND_MESSAGES_H_

#include <string_view>
#include <vector>

#include "common/codec.h"
#include "protocol/message_type.h"

namespace pairkv {

// The payload of a MessageType::kFragment is the next part of one background frame, which starts
// with the frame's header.

// A background frame with byte strings that later frames will probably contain. The receiver keeps
// it until the PreloadRelease with the same `id`.
struct Preload {
  static constexpr MessageType kType = MessageType::kPreload;
  uint64_t id = 0;
  std::vector<std::string_view> values;
  PAIRKV_FIELDS(id, values)
};

struct PreloadRelease {
  static constexpr MessageType kType = MessageType::kPreloadRelease;
  uint64_t id = 0;
  PAIRKV_FIELDS(id)
};

// Stands for the frame of `type` whose payload is the concatenation of `pieces` and `suffix`.
struct CompressedFrame {
  static constexpr MessageType kType = MessageType::kCompressedFrame;
  // Stands for `prefix`, followed by one of Preload::values.
  struct Piece {
    std::string_view prefix;
    uint64_t preload_id = 0;
    uint32_t value_index = 0;
    PAIRKV_FIELDS(prefix, preload_id, value_index)
  };
  MessageType type{};
  std::vector<Piece> pieces;
  std::string_view suffix;
  PAIRKV_FIELDS(type, pieces, suffix)
};

// The most bytes of the Preload frames that a receiver keeps for one channel.
inline constexpr size_t kMaxPreloadedBytes = size_t{64} << 20U;

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_BACKGROUND_MESSAGES_H_
