// Restores and recoveries from disks, each on a range of seeds with random faults.
#include <gmock/gmock.h>

#include "backup/backup_restorer.h"
#include "backup/disk_recovery.h"
#include "protocol/keys.h"
#include "tests/simulation/cluster/backup_run.h"
#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/cluster/fault_injector.h"
#include "tests/simulation/scenarios/planted_failure.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::restore_test {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::HasSubstr;

constexpr uint64_t kSeedCount = 40;

// A serving cluster of a random size, with its own simulation.
struct RandomCluster {
  explicit RandomCluster(uint64_t seed)
      : simulation(seed), log_capture(simulation), cluster(simulation, DrawOptions()) {
    EXPECT_TRUE(WaitForCheck(cluster, CheckServing, kRecoveryTimeout).ok());
    cluster.RunFor(seconds(1));
  }

  SimClusterOptions DrawOptions() {
    const size_t node_count = random.DrawInteger(3, 7);
    return {.node_count = node_count,
            .host_count = node_count,
            .bucket_count = random.DrawElement<uint32_t>({3, 8, 32}),
            .one_round = {.max_log2_write_rate = random.DrawElement<uint8_t>({0, 255})}};
  }

  Result Execute(std::vector<Operation> operations, CallOptions options = {}) {
    std::optional<Result> result;
    cluster.MakeExecutor(0)(std::move(operations), std::move(options),
                            [&](Result value) { result = std::move(value); });
    cluster.RunUntil([&] { return result.has_value(); }, kRecoveryTimeout);
    return result.value();
  }

  // Returns nullopt if the restore is interrupted after `timeout`.
  std::optional<absl::Status> Restore(const BackupReader& reader, Duration timeout = seconds(60)) {
    const Time deadline = simulation.now() + timeout;
    RestoreJob job(reader.manifest(), random.DrawBits());
    std::deque<BackupRestorer> restorers;
    absl::Status status;
    for (const RestorePhase phase : kRestorePhases) {
      size_t running_count = phase == RestorePhase::kWrite ? 2 : 1;
      for (size_t count = running_count; count > 0; --count) {
        restorers
            .emplace_back(cluster.driver(),
                          ClientCoreOptions{.seed_addresses = ListNativeAddresses(cluster.nodes())},
                          restore_options, reader, job)
            .RunPhase(phase, [&](const absl::Status& result) {
              status.Update(result);
              --running_count;
            });
      }
      if (!cluster.RunUntil([&] { return running_count == 0; }, deadline - simulation.now())) {
        return std::nullopt;
      }
      if (!status.ok()) break;
    }
    resume_count += job.GetProgress().first_bucket > 0 ? 1 : 0;
    return status;
  }

  // Updates `serving_ms` every millisecond while `is_measuring_serving_time` is true.
  void MeasureServingTime() {
    if (!is_measuring_serving_time) return;
    for (const Route& route : cluster.GetMap().routes()) {
      if (CheckRouteServes(cluster, route).ok()) ++serving_ms[route.bucket];
    }
    simulation.Schedule(milliseconds(1), [this] { MeasureServingTime(); });
  }

  Simulation simulation;
  SimRandom& random = simulation.random();
  ScopedLogCapture log_capture;
  SimCluster cluster;
  RestoreOptions restore_options{.request_bytes = 300, .node_window_bytes = 300};
  size_t resume_count = 0;
  bool is_measuring_serving_time = false;
  std::map<BucketId, uint64_t> serving_ms;
};

