// `pairkv feed rollback`. See docs/feed.md#roll-back-keys.
#include <fmt/core.h>

#include "archive/feed_time.h"
#include "archive/rollback_plan.h"
#include "backup/import_writer.h"
#include "backup/json_lines.h"
#include "cli/commands.h"
#include "cli/feed_pacer.h"
#include "cli/point_in_time.h"
#include "cluster/cluster_probe.h"
#include "cluster/status_macros.h"
#include "monitoring/status_format.h"
#include "runtime/file_operations.h"

namespace pairkv {
namespace {

// Without the nodes' limits, each chunk waits for the archive. The lowest default limit is 6 MiB.
constexpr size_t kMinRollbackChunkBytes = size_t{1} << 20U;
// Clients must not write the keys during this time from the start of the command.
constexpr uint64_t kWriteFreeIntervalUs = 1'000'000;
constexpr size_t kMaxRollbackRoundCount = 3;

struct RollbackFlags {
  ConnectionOptions connection;
  PointInTimeFlags point;
  KeySelection selection;
  bool applies = false;
  uint32_t timeout_s = 60;
  bool is_quiet = false;
};

class Rollback {
 public:
  Rollback(const RollbackFlags& flags, ProgressPrinter& printer, PointInTime point)
      : flags_(flags), printer_(printer), point_(std::move(point)), json_(point_.ConvertToJson()) {}

  absl::Status PrintDryRun() {
    PAIRKV_TRY(ReadFeed(point_.timestamp));
    PAIRKV_TRY(PlanWrites(nullptr, nullptr));
    return PrintSummary(transaction_counts_);
  }

  // Writes the differences until the feed shows none. That check also finds the effect of a client
  // that has written meanwhile, so the writes need no locks.
  absl::Status Apply(ClusterProbe& probe, uint64_t start_time_us) {
    PAIRKV_TRY(ReadFeed(start_time_us + kWriteFreeIntervalUs));
    if (last_write_ > start_time_us + 1000) {  // Timestamps have an error of 1 ms.
      return absl::FailedPreconditionError(
          fmt::format("clients still write the selected keys, last at {}; stop them first. Nothing "
                      "was written",
                      FormatFeedTime(last_write_)));
    }
    const TransactionCounts counts = transaction_counts_;
    const auto client = ClientCore::Create(
        probe.loop(),
        {.seed_addresses = probe.settings().seed_addresses, .password = probe.settings().password});
    PAIRKV_TRY(probe.Await<absl::Status>([&](auto done) { client->WaitForMap(std::move(done)); }));
    for (size_t round = 0;; ++round) {
      PAIRKV_TRY_VALUE(shrinking_writes, CreateSpool());
      PAIRKV_TRY_VALUE(other_writes, CreateSpool());
      PAIRKV_TRY(PlanWrites(&shrinking_writes, &other_writes));
      if (shrinking_writes.key_count() + other_writes.key_count() == 0) return PrintSummary(counts);
      // The shrinking writes go first, because the others may need the memory that they free.
      absl::Status status = round < kMaxRollbackRoundCount
                                ? WriteKeys(probe, *client, shrinking_writes)
                                : absl::AbortedError("clients write the selected keys; stop them");
      if (status.ok()) status = WriteKeys(probe, *client, other_writes);
      if (status.ok()) status = ReadFeed(ReadUnixTimeUs() + 1000);
      if (status.ok()) continue;
      return {status.code(),
              fmt::format("{}. The rollback may be partial: repeat the command with --to {}",
                          std::string(status.message()), point_.timestamp)};
    }
  }

 private:
  struct TransactionCounts {
    uint64_t undone = 0;
    uint64_t split = 0;  // Those of `undone` that have also written other keys.
  };

  // Reads to the end of the archive, once that has reached `min_end`.
  absl::Status ReadFeed(FeedTimestamp min_end) {
    PAIRKV_TRY_VALUE(extent, WaitForArchive(*point_.archive, min_end, printer_));
    return ReadFeedUntil(*point_.replay, extent.end, printer_,
                         [this](const FeedEvent& event, bool is_inside, bool is_outside) {
                           if (!is_inside || event.kind != FeedEventKind::kClientWrite) return;
                           last_write_ = event.timestamp;
                           ++transaction_counts_.undone;
                           transaction_counts_.split += is_outside ? 1 : 0;
                         });
  }

  static absl::StatusOr<ImportSpool> CreateSpool() {
    return ImportSpool::Create([](size_t /*key_count*/) {}, [] { return 0; });
  }

  absl::Status PlanWrites(ImportSpool* shrinking_writes, ImportSpool* other_writes) {
    const auto add_write = [&](const ImportedKey& key, bool exists, bool shrinks) {
      ++(key.is_absent ? deleted_count_ : exists ? replaced_count_ : recreated_count_);
      if (!flags_.connection.print_json) {
        fmt::print("{{\"key\":{},\"action\":\"{}\"}}\n", FormatJsonBytes(key.key),
                   key.is_absent ? "delete"
                   : exists      ? "replace"
                                 : "recreate");
      }
      ImportSpool* spool = shrinks ? shrinking_writes : other_writes;
      return spool != nullptr ? spool->AddKey(key) : absl::OkStatus();
    };
    PAIRKV_TRY(PlanRollback(point_.backup.value(), *point_.replay, point_.timestamp,
                            ReadUnixTimeUs() / 1000, add_write));
    return CheckResult(std::fflush(stdout), "write", "stdout");
  }

