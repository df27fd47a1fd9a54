#include <optional>

#include "backup/backup_creator.h"
#include "tests/simulation/cluster/background_check.h"
#include "tests/simulation/cluster/ledger_load.h"
#include "tests/simulation/cluster/memory_backup_storage.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;

// By then the calls of a cut have returned, and later backups have been added to the directory.
constexpr Duration kCheckDelay = std::chrono::seconds(3);

class BackupCheck final : public BackgroundCheck {
 public:
  BackupCheck(SimCluster& cluster, bool uses_default_hold)
      : BackgroundCheck(cluster),
        uses_default_hold_(uses_default_hold),
        process_(cluster.network(), "backup"),
        load_(cluster, random_.DrawInteger(2, 8),
              random_.DrawDuration(milliseconds(10), milliseconds(200)),
              random_.DrawElement<double>({0, 0.5})) {
    ScheduleStep(milliseconds(500), [this] { StartBackup(); });
    DisturbBackup();
  }

 private:
  void StartBackup() {
    creator_.reset();
    writer_.reset();
    writer_ = *BackupWriter::Open(storage_, /*is_full=*/random_.DrawBool(0.05));
    // Spreads the snapshots of the nodes over a time in which several calls can follow each other.
    const Duration latency =
        random_.DrawElement<Duration>({{}, milliseconds(10), milliseconds(40)});
    cluster_.network().SetExtraLatency(process_.host(), latency);
    CreateOptions options{
        .seed_addresses = ListNativeAddresses(cluster_.nodes()),
        .max_hold = 4 * latency + random_.DrawDuration(milliseconds(15), milliseconds(100)),
        .node_bytes_per_second = random_.DrawElement<size_t>({100'000, 100'000'000}),
        .page_bytes = random_.DrawElement<uint32_t>({300, 4000, CreateOptions().page_bytes})};
    // A pause of this process stops commits for twice `max_hold`, which can exceed a call's
    // timeout.
    if (uses_default_hold_) options.max_hold = CreateOptions().max_hold;
    creator_.emplace(process_, std::move(options), *writer_,
                     [this, start_time = cluster_.simulation().now()](auto result) {
                       if (result.ok()) OnBackupCreated(*result, start_time);
                       ScheduleStep(milliseconds(500), [this] { StartBackup(); });
                     });
  }

  // Pauses the backup's process, with or without its clock, or interrupts it.
  void DisturbBackup() {
    const Duration delay = random_.DrawDuration(milliseconds(20), milliseconds(1000));
    cluster_.driver().Schedule(delay, [this] {
      if (process_.is_paused()) {
        process_.Resume();
      } else if (!is_running()) {
        load_.Stop();
        return creator_.reset();
      } else if (random_.DrawBool(0.2)) {
        process_.Pause(/*freeze_clock=*/random_.DrawBool(0.5));
      } else if (random_.DrawBool(0.1) && creator_ && !creator_->is_done()) {
        CountEvent("sim_backups_interrupted");
        StartBackup();
      }
      DisturbBackup();
    });
  }

  void OnBackupCreated(const BackupResult& result, Time start_time) {
    CountEvent("sim_backups");
    if (creator_->GetProgress().cut_count > 1) CountEvent("sim_backups_with_repeated_cut");
    if (result.committed_write_count > 0) CountEvent("sim_backups_with_committed_prepares");
    if (result.aborted_write_count > 0) CountEvent("sim_backups_with_aborted_prepares");
    cluster_.driver().Schedule(kCheckDelay, [this, number = result.manifest.number, start_time] {
      const absl::StatusOr<StoredValues> values = ReadStoredValues(storage_, number);
      const absl::Status status =
          values.ok() ? load_.CheckCut(*values, start_time) : values.status();
      if (!status.ok()) {
        ReportViolation(fmt::format("backup {}: {}", number, std::string(status.message())));
      }
    });
  }

  bool uses_default_hold_;
  SimProcess process_;
  LedgerLoad load_;
  MemoryBackupStorage storage_;
  std::unique_ptr<BackupWriter> writer_;
  std::optional<BackupCreator> creator_;
};

}  // namespace

std::unique_ptr<BackgroundCheck> StartBackupCheck(SimCluster& cluster, bool uses_default_hold) {
  return std::make_unique<BackupCheck>(cluster, uses_default_hold);
}

}  // namespace pairkv