// Raises `max_excess_ms` to the most TTL that a token gains beyond its bucket's serving time.
void CheckInterruptedRestores(uint64_t& max_excess_ms) {
  RandomCluster source(/*seed=*/1);
  LedgerLoad load(source.cluster, /*session_count=*/8, milliseconds(20));
  source.cluster.RunFor(seconds(1));
  MemoryBackupStorage storage;
  BackupRun(source.cluster, storage).WaitForValues();
  source.cluster.RunFor(milliseconds(200));
  const StoredValues expected = BackupRun(source.cluster, storage).WaitForValues();
  ASSERT_GT(expected.size(), 1000);
  const BackupReader reader = BackupReader::Open(storage, std::nullopt).value();

  size_t resume_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomCluster target(seed);
    FaultInjector injector(target.cluster, FaultProfile::kOverlapping);
    injector.Start();
    target.is_measuring_serving_time = true;
    target.MeasureServingTime();
    std::optional<absl::Status> status;
    for (int count = 0; count < 8 && !status; ++count) {
      status = target.Restore(reader, target.random.DrawDuration(milliseconds(5), seconds(3)));
    }
    injector.HealCluster();
    ASSERT_TRUE(WaitForCheck(target.cluster, CheckServing, kRecoveryTimeout).ok());
    if (!status || absl::IsUnavailable(*status)) status = target.Restore(reader);
    // The interruption may have come after the last write.
    ASSERT_TRUE(status->ok() || absl::IsAlreadyExists(*status)) << status->ToString();
    target.is_measuring_serving_time = false;
    MemoryBackupStorage copy;
    StoredValues restored = BackupRun(target.cluster, copy).WaitForValues();
    for (auto& [key, value] : restored) {
      if (!IsTokenKey(key)) continue;
      // The bucket's stored token time is from the restore of its first token.
      const uint64_t ttl_ms = std::exchange(value.expiry_ms, expected.at(key).expiry_ms);
      ASSERT_GE(ttl_ms, value.expiry_ms);
      ASSERT_LE(ttl_ms, value.expiry_ms + 5000);
      const BucketId bucket = ComputeBucket(key, target.cluster.options().bucket_count);
      const uint64_t max_ttl_ms = value.expiry_ms + target.serving_ms[bucket];
      if (ttl_ms > max_ttl_ms) max_excess_ms = std::max(max_excess_ms, ttl_ms - max_ttl_ms);
    }
    EXPECT_TRUE(restored == expected);
    resume_count += target.resume_count;
  }
  EXPECT_GT(resume_count, 0);
}

TEST(RestoreScenario, InterruptedRestoreUnderFaultsEqualsTheBackup) {
  uint64_t max_excess_ms = 0;
  CheckInterruptedRestores(max_excess_ms);
}

TEST(RestoreScenario, TokenGainsAtMostTheServingTimeOfItsBucket) {
  uint64_t max_excess_ms = 0;
  CheckInterruptedRestores(max_excess_ms);
  EXPECT_EQ(max_excess_ms, 0);
}

void RunChecksOfOldVersions() {
  RandomCluster source(/*seed=*/1);
  const std::vector<Operation> reward = {MakeIncrement("wallet", 5)};
  const Result first_result = source.Execute(reward, {.token = "reward"});
  MemoryBackupStorage storage;
  BackupRun(source.cluster, storage).WaitForValues();
  const BackupReader reader = BackupReader::Open(storage, std::nullopt).value();
  std::set<uint64_t> versions;
  const auto write_wallet = [&](RandomCluster& cluster) {
    EXPECT_TRUE(versions.insert(cluster.Execute({MakeGet("wallet")}).results.at(0).version).second);
    for (int count = 0; count < 20; ++count) {
      const uint64_t version = cluster.Execute({MakeIncrement("wallet")}).results.at(0).version;
      EXPECT_TRUE(versions.insert(version).second);
      const Operation check{OpCode::kCheckVersion,        0, "wallet", "", "",
                            static_cast<int64_t>(version)};
      EXPECT_TRUE(cluster.Execute({check, MakeSet("other", "")}).is_committed());
    }
  };
  write_wallet(source);
  for (const uint64_t seed : {1, 2}) {
    RandomCluster target(seed);
    ASSERT_TRUE(target.Restore(reader)->ok());
    EXPECT_EQ(target.Execute(reward, {.token = "reward"}).results.at(0).number,
              first_result.results.at(0).number);
    EXPECT_EQ(target.Execute({MakeGet("wallet")}).results.at(0).value, "5");
    // The offset is part of the bucket's image.
    const BucketId bucket = ComputeBucket("wallet", target.cluster.options().bucket_count);
    const Route route = target.cluster.GetMap().GetRoute(bucket);
    for (const NodeId node : {route.primary.node, route.backup.node}) {
      target.cluster.KillProgram(*target.cluster.nodes()[node]);
      ASSERT_TRUE(WaitForCheck(target.cluster, CheckServing, kRecoveryTimeout).ok());
      target.cluster.StartProgram(*target.cluster.nodes()[node]);
      target.cluster.RunFor(seconds(2));
    }
    write_wallet(target);
  }
}

