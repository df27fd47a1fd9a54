// A log entry together with the older state that a log-only backup needs to interpret it.
#ifndef PAIRKV_REPLICATION_PREIMAGE_ENTRY_H_
#define PAIRKV_REPLICATION_PREIMAGE_ENTRY_H_

#include <string_view>
#include <vector>

#include "store/mutation_list.h"

namespace pairkv {

// A complete copy applies only `entry`.
struct PreimageEntry {
  static constexpr auto kType = static_cast<EntryType>(63);  // Below every LocalRecordType.
  std::string_view mutations;  // Each writes the whole value that its key has before `entry`.
  std::vector<std::string_view> prepared_writes;  // The fields of unresolved PrepareEntry entries.
  std::string_view entry;                         // With its type. Never a marker.
  PAIRKV_FIELDS(mutations, prepared_writes, entry)
};

// Returns the part of `entry` that is for BucketState::Apply.
inline std::string_view StripPreimages(std::string_view entry) {
  const std::optional<PreimageEntry> preimage = DecodeEntry<PreimageEntry>(entry);
  return preimage ? preimage->entry : entry;
}

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_PREIMAGE_ENTRY_H_
