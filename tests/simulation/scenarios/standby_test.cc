// Standby clusters that follow an archive, on a range of seeds with random faults.
#include <gmock/gmock.h>

#include "archive/feed_archiver.h"
#include "backup/backup_restorer.h"
#include "protocol/keys.h"
#include "standby/standby_follower.h"
#include "tests/simulation/cluster/backup_run.h"
#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/cluster/fault_injector.h"
#include "tests/simulation/cluster/feed_consumer.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::standby_test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr uint32_t kBucketCount = 8;
constexpr size_t kAccountCount = 12;
constexpr uint64_t kSeedCount = 12;

std::string FormatAccount(size_t index) { return fmt::format("account{}", index); }

struct Site {
  explicit Site(uint64_t seed, uint32_t bucket_count = kBucketCount)
      : simulation(seed),
        log_capture(simulation),
        cluster(simulation, {.bucket_count = bucket_count}) {
    EXPECT_TRUE(WaitForCheck(cluster, CheckServing, kRecoveryTimeout).ok());
    cluster.RunFor(1s);
  }

  ClientCoreOptions GetClientOptions() const {
    return {.seed_addresses = ListNativeAddresses(cluster.nodes())};
  }
  // Runs the simulation until `start` has passed a result to its callback.
  template <typename T>
  T Await(const auto& start) {
    std::optional<T> result;
    start([&](T value) { result = std::move(value); });
    cluster.RunUntil([&] { return result.has_value(); }, 600s);
    return std::move(result).value();
  }
  Result Execute(std::vector<Operation> operations, CallOptions options = {}) {
    return Await<Result>([&](auto done) {
      cluster.MakeExecutor(0)(std::move(operations), std::move(options), done);
    });
  }
  absl::Status Restore(BackupStorage& backups, bool is_standby = true) {
    const BackupReader reader = BackupReader::Open(backups, 1).value();
    RestoreJob job(reader.manifest(), simulation.random().DrawBits());
    BackupRestorer restorer(cluster.driver(), GetClientOptions(), {.is_standby = is_standby},
                            reader, job);
    absl::Status status;
    for (size_t index = 0; index < kRestorePhases.size() && status.ok(); ++index) {
      status =
          Await<absl::Status>([&](auto done) { restorer.RunPhase(kRestorePhases[index], done); });
    }
    return status;
  }
  absl::Status FollowToEnd(BackupStorage& archive) {
    std::optional<StandbyFollower> follower;
    return Await<absl::Status>([&](auto done) {
      follower.emplace(cluster.driver(), GetClientOptions(), FollowOptions{.stops_at_end = true},
                       archive, done);
    });
  }
  absl::Status Promote() {
    StandbyClient client(cluster.driver(), GetClientOptions());
    EXPECT_TRUE(Await<absl::StatusOr<StandbyState>>([&](auto done) { client.Inspect(done); }).ok());
    return Await<absl::StatusOr<std::optional<StandbyMarker>>>(
               [&](auto done) { client.Promote(done); })
        .status();
  }
  StoredValues ReadValues() {
    MemoryBackupStorage storage;
    return BackupRun(cluster, storage).WaitForValues();
  }

  Simulation simulation;
  ScopedLogCapture log_capture;
  SimCluster cluster;
};

