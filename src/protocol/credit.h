// How much a saturated node lets a client send.
#ifndef PAIRKV_PROTOCOL_CREDIT_H_
#define PAIRKV_PROTOCOL_CREDIT_H_

#include "common/codec.h"
#include "policy/backlog_monitor.h"
#include "protocol/message_type.h"

namespace pairkv {

// Precedes a Reply, if Channel::AcceptsCredits. A node repeats it for as long as its limit lasts,
// and a node that has had room since the channel opened sends none.
struct Credit {
  static constexpr MessageType kType = MessageType::kCredit;
  uint32_t calls_per_second = 0;  // Of new calls with a key on the node. 0 ends the limit.
  BacklogState backlog;
  PAIRKV_FIELDS(calls_per_second, backlog.is_overloaded, backlog.constant_latency_ms)
};

// From a client to a node that has sent it a Credit. The counts are those since its last report to
// that node, or since the limit began.
struct LoadReport : CallCounts {
  static constexpr MessageType kType = MessageType::kLoadReport;
  PAIRKV_FIELDS(arrival_count, completion_count, normal_count, call_time_ms)
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_CREDIT_H_
