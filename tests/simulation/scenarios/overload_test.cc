// Admission control, on nodes whose CPU time limits the cluster's rate.
#include <gtest/gtest.h>

#include "client/optimistic_update.h"
#include "protocol/keys.h"
#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::overload_test {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr size_t kNodeCount = 4;
constexpr std::chrono::nanoseconds kInputByteCost{1800};
// Operations per second. `ServesItsCapacityWithoutRefusals` and `CapacityIsTight` bound it.
constexpr double kCapacity = 14'000;
constexpr double kTradeShare = 0.2;
constexpr uint64_t kKeyCount = 1'000'000;

// Of the operations that started in one interval.
struct Totals {
  double GetReadShare() const { return read_count / (seconds * kCapacity * (1 - kTradeShare)); }
  double GetTradeShare() const { return trade_count / (seconds * kCapacity * kTradeShare); }
  double GetThroughputShare() const {
    return (read_count + trade_count + late_count) / (seconds * kCapacity);
  }

  double seconds = 0;
  double read_count = 0;  // These two have committed within 100 ms.
  double trade_count = 0;
  double late_count = 0;  // Committed later.
  double failed_count = 0;
  double slow_failure_count = 0;  // After more than 20 ms.
  Duration max_latency{};
};

class OverloadScenario : public testing::Test {
 protected:
  OverloadScenario() {
    EXPECT_TRUE(WaitForCheck(cluster_, CheckConverged, kRecoveryTimeout).ok());
    cluster_.RunFor(2s);
    DivideCapacity(1);
  }

  void DivideCapacity(double divisor) {
    for (SimProgram* node : cluster_.nodes()) {
      node->process->set_input_byte_cost(
          std::chrono::round<std::chrono::nanoseconds>(kInputByteCost * divisor));
    }
  }
  // Of every path, also between nodes.
  void SetRoundTrip(Duration min_round_trip, Duration max_round_trip) {
    cluster_.network().options().min_latency = min_round_trip / 2;
    cluster_.network().options().max_latency = max_round_trip / 2;
  }

