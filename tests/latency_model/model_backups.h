// Takes backups during a run of the model.
#ifndef PAIRKV_TESTS_LATENCY_MODEL_MODEL_BACKUPS_H_
#define PAIRKV_TESTS_LATENCY_MODEL_MODEL_BACKUPS_H_

#include <fmt/core.h>

#include <optional>

#include "tests/simulation/cluster/backup_run.h"

namespace pairkv {

// Starts a backup every `interval`, unless the previous one is still running. Must outlive the last
// event of the simulation.
class ModelBackups {
 public:
  ModelBackups(SimCluster& cluster, Duration interval) : cluster_(cluster), interval_(interval) {}

  void StartBackups() {
    if (!run_ || run_->is_done()) {
      PrintBackup();
      start_time_ = cluster_.simulation().now();
      run_.emplace(cluster_, storage_);
    }
    cluster_.simulation().Schedule(interval_, [this] { StartBackups(); });
  }

  void PrintBackup() const {
    if (!run_ || (!run_->is_done() && start_time_ + interval_ / 2 > cluster_.simulation().now()))
      return;
    const CreateProgress progress = run_->GetProgress();
    fmt::print("backup: {} holds, {} cuts, last hold {} ms; {}\n", progress.hold_count,
               progress.cut_count, ToMilliseconds(progress.hold_duration),
               run_->is_done()
                   ? fmt::format("took {} ms", ToMilliseconds(run_->end_time() - start_time_))
                   : "unfinished: " + progress.last_failure);
  }

 private:
  SimCluster& cluster_;
  Duration interval_;
  MemoryBackupStorage storage_;
  std::optional<BackupRun> run_;
  Time start_time_{};
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_LATENCY_MODEL_MODEL_BACKUPS_H_
