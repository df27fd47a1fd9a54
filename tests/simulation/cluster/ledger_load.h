// A load from whose results any copy of its keys can be proved to be a consistent cut or not.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_LEDGER_LOAD_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_LEDGER_LOAD_H_

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "backup/backup_reader.h"
#include "tests/simulation/cluster/sim_cluster.h"

namespace pairkv {

struct StoredValue {
  ValueType type = ValueType::kNone;
  std::string value;  // As EncodedRecord::value.
  uint64_t expiry_ms = 0;
  bool operator==(const StoredValue&) const = default;
};
using StoredValues = std::map<std::string, StoredValue>;  // By stored key.

absl::StatusOr<StoredValues> ReadStoredValues(BackupStorage& storage, BackupNumber number);

// Each call appends its ID to some ledgers, and reads the lengths of others. Beside each of those
// ledgers it creates a key, and replaces another with a string, a hash or nothing.
// Must outlive the last event of the simulation.
class LedgerLoad {
 public:
  LedgerLoad(SimCluster& cluster, size_t session_count, Duration max_think_time,
             double script_probability = 0);

  void Stop() { is_running_ = false; }
  // Checks that `values` has whole transactions only, all that returned before `start_time`, and
  // all that an included one has read, has overwritten, or was started after.
  absl::Status CheckCut(const StoredValues& values, Time start_time) const;
  // `mutations` are those of one transaction of a serial order, and `get_length` returns the length
  // of a key after it. If that is a call of this load, checks it against the call's results.
  absl::Status CheckSerialStep(std::span<const Mutation> mutations,
                               absl::FunctionRef<size_t(const std::string&)> get_length) const;

 private:
  struct Call {
    Time start_time{};
    Time end_time = Time::max();
    Outcome outcome = Outcome::kUnknown;
    std::string token;
    std::vector<size_t> written_ledgers;
    std::map<size_t, size_t>
        seen_lengths;  // Of the ledgers that it read or wrote, if it committed.
  };

  void StartCall();
  // Returns the length of the ledger with `index`, and counts its IDs in `ledger_counts`.
  absl::StatusOr<size_t> CheckLedger(const StoredValues& values, size_t index,
                                     std::map<size_t, size_t>& ledger_counts) const;
  absl::Status CheckCall(const StoredValues& values, size_t id, size_t ledger_count,
                         const std::vector<size_t>& lengths, Time min_cut_time) const;

  SimCluster& cluster_;
  SimRandom& random_;
  Duration max_think_time_;
  double script_probability_;
  bool is_running_ = true;
  std::deque<Call> calls_;  // By ID.
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_LEDGER_LOAD_H_
