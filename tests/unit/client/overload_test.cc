// Admission control against a modelled cluster: one queue with a fixed rate and a fixed delay.

#include <functional>
#include <map>

#include "tests/unit/client/fake_cluster.h"

namespace pairkv {
namespace {

constexpr Duration kStep = 1ms;
constexpr size_t kRequestsPerStep = 10;

class OverloadTest : public ClientTest {
 protected:
  struct Totals {
    size_t prompt_count = 0;  // Committed within 100 ms.
    size_t late_count = 0;
    size_t failed_count = 0;
    Duration max_latency{};
  };

  OverloadTest() { EXPECT_TRUE(AwaitMap(GetClient()).ok()); }

  void UseSmallClients(size_t count = 60) {
    while (clients_.size() < count) clients_.push_back(ClientCore::Create(process_, options_));
  }

  // Reads in separate calls, and then optionally commits like a versioned trade.
  void StartOperation(size_t read_count, bool has_commit, ClientCore* client = nullptr) {
    struct State {
      size_t pending_count = 0;
      bool has_failed = false;
    };
    const auto state = std::make_shared<State>(State{read_count});
    const Time start_time = process_.GetTime();
    ++running_count_;
    if (client == nullptr)
      client = clients_.empty() ? client_.get()
                                : clients_[process_.GenerateRandom() % clients_.size()].get();
    for (size_t index = 0; index < read_count; ++index) {
      client->Execute({{.key = DrawKey()}}, {}, [=, this](const Result& read) {
        state->has_failed |= !read.is_committed();
        if (--state->pending_count > 0) return;
        if (state->has_failed || !has_commit)
          return RecordOperation(client, start_time, !state->has_failed);
        const std::string key = DrawKey();
        client->Execute({{OpCode::kCheckVersion, 0, key}, {OpCode::kSet, 0, key}}, {},
                        [=, this](const Result& commit) {
                          EXPECT_TRUE(commit.is_committed());
                          RecordOperation(client, start_time, true);
                        });
      });
    }
  }

  // Returns the operations that finish within `duration`. `on_step` runs every millisecond.
  Totals RunSteps(Duration duration, const std::function<void()>& on_step) {
    totals_ = {};
    for (Duration elapsed{}; elapsed < duration; elapsed += kStep) {
      on_step();
      simulation_.RunFor(kStep);
      ServeRequests();
    }
    return totals_;
  }

  Totals RunOpenLoop(Duration duration, size_t reads_per_step) {
    return RunSteps(duration, [&] {
      for (size_t index = 0; index < reads_per_step; ++index) StartOperation(1, false);
    });
  }

  std::vector<std::unique_ptr<ClientCore>> clients_;  // If not empty, used instead of `client_`.
  size_t running_count_ = 0;                          // Of operations.
  Duration reply_delay_{};
  uint64_t slow_reply_percent_ = 0;  // These take 150 ms longer, whatever the load.
  size_t capacity_ = kRequestsPerStep;
  size_t commit_pass_count_ = 1;  // How often a commit passes through the queue.
  NodeId stalled_node_ = kNoNode;
  bool is_closed_loop_ = false;
  bool switches_clients_ = false;  // After each operation of a closed loop.

 private:
  std::string DrawKey() { return std::to_string(process_.GenerateRandom()); }

  void RecordOperation(ClientCore* client, Time start_time, bool is_committed) {
    --running_count_;
    const Duration latency = process_.GetTime() - start_time;
    totals_.max_latency = std::max(totals_.max_latency, latency);
    ++(!is_committed ? totals_.failed_count
                     : (latency > 100ms ? totals_.late_count : totals_.prompt_count));
    if (is_closed_loop_) StartOperation(1, false, switches_clients_ ? nullptr : client);
  }

  void ServeRequests() {
    if (stalled_node_ == kNoNode) {
      requests_.insert(requests_.begin(), stalled_.begin(), stalled_.end());
      stalled_.clear();
    }
    for (size_t count = 0; count < capacity_ && !requests_.empty(); requests_.pop_front()) {
      if (requests_.front().node == stalled_node_) {
        stalled_.push_back(requests_.front());
        continue;
      }
      ++count;
      const ReceivedRequest& request = requests_.front();
      const size_t result_count = request.DecodeOperations(/*may_be_unconfirmed=*/true).size();
      if (result_count > 1 && ++pass_counts_[request.id] < commit_pass_count_) {
        requests_.push_back(request);
        continue;
      }
      const bool is_slow =
          slow_reply_percent_ > 0 && process_.GenerateRandom() % 100 < slow_reply_percent_;
      process_.Schedule(reply_delay_ + (is_slow ? 150ms : 0ms),
                        [this, request, result_count] { SendResults(request, result_count); });
    }
  }

