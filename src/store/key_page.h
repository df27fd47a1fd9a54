// Pages of a bucket's keys, for SCAN.
#ifndef PAIRKV_STORE_KEY_PAGE_H_
#define PAIRKV_STORE_KEY_PAGE_H_

#include "protocol/client_messages.h"
#include "store/key_table.h"

namespace pairkv {

// Returns the user keys in a range of hashes from `min_hash`. The hash of a key is the same
// on every node and after every change, so a key that exists throughout a scan is listed once.
KeyPage BuildKeyPage(const KeyTable& table, uint32_t min_hash);

}  // namespace pairkv

#endif  // PAIRKV_STORE_KEY_PAGE_H_