TEST(RestoreScenario, KeepsTokensAndRepeatsNoVersion) { RunChecksOfOldVersions(); }

TEST(RestoreScenario, ExpiredTokensStayRefusedWithAnyBucketCount) {
  constexpr int kTokenCount = 50;
  RandomCluster source(/*seed=*/1);
  const TokenOptions issued{source.cluster.driver().GetUnixTimeMs(), milliseconds(1)};
  const auto pay = [&](RandomCluster& cluster, int number) {
    return cluster.Execute({MakeIncrement("wallet")},
                           {.token = std::to_string(number), .token_options = issued});
  };
  for (int number = 0; number < kTokenCount; ++number)
    ASSERT_TRUE(pay(source, number).is_committed());
  source.cluster.RunFor(seconds(70));
  MemoryBackupStorage storage;
  BackupRun(source.cluster, storage).WaitForValues();
  std::set<uint32_t> bucket_counts;
  for (uint64_t seed = 1; bucket_counts.size() < 3; ++seed) {
    RandomCluster target(seed);
    if (!bucket_counts.insert(target.cluster.options().bucket_count).second) continue;
    ASSERT_TRUE(target.Restore(BackupReader::Open(storage, std::nullopt).value())->ok());
    for (int number = 0; number < kTokenCount; ++number) {
      EXPECT_EQ(pay(target, number).error, ErrorCode::kTokenExpired) << number;
    }
  }
}