  absl::Status WriteKeys(ClusterProbe& probe, ClientCore& client, ImportSpool& spool) {
    const Duration timeout = std::chrono::seconds(flags_.timeout_s);
    const auto write_chunk = [&](const std::vector<ImportedKey>& keys, bool replaces_hashes) {
      ImportWriter writer(probe.loop(), client, timeout, replaces_hashes);
      return probe.Await<absl::Status>([&](auto done) { writer.WriteKeys(keys, std::move(done)); });
    };
    FeedPacer pacer(probe, printer_, timeout);
    for (size_t key_count = 0; key_count < spool.key_count();) {
      PAIRKV_TRY(pacer.WaitForCapacity());
      if (!pacer.chunk_bytes()) {
        PAIRKV_TRY(WaitForArchive(*point_.archive, ReadUnixTimeUs(), printer_).status());
      }
      PAIRKV_TRY_VALUE(keys, spool.ReadKeys(pacer.chunk_bytes().value_or(kMinRollbackChunkBytes)));
      key_count += keys.size();
      absl::Status status = write_chunk(keys, /*replaces_hashes=*/false);
      if (absl::IsResourceExhausted(status)) status = write_chunk(keys, /*replaces_hashes=*/true);
      PAIRKV_TRY(status);
      printer_.PrintLineIfDue("wrote {} of {} keys", key_count, spool.key_count());
    }
    return absl::OkStatus();
  }

  absl::Status PrintSummary(const TransactionCounts& counts) {
    const std::string target = FormatFeedTime(point_.timestamp);
    const std::string end = FormatFeedTime(point_.replay->position());
    if (flags_.connection.print_json) {
      json_.update({{"applied", flags_.applies},
                    {"compared_at", end},
                    {"replaced_keys", replaced_count_},
                    {"recreated_keys", recreated_count_},
                    {"deleted_keys", deleted_count_},
                    {"undone_transactions", counts.undone},
                    {"split_transactions", counts.split}});
      fmt::print("{}", FormatJson(json_));
      return absl::OkStatus();
    }
    fmt::print(stderr,
               "the rollback to {} undoes {} transactions: it replaces {} keys, recreates {} and "
               "deletes {}\n",
               target, counts.undone, replaced_count_, recreated_count_, deleted_count_);
    if (counts.split > 0) {
      fmt::print(stderr,
                 "warning: {} of those transactions have also written keys that are not selected, "
                 "and those writes remain\n",
                 counts.split);
    }
    flags_.applies
        ? fmt::print(stderr, "done: at {}, every selected key had its earlier value\n", end)
        : fmt::print(stderr, "this was a dry run up to {}; to write, add --apply and use --to {}\n",
                     end, target);
    return absl::OkStatus();
  }

  const RollbackFlags& flags_;
  ProgressPrinter& printer_;
  PointInTime point_;
  nlohmann::ordered_json json_;
  FeedTimestamp last_write_ = 0;  // These two describe the selected keys after the target time.
  TransactionCounts transaction_counts_;
  uint64_t replaced_count_ = 0;
  uint64_t recreated_count_ = 0;
  uint64_t deleted_count_ = 0;
};

absl::Status RunRollback(const RollbackFlags& flags) {
  const uint64_t start_time_us = ReadUnixTimeUs();
  // An empty prefix is usually a shell variable that is not set.
  if (flags.selection.empty() || std::ranges::count(flags.selection.prefixes, "") > 0) {
    return MarkUsageError(absl::InvalidArgumentError(
        "select the keys with --key, or with a --prefix that is not empty"));
  }
  ProgressPrinter printer(flags.is_quiet);
  PAIRKV_TRY_VALUE(point, OpenPointInTime(flags.point, flags.selection, printer));
  if (!flags.applies) return Rollback(flags, printer, std::move(point)).PrintDryRun();
  PAIRKV_TRY_VALUE(probe, ClusterProbe::Connect(flags.connection));
  PAIRKV_TRY_VALUE(map, probe.FetchMap());
  if (const ClusterId id = point.backup.value().manifest().cluster_id; id != map.cluster_id()) {
    return absl::FailedPreconditionError(
        fmt::format("the backup and the feed are of cluster {:016x}, not of cluster {:016x}", id,
                    map.cluster_id()));
  }
  return Rollback(flags, printer, std::move(point)).Apply(probe, start_time_us);
}

}  // namespace

void AddFeedRollbackCommand(CLI::App& feed, int& exit_code) {
  CLI::App& command = *feed.add_subcommand(
      "rollback", "Return keys of a serving cluster to an earlier time, and delete newer ones");
  RollbackFlags& flags = BindCommand(command, exit_code, RunRollback);
  AddPointInTimeOptions(command, "--to", flags.point)->required();
  AddKeySelectionOptions(command, flags.selection);
  AddConnectionOptions(command, flags.connection);
  command.add_flag("--apply", flags.applies, "Write the keys; without this it is a dry run");
  command.add_option("--timeout", flags.timeout_s, "Seconds to wait for an unavailable bucket")
      ->check(CLI::Range(1, 86'400));
  command.add_flag("--quiet", flags.is_quiet, "Print no progress");
}

}  // namespace pairkv