  Totals totals_;
  std::map<uint64_t, size_t> pass_counts_;  // By request ID.
  std::vector<ReceivedRequest> stalled_;
};

TEST_F(OverloadTest, KeepsGoodputAtThreeTimesCapacityAndRecovers) {
  RunOpenLoop(2s, 3 * kRequestsPerStep);
  const Totals overloaded = RunOpenLoop(3s, 3 * kRequestsPerStep);
  EXPECT_GT(overloaded.prompt_count, 3000 * kRequestsPerStep * 9 / 10);
  EXPECT_LT(RunOpenLoop(1s, 3 * kRequestsPerStep).max_latency, 2 * options_.max_queue_delay);
  RunOpenLoop(1s, kRequestsPerStep / 2);
  const Totals recovered = RunOpenLoop(1s, kRequestsPerStep / 2);
  EXPECT_EQ(recovered.late_count + recovered.failed_count, 0);
}

TEST_F(OverloadTest, RefusesCallsEarlyThatNewerOnesKeepOvertaking) {
  RunOpenLoop(3s, 3 * kRequestsPerStep);
  const Totals totals = RunOpenLoop(1s, 3 * kRequestsPerStep);
  EXPECT_GT(totals.failed_count, 1000 * kRequestsPerStep);
  EXPECT_LT(totals.max_latency, options_.max_queue_delay / 2);
}

TEST_F(OverloadTest, KeepsTradesOnTimeWhoseCommitIsMuchSlowerThanARead) {
  commit_pass_count_ = 8;
  const auto start_operations = [this] {
    for (int index = 0; index < 16; ++index) StartOperation(index < 2 ? 3 : 1, index < 2);
  };
  RunSteps(3s, start_operations);
  const Totals totals = RunSteps(3s, start_operations);
  EXPECT_GT(totals.prompt_count, 3000 * kRequestsPerStep * 16 / 36 * 9 / 10);
  EXPECT_LT(totals.late_count, totals.prompt_count / 100);
}

TEST_F(OverloadTest, BacklogFromBeforeTheDetectionDelaysNoLaterCall) {
  RunOpenLoop(700ms, 5 * kRequestsPerStep);
  EXPECT_GT(RunOpenLoop(300ms, 5 * kRequestsPerStep).prompt_count, 300 * kRequestsPerStep * 8 / 10);
}

TEST_F(OverloadTest, AdmitsTheCallsOfOneTradeTogether) {
  const auto start_trades = [this] {
    for (int index = 0; index < 8; ++index) StartOperation(3, true);
  };
  RunSteps(2s, start_trades);
  EXPECT_GT(RunSteps(3s, start_trades).prompt_count, 3000 * kRequestsPerStep / 4 * 9 / 10);
}

TEST_F(OverloadTest, SmallClientsDoNotRaiseEachOthersLatencyLimit) {
  UseSmallClients();
  const auto start_trades = [this] {
    for (int index = 0; index < 8; ++index) StartOperation(3, true);
  };
  RunSteps(6s, start_trades);
  EXPECT_GT(RunSteps(3s, start_trades).prompt_count, 3000 * kRequestsPerStep / 4 * 8 / 10);
}

TEST_F(OverloadTest, LatencyDoesNotCreepUpInALongOverload) {
  UseSmallClients(20);
  reply_delay_ = 15ms;
  RunOpenLoop(25s, 2 * kRequestsPerStep);
  const Totals totals = RunOpenLoop(5s, 2 * kRequestsPerStep);
  EXPECT_GT(totals.prompt_count, 5000 * kRequestsPerStep * 8 / 10);
}

TEST_F(OverloadTest, SmallClientsDetectMildOverload) {
  UseSmallClients();
  RunOpenLoop(5s, kRequestsPerStep * 12 / 10);
  EXPECT_GT(RunOpenLoop(4s, kRequestsPerStep * 12 / 10).prompt_count,
            4000 * kRequestsPerStep * 8 / 10);
}

TEST_F(OverloadTest, NeverRefusesClosedLoopOfSmallClients) {
  UseSmallClients();
  is_closed_loop_ = true;
  RunOpenLoop(10ms, 200);
  EXPECT_EQ(RunOpenLoop(10s, 0).failed_count, 0);
}

class SwitchingCallersTest : public OverloadTest, public testing::WithParamInterface<size_t> {};

// To each client this closed loop is an open one, with 200 ms of queueing.
TEST_P(SwitchingCallersTest, NeverRefusesClosedLoop) {
  UseSmallClients(GetParam());
  is_closed_loop_ = switches_clients_ = true;
  RunOpenLoop(10ms, 200);
  EXPECT_EQ(RunOpenLoop(10s, 0).failed_count, 0);
}

INSTANTIATE_TEST_SUITE_P(ClientCounts, SwitchingCallersTest, testing::Values(4, 16, 60, 200));

TEST_F(OverloadTest, KeepsThroughputWhenTargetLatencyIsOutOfReach) {
  reply_delay_ = 60ms;
  RunOpenLoop(3s, 3 * kRequestsPerStep);
  const Totals totals = RunOpenLoop(15s, 3 * kRequestsPerStep);
  EXPECT_GT(totals.prompt_count + totals.late_count, 15'000 * kRequestsPerStep * 7 / 10);
}

class SlowMinorityTest : public OverloadTest, public testing::WithParamInterface<size_t> {};

TEST_P(SlowMinorityTest, StopsRefusingAfterAnOverload) {
  UseSmallClients(GetParam());
  reply_delay_ = 10ms;
  slow_reply_percent_ = 15;
  RunOpenLoop(3s, 3 * kRequestsPerStep);
  EXPECT_GT(RunOpenLoop(2s, 3 * kRequestsPerStep).prompt_count, 2000 * kRequestsPerStep * 7 / 10);
  RunOpenLoop(3s, kRequestsPerStep * 6 / 10);
  EXPECT_EQ(RunOpenLoop(5s, kRequestsPerStep * 6 / 10).failed_count, 0);
}

TEST_P(SlowMinorityTest, EarlierFastRepliesCauseNoRefusals) {
  UseSmallClients(GetParam());
  RunOpenLoop(1s, 1);
  simulation_.RunFor(20s);
  reply_delay_ = 10ms;
  slow_reply_percent_ = 15;
  RunOpenLoop(5s, 3 * kRequestsPerStep);
  RunOpenLoop(3s, kRequestsPerStep * 6 / 10);
  EXPECT_EQ(RunOpenLoop(5s, kRequestsPerStep * 6 / 10).failed_count, 0);
}

INSTANTIATE_TEST_SUITE_P(ClientCounts, SlowMinorityTest, testing::Values(1, 10, 60));

TEST_F(OverloadTest, NeverRefusesClosedLoop) {
  is_closed_loop_ = true;
  // The ramp looks like overload for a second.
  EXPECT_EQ(RunOpenLoop(1s, 5).failed_count, 0);
  const Totals totals = RunOpenLoop(8s, 0);
  EXPECT_EQ(totals.failed_count, 0);
  EXPECT_GT(totals.late_count, 8000 * kRequestsPerStep * 9 / 10);
}

TEST_F(OverloadTest, ClosedLoopRecoversFromASlowdownInWhichCallsTimedOut) {
  const auto start_calls = [this] {
    while (running_count_ < 1500) StartOperation(1, false);
  };
  RunSteps(1s, start_calls);
  int step = 0;
  const auto serve_slowly = [&] {
    capacity_ = ++step % 4 == 0 ? 1 : 0;
    start_calls();
  };
  ASSERT_GT(RunSteps(12s, serve_slowly).failed_count, 0);
  capacity_ = kRequestsPerStep;
  RunSteps(4s, start_calls);
  const Totals totals = RunSteps(2s, start_calls);
  EXPECT_EQ(totals.failed_count, 0);
  EXPECT_GT(totals.prompt_count + totals.late_count, 2000 * kRequestsPerStep * 8 / 10);
}

TEST_F(OverloadTest, NeverRefusesDuringFailoverThatHalvesCapacity) {
  constexpr size_t kLoad = kRequestsPerStep * 7 / 10;
  RunOpenLoop(1s, kLoad);
  stalled_node_ = 1;
  capacity_ = kRequestsPerStep / 2;
  EXPECT_EQ(RunOpenLoop(1200ms, kLoad).failed_count, 0);
  stalled_node_ = kNoNode;
  capacity_ = kRequestsPerStep;
  EXPECT_EQ(RunOpenLoop(3s, kLoad).failed_count, 0);
}

TEST_F(OverloadTest, LimitsNormalLoadOnlyAfterLastingLossOfCapacity) {
  constexpr size_t kLoad = kRequestsPerStep * 7 / 10;
  RunOpenLoop(1s, kLoad);
  capacity_ = kRequestsPerStep / 2;
  EXPECT_EQ(RunOpenLoop(3s, kLoad).failed_count, 0);
  RunOpenLoop(13s, kLoad);
  EXPECT_GT(RunOpenLoop(3s, kLoad).prompt_count, 3000 * capacity_ * 8 / 10);
}

TEST_P(SlowMinorityTest, RecoversFromAColdStartAtFullLoad) {
  constexpr size_t kLoad = kRequestsPerStep * 8 / 10;
  UseSmallClients(GetParam());
  reply_delay_ = 10ms;
  slow_reply_percent_ = 15;
  // The handshakes take most of the nodes' time at first.
  capacity_ = kRequestsPerStep / 5;
  RunOpenLoop(1s, kLoad);
  capacity_ = kRequestsPerStep;
  RunOpenLoop(7s, kLoad);
  const Totals totals = RunOpenLoop(3s, kLoad);
  EXPECT_EQ(totals.failed_count, 0);
  EXPECT_GT(totals.prompt_count, 3000 * kLoad * 8 / 10);
}

TEST_F(OverloadTest, NeverRefusesWhenDiskBecomesSlow) {
  RunOpenLoop(1s, kRequestsPerStep / 2);
  reply_delay_ = 120ms;
  EXPECT_EQ(RunOpenLoop(5s, kRequestsPerStep / 2).failed_count, 0);
}

}  // namespace
}  // namespace pairkv