  void AddClients(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      clients_.push_back(
          ClientCore::Create(process_, {.seed_addresses = ListNativeAddresses(cluster_.nodes()),
                                        .connect_eagerly = true,
                                        .shared_map = map_}));
    }
  }
  void ConnectClients(size_t count) {
    AddClients(count);
    RunLoad(500ms, 0.3);
  }

  // Offers `load` times the capacity. The totals are complete after Drain.
  Totals& RunLoad(Duration duration, double load, const std::function<void()>& on_step = nullptr) {
    totals_.push_back({.seconds = std::chrono::duration<double>(duration).count()});
    double due_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      for (due_count += load * kCapacity / 1000; due_count >= 1; --due_count) {
        if (running_count_ < max_running_count_) StartOperation(DrawClient(), totals_.back());
      }
      if (on_step) on_step();
      simulation_.RunFor(1ms);
    }
    return totals_.back();
  }
  void Drain() {
    caller_count_ = 0;
    ASSERT_TRUE(cluster_.RunUntil([this] { return running_count_ == 0; }, 3s));
  }
  void ExpectNoFailover() { EXPECT_EQ(cluster_.FetchStatus()->failover_count, 0); }

  ClientCore& DrawClient() { return *clients_[process_.GenerateRandom() % clients_.size()]; }
  std::string DrawKey() { return std::to_string(process_.GenerateRandom() % kKeyCount); }

  void StartOperation(ClientCore& client, Totals& totals) {
    if (!simulation_.random().DrawBool(trade_share_)) return StartRead(client, DrawKey(), totals);
    const std::vector<std::string> keys = {DrawKey(), DrawKey(), DrawKey()};
    StartUpdate(
        client, process_, UpdateLoop(keys, "", process_.GetTime(), ClientCoreOptions().timeout),
        [keys](const std::vector<OperationResult>& /*values*/, Transaction& changes) {
          for (const std::string& key : keys) changes.Set(key, "value");
        },
        TrackOperation(client, totals, totals.trade_count));
  }
  void StartRead(ClientCore& client, const std::string& key, Totals& totals) {
    client.Execute({MakeGet(key)}, {}, TrackOperation(client, totals, totals.read_count));
  }
  // Each caller starts its next operation as soon as the previous one has any result.
  void AddCallers(size_t count) {
    caller_count_ += count;
    while (running_count_ < caller_count_) StartOperation(DrawClient(), totals_.back());
  }

  Simulation simulation_{/*seed=*/1};
  ScopedLogCapture log_capture_{simulation_};
  SimCluster cluster_{simulation_,
                      {.node_count = kNodeCount,
                       .host_count = kNodeCount,
                       .client_count = 1,
                       .bucket_count = 48,
                       .log = {.min_segment_bytes = 1 << 20, .max_segment_bytes = 1 << 20}}};
  SimProcess process_{cluster_.network(), "load"};
  std::shared_ptr<SharedMap> map_ = CreateSharedMap();
  std::deque<Totals> totals_{1};  // The first has the calls before any RunLoad.
  std::vector<std::unique_ptr<ClientCore>> clients_;
  double trade_share_ = kTradeShare;
  size_t max_running_count_ = SIZE_MAX;  // Of RunLoad.
  bool switches_clients_ = false;        // After each operation of a caller.

 private:
  ClientCore::ResultCallback TrackOperation(ClientCore& client, Totals& totals,
                                            double& prompt_count) {
    ++running_count_;
    return [&, this, start_time = process_.GetTime()](const Result& result) {
      const Duration latency = process_.GetTime() - start_time;
      totals.max_latency = std::max(totals.max_latency, latency);
      if (result.is_committed()) {
        ++(latency > 100ms ? totals.late_count : prompt_count);
      } else {
        ++totals.failed_count;
        totals.slow_failure_count += latency > 20ms ? 1 : 0;
      }
      if (--running_count_ < caller_count_) {
        StartOperation(switches_clients_ ? DrawClient() : client, totals_.back());
      }
    };
  }

  size_t running_count_ = 0;
  size_t caller_count_ = 0;
};

TEST_F(OverloadScenario, ServesItsCapacityWithoutRefusals) {
  ConnectClients(100);
  const Totals& totals = RunLoad(2s, 0.95);
  Drain();
  EXPECT_EQ(totals.failed_count + totals.late_count, 0);
}

TEST_F(OverloadScenario, CapacityIsTight) {
  ConnectClients(100);
  const Totals& totals = RunLoad(3s, 1.1);
  Drain();
  EXPECT_GT(totals.failed_count + totals.late_count, 0.02 * totals.seconds * kCapacity);
}

struct Overload {
  size_t client_count = 0;
  double load = 0;
};

class OpenLoopScenario : public OverloadScenario, public testing::WithParamInterface<Overload> {};

TEST_P(OpenLoopScenario, KeepsGoodputRefusesQuicklyAndRecovers) {
  AddClients(GetParam().client_count);
  const Totals& onset = RunLoad(700ms, GetParam().load);
  const Totals& after_onset = RunLoad(300ms, GetParam().load);
  const Totals& early = RunLoad(2s, GetParam().load);
  const Totals& steady = RunLoad(1s, GetParam().load);
  const Totals& sustained = RunLoad(GetParam().client_count > 1 ? 5s : 2s, GetParam().load);
  RunLoad(1s, 0.6);
  const Totals& recovered = RunLoad(1s, 0.6);
  Drain();
  EXPECT_GT(onset.GetTradeShare(), 0.5);
  EXPECT_GT(after_onset.GetReadShare(), 0.8);
  EXPECT_GT(after_onset.GetTradeShare(), 0.8);
  for (const Totals* totals : {&early, &steady, &sustained}) {
    EXPECT_GT(totals->GetReadShare(), 0.9);
    EXPECT_GT(totals->GetTradeShare(), 0.9);
  }
  for (const Totals* totals : {&steady, &sustained}) {
    EXPECT_LT(totals->slow_failure_count, 0.02 * totals->failed_count);
    EXPECT_LT(totals->late_count, (totals->read_count + totals->trade_count) / 100);
    EXPECT_LT(totals->max_latency, 125ms);
  }
  EXPECT_EQ(recovered.failed_count + recovered.late_count, 0);
  ExpectNoFailover();
}

