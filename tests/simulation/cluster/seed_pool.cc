#include "tests/simulation/cluster/seed_pool.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <map>

#include "common/check.h"

namespace pairkv {
namespace {

constexpr rlim_t kMaxCpuSecondsPerSeed = 120;

// Both descriptors are memory files, which never block the worker.
struct Worker {
  uint64_t seed;
  int report_descriptor = memfd_create("report", 0);
  int error_descriptor = memfd_create("stderr", 0);
};

[[noreturn]] void RunWorker(const Worker& worker, bool checks_determinism) {
  const rlimit cpu_limit{kMaxCpuSecondsPerSeed, kMaxCpuSecondsPerSeed};
  const rlimit core_limit{0, 0};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  setrlimit(RLIMIT_CORE, &core_limit);
  dup2(worker.error_descriptor, STDERR_FILENO);
  SeedReport report = RunSeed(worker.seed);
  if (checks_determinism && RunSeed(worker.seed).trace_hash != report.trace_hash) {
    report.failure = "nondeterminism: a second run had another trace hash";
  }
  const std::string bytes = EncodeToString(report);
  const ssize_t written_bytes = write(worker.report_descriptor, bytes.data(), bytes.size());
  _exit(written_bytes == static_cast<ssize_t>(bytes.size()) ? 0 : 1);
}

std::string ReadAndClose(int descriptor) {
  struct stat file {};
  fstat(descriptor, &file);
  std::string bytes(static_cast<size_t>(file.st_size), '\0');
  PAIRKV_CHECK(pread(descriptor, bytes.data(), bytes.size(), 0) == file.st_size, "errno={}", errno);
  close(descriptor);
  return bytes;
}

SeedReport CollectReport(const Worker& worker, int wait_status) {
  const std::string errors = ReadAndClose(worker.error_descriptor);
  SeedReport report;
  if (Decode(ReadAndClose(worker.report_descriptor), report) && wait_status == 0) return report;
  return {.seed = worker.seed,
          .failure = fmt::format("crash (wait status {}): {}", wait_status, errors)};
}

}  // namespace

SeedPoolReport RunSeedPool(const SeedPoolOptions& options,
                           absl::FunctionRef<void(const SeedReport&)> on_report) {
  SeedPoolReport total;
  std::map<pid_t, Worker> workers;
  while (true) {
    while (workers.size() < options.worker_count &&
           total.seed_count + workers.size() < options.seed_count &&
           total.failures.size() < options.max_failure_count) {
      const Worker worker{options.first_seed + total.seed_count + workers.size()};
      std::fflush(stdout);
      const pid_t pid = fork();
      PAIRKV_CHECK(pid >= 0, "fork failed with errno={}", errno);
      if (pid == 0) RunWorker(worker, options.checks_determinism);
      workers.emplace(pid, worker);
    }
    if (workers.empty()) break;
    int wait_status = 0;
    const auto entry = workers.extract(wait(&wait_status));
    if (entry.empty()) continue;
    SeedReport report = CollectReport(entry.mapped(), wait_status);
    on_report(report);
    ++total.seed_count;
    total.combined_hash += report.trace_hash;
    for (const auto& counter : report.counters) total.counters.Get(counter.name) += counter.value;
    if (!report.failure.empty()) total.failures.push_back(std::move(report));
  }
  std::sort(total.failures.begin(), total.failures.end(),
            [](const SeedReport& left, const SeedReport& right) { return left.seed < right.seed; });
  return total;
}

#ifdef PAIRKV_PLANTED_BUGS
std::vector<NamedBug> ListPlantedBugs() {
  return {
      {"no_read_confirmation", PlantedBug::kNoReadConfirmation},
      {"cut_without_hold", PlantedBug::kCutWithoutHold},
      {"cut_released_early", PlantedBug::kCutReleasedEarly},
      {"snapshot_sees_later_writes", PlantedBug::kSnapshotSeesLaterWrites},
      {"delta_ignores_tracker_id", PlantedBug::kDeltaIgnoresTrackerId},
      {"cut_ignores_decisions", PlantedBug::kCutIgnoresDecisions},
      {"cut_applies_partial_votes", PlantedBug::kCutAppliesPartialVotes},
      {"no_sealing", PlantedBug::kNoSealing},
      {"acknowledge_one_copy", PlantedBug::kAcknowledgeOneCopy},
      {"acknowledge_before_sync", PlantedBug::kAcknowledgeBeforeSync},
      {"unlock_on_timer", PlantedBug::kUnlockOnTimer},
      {"trust_restarted_node", PlantedBug::kTrustRestartedNode},
      {"trust_copied_files", PlantedBug::kTrustCopiedFiles},
      {"drop_outcome_early", PlantedBug::kDropOutcomeEarly},
      {"commit_before_decision_sync", PlantedBug::kCommitBeforeDecisionSync},
      {"read_ignores_locks", PlantedBug::kReadIgnoresLocks},
      {"image_omits_locks", PlantedBug::kImageOmitsLocks},
      {"image_omits_results", PlantedBug::kImageOmitsResults},
      {"skip_read_validation", PlantedBug::kSkipReadValidation},
      {"resend_without_resolve", PlantedBug::kResendWithoutResolve},
      {"bucket_wide_locks", PlantedBug::kBucketWideLocks},
      {"skip_unlocked_read_validation", PlantedBug::kSkipUnlockedReadValidation},
      {"provisional_ignores_epoch", PlantedBug::kProvisionalIgnoresEpoch},
      {"provisional_final_result", PlantedBug::kProvisionalFinalResult},
      {"reuse_changed_votes", PlantedBug::kReuseChangedVotes},
      {"unconfirmed_uncommitted_read", PlantedBug::kUnconfirmedUncommittedRead},
      {"unconfirmed_failure", PlantedBug::kUnconfirmedFailure},
      {"settle_prepared_writes", PlantedBug::kSettlePreparedWrites},
      {"unconfirmed_lazy_commit", PlantedBug::kUnconfirmedLazyCommit},
      {"suffix_starts_at_own_position", PlantedBug::kSuffixStartsAtOwnPosition},
      {"stable_before_sync", PlantedBug::kStableBeforeSync},
      {"base_drops_its_copy", PlantedBug::kBaseDropsItsCopy},
      {"log_only_holder_as_base", PlantedBug::kLogOnlyHolderAsBase},
      {"report_log_only_as_complete", PlantedBug::kReportLogOnlyAsComplete},
      {"base_ignores_suffix", PlantedBug::kBaseIgnoresSuffix},
      {"ignore_early_backup", PlantedBug::kIgnoreEarlyBackup},
      {"replay_forgets_undo", PlantedBug::kReplayForgetsUndo},
      {"compaction_forgets_undo", PlantedBug::kCompactionForgetsUndo},
      {"forced_epoch_keeps_versions", PlantedBug::kForcedEpochKeepsVersions},
      {"prepare_ignores_fence", PlantedBug::kPrepareIgnoresFence},
      {"vote_ignores_outcome", PlantedBug::kVoteIgnoresOutcome},
      {"abort_on_lost_reply", PlantedBug::kAbortOnLostReply},
      {"unconfirmed_recovery_answer", PlantedBug::kUnconfirmedRecoveryAnswer},
      {"unconfirmed_decision_ack", PlantedBug::kUnconfirmedDecisionAck},
      {"script_shares_locks", PlantedBug::kScriptSharesLocks},
      {"inherited_decision_omits_writes", PlantedBug::kInheritedDecisionOmitsWrites},
      {"cut_ignores_deferred_writes", PlantedBug::kCutIgnoresDeferredWrites},
      {"feed_omits_record", PlantedBug::kFeedOmitsRecord},
      {"feed_reads_uncommitted", PlantedBug::kFeedReadsUncommitted},
      {"feed_orders_by_time", PlantedBug::kFeedOrdersByTime},
      {"feed_position_is_prefix", PlantedBug::kFeedPositionIsPrefix},
      {"feed_unlocks_reads", PlantedBug::kFeedUnlocksReads},
  };
}
void PlantBug(PlantedBug bug) { planted_bug = bug; }
#else
std::vector<NamedBug> ListPlantedBugs() { return {}; }
void PlantBug(PlantedBug bug) {
  PAIRKV_CHECK(bug == PlantedBug::kNone, "this build has no planted bugs");
}
#endif

}  // namespace pairkv
