// Computes the digest of a KeyTable in slices, while the table keeps changing.
#ifndef PAIRKV_STORE_TABLE_DIGEST_H_
#define PAIRKV_STORE_TABLE_DIGEST_H_

#include <functional>
#include <string>
#include <string_view>

#include "absl/container/btree_set.h"
#include "store/key_table.h"

namespace pairkv {

// The digest is a sum over the records, so it does not depend on their order, and a record that
// changes after the scan has passed it is subtracted and added again.
class TableDigest {
 public:
  // Adds about `byte_count` bytes of records. Returns true once the scan has passed them all.
  bool Advance(const KeyTable& table, size_t byte_count);
  // Returns the digest of the table as it is now.
  uint64_t Finish(const KeyTable& table);
  // Must be called before `key` changes in `table`.
  void RemoveRecord(const KeyTable& table, std::string_view key);

  size_t changed_key_count() const { return changed_keys_.size(); }

 private:
  uint64_t HashRecord(const Record& record);

  uint64_t sum_ = 0;
  ScanCursor cursor_;
  absl::btree_set<std::string, std::less<>> changed_keys_;  // Passed, but not in `sum_`.
  ByteBuffer buffer_;
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_TABLE_DIGEST_H_
