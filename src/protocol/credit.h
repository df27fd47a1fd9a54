// How much an overloaded node lets a client send.
#ifndef PAIRKV_PROTOCOL_CREDIT_H_
#define PAIRKV_PROTOCOL_CREDIT_H_

#include "common/codec.h"
#include "protocol/message_type.h"

namespace pairkv {

// Precedes a Reply, if Channel::AcceptsCredits. A node repeats it for as long as its limit lasts,
// and a node that has had room since the channel opened sends none.
struct Credit {
  static constexpr MessageType kType = MessageType::kCredit;
  uint32_t calls_per_second = 0;  // Of new calls with a key on the node. 0 ends the limit.
  PAIRKV_FIELDS(calls_per_second)
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_CREDIT_H_
