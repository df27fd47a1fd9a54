// Records in the form of EncodeRecord, which snapshots, backups and restores share.
#ifndef PAIRKV_SNAPSHOT_ENCODED_RECORD_H_
#define PAIRKV_SNAPSHOT_ENCODED_RECORD_H_

#include <optional>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "store/key_table.h"

namespace pairkv {

// Borrows from the bytes that it was parsed from.
struct EncodedRecord {
  std::string_view bytes;             // The whole record.
  std::string_view key;               // In stored form.
  ValueType type = ValueType::kNone;  // kNone for a tombstone.
  LogIndex version = 0;
  uint64_t expiry_ms = 0;
  std::string_view value;  // A string, or the encoded fields and values of a hash.

  bool is_tombstone() const { return type == ValueType::kNone; }
  void VisitFields(absl::FunctionRef<void(std::string_view, std::string_view)> visit) const;
  // Visits the mutations that replace any value of `key` with this record.
  void VisitMutations(absl::FunctionRef<void(const Mutation&)> visit) const;
  // Their encoded size, in which each field of a hash repeats the key.
  size_t EstimateMutationBytes() const;
  // Visits records that together have the content of this one, each with its EstimateMutationBytes.
  // A part of a hash ends with the field that reaches `max_bytes`.
  void VisitParts(size_t max_bytes, absl::FunctionRef<void(std::string_view, size_t)> visit) const;
};

// Returns nullopt unless `records` is a concatenation of whole records.
std::optional<std::vector<EncodedRecord>> ParseRecords(std::string_view records);

void AppendTombstone(std::string_view key, ByteBuffer& output);
// Appends the record of `key` in `table`, or a tombstone if it has none.
void AppendRecordOrTombstone(const KeyTable& table, std::string_view key, ByteBuffer& output);

}  // namespace pairkv

#endif  // PAIRKV_SNAPSHOT_ENCODED_RECORD_H_
