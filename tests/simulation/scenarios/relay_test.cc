// A client whose own path to a node is cut. Every duration is simulated time.
#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/relay_frames.h"

namespace pairkv::relay_test {
namespace {

using namespace std::chrono_literals;

class RelayScenario : public testing::Test {
 protected:
  RelayScenario() { scenario_.Write("key", "0", /*client_index=*/0); }

  // Returns the milliseconds that one increment of client 0 takes.
  int64_t MeasureIncrement() {
    const Time start_time = scenario_.now();
    EXPECT_EQ(scenario_.Execute(0, {MakeIncrement("key")}).outcome, Outcome::kCommitted);
    return ToMilliseconds(scenario_.now() - start_time);
  }

  uint64_t GetClientCounter(std::string_view name) { return client_.process->counters().Get(name); }

  bool HasPrimaries(const SimProgram& node) {
    return std::ranges::any_of(cluster_.GetMap().routes(), [&](const Route& route) {
      return route.primary.node == node.index;
    });
  }

  Scenario scenario_;
  SimCluster& cluster_ = scenario_.cluster();
  SimProgram& client_ = scenario_.GetClient(0);
  SimProgram& primary_ = scenario_.GetPrimary("key");
};

TEST_F(RelayScenario, OnlyClientThatCannotReachAPrimaryIsServed) {
  const Epoch epoch = scenario_.GetRoute("key").epoch;
  scenario_.CutLinks(primary_, {&client_});
  EXPECT_LT(MeasureIncrement(), 500);
  for (int round = 0; round < 100; ++round) {
    EXPECT_LT(MeasureIncrement(), 50);
    cluster_.RunFor(100ms);
  }
  EXPECT_EQ(scenario_.Read("key"), "101");
  EXPECT_EQ(scenario_.GetRoute("key").epoch, epoch);
  EXPECT_EQ(GetClientCounter("client_relayed_links"), 1);
  scenario_.FinishAndCheck();
}

TEST_F(RelayScenario, WriteWhoseReplyIsLostAppliesOnce) {
  scenario_.BlockPath(primary_.host, client_.host);
  EXPECT_LT(MeasureIncrement(), 500);
  EXPECT_EQ(scenario_.Read("key"), "1");
  scenario_.FinishAndCheck();
}

TEST_F(RelayScenario, ClientThatReachesOneNodeIsServed) {
  for (SimProgram* node : cluster_.nodes()) {
    if (node != &scenario_.GetBackup("key")) scenario_.CutLinks(*node, {&client_});
  }
  for (int index = 0; index < 30; ++index) {
    const std::string key = "key" + std::to_string(index);
    EXPECT_TRUE(scenario_.Execute(0, MakeTrade({"key", key}), {.timeout = 5s}).is_committed());
  }
  EXPECT_EQ(scenario_.Read("key"), "30");
  scenario_.FinishAndCheck();
}

TEST_F(RelayScenario, SilentRelayIsReplaced) {
  scenario_.CutLinks(primary_, {&client_});
  MeasureIncrement();
  for (SimProgram* node : cluster_.nodes()) {
    if (node->process->counters().Get("relayed_channels") > 0)
      scenario_.CutLinks(*node, {&client_});
  }
  EXPECT_LT(MeasureIncrement(), 1000);
  EXPECT_EQ(scenario_.Read("key"), "2");
  scenario_.FinishAndCheck();
}

TEST_F(RelayScenario, LargeValuesCrossTheRelay) {
  scenario_.CutLinks(primary_, {&client_});
  const std::string value(size_t{900} << 10U, 'x');
  MeasureIncrement();
  scenario_.Write("key", value, /*client_index=*/0);
  EXPECT_EQ(scenario_.Read("key", /*client_index=*/0), value);
  EXPECT_EQ(GetClientCounter("client_relayed_links"), 1);
  scenario_.FinishAndCheck();
}

TEST_F(RelayScenario, ClientReturnsToTheDirectPath) {
  scenario_.CutLinks(primary_, {&client_});
  MeasureIncrement();
  scenario_.HealCluster();
  cluster_.RunFor(3s);
  scenario_.StartCall(0, {MakeIncrement("key")});
  EXPECT_EQ(scenario_.RunUntilFrame(MessageType::kRequest, FrameAction::kDeliver).receiver,
            &primary_);
  scenario_.FinishAndCheck();
}

TEST_F(RelayScenario, NodeThatEveryClientReachesThroughARelayGivesUpItsPrimaries) {
  scenario_.CutLinks(primary_, cluster_.clients());
  const Time start_time = scenario_.now();
  while (HasPrimaries(primary_) && scenario_.now() - start_time < 1500ms) {
    for (const size_t client_index : {0, 1}) EXPECT_EQ(scenario_.Read("key", client_index), "0");
    cluster_.RunFor(10ms);
  }
  EXPECT_LT(ToMilliseconds(scenario_.now() - start_time), 1500);
  EXPECT_FALSE(HasPrimaries(primary_));
  EXPECT_GT(GetClientCounter("client_relayed_links"), 0);
  EXPECT_EQ(WaitForCheck(cluster_, CheckServing, kFailoverTimeout), absl::OkStatus());

  // The node becomes the primary again, and no client reaches it directly.
  ASSERT_EQ(&scenario_.GetBackup("key"), &primary_);
  cluster_.KillProgram(scenario_.GetPrimary("key"));
  const Time kill_time = scenario_.now();
  EXPECT_EQ(scenario_.Read("key"), "0");
  EXPECT_LT(ToMilliseconds(scenario_.now() - kill_time), 1500);
  for (const SimProgram* controller : cluster_.controllers()) {
    EXPECT_EQ(controller->process->counters().Get("controller_exclusions"), 0);
  }
  scenario_.FinishAndCheck();
}

TEST_F(RelayScenario, ConcurrentWritesApplyOnceWhileTheirRelayedPrimaryIsReplaced) {
  scenario_.CutLinks(primary_, cluster_.clients());
  const Time start_time = scenario_.now();
  size_t write_count = 0;
  const auto run_concurrent_increments = [&] {
    std::vector<const Scenario::PendingResult*> writes;
    for (const size_t client_index : {0, 1, 2}) {
      writes.push_back(&scenario_.StartCall(client_index, {MakeIncrement("key")}));
    }
    for (const auto* write : writes) EXPECT_TRUE(scenario_.WaitForResult(*write).is_committed());
    write_count += writes.size();
  };
  while (HasPrimaries(primary_) && scenario_.now() - start_time < 1500ms) {
    run_concurrent_increments();
  }
  EXPECT_FALSE(HasPrimaries(primary_));
  EXPECT_GT(GetClientCounter("client_relayed_links"), 0);
  run_concurrent_increments();
  EXPECT_EQ(scenario_.Read("key"), std::to_string(write_count));
  scenario_.FinishAndCheck();
}

TEST_F(RelayScenario, PausedPrimaryMovesNoLink) {
  for (SimProgram* controller : cluster_.controllers()) controller->process->Pause();
  primary_.process->Pause();
  const Scenario::PendingResult& write = scenario_.StartCall(0, {MakeIncrement("key")});
  cluster_.RunFor(1s);
  primary_.process->Resume();
  EXPECT_TRUE(scenario_.WaitForResult(write).is_committed());
  EXPECT_LE(GetClientCounter("client_relay_probes"), 6);
  EXPECT_EQ(GetClientCounter("client_relayed_links"), 0);
  for (SimProgram* controller : cluster_.controllers()) controller->process->Resume();
  scenario_.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::relay_test
