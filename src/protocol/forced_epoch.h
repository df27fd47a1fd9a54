// The versions of a bucket after a forced recovery.
#ifndef PAIRKV_PROTOCOL_FORCED_EPOCH_H_
#define PAIRKV_PROTOCOL_FORCED_EPOCH_H_

namespace pairkv {

// A forced epoch continues at index epoch << kForcedIndexShift, above any lost version.
inline constexpr unsigned kForcedIndexShift = 36;

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_FORCED_EPOCH_H_
