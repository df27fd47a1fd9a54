// Pages of a bucket's keys, for SCAN.
#ifndef PAIRKV_STORE_KEY_PAGE_H_
#define PAIRKV_STORE_KEY_PAGE_H_

#include "protocol/client_messages.h"
#include "store/key_table.h"

namespace pairkv {

// Collects the user keys in a range of hashes from `min_hash`, in no particular order. The hash of
// a key is the same on every node and after every change, so a key that exists throughout a scan is
// listed once.
class KeyPageBuilder {
 public:
  KeyPageBuilder(const KeyTable& table, uint32_t min_hash);

  // Reads some more of `table`, which may have changed. Returns true once the page is complete.
  bool Advance(const KeyTable& table);
  const KeyPage& page() const { return page_; }

 private:
  void HalveRange();

  uint64_t min_hash_;
  uint64_t end_hash_;
  ScanCursor cursor_;
  KeyPage page_;
  size_t key_bytes_ = 0;  // Of `page_`.
};

// Builds a page in one step.
KeyPage BuildKeyPage(const KeyTable& table, uint32_t min_hash);

}  // namespace pairkv

#endif  // PAIRKV_STORE_KEY_PAGE_H_
