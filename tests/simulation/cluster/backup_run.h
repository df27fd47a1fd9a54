// One `pairkv backup create` in a process of its own.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_BACKUP_RUN_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_BACKUP_RUN_H_

#include <optional>

#include "backup/backup_creator.h"
#include "common/check.h"
#include "tests/simulation/cluster/ledger_load.h"
#include "tests/simulation/cluster/memory_backup_storage.h"

namespace pairkv {

class BackupRun {
 public:
  BackupRun(SimCluster& cluster, BackupStorage& storage, CreateOptions options = {})
      : cluster_(cluster),
        storage_(storage),
        process_(cluster.network(), "backup"),
        writer_(*BackupWriter::Open(storage, /*is_full=*/false)) {
    options.seed_addresses = ListNativeAddresses(cluster.nodes());
    creator_.emplace(process_, std::move(options), *writer_, [this](auto result) {
      result_ = std::move(result);
      end_time_ = cluster_.simulation().now();
    });
  }

  SimProcess& process() { return process_; }
  bool is_done() const { return result_.has_value(); }
  Time end_time() const { return end_time_; }
  CreateProgress GetProgress() const { return creator_->GetProgress(); }

  absl::StatusOr<BackupResult> WaitForResult() {
    cluster_.RunUntil([&] { return result_.has_value(); }, 2 * CreateOptions().timeout);
    return result_.value_or(absl::DeadlineExceededError("the backup has not ended"));
  }
  // The backup must succeed.
  StoredValues WaitForValues() {
    const absl::StatusOr<BackupResult> result = WaitForResult();
    PAIRKV_CHECK(result.ok(), "the backup failed: {}", result.status().ToString());
    return ReadStoredValues(storage_, result->manifest.number).value();
  }

 private:
  SimCluster& cluster_;
  BackupStorage& storage_;
  SimProcess process_;
  std::unique_ptr<BackupWriter> writer_;
  std::optional<absl::StatusOr<BackupResult>> result_;
  Time end_time_{};
  std::optional<BackupCreator> creator_;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_BACKUP_RUN_H_
