// How much a saturated node lets a client send.
#ifndef PAIRKV_PROTOCOL_CREDIT_H_
#define PAIRKV_PROTOCOL_CREDIT_H_

#include "common/codec.h"
#include "policy/call_counter.h"
#include "protocol/message_type.h"

namespace pairkv {

// Precedes a Reply, if Channel::AcceptsCredits. A node repeats it for as long as its limit lasts,
// and a node that has had room since the channel opened sends none.
struct Credit {
  static constexpr MessageType kType = MessageType::kCredit;
  uint32_t calls_per_second = 0;  // Of new calls with a key on the node. 0 ends the limit.
  bool is_overloaded = false;     // See BacklogMonitor. Calls without credit may then be refused.
  PAIRKV_FIELDS(calls_per_second, is_overloaded)
};

// From a client to a node that has sent it a Credit. The counts are those since its last report to
// that node, or since the limit began.
struct LoadReport : CallCounts {
  static constexpr MessageType kType = MessageType::kLoadReport;
  PAIRKV_FIELDS(arrival_count, completion_count, normal_count)
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_CREDIT_H_
