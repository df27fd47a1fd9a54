// Applies the ReservationTable to the attempts whose callers retry a failed version check.
#ifndef PAIRKV_TRANSACTION_RETRY_SCHEDULER_H_
#define PAIRKV_TRANSACTION_RETRY_SCHEDULER_H_

#include <optional>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "policy/reservation_table.h"
#include "transaction/attempt.h"
#include "transaction/contention_reporter.h"

namespace pairkv {

// A pending writer's value is told to the next caller while the writer still collects its votes, so
// trades on one key overlap except for one round trip to each caller. The scheduler only delays
// attempts and answers them with values to retry on. Each check is evaluated again at the decision.
// See journal/speculative-values.md.
class RetryScheduler {
 public:
  using Position = ReservationTable::Position;

  explicit RetryScheduler(TransactionContext& context) : context_(context) {}

  ReservationTable& table() { return table_; }

  // Returns the holder whose retry `transaction` from `caller` is, and records that. Otherwise 0.
  Ticket ClaimReservation(const Caller& caller, const Bucket& home,
                          const SplitTransaction& transaction);
  // Queues `attempt` if it checks a contended key. With `failed_index`, that check has just failed.
  // Returns false if it does not qualify.
  bool TryEnqueue(const Attempt& attempt, const Bucket& home,
                  std::optional<uint32_t> failed_index = {});
  // Returns the position of `attempt`, which has a request. With kHolder, that has been answered.
  Position AdvancePosition(const Attempt& attempt, Bucket& home);
  // Returns the entry with which `attempt` commits: `evaluation`, with the version that the next
  // caller was told, if any.
  Evaluation ApplyReservedVersion(const Attempt& attempt, const Bucket& home,
                                  const Evaluation& evaluation);
  void RemoveAttempt(const Attempt& attempt, bool has_committed = false);

  // Returns the result of a kGet of `key` after its last pending writer, if that value is known.
  std::optional<ResultView> ReadPendingValue(Bucket& home, std::string_view key);

 private:
  struct Entry {
    const Attempt* attempt = nullptr;
    uint32_t check_index = 0;       // In the request.
    uint64_t reported_version = 0;  // Of a holder.
    Time report_time{};
    bool awaits_release = false;  // It has been granted a reservation for a read.
    // These two belong to a writer. The version is reserved when the value is first read.
    std::optional<std::string_view> value;
    std::optional<ReservedVersions::Reservation> reservation;

    const OperationView& GetCheck() const {
      return attempt->transaction->operations()[check_index];
    }
  };

  // Retries of WATCH callers that failed through writes which ignore reservations. After several,
  // such callers get no reservation of the key for a while, since it would only delay the queue.
  struct StaleRetries {
    size_t count = 0;  // Since the last retry that was current.
    Time no_grant_end_time = Time::min();
  };

  // These two end a reservation that was taken before a read; see protocol/read_reservation.h.
  void HandleReleaseRequest(const Caller& caller, const OperationView& request);
  // `operations` are committing, so the next caller can read the keys that they check.
  void ReleaseCheckedKeys(OperationSpan operations);
  // Returns the entry that awaits the release of `key`, or null.
  Entry* FindReadReservation(std::string_view key);
  void ReleaseReadReservation(Entry& entry);
  void CountRereadingRetry(std::string_view key, bool is_current);
  // Returns true if `check` passes once the pending writers of its key have committed.
  bool IsCurrent(const OperationView& check, const Bucket& home) const;
  // Reports `pending_value`, or else the stored one. Returns false, without a reply, if the check
  // does not fail.
  bool ReportFailedCheck(Entry& entry, Bucket& home,
                         const std::optional<ResultView>& pending_value);

  TransactionContext& context_;
  ReservationTable table_{context_.tuning};
  ContentionReporter contention_{context_.node};
  absl::flat_hash_map<Ticket, Entry> entries_;
  // The clients whose last grant has expired, with its time. They are told the version without a
  // reservation until they retry within the timeout.
  absl::flat_hash_map<uint64_t, Time> expired_grant_times_;
  absl::flat_hash_map<uint64_t, StaleRetries> stale_retries_;  // By key hash.
};

// Returns true if the caller of `attempt` answers `verdict` with a retry.
bool IsRetried(const Attempt& attempt, const Verdict& verdict);
// Returns true if that caller first reads its keys again, and so would wait for its own locks.
bool RereadsKeys(const Attempt& attempt);

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_RETRY_SCHEDULER_H_