INSTANTIATE_TEST_SUITE_P(Loads, OpenLoopScenario,
                         testing::Values(Overload{1, 3}, Overload{1, 5}, Overload{60, 1.5},
                                         Overload{60, 3}, Overload{60, 10}, Overload{200, 3}));

class GoodputScenario : public OverloadScenario, public testing::WithParamInterface<double> {};

// Each client sees too few calls to notice so small an excess, and must not queue all behind it.
TEST_P(GoodputScenario, StaysAtTheCapacityJustAboveIt) {
  ConnectClients(200);
  RunLoad(1s, 0.7);
  const Totals& early = RunLoad(6s, GetParam());
  const Totals& later = RunLoad(2s, GetParam());
  RunLoad(1s, 0.7);
  const Totals& recovered = RunLoad(1s, 0.7);
  Drain();
  for (const Totals* totals : {&early, &later}) {
    EXPECT_GT(totals->GetReadShare(), 0.85);
    EXPECT_GT(totals->GetTradeShare(), 0.85);
  }
  EXPECT_EQ(recovered.failed_count + recovered.late_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Loads, GoodputScenario, testing::Values(1.0, 1.05, 1.15));

// The callers drop each operation beyond 620 ms of backlog, and then look like a closed loop.
TEST_F(OverloadScenario, RefusesAnOpenLoopBeforeItReachesItsOwnLimit) {
  AddClients(60);
  max_running_count_ = static_cast<size_t>(0.62 * kCapacity);
  RunLoad(2s, 1.5);
  const Totals& totals = RunLoad(3s, 1.5);
  Drain();
  EXPECT_GT(totals.GetReadShare(), 0.9);
  EXPECT_GT(totals.GetTradeShare(), 0.9);
}

// A read needs no sync, and a commit up to two. A trade takes about four times as long as a read;
// QueueModelTest has nine times.
class SlowCommitScenario : public OverloadScenario, public testing::WithParamInterface<int> {};

TEST_P(SlowCommitScenario, KeepsTradesOnTimeWhoseCommitIsMuchSlowerThanARead) {
  AddClients(1);
  for (SimProgram* node : cluster_.nodes()) {
    node->storage->options().min_latency = std::chrono::milliseconds(GetParam());
    node->storage->options().max_latency = std::chrono::milliseconds(GetParam());
  }
  RunLoad(3s, 3.6);
  const Totals& totals = RunLoad(3s, 3.6);
  Drain();
  EXPECT_GT(totals.GetReadShare(), 0.9);
  EXPECT_GT(totals.GetTradeShare(), 0.9);
  EXPECT_LT(totals.late_count, (totals.read_count + totals.trade_count) / 100);
  EXPECT_LT(totals.max_latency, 250ms);
}

INSTANTIATE_TEST_SUITE_P(DiskLatenciesMs, SlowCommitScenario, testing::Values(12, 16));

class TradesOnlyScenario : public OverloadScenario {
 protected:
  // The highest rates of trades per second that the nodes carry without admission control. The
  // requests of a single client share packets.
  static constexpr double kOneClientCapacity = 3900;
  static constexpr double kManyClientsCapacity = 3200;

  TradesOnlyScenario() { trade_share_ = 1; }

  // Returns the trades on time in the 3 s after `onset_duration`, as a share of `capacity`.
  double RunOverload(double capacity, Duration onset_duration) {
    RunLoad(onset_duration, 3.2 * capacity / kCapacity);
    const Totals& totals = RunLoad(3s, 3.2 * capacity / kCapacity);
    Drain();
    return totals.trade_count / (totals.seconds * capacity);
  }
  void ExpectOverload(double trade_rate) {
    const Totals& totals = RunLoad(3s, trade_rate / kCapacity);
    Drain();
    EXPECT_GT(totals.failed_count + totals.late_count, 0.02 * totals.seconds * trade_rate);
  }
};

TEST_F(TradesOnlyScenario, CapacityOfOneClientIsTight) {
  AddClients(1);
  ExpectOverload(1.1 * kOneClientCapacity);
}

TEST_F(TradesOnlyScenario, CapacityOfManyClientsIsTight) {
  AddClients(60);
  ExpectOverload(1.1 * kManyClientsCapacity);
}

TEST_F(TradesOnlyScenario, AdmitsTheCallsOfOneTradeTogether) {
  AddClients(1);
  EXPECT_GT(RunOverload(kOneClientCapacity, /*onset_duration=*/2s), 0.9);
}

TEST_F(TradesOnlyScenario, SmallClientsDoNotRaiseEachOthersLatencyLimit) {
  AddClients(60);
  EXPECT_GT(RunOverload(kManyClientsCapacity, /*onset_duration=*/6s), 0.8);
}

TEST_F(OverloadScenario, KeepsGoodputInALongMildOverload) {
  AddClients(60);
  RunLoad(5s, 1.2);
  const Totals& early = RunLoad(3s, 1.2);
  const Totals& later = RunLoad(4s, 1.2);
  Drain();
  for (const Totals* totals : {&early, &later}) {
    EXPECT_GT(totals->GetReadShare(), 0.8);
    EXPECT_GT(totals->GetTradeShare(), 0.8);
  }
}

TEST_F(OverloadScenario, LatencyDoesNotCreepUpInALongOverload) {
  AddClients(20);
  SetRoundTrip(15ms, 15ms);
  RunLoad(25s, 2);
  const Totals& totals = RunLoad(5s, 2);
  Drain();
  EXPECT_GT(totals.GetReadShare(), 0.8);
}

TEST_F(OverloadScenario, KeepsGoodputAfterANodeIsKilled) {
  ConnectClients(60);
  RunLoad(1s, 3);
  cluster_.KillProgram(*cluster_.nodes()[1]);
  RunLoad(2s, 3);
  const Totals& totals = RunLoad(1s, 3);
  Drain();
  EXPECT_GT(totals.GetTradeShare(), 0.9 * (kNodeCount - 1) / kNodeCount);
  EXPECT_EQ(cluster_.FetchStatus()->failover_count, 1);
}

TEST_F(OverloadScenario, KeepsThroughputOnASlowNetwork) {
  ConnectClients(20);
  SetRoundTrip(8ms, 10ms);
  RunLoad(2s, 3);
  const Totals& totals = RunLoad(2s, 3);
  Drain();
  EXPECT_GT(totals.GetReadShare(), 0.9);
}

TEST_F(OverloadScenario, KeepsThroughputWhenEveryCallIsLate) {
  AddClients(1);
  SetRoundTrip(60ms, 60ms);
  RunLoad(3s, 3);
  const Totals& totals = RunLoad(15s, 3);
  Drain();
  EXPECT_GT(totals.GetThroughputShare(), 0.7);
}

TEST_F(OverloadScenario, ClientThatSendsTooMuchDelaysNoOther) {
  ConnectClients(20);
  const std::unique_ptr<ClientCore> greedy_client = std::move(clients_.back());
  clients_.pop_back();
  Totals greedy_totals;
  const auto start_operations = [&] {
    for (int index = 0; index < 40; ++index) StartOperation(*greedy_client, greedy_totals);
  };
  RunLoad(1s, 0.4, start_operations);
  const Totals& totals = RunLoad(2s, 0.4, start_operations);
  Drain();
  EXPECT_EQ(totals.failed_count + totals.late_count, 0);
  EXPECT_GT(greedy_totals.failed_count, 0);
}

TEST_F(OverloadScenario, OverloadedNodeDelaysNoReadOfOtherPairs) {
  ConnectClients(20);
  const ClusterMap& map = cluster_.GetMap();
  const auto get_route = [&](const std::string& key) {
    return map.GetRoute(ComputeBucket(key, map.bucket_count()));
  };
  const auto is_hot = [hot = get_route("hot")](const Member& member) {
    return member == hot.primary || member == hot.backup;
  };
  std::string cold_key = DrawKey();
  while (is_hot(get_route(cold_key).primary) || is_hot(get_route(cold_key).backup)) {
    cold_key = DrawKey();
  }
  Totals hot_totals;
  Totals cold_totals;
  RunLoad(2s, 0, [&] {
    for (int index = 0; index < 100; ++index) StartRead(DrawClient(), "hot", hot_totals);
    StartRead(DrawClient(), cold_key, cold_totals);
  });
  Drain();
  EXPECT_GT(hot_totals.failed_count, 0);
  EXPECT_EQ(cold_totals.read_count, 2000);
  ExpectNoFailover();
}

TEST_F(OverloadScenario, ColdStartDelaysTradesOnlyBriefly) {
  AddClients(200);
  const Totals& start = RunLoad(500ms, 0.7);
  const Totals& later = RunLoad(1s, 0.7);
  Drain();
  EXPECT_EQ(start.failed_count + later.failed_count + later.late_count, 0);
}

struct ClosedLoop {
  size_t client_count = 0;
  bool switches_clients = false;
};

class ClosedLoopScenario : public OverloadScenario,
                           public testing::WithParamInterface<ClosedLoop> {};

// The callers queue for 200 ms. If they switch clients, each client sees an open loop.
TEST_P(ClosedLoopScenario, IsNeverRefused) {
  AddClients(GetParam().client_count);
  switches_clients_ = GetParam().switches_clients;
  const Totals& totals = RunLoad(10s, 0, [this, step = 0]() mutable {
    if (step++ < 10) AddCallers(static_cast<size_t>(kCapacity) / 50);
  });
  const Totals& later = RunLoad(1s, 0);
  // Otherwise the end of the load would shorten the waits of `later`.
  const Totals& last = RunLoad(2s, 0);
  Drain();
  EXPECT_EQ(totals.failed_count + later.failed_count + last.failed_count, 0);
  // Callers that switch gather in a few queues. None may wait there until it nears its timeout.
  EXPECT_LT(later.max_latency, ClientCoreOptions().timeout * (switches_clients_ ? 0.65 : 0.5));
  EXPECT_GT(totals.GetThroughputShare(), 0.9);
}

INSTANTIATE_TEST_SUITE_P(Clients, ClosedLoopScenario,
                         testing::Values(ClosedLoop{1}, ClosedLoop{60}, ClosedLoop{4, true},
                                         ClosedLoop{16, true}, ClosedLoop{60, true},
                                         ClosedLoop{200, true}));

// For a second it looks like an overload of 50%.
TEST_F(OverloadScenario, ClosedLoopThatGrowsGraduallyIsNeverRefused) {
  AddClients(1);
  const Totals& ramp =
      RunLoad(1s, 0, [this] { AddCallers(static_cast<size_t>(kCapacity) / 2000); });
  const Totals& later = RunLoad(8s, 0);
  Drain();
  EXPECT_EQ(ramp.failed_count + later.failed_count, 0);
  EXPECT_GT(later.GetThroughputShare(), 0.9);
}

TEST_F(OverloadScenario, ClosedLoopIsNoLongerRefusedAfterAnOverload) {
  ConnectClients(4);
  const Totals& overload = RunLoad(1500ms, 3);
  AddCallers(2000);
  RunLoad(4s, 0);
  const Totals& totals = RunLoad(2s, 0);
  Drain();
  EXPECT_GT(overload.failed_count, 0);
  EXPECT_EQ(totals.failed_count, 0);
}

// The callers queue for 150 ms.
TEST_F(OverloadScenario, ClosedLoopRecoversFromASlowdownInWhichCallsTimedOut) {
  AddClients(1);
  AddCallers(2100);
  RunLoad(1s, 0);
  DivideCapacity(40);
  const Totals& slowed = RunLoad(12s, 0);
  DivideCapacity(1);
  RunLoad(4s, 0);
  const Totals& totals = RunLoad(2s, 0);
  Drain();
  EXPECT_GT(slowed.failed_count, 0);
  EXPECT_EQ(totals.failed_count, 0);
  EXPECT_GT(totals.GetThroughputShare(), 0.8);
}

TEST_F(OverloadScenario, KeepsGoodputAfterALastingLossOfCapacity) {
  AddClients(1);
  RunLoad(1s, 0.7);
  DivideCapacity(2);
  RunLoad(16s, 0.7);
  const Totals& totals = RunLoad(3s, 0.7);
  Drain();
  EXPECT_GT(totals.GetReadShare(), 0.8 / 2);
  EXPECT_GT(totals.GetTradeShare(), 0.8 / 2);
}

TEST_F(OverloadScenario, LossOfCapacityForThreeSecondsCausesNoRefusal) {
  AddClients(1);
  RunLoad(1s, 0.7);
  DivideCapacity(2);
  const Totals& totals = RunLoad(3s, 0.7);
  DivideCapacity(1);
  const Totals& later = RunLoad(3s, 0.7);
  Drain();
  EXPECT_EQ(totals.failed_count + later.failed_count, 0);
}

// A round trip takes 10 ms. In each half second one disk stalls for 150 ms, which delays half of
// the buckets, and so 15% of the replies, whatever the load.
class SlowMinorityScenario : public OverloadScenario, public testing::WithParamInterface<size_t> {
 protected:
  Totals& RunSlowLoad(Duration duration, double load) {
    SetRoundTrip(8ms, 10ms);
    return RunLoad(duration, load, [this] {
      SimStorage& storage = *cluster_.nodes()[step_ / 500 % kNodeCount]->storage;
      if (step_ % 500 == 0) storage.SetHealth(SimStorage::Health::kStalled);
      if (step_++ % 500 == 150) storage.SetHealth(SimStorage::Health::kHealthy);
    });
  }

 private:
  size_t step_ = 0;
};

TEST_P(SlowMinorityScenario, StopsRefusingAfterAnOverload) {
  AddClients(GetParam());
  RunSlowLoad(3s, 3);
  const Totals& overload = RunSlowLoad(2s, 3);
  RunSlowLoad(3s, 0.6);
  const Totals& totals = RunSlowLoad(5s, 0.6);
  Drain();
  EXPECT_GT(overload.GetReadShare(), 0.7);
  EXPECT_EQ(totals.failed_count, 0);
}

TEST_P(SlowMinorityScenario, EarlierFastRepliesCauseNoRefusals) {
  AddClients(GetParam());
  RunLoad(1s, 0.1);
  RunLoad(20s, 0);
  RunSlowLoad(5s, 3);
  RunSlowLoad(3s, 0.6);
  const Totals& totals = RunSlowLoad(5s, 0.6);
  Drain();
  EXPECT_EQ(totals.failed_count, 0);
}

TEST_P(SlowMinorityScenario, RecoversFromAColdStartAtFullLoad) {
  AddClients(GetParam());
  DivideCapacity(5);
  RunSlowLoad(1s, 0.8);
  DivideCapacity(1);
  RunSlowLoad(7s, 0.8);
  const Totals& totals = RunSlowLoad(3s, 0.8);
  Drain();
  EXPECT_EQ(totals.failed_count, 0);
  EXPECT_GT(totals.GetReadShare(), 0.8 * 0.8);
}

INSTANTIATE_TEST_SUITE_P(ClientCounts, SlowMinorityScenario, testing::Values(1, 10, 60));

TEST_F(OverloadScenario, BulkOfCallsIsNeverRefused) {
  AddClients(1);
  Totals totals;
  for (int index = 0; index < 16'000; ++index) StartOperation(DrawClient(), totals);
  Drain();
  EXPECT_EQ(totals.failed_count, 0);
}

TEST_F(OverloadScenario, SlowDisksCauseNoRefusal) {
  AddClients(20);
  RunLoad(1s, 0.5);
  for (SimProgram* node : cluster_.nodes()) {
    node->storage->options().min_latency = 120ms;
    node->storage->options().max_latency = 120ms;
  }
  const Totals& totals = RunLoad(5s, 0.5);
  Drain();
  EXPECT_GT(totals.late_count, 0);
  EXPECT_EQ(totals.failed_count, 0);
}

// The host takes each node's CPU away for a fifth of the time, which no rate would prevent.
class StalledNodesScenario : public OverloadScenario {
 protected:
  Totals& RunStalledLoad(Duration duration, double load) {
    return RunLoad(duration, load, [this, step = size_t{0}]() mutable {
      SimProcess& process = *cluster_.nodes()[step / 30 % kNodeCount]->process;
      if (step % 30 == 0) process.Pause();
      if (step++ % 30 == 24) process.Resume();
    });
  }
};

TEST_F(StalledNodesScenario, StartNoLimit) {
  ConnectClients(60);
  const Totals& totals = RunStalledLoad(3s, 0.5);
  Drain();
  EXPECT_EQ(totals.failed_count, 0);
  for (SimProgram* node : cluster_.nodes()) {
    EXPECT_EQ(node->process->counters().Get("requests_in_overload"), 0);
  }
}

TEST_F(StalledNodesScenario, KeepMostOfTheThroughputInAnOverload) {
  ConnectClients(60);
  RunStalledLoad(3s, 3);
  const Totals& totals = RunStalledLoad(3s, 3);
  Drain();
  EXPECT_GT(totals.GetReadShare(), 0.7 * 0.8);
}

class BurstScenario : public OverloadScenario, public testing::WithParamInterface<size_t> {};

// Each slowdown leaves a queue of about 70 ms. A limit must not delay many more calls than that.
TEST_P(BurstScenario, SlowdownsAtHighLoadDelayFewCalls) {
  ConnectClients(GetParam());
  RunLoad(1s, 0.85);
  for (int index = 0; index < 3; ++index) {
    DivideCapacity(5);
    RunLoad(100ms, 0.85);
    DivideCapacity(1);
    RunLoad(900ms, 0.85);
  }
  Drain();
  double late_count = 0;
  for (const Totals& totals : totals_) {
    late_count += totals.late_count;
    EXPECT_EQ(totals.failed_count, 0);
  }
  EXPECT_LT(late_count, 3 * 0.15 * kCapacity);
  ExpectNoFailover();
}

INSTANTIATE_TEST_SUITE_P(ClientCounts, BurstScenario, testing::Values(1, 100));

class FailoverLoadScenario : public OverloadScenario, public testing::WithParamInterface<size_t> {};

// The other nodes have half of the cluster's capacity, so the load is 1.4 times theirs.
TEST_P(FailoverLoadScenario, FailoverCausesNoRefusal) {
  AddClients(GetParam());
  RunLoad(1s, 0.7);
  cluster_.nodes()[1]->process->Pause();
  DivideCapacity(2.0 * (kNodeCount - 1) / kNodeCount);
  const Totals& paused = RunLoad(1200ms, 0.7);
  cluster_.nodes()[1]->process->Resume();
  DivideCapacity(1);
  const Totals& resumed = RunLoad(3s, 0.7);
  Drain();
  EXPECT_EQ(paused.failed_count + resumed.failed_count, 0);
}

INSTANTIATE_TEST_SUITE_P(ClientCounts, FailoverLoadScenario, testing::Values(1, 20));

}  // namespace
}  // namespace pairkv::overload_test
