// How a gateway of release 0.2.1 takes a key's reservation before it reads the key.
//
// The request is one kCheckVersion of kImpossibleVersion in ExecuteMode::kRetriesFailedCheck, with
// an ID as its `field`. With kRetryRereadsKeys it waits for the reservation, and without it ends
// the one with that ID. The reply is a failed check.
#ifndef PAIRKV_PROTOCOL_READ_RESERVATION_H_
#define PAIRKV_PROTOCOL_READ_RESERVATION_H_

#include <span>

#include "protocol/client_messages.h"
#include "protocol/operation_traits.h"

namespace pairkv {

// ResultView::number in the reply that grants the reservation.
inline constexpr int64_t kReadReservationGranted = 1;

inline bool IsReadReservationRequest(std::span<const OperationView> operations) {
  return operations.size() == 1 && operations[0].code == OpCode::kCheckVersion &&
         operations[0].number == kImpossibleVersion && (operations[0].flags & kOnField) == 0 &&
         !operations[0].field.empty();
}

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_READ_RESERVATION_H_
