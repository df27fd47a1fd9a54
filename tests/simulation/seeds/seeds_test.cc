#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <thread>

#include "tests/simulation/cluster/seed_pool.h"

namespace pairkv {
namespace {

constexpr uint64_t kQuickSeedCount = 1500;
constexpr uint64_t kMaxSeedCountPerBug = 3000;

// Each of these recovery paths and faults must occur in the quick seeds.
constexpr std::array kRarePathCounters = {
    "attempts_without_vote",
    "background_frames",
    "batches_resent",
    "client_channels_fenced",
    "client_locking_reads",
    "client_one_round_resolves",
    "client_own_lock_waits",
    "client_relayed_links",
    "client_resolved_committed",
    "client_resolved_not_applied",
    "client_script_sources_sent",
    "client_token_replays",
    "client_token_seals",
    "controller_ambiguous_swaps",
    "controller_cancelled_moves",
    "controller_checkpoints",
    "controller_copy_timeouts",
    "controller_cut_links",
    "controller_depositions",
    "controller_eviction_suspensions",
    "controller_forced_recoveries",
    "controller_obsolete_reports",
    "controller_own_pauses",
    "controller_restarted_sources",
    "controller_stale_reads",
    "controller_untrusted_disks",
    "copies_interrupted",
    "copies_refused",
    "copies_repeated",
    "datagram_acks_sent",
    "datagram_fallbacks",
    "datagrams_postponed",
    "datagrams_resent",
    "copies_rolled_back",
    "copy_suffixes_refused",
    "early_epochs",
    "log_only_copies",
    "base_images_sent",
    "suffixes_merged",
    "controller_returns",
    "decisions_left_unknown",
    "decisions_repeated",
    "epochs_rejected_by_backup",
    "held_flushes",
    "inherited_prepares_refused",
    "input_postponements",
    "late_votes",
    "log_compaction_images",
    "log_failures",
    "log_quarantines",
    "log_staged_images",
    "log_torn_writes",
    "move_images_sent",
    "one_round_recovered_aborts",
    "one_round_recovered_commits",
    "outcomes_inherited",
    "peer_channel_merges",
    "upload_parts",
    "uploads_dropped",
    "stalled_peer_channels",
    "prepared_writes_inherited",
    "prepares_fenced",
    "provisional_reads",
    "queries_answered_abort",
    "queries_answered_commit",
    "requests_refused_by_queue_delay",
    "queue_waits",
    "reservations_unused",
    "resolves_pending",
    "script_failures",
    "sim_admin_commands",
    "sim_backups_with_aborted_prepares",
    "sim_backups_with_committed_prepares",
    "sim_backups_with_repeated_cut",
    "sim_config_failed_swaps_applied",
    "sim_corrupt_disks",
    "sim_disk_operations_lost",
    "sim_empty_disks",
    "sim_fault_flap",
    "sim_fault_replace_node",
    "sim_fault_restore_pair",
    "sim_faults_after_failover",
    "sim_feed_replays_after_gaps",
    "sim_feed_replays_refused",
    "sim_feed_restarts",
    "feed_overflows",
    "sim_old_disks",
    "sim_pipeline_unknown_writes",
    "client_late_outcomes",
    "client_token_groups",
    "sim_updates_of_hashes",
    "sim_verified_buckets",
    "speculative_grants",
    "speculative_reads",
    "speculative_values_committed",
    "stalled_primaries_reported",
    "votes_from_partial_votes",
    "votes_not_reused",
    "votes_reused",
    "writes_left_unknown",
};

size_t GetWorkerCount() { return std::clamp(std::thread::hardware_concurrency(), 1U, 8U); }

void ExpectNoFailures(const SeedPoolReport& report) {
  for (const SeedReport& failure : report.failures) {
    ADD_FAILURE() << "pairkv_simulate --trace --seed " << failure.seed << "\n" << failure.failure;
  }
}

TEST(SeedsTest, QuickSeedsPassAndReachTheRarePaths) {
  SeedPoolReport report =
      RunSeedPool({.seed_count = kQuickSeedCount, .worker_count = GetWorkerCount()});
  ExpectNoFailures(report);
  for (const char* name : kRarePathCounters) EXPECT_GT(report.counters.Get(name), 0) << name;
}

TEST(SeedsTest, SeedsReplayExactlyInOneProcessAndInAnother) {
  const SeedPoolReport report =
      RunSeedPool({.seed_count = 12, .worker_count = GetWorkerCount(), .checks_determinism = true});
  ExpectNoFailures(report);

  // A new program has other addresses, and so other hash table seeds.
  std::FILE* pipe = popen("'" PAIRKV_SIMULATE_PATH "' --count 12 --workers 2", "r");
  ASSERT_NE(pipe, nullptr);
  std::string output(4096, '\0');
  output.resize(std::fread(output.data(), 1, output.size(), pipe));
  EXPECT_EQ(pclose(pipe), 0);
  EXPECT_THAT(output, testing::HasSubstr(fmt::format("hash {:016x}", report.combined_hash)));
}

class PlantedBugTest : public testing::TestWithParam<NamedBug> {};

TEST_P(PlantedBugTest, IsCaughtByRandomSeeds) {
  PlantBug(GetParam().bug);
  const SeedPoolReport report = RunSeedPool({.seed_count = kMaxSeedCountPerBug,
                                             .worker_count = GetWorkerCount(),
                                             .max_failure_count = 1});
  PlantBug(PlantedBug::kNone);
  ASSERT_FALSE(report.failures.empty());
  const SeedReport& failure = report.failures.front();
  fmt::print("seed {}: {}\n", failure.seed, failure.failure.substr(0, failure.failure.find('\n')));
  // The same seed passes without the bug, so the bug is the cause.
  ExpectNoFailures(RunSeedPool({.first_seed = failure.seed}));
}

GTEST_ALLOW_UNINSTANTIATED_PARAMETERIZED_TEST(PlantedBugTest);
INSTANTIATE_TEST_SUITE_P(, PlantedBugTest, testing::ValuesIn(ListPlantedBugs()),
                         [](const auto& info) { return std::string(info.param.name); });

}  // namespace
}  // namespace pairkv
