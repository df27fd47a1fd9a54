// What a node writes to its log among a bucket's entries, and never sends to another node.
// See docs/formats.md.
#ifndef PAIRKV_REPLICATION_LOCAL_RECORD_H_
#define PAIRKV_REPLICATION_LOCAL_RECORD_H_

#include <cstdint>
#include <string_view>

namespace pairkv {

// The first byte of a record. The values are above those of EntryType.
enum class LocalRecordType : uint8_t {
  // The number of preceding entries that are still revocable, and then a revocable entry.
  kRevocableEntry = 64,
  // The undo records of the last entries in the preceding image, oldest first, each as a string.
  kUndoRecords = 65,
  // Undo records, encoded likewise, whose entries are taken back.
  kRollback = 66,
  // A position and the entries after it, each as a string. They replace the copy.
  kSuffix = 67,
  // An image at a position of the suffix, which makes the copy complete.
  kBaseImage = 68,
  // The number of revocable entries that are taken back.
  kLargeRollback = 69,
  // An epoch, and then as kSuffix. ReplayAcrossGap applies the entries to the copy, which becomes
  // complete, and the forced marker of that epoch follows.
  kSuffixAfterGap = 70,
  // A position, and as one string the entries from there to the preceding image, which has already
  // applied them. A kUndoRecords may follow in the same record.
  kLastEntries = 71,
};

inline bool IsLocalRecord(std::string_view record) {
  return !record.empty() && static_cast<uint8_t>(record.front()) >=
                                static_cast<uint8_t>(LocalRecordType::kRevocableEntry);
}

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_LOCAL_RECORD_H_
