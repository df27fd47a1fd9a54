// Observes what changes the number of user keys in a node's primary buckets.
#ifndef PAIRKV_TRANSACTION_KEY_COUNT_MONITOR_H_
#define PAIRKV_TRANSACTION_KEY_COUNT_MONITOR_H_

#include <optional>

#include "absl/container/btree_map.h"
#include "policy/key_count_lock.h"
#include "replication/node_context.h"

namespace pairkv {

// Returns false if `mutations` neither create nor delete a user key, as seen at `now_ms`.
bool MayChangeKeyCount(const KeyTable& table, std::string_view mutations, uint64_t now_ms);

class KeyCountMonitor {
 public:
  explicit KeyCountMonitor(const NodeContext& node) : node_(node) {}

  // Precedes a write or a prepare of `mutations`. Returns false if lock() forbids it.
  bool AdmitMutations(const KeyTable& table, std::string_view mutations);
  void RecordChange();
  // Returns a number that differs from the last result if a change was admitted since.
  uint64_t ObserveChanges();

  // Precedes the `deletions` of expired keys. They are no change, since a count can add them back.
  void RecordExpiries(const KeyTable& table, std::string_view deletions);
  // Returns nullopt if some of those deletions are forgotten.
  std::optional<uint64_t> CountExpiriesAfter(uint64_t time_ms) const;
  uint64_t GetLastExpiryMs() const;

  KeyCountLock& lock() { return lock_; }

 private:
  const NodeContext& node_;
  KeyCountLock lock_;
  uint64_t change_count_ = node_.GetNodeTimeMs();      // Differs from that of an earlier process.
  bool is_observed_ = false;                           // A count knows `change_count_`.
  absl::btree_map<uint64_t, uint64_t> expiry_counts_;  // By expiry time, while `is_observed_`.
  uint64_t forgotten_expiry_ms_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_KEY_COUNT_MONITOR_H_
