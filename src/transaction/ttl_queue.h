// Orders the decisions that read or set a TTL of the home at a FixedTime, without a lock.
#ifndef PAIRKV_TRANSACTION_TTL_QUEUE_H_
#define PAIRKV_TRANSACTION_TTL_QUEUE_H_

#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "policy/overlap_queue.h"
#include "store/evaluator.h"

namespace pairkv {

// A transaction must not be evaluated for a time before a change of a TTL that it uses. Those with
// a common key therefore decide in the order of their fixed times, and detect all other changes.
class TtlQueue {
 public:
  // Queues `ticket` for the keys whose TTL `operations` use. `now_ms` is its fixed time.
  void AddTicket(Ticket ticket, const KeyTable& table, OperationSpan operations, uint64_t now_ms);
  bool IsBlocked(Ticket ticket) const { return queue_.IsBlocked(ticket); }
  // Assigns `time_ms` to each unrecorded change of the expiry time or existence of the keys of
  // `ticket`. Returns the time of their last change, or 0 if `ticket` is absent.
  uint64_t RecordChanges(Ticket ticket, const KeyTable& table, uint64_t time_ms);
  // Returns the tickets that are no longer blocked. Does nothing if `ticket` is absent.
  std::vector<Ticket> RemoveTicket(Ticket ticket);

 private:
  struct KeyState {
    std::optional<uint64_t> expiry_ms;  // nullopt for an absent key.
    uint64_t change_time_ms = 0;
    size_t reference_count = 0;
  };

  OverlapQueue queue_;
  absl::flat_hash_map<Ticket, std::vector<std::string>> keys_by_ticket_;
  absl::flat_hash_map<std::string, KeyState> states_by_key_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_TTL_QUEUE_H_
