// How the queues of a node name a transaction.
#ifndef PAIRKV_POLICY_TICKET_H_
#define PAIRKV_POLICY_TICKET_H_

#include <cstdint>

namespace pairkv {

// Unique within one run of a node, and never 0.
using Ticket = uint64_t;

}  // namespace pairkv

#endif  // PAIRKV_POLICY_TICKET_H_
