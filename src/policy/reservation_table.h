// The order in which read-then-commit transactions write a contended key.
#ifndef PAIRKV_POLICY_RESERVATION_TABLE_H_
#define PAIRKV_POLICY_RESERVATION_TABLE_H_

#include <deque>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "common/key_hash.h"
#include "policy/ticket.h"
#include "policy/transaction_tuning.h"

namespace pairkv {

// Of all callers that read one version of a key, only one can commit. So one caller at a time, the
// holder of the key's reservation, is told the next version. A reservation is no lock, and delays
// only other retrying callers. See journal/reservations.md.
class ReservationTable {
 public:
  // A ticket normally takes these positions in order.
  enum class Position : uint8_t {
    kNone,
    kBacklog,      // Waits without locks.
    kLookahead,    // Waits, and may lock its other keys.
    kHolder,       // Its caller is told the version, and retries.
    kWriter,       // Has read the value of the writer before it, and commits after that one.
    kFirstWriter,  // Has read the stored value.
  };

  explicit ReservationTable(const TransactionTuning& tuning) : tuning_(tuning) {}

  bool IsContended(std::string_view key) const { return queues_.contains(key); }
  Position GetPosition(Ticket ticket) const;
  // These two return 0 if `key` has none.
  Ticket FindHolder(std::string_view key) const;
  Ticket FindLastWriter(std::string_view key) const;
  // A moving average of the time from a grant to its retry; zero before the first.
  Duration round_trip() const { return round_trip_; }

  // `ticket` is in no other key's queue. With `accepts_speculation`, it may be told a pending
  // writer's value.
  void AddWaiter(std::string_view key, Ticket ticket, bool accepts_speculation, Time now);
  // The holder `ticket` has read the value that follows all pending writers, and becomes the last
  // of them. `has_known_value` says whether its own value can be told to the next caller.
  void AddWriter(Ticket ticket, bool has_known_value, Time now);
  // Ends the reservation of the holder `ticket` with the next RemoveOverdueTickets.
  void RevokeGrant(Ticket ticket);
  // Gives the holder `ticket` several times the usual timeout.
  void ExtendGrant(Ticket ticket);
  // The retry of the holder `ticket` has arrived.
  void RecordRetry(Ticket ticket, Time now);
  // Unless a writer `has_committed`, the writers after it become waiters.
  void RemoveTicket(Ticket ticket, bool has_committed, Time now);
  // Removes each holder and first writer that is overdue. Returns when the next one is, or
  // Time::max().
  Time RemoveOverdueTickets(Time now);
  // The earliest time at which a ticket may be overdue.
  Time next_deadline() const { return next_deadline_; }

  bool has_moved_tickets() const { return !moved_tickets_.empty(); }
  // Returns the tickets whose position has changed since the last call. They may repeat.
  std::vector<Ticket> TakeMovedTickets() { return std::exchange(moved_tickets_, {}); }

 private:
  struct Queue {
    std::deque<Ticket> backlog;    // Oldest first.
    std::deque<Ticket> lookahead;  // In the order of their grants.
    Ticket holder = 0;
    std::deque<Ticket> writers;
    Time grant_time{};
    uint32_t bypass_count = 0;   // Consecutive waiters that went before the oldest.
    uint32_t timeout_count = 0;  // Overdue holders since the last writer.
  };
  using Queues = absl::node_hash_map<std::string, Queue, KeyHash, std::equal_to<>>;
  struct Entry {
    Queues::value_type* queue = nullptr;
    Position position = Position::kNone;
    Time join_time{};
    Time deadline{};  // Of a holder or a writer.
    bool accepts_speculation = false;
    bool has_known_value = false;
  };

  Entry& GetEntry(Ticket ticket);
  void MoveTicket(Ticket ticket, Position position);
  void SetDeadline(Ticket ticket, Time deadline);
  // Takes `ticket` out of the list of its position.
  void UnlinkTicket(Ticket ticket);
  // Moves tickets into the positions that have become free.
  void FillPositions(Queue& queue, Time now);
  Ticket TakeFromBacklog(Queue& queue, Time now);

  const TransactionTuning& tuning_;
  Queues queues_;
  absl::flat_hash_map<Ticket, Entry> entries_;
  std::vector<Ticket> moved_tickets_;
  Duration round_trip_{};
  Time next_deadline_ = Time::max();
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_RESERVATION_TABLE_H_
