// The record that one key had in a snapshot or an image, kept while the key changes.
#ifndef PAIRKV_STORE_PRESERVED_RECORD_H_
#define PAIRKV_STORE_PRESERVED_RECORD_H_

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "store/key_table.h"

namespace pairkv {

// A small change to a large value preserves only the difference. In each method, `current` is the
// key's record in the table, or null.
class PreservedRecord {
 public:
  explicit PreservedRecord(const Record* current);

  // Precedes each mutation of the key, including the first.
  void PrepareMutation(const Record* current, const Mutation& mutation);
  // As PrepareMutation, for a key that existed and has had only small changes. Returns false, and
  // changes nothing, if the whole record must be copied before `mutation`.
  bool TryRecordDifference(const Record& current, const Mutation& mutation);
  // Appends the record of the snapshot. Returns false if the key was absent.
  bool AppendRecord(const Record* current, ByteBuffer& output) const;
  size_t byte_count() const { return difference_ ? difference_->byte_count : encoded_.size(); }

 private:
  struct Difference {
    LogIndex version = 0;
    uint64_t expiry_ms = 0;
    size_t length = 0;  // The bytes of a string, or the fields of a hash.
    // The previous value of each changed field, if it existed.
    std::map<std::string, std::optional<std::string>, std::less<>> fields;
    size_t byte_count = sizeof(Difference);
  };

  std::unique_ptr<Difference> difference_;
  std::string encoded_;  // Without `difference_`: the whole record, or "" for an absent key.
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_PRESERVED_RECORD_H_
