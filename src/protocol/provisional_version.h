// Versions of values that may not be committed yet. See journal/scaling-hot-keys.md.
#ifndef PAIRKV_PROTOCOL_PROVISIONAL_VERSION_H_
#define PAIRKV_PROTOCOL_PROVISIONAL_VERSION_H_

#include <cstdint>
#include <optional>

#include "common/types.h"

namespace pairkv {

// A failover may drop an uncommitted write and give its log index to another one. So a provisional
// version also names the epoch, and passes a check only at that epoch's primary, whose later
// entries commit only if the write does.
struct ProvisionalVersion {
  static constexpr uint64_t kMarkerBit = uint64_t{1} << 62U;
  static constexpr uint64_t kIndexBitCount = 42;
  static constexpr uint64_t kIndexLimit = uint64_t{1} << kIndexBitCount;

  // Returns nullopt for an ordinary version.
  static constexpr std::optional<ProvisionalVersion> Decode(uint64_t version) {
    if (version / kMarkerBit != 1) return std::nullopt;
    return ProvisionalVersion{static_cast<Epoch>((version - kMarkerBit) >> kIndexBitCount),
                              version % kIndexLimit};
  }

  // Returns nullopt for an absent key, and if a field does not fit.
  constexpr std::optional<uint64_t> Encode() const {
    if (index == 0 || index >= kIndexLimit || epoch >= kMarkerBit >> kIndexBitCount) {
      return std::nullopt;
    }
    return kMarkerBit | uint64_t{epoch} << kIndexBitCount | index;
  }

  Epoch epoch = 0;
  LogIndex index = 0;
};

// What a failed check reports after its transaction's own write. No key ever has this version.
inline constexpr uint64_t kAbortedWriteVersion = ProvisionalVersion::kMarkerBit - 1;

// Returns the index of a provisional `version`, and an ordinary one unchanged.
constexpr uint64_t RemoveEpoch(uint64_t version) {
  const std::optional<ProvisionalVersion> provisional = ProvisionalVersion::Decode(version);
  return provisional ? provisional->index : version;
}

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_PROVISIONAL_VERSION_H_
