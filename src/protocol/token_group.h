// What clients and nodes both read of a group's record. See client/token_group_call.h.
#ifndef PAIRKV_PROTOCOL_TOKEN_GROUP_H_
#define PAIRKV_PROTOCOL_TOKEN_GROUP_H_

#include "protocol/client_messages.h"
#include "protocol/operation_traits.h"

namespace pairkv {

inline bool IsBitSet(std::string_view bitmap, size_t index) {
  return index / 8 < bitmap.size() &&
         (static_cast<uint8_t>(bitmap[index / 8]) & 1U << index % 8) != 0;
}

// `header` starts a group's record, which has a result at `index`.
inline bool MayBeOverwritten(const ResultView& header, size_t index) {
  return header.version != kImpossibleVersion || IsBitSet(header.value, index);
}

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_TOKEN_GROUP_H_