// What a source cluster leaves. Each transfer has a token, and increments the key "transfers".
struct History {
  explicit History(bool has_gap = false) {
    Site source(/*seed=*/1);
    SimCluster& cluster = source.cluster;
    EXPECT_TRUE(SwitchFeed(cluster).ok());
    FeedArchiver archiver(cluster.driver(), {{ListNativeAddresses(cluster.nodes())}},
                          ArchiveWriter::Open(archive, cluster.GetMap().cluster_id()).value(),
                          [&](Callback work, Callback done) {
                            work();
                            cluster.driver().Schedule(1ms, std::move(done));
                          });
    LedgerLoad load(cluster, /*session_count=*/4, 20ms, /*script_probability=*/0.3);
    const auto run_transfers = [&](size_t count) {
      for (SimRandom& random = source.simulation.random(); count > 0; --count) {
        transfers.push_back({MakeIncrement(FormatAccount(random.DrawIndex(kAccountCount)), -7),
                             MakeIncrement(FormatAccount(random.DrawIndex(kAccountCount)), 7),
                             MakeIncrement("transfers")});
        EXPECT_TRUE(source.Execute(transfers.back(), {.token = GetToken(transfers.size() - 1)})
                        .is_committed());
      }
    };
    for (const char* key : {"persisted", "expired"}) {
      source.Execute({{.code = OpCode::kSet, .key = key, .value = "value", .number = 2000}});
    }
    run_transfers(20);
    BackupRun(cluster, backups).WaitForValues();
    source.Execute({{.code = OpCode::kPersist, .key = "persisted"}});
    run_transfers(150);
    if (has_gap) {
      cluster.RunFor(1s);
      EXPECT_TRUE(SwitchFeed(cluster, 0).ok());
      run_transfers(1);
      EXPECT_TRUE(SwitchFeed(cluster).ok());
    }
    run_transfers(150);
    load.Stop();
    cluster.RunFor(5s);
    values = source.ReadValues();
  }

  static std::string GetToken(size_t index) { return fmt::format("transfer{}", index); }

  MemoryBackupStorage backups;
  MemoryBackupStorage archive;
  std::vector<std::vector<Operation>> transfers;
  StoredValues values;  // At the end.
};

// Returns the number of transfers that one read of all accounts sees, unless it fails.
std::optional<int64_t> ReadAccounts(Site& standby) {
  std::vector<Operation> reads = {MakeGet("transfers")};
  for (size_t index = 0; index < kAccountCount; ++index)
    reads.push_back(MakeGet(FormatAccount(index)));
  const Result result = standby.Execute(std::move(reads));
  if (!result.is_committed()) return std::nullopt;
  int64_t sum = 0;
  for (size_t index = 1; index < result.results.size(); ++index) {
    sum += result.results[index].found ? std::stoll(result.results[index].value) : 0;
  }
  EXPECT_EQ(sum, 0);
  return std::stoll(result.results[0].value);
}

// Two followers that compete, with small batches.
class Followers {
 public:
  Followers(Site& standby, BackupStorage& archive) : standby_(standby), archive_(archive) {
    for (size_t index = 0; index < followers_.size(); ++index) Restart(index);
  }
  void Restart(size_t index) {
    followers_[index].emplace(standby_.cluster.driver(), standby_.GetClientOptions(),
                              FollowOptions{.max_batch_bytes = 1024}, archive_,
                              [this](const absl::Status& status) { failures.push_back(status); });
  }

  std::vector<absl::Status> failures;

 private:
  Site& standby_;
  BackupStorage& archive_;
  std::array<std::optional<StandbyFollower>, 2> followers_;
};

TEST(StandbyScenario, FollowsUnderFaultsWithConsistentReadsAndEndsEqualToItsSource) {
  History history;
  ASSERT_TRUE(history.values.contains("persisted") && !history.values.contains("expired"));
  std::set<int64_t> seen_counts;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Site standby(seed);
    standby.cluster.RunFor(5s);  // Past the expiry times in the backup.
    ASSERT_EQ(standby.Restore(history.backups), absl::OkStatus());
    standby.cluster.RunFor(2s);
    EXPECT_EQ(standby.Execute({{.code = OpCode::kGetTtl, .key = "persisted"}}).results.at(0).number,
              0);
    FaultInjector injector(standby.cluster, FaultProfile::kOverlapping);
    injector.Start();
    {
      Followers followers(standby, history.archive);
      int64_t previous_count = 0;
      for (const Time end = standby.simulation.now() + 4s; standby.simulation.now() < end;) {
        const int64_t count = ReadAccounts(standby).value_or(previous_count);
        ASSERT_GE(count, std::exchange(previous_count, count));
        seen_counts.insert(count);
        standby.cluster.RunFor(10ms);
        SimRandom& random = standby.simulation.random();
        if (random.DrawBool(0.05)) followers.Restart(random.DrawIndex(2));
      }
      EXPECT_THAT(followers.failures, testing::IsEmpty());
    }
    injector.HealCluster();
    ASSERT_TRUE(WaitForCheck(standby.cluster, CheckServing, kRecoveryTimeout).ok());
    ASSERT_EQ(standby.FollowToEnd(history.archive), absl::OkStatus());
    EXPECT_TRUE(standby.ReadValues() == history.values);
  }
  EXPECT_GT(seen_counts.size(), 30);
}

