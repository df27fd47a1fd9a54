// The result of a script's declaration of a key, as the home of the script receives it.
//
// Its `number` is the ErrorCode of a write that makes the key larger.
#ifndef PAIRKV_STORE_VOTED_RECORD_H_
#define PAIRKV_STORE_VOTED_RECORD_H_

#include "common/codec.h"
#include "pairkv/operation.h"

namespace pairkv {

// The home sets this in the flags of the declarations of other buckets. The result's value is then
// a VotedRecord. A kDeclareKey also yields a MutationType::kLock that reserves its `number` bytes.
inline constexpr auto kReturnRecord = static_cast<OpFlag>(1U << 0U);

// The string follows it, or the hash as in encoded_hash.h.
struct VotedRecord {
  ValueType type = ValueType::kNone;
  uint64_t expiry_ms = 0;  // Both times are on the clock of the key's node.
  uint64_t evaluation_time_ms = 0;
  uint64_t write_version = 0;  // That a write of the key will have.
  PAIRKV_FIELDS(type, expiry_ms, evaluation_time_ms, write_version)
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_VOTED_RECORD_H_
