// A planned move of a bucket whose writers are as fast as its links.
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::move_throttle_test {
namespace {

using namespace std::chrono_literals;

// The parameter is true if the primary is drained, and false for the backup.
class MoveThrottleScenario : public testing::TestWithParam<bool> {
 protected:
  explicit MoveThrottleScenario(uint32_t bucket_count = 1) : scenario_(bucket_count) {}

  static std::string GetKey(size_t index) { return fmt::format("{{guild}}{}", index); }

  // The history would hold every value, so these calls are not recorded.
  void StartWrite(size_t key_index) {
    scenario_.GetClient(0).client->Execute(
        {MakeSet(GetKey(key_index), std::string(100'000, 'v'))}, {.timeout = 1700ms},
        [this, key_index](const Result& result) {
          ++(result.is_committed() ? commit_count_ : failure_count_);
          if (repeats_writes_) StartWrite(key_index);
        });
  }

  uint64_t SumCounter(const char* name) {
    uint64_t sum = 0;
    for (const SimProgram* node : cluster_.nodes()) sum += node->process->counters().Get(name);
    return sum;
  }

  // Loads 40 MB into one bucket, and drains one of its holders under eight writers. Calls
  // `on_started` when the drain starts.
  void RunDrain(absl::FunctionRef<void()> on_started) {
    for (SimProgram* node : cluster_.nodes()) {
      node->memory_limit_bytes = size_t{256} << 20U;
      cluster_.KillProgram(*node);
      cluster_.StartProgram(*node);
    }
    cluster_.RunFor(20s);
    for (size_t index = 0; index < 400; ++index) {
      StartWrite(index);
      ASSERT_TRUE(cluster_.RunUntil([&] { return commit_count_ > index; }, 2s));
    }
    scenario_.network().options().host_bytes_per_second = 50'000'000;
    repeats_writes_ = true;
    for (size_t index = 0; index < 8; ++index) StartWrite(index);
    on_started();
    const std::string key = GetKey(0);
    const NodeId node = (GetParam() ? scenario_.GetPrimary(key) : scenario_.GetBackup(key)).index;
    cluster_.admin().DrainNode(node, [](const absl::Status& status) { EXPECT_TRUE(status.ok()); });
    EXPECT_TRUE(cluster_.PollUntil([&] { return !scenario_.GetRoute(key).IsHolder(node); }, 10s));
    repeats_writes_ = false;
    cluster_.RunFor(2s);
    EXPECT_GT(SumCounter("writes_delayed_for_move"), 0);
    EXPECT_EQ(failure_count_, 0);
  }

  uint64_t CountImages() {
    return SumCounter("epoch_images_sent") + SumCounter("move_images_sent");
  }

  bool repeats_writes_ = false;
  size_t commit_count_ = 0;
  size_t failure_count_ = 0;
  Scenario scenario_;
  SimCluster& cluster_ = scenario_.cluster();
};

TEST_P(MoveThrottleScenario, DrainNeedsOneImageAndFailsNoWrite) {
  uint64_t image_count = 0;
  RunDrain([&] { image_count = CountImages(); });
  EXPECT_EQ(CountImages(), image_count + 1);
}

class ThrottledTradeScenario : public MoveThrottleScenario {
 protected:
  ThrottledTradeScenario() : MoveThrottleScenario(/*bucket_count=*/8) {}

  void StartTrade(size_t trader_index) {
    const Time start_time = GetClientRuntime().GetTime();
    scenario_.GetClient(1).client->Execute(
        {MakeIncrement(fmt::format("{{guild}}bank{}", trader_index % 2)),
         MakeIncrement(fmt::format("wallet{}", trade_count_++ % 7))},
        {.timeout = 1700ms}, [this, trader_index, start_time](const Result& result) {
          failure_count_ += result.is_committed() ? 0 : 1;
          max_duration_ = std::max(max_duration_, GetClientRuntime().GetTime() - start_time);
          if (!repeats_writes_) return;
          GetClientRuntime().Schedule(100ms, [this, trader_index] { StartTrade(trader_index); });
        });
  }

  Runtime& GetClientRuntime() { return *scenario_.GetClient(1).process; }

  size_t trade_count_ = 0;
  Duration max_duration_{};
};

TEST_P(ThrottledTradeScenario, ContendedTradesDoNotWaitForTheMove) {
  RunDrain([&] {
    for (size_t index = 0; index < 64; ++index) StartTrade(index);
  });
  EXPECT_LT(ToMilliseconds(max_duration_), 750);  // One delay of the throttle.
}

INSTANTIATE_TEST_SUITE_P(DrainsPrimary, ThrottledTradeScenario, testing::Bool());
INSTANTIATE_TEST_SUITE_P(DrainsPrimary, MoveThrottleScenario, testing::Bool());

}  // namespace
}  // namespace pairkv::move_throttle_test