TEST(StandbyScenario, APromotionAmongBatchesKeepsWholeTransactionsAndTheirTokens) {
  History history;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Site standby(seed);
    ASSERT_EQ(standby.Restore(history.backups), absl::OkStatus());
    EXPECT_EQ(standby.Execute({MakeSet("key", "value")}).error, ErrorCode::kReadOnly);
    EXPECT_EQ(standby.Execute(history.transfers[0]).error, ErrorCode::kReadOnly);
    const Result refused = standby.Execute(history.transfers.back(), {.token = "refused"});
    EXPECT_EQ(refused.error, ErrorCode::kReadOnly);
    EXPECT_TRUE(refused.is_unknown());  // The source may have committed the token.
    Followers followers(standby, history.archive);
    while (ReadAccounts(standby) < 40 * static_cast<int64_t>(seed)) standby.cluster.RunFor(1ms);
    ASSERT_EQ(standby.Promote(), absl::OkStatus());
    const std::optional<int64_t> count = ReadAccounts(standby);
    ASSERT_LT(count, std::ssize(history.transfers));
    standby.cluster.RunFor(5s);
    EXPECT_EQ(ReadAccounts(standby), count);
    ASSERT_EQ(followers.failures.size(), 2);
    EXPECT_THAT(followers.failures[0].ToString(), HasSubstr("it was promoted"));
    EXPECT_FALSE(standby.Execute({MakeGet("expired")}).results.at(0).found);

    for (size_t index = 0; index < history.transfers.size(); ++index) {
      const Result result =
          standby.Execute(history.transfers[index], {.token = History::GetToken(index)});
      ASSERT_TRUE(result.is_committed());
      ASSERT_EQ(result.results.at(2).number, index + 1);
    }
    EXPECT_EQ(ReadAccounts(standby), std::ssize(history.transfers));
  }
}

TEST(StandbyScenario, AnIdleFollowerEndsAfterThePromotion) {
  History history;
  Site standby(/*seed=*/1);
  ASSERT_EQ(standby.Restore(history.backups), absl::OkStatus());
  ASSERT_EQ(standby.FollowToEnd(history.archive), absl::OkStatus());
  Followers followers(standby, history.archive);
  standby.cluster.RunFor(1s);
  ASSERT_EQ(standby.Promote(), absl::OkStatus());
  EXPECT_TRUE(standby.cluster.RunUntil([&] { return followers.failures.size() == 2; }, 15s));
}

TEST(StandbyScenario, TokensExpireOnlyAfterThePromotion) {
  History history;
  Site standby(/*seed=*/1);
  ASSERT_EQ(standby.Restore(history.backups), absl::OkStatus());
  ASSERT_EQ(standby.FollowToEnd(history.archive), absl::OkStatus());
  const std::string key = MakeTokenKey(History::GetToken(0));
  const Duration ttl = std::chrono::milliseconds(history.values.at(key).expiry_ms);
  standby.cluster.RunFor(ttl + 5s);
  ASSERT_EQ(standby.Promote(), absl::OkStatus());
  standby.cluster.RunFor(ttl - 5s);
  EXPECT_TRUE(standby.ReadValues().contains(key));
  standby.cluster.RunFor(10s);
  EXPECT_FALSE(standby.ReadValues().contains(key));
}

TEST(StandbyScenario, StaysBeforeAGap) {
  History history(/*has_gap=*/true);
  Site standby(/*seed=*/1);
  ASSERT_EQ(standby.Restore(history.backups), absl::OkStatus());
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(standby.FollowToEnd(history.archive).ToString(), HasSubstr("has a gap"));
    EXPECT_EQ(ReadAccounts(standby), 170);
  }
}

