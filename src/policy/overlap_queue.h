// Runs transactions with overlapping keys one after another.
#ifndef PAIRKV_POLICY_OVERLAP_QUEUE_H_
#define PAIRKV_POLICY_OVERLAP_QUEUE_H_

#include <list>
#include <span>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "policy/ticket.h"

namespace pairkv {

// A ticket may run once it is the oldest for each of its keys. It holds no lock until then, and all
// keys have one order, so no cycle can form. See journal/overlapping-writes.md.
class OverlapQueue {
 public:
  // `key_hashes` may repeat.
  void AddTicket(Ticket ticket, std::span<const uint64_t> key_hashes);
  bool IsBlocked(Ticket ticket) const;
  // Returns the tickets that are no longer blocked. Does nothing if `ticket` is absent.
  std::vector<Ticket> RemoveTicket(Ticket ticket);

 private:
  struct Entry {
    std::vector<std::pair<uint64_t, std::list<Ticket>::iterator>> elements;  // With the key's hash.
    size_t blocked_key_count = 0;
  };

  absl::node_hash_map<uint64_t, std::list<Ticket>> tickets_by_key_;  // Oldest first.
  absl::flat_hash_map<Ticket, Entry> entries_;
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_OVERLAP_QUEUE_H_