// The blocks have returned, but the buckets other than their home are only prepared at the cut.
TEST(RestoreScenario, MergedBlocksThatWerePreparedReplayTheirResults) {
  Scenario source(kTwoRounds);
  const std::vector<std::string> keys = source.FindKeysOnSeparateNodes(2);
  // A single attempt needs a current map.
  source.Read(keys[0]);
  source.cluster().RunFor(seconds(1));
  const std::vector<Operation> blocks = {MakeIncrement(keys[0], 5), MakeIncrement(keys[1], 7)};
  // A held frame would also hold the batches behind it, for which the backup waits.
  source.cluster().set_frame_hook([](const SimFrame& frame) {
    return frame.type == MessageType::kDecision ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  const std::vector<TokenBlock> token_blocks = {{"first", 0, 1}, {"second", 1, 1}};
  const CallOptions options{.single_attempt = true, .token_blocks = token_blocks};
  ASSERT_EQ(source.Execute(1, blocks, options).outcome, Outcome::kCommitted);
  MemoryBackupStorage storage;
  ASSERT_GT(BackupRun(source.cluster(), storage).WaitForResult()->committed_write_count, 0);

  RandomCluster target(/*seed=*/1);
  ASSERT_TRUE(target.Restore(BackupReader::Open(storage, std::nullopt).value())->ok());
  for (const TokenBlock& block : token_blocks) {
    const Operation& increment = blocks[block.first_index];
    EXPECT_EQ(target.Execute({increment}, {.token = block.token}).results.at(0).number,
              increment.number);
  }
}

// The token's bucket and one other are only prepared at the cut, and the third has committed.
TEST(RestoreScenario, OneRoundTokenThatWasPreparedReplaysItsResults) {
  Scenario source;
  const std::vector<std::string> keys = source.FindKeysOnSeparateNodes(3);
  const BucketId committed_bucket = source.GetRoute(keys[2]).bucket;
  source.cluster().set_frame_hook([&](const SimFrame& frame) {
    Request request;
    const bool is_outcome = frame.type == Request::kType && Decode(frame.payload, request) &&
                            request.kind == RequestKind::kFinish &&
                            request.bucket != committed_bucket;
    return is_outcome || frame.type == MessageType::kDecisionQuery ||
                   frame.type == MessageType::kVoteQuery
               ? FrameAction::kDrop
               : FrameAction::kDeliver;
  });
  const std::vector<Operation> trade = {MakeIncrement(keys[2], 5), MakeIncrement(keys[1], 7),
                                        MakeIncrement(keys[0])};
  const CallOptions options{.token = "{" + keys[0] + "}"};
  ASSERT_TRUE(source.Execute(0, trade, options).is_committed());
  MemoryBackupStorage storage;
  ASSERT_EQ(BackupRun(source.cluster(), storage).WaitForResult()->committed_write_count, 2);

  RandomCluster target(/*seed=*/1);
  ASSERT_TRUE(target.Restore(BackupReader::Open(storage, std::nullopt).value())->ok());
  const Result replay = target.Execute(trade, options);
  EXPECT_EQ(replay.results.at(0).number, 5);
  EXPECT_EQ(replay.results.at(1).number, 7);
}

TEST(RestoreScenario, RefusesAClusterWithOtherData) {
  RandomCluster source(/*seed=*/1);
  MemoryBackupStorage storage;
  for (const char* key : {"first", "second"}) {
    source.Execute({MakeSet(key, "value")});
    BackupRun(source.cluster, storage).WaitForValues();
  }
  const BackupReader first = BackupReader::Open(storage, 1).value();
  const BackupReader second = BackupReader::Open(storage, 2).value();
  EXPECT_THAT(source.Restore(first)->ToString(), HasSubstr("the cluster has data"));

  RandomCluster target(/*seed=*/2);
  for (Duration timeout = milliseconds(1);
       !target.Execute({MakeGet("first")}).results.at(0).found;) {
    target.Restore(first, timeout += milliseconds(1));
  }
  EXPECT_THAT(target.Restore(second)->ToString(), HasSubstr("the cluster has data"));
  EXPECT_FALSE(target.Execute({MakeGet("second")}).results.at(0).found);
}

TEST(RestoreScenario, PartlyRestoredBucketsRefuseWrites) {
  RandomCluster source(/*seed=*/1);
  std::vector<Operation> sets, reads, increments;
  for (int index = 0; index < 3000; ++index) {
    const std::string key = fmt::format("{{{}}}{}", index % 3, index);
    sets.push_back(MakeSet(key, "1000"));
    reads.push_back(MakeGet(key));
    increments.push_back(MakeIncrement(key, 5));
  }
  ASSERT_TRUE(source.Execute(sets).is_committed());
  MemoryBackupStorage storage;
  BackupRun(source.cluster, storage).WaitForValues();
  const BackupReader reader = BackupReader::Open(storage, std::nullopt).value();

  RandomCluster target(/*seed=*/2);
  std::vector<OperationResult> values;
  const auto find_restored = [&] { return std::ranges::find_if(values, &OperationResult::found); };
  for (Duration timeout{}; find_restored() == values.end();) {
    ASSERT_FALSE(target.Restore(reader, timeout += milliseconds(1)).has_value());
    values = target.Execute(reads).results;
  }
  const Operation& increment = increments[find_restored() - values.begin()];
  // One bucket, one round and two rounds.
  for (const auto& operations : {{increment}, {increment, MakeSet("other", "")}, increments}) {
    EXPECT_EQ(target.Execute(operations).outcome, Outcome::kUnavailable);
  }
  ASSERT_TRUE(target.Restore(reader)->ok());
  const Result result = target.Execute(increments);
  EXPECT_EQ(std::ranges::count(result.results, 1005, &OperationResult::number), increments.size());
}

TEST(RestoreScenario, SlowLinkCarriesEachRecordOnce) {
  constexpr size_t kKeyCount = 1000;
  constexpr size_t kValueBytes = 10'000;
  RandomCluster source(/*seed=*/1);
  for (size_t index = 0; index < kKeyCount; ++index) {
    source.Execute({MakeSet(std::to_string(index), std::string(kValueBytes, 'v'))});
  }
  MemoryBackupStorage storage;
  ASSERT_EQ(BackupRun(source.cluster, storage).WaitForValues().size(), kKeyCount);

  RandomCluster target(/*seed=*/2);
  target.restore_options = {};
  target.cluster.network().options().host_bytes_per_second = 1'000'000;
  size_t sent_bytes = 0;
  target.cluster.set_frame_hook([&](const SimFrame& frame) {
    if (frame.sender == target.cluster.driver().name()) sent_bytes += frame.payload.size();
    return FrameAction::kDeliver;
  });
  EXPECT_EQ(target.Restore(BackupReader::Open(storage, std::nullopt).value()), absl::OkStatus());
  target.cluster.set_frame_hook(nullptr);
  EXPECT_GT(sent_bytes, kKeyCount * kValueBytes);
  EXPECT_LT(sent_bytes, kKeyCount * kValueBytes * 5 / 4);
}

// A simulated disk has only the log.
DiskEvidence MakeCompleteDiskEvidence() {
  return {{.clean_stop = {.incarnation = std::numeric_limits<Incarnation>::max()}}};
}

// Kills all nodes of a cluster under faults, and omits `missing_disk_count` disks.
void RunRecoveryFromDisks(uint64_t seed, size_t missing_disk_count, size_t& prepared_count) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  RandomCluster source(seed);
  LedgerLoad load(source.cluster, /*session_count=*/8, milliseconds(40));
  FaultInjector injector(source.cluster, FaultProfile::kSingle);
  injector.Start();
  source.cluster.RunFor(source.random.DrawDuration(milliseconds(500), seconds(5)));
  injector.HealCluster();
  std::vector<SimProgram*> nodes = source.cluster.nodes();
  source.random.Shuffle(nodes);
  for (SimProgram* node : nodes) {
    source.cluster.KillProgram(*node);
    node->is_retired = true;
    source.cluster.RunFor(
        source.random.DrawElement<Duration>({{}, {}, milliseconds(3), milliseconds(300)}));
  }
  load.Stop();
  source.cluster.RunFor(seconds(3));

  MemoryBackupStorage storage;
  const auto writer = BackupWriter::Open(storage, /*is_full=*/true).value();
  DiskRecovery recovery(source.cluster.driver(), *writer);
  std::vector<std::unique_ptr<Disk>> disks;
  for (size_t index = missing_disk_count; index < nodes.size(); ++index) {
    disks.push_back(nodes[index]->storage->OpenDisk(source.cluster.driver()));
    ASSERT_TRUE(
        recovery.ReadDisk(*disks.back(), nodes[index]->name, MakeCompleteDiskEvidence()).ok());
  }
  const absl::StatusOr<BackupResult> result = recovery.FinishBackup(nodes.size());
  if (missing_disk_count >= 2) {
    if (!result.ok()) return;
    EXPECT_EQ(result->manifest.unproven_buckets.size(), result->manifest.bucket_count);
    return;
  }
  ASSERT_TRUE(result.ok()) << result.status().ToString();
  EXPECT_EQ(result->manifest.bucket_count, source.cluster.options().bucket_count);
  prepared_count += result->committed_write_count;
  const bool has_lost_another_disk =
      std::ranges::any_of(injector.periods(), [](const auto& period) {
        return period.description.find("destroy_data") != std::string::npos;
      });
  if (missing_disk_count > 0 && has_lost_another_disk) return;
  const absl::Status status =
      load.CheckCut(ReadStoredValues(storage, 1).value(), source.simulation.now());
  EXPECT_TRUE(status.ok()) << status.ToString();
}

// The primary fails, its successor commits with a log-only backup, and the successor's disk is
// lost.
void RunRecoveryFromASuffix() {
  Scenario scenario;
  const std::string key = scenario.FindKeysOnSeparateNodes(1).front();
  const std::string base_key = "{" + key + "}base";
  scenario.Write(base_key, "base");
  SimProgram& primary = scenario.GetPrimary(key);
  SimProgram& successor = scenario.GetBackup(key);
  scenario.BlockPath(primary.host, successor.host);
  scenario.StartCall(2, {MakeSet(base_key, "never committed")}, {.timeout = milliseconds(10)});
  scenario.cluster().RunFor(milliseconds(10));
  scenario.cluster().set_frame_hook([](const SimFrame& frame) {
    return frame.type == MessageType::kImageChunk ? FrameAction::kHold : FrameAction::kDeliver;
  });
  scenario.cluster().KillProgram(primary);
  scenario.Write(key, "suffix");
  ASSERT_TRUE(scenario.cluster().RunUntil(
      [&] { return scenario.GetRoute(key).has_log_only_holder(); }, kFailoverTimeout));

  MemoryBackupStorage storage;
  const auto writer = BackupWriter::Open(storage, /*is_full=*/true).value();
  DiskRecovery recovery(scenario.cluster().driver(), *writer);
  std::vector<std::unique_ptr<Disk>> disks;
  for (SimProgram* node : scenario.cluster().nodes()) {
    scenario.cluster().KillProgram(*node);
    if (node == &successor) continue;
    disks.push_back(node->storage->OpenDisk(scenario.cluster().driver()));
    ASSERT_TRUE(recovery.ReadDisk(*disks.back(), node->name, MakeCompleteDiskEvidence()).ok());
  }
  ASSERT_TRUE(recovery.FinishBackup(disks.size() + 1).ok());
  StoredValues values = ReadStoredValues(storage, 1).value();
  EXPECT_EQ(values[key].value, "suffix");
  EXPECT_EQ(values[base_key].value, "base");
}

void RunRecoveries(size_t missing_disk_count) {
  size_t prepared_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    RunRecoveryFromDisks(seed, missing_disk_count, prepared_count);
  }
  EXPECT_TRUE(prepared_count > 0 || missing_disk_count >= 2);
}

TEST(DiskRecoveryScenario, LogOnlyCopyContinuesItsBase) { RunRecoveryFromASuffix(); }
TEST(DiskRecoveryScenario, AllDisksGiveEveryAcknowledgedWrite) { RunRecoveries(0); }
TEST(DiskRecoveryScenario, OneMissingDiskLosesNothing) { RunRecoveries(1); }
TEST(DiskRecoveryScenario, TwoMissingDisksProveNothing) { RunRecoveries(2); }

#ifdef PAIRKV_PLANTED_BUGS
TEST(RestoreScenario, FailsWithPlantedBugs) {
  ExpectFailureWithPlantedBug(PlantedBug::kRestoreKeepsVersions, RunChecksOfOldVersions);
  ExpectFailureWithPlantedBug(PlantedBug::kRecoveryIgnoresSuffix, RunRecoveryFromASuffix);
  ExpectFailureWithPlantedBug(PlantedBug::kRecoveryTakesFirstCopy, [] { RunRecoveries(0); });
  ExpectFailureWithPlantedBug(PlantedBug::kRecoveryTrustsTwoCopies, [] { RunRecoveries(2); });
}
#endif

}  // namespace
}  // namespace pairkv::restore_test