TEST(StandbyScenario, RefusesAnOrdinaryClusterAndAnotherBucketCount) {
  History history;
  Site smaller(/*seed=*/1, kBucketCount / 2);
  EXPECT_THAT(smaller.Restore(history.backups).ToString(), HasSubstr("needs the 8 buckets"));
  Site ordinary(/*seed=*/2);
  ASSERT_EQ(ordinary.Restore(history.backups, /*is_standby=*/false), absl::OkStatus());
  EXPECT_THAT(ordinary.FollowToEnd(history.archive).ToString(), HasSubstr("is no standby"));
  StandbyClient client(ordinary.cluster.driver(), ordinary.GetClientOptions());
  EXPECT_FALSE(ordinary
                   .Await<absl::StatusOr<std::optional<StandbyMarker>>>(
                       [&](auto done) { client.Replay({}, 1, {}, done); })
                   .ok());
  EXPECT_TRUE(ordinary.Execute({MakeSet("key", "value")}).is_committed());
}

TEST(RestoreWithFeedScenario, WaitsForTheReaderInsteadOfCausingAGap) {
  constexpr uint64_t kRetentionBytes = 100'000;
  constexpr uint32_t kManyBucketCount = 64;  // So that the first request of some is refused.
  Site source(/*seed=*/1, kManyBucketCount);
  for (size_t index = 0; index < 200; ++index) {
    ASSERT_TRUE(source
                    .Execute({MakeSet(FormatAccount(index), std::string(10'000, 'x'))},
                             {.token = History::GetToken(index)})
                    .is_committed());
  }
  MemoryBackupStorage backups;
  BackupRun(source.cluster, backups).WaitForValues();

  Site target(/*seed=*/2, kManyBucketCount);
  ASSERT_EQ(SwitchFeed(target.cluster, kRetentionBytes), absl::OkStatus());
  FeedConsumer consumer(target.cluster);
  consumer.Restart();
  target.cluster.RunFor(1s);
  const size_t initial_gap_count = consumer.CountGaps();
  // The consumer acknowledges nothing so far.
  EXPECT_THAT(target.Restore(backups, /*is_standby=*/false).ToString(),
              HasSubstr("start the archiver"));
  Timer save_timer(consumer.process(), [&] {
    consumer.SavePosition();
    save_timer.Start(100ms);
  });
  save_timer.Defer();
  ASSERT_EQ(target.Restore(backups, /*is_standby=*/false), absl::OkStatus());
  target.cluster.RunFor(1s);
  EXPECT_EQ(consumer.CountGaps(), initial_gap_count);
  for (const SimProgram* node : target.cluster.nodes()) {
    EXPECT_EQ(node->process->counters().Get("feed_overflows"), 0);
  }
  EXPECT_EQ(target.ReadValues(), source.ReadValues());
}

TEST(StandbyScenario, ReportsABucketThatWasRecoveredByForce) {
  History history;
  Site standby(/*seed=*/1);
  SimCluster& cluster = standby.cluster;
  ASSERT_EQ(standby.Restore(history.backups), absl::OkStatus());
  const Route route = cluster.GetMap().GetRoute(1);
  for (const NodeId node : {route.primary.node, route.backup.node}) {
    cluster.KillProgram(*cluster.nodes()[node]);
    cluster.nodes()[node]->storage->files().clear();
    cluster.StartProgram(*cluster.nodes()[node]);
  }
  cluster.RunFor(10s);
  const ClusterStatus status = cluster.FetchStatus().value();
  for (const BucketRefusal& refusal : status.refusals) {
    cluster.admin().ForceRecoverBucket(refusal.bucket, [](const absl::Status& /*status*/) {});
  }
  ASSERT_EQ(WaitForCheck(cluster, CheckServing, kRecoveryTimeout), absl::OkStatus());
  EXPECT_THAT(standby.FollowToEnd(history.archive).ToString(), HasSubstr("recovered by force"));
  EXPECT_EQ(standby.Promote(), absl::OkStatus());
  EXPECT_TRUE(standby.Execute(history.transfers[0]).is_committed());
}

}  // namespace
}  // namespace pairkv::standby_test
