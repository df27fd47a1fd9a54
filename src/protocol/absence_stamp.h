// How a WATCH detects the creation and deletion of a key, which leave its version at 0.
#ifndef PAIRKV_PROTOCOL_ABSENCE_STAMP_H_
#define PAIRKV_PROTOCOL_ABSENCE_STAMP_H_

#include <cstdint>

namespace pairkv {

// In the flags of a kGetType. The result for an absent key then has a stamp as its value. A
// kCheckVersion with that value fails if the key may have been deleted since.
inline constexpr uint8_t kReturnAbsenceStamp = 1U << 5U;

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_ABSENCE_STAMP_H_
