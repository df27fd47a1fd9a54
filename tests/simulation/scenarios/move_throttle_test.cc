// A planned move of a bucket whose writers are as fast as its links.
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::move_throttle_test {
namespace {

using namespace std::chrono_literals;

// The parameter is true if the primary is drained, and false for the backup.
class MoveThrottleScenario : public testing::TestWithParam<bool> {
 protected:
  // The history would hold every value, so these calls are not recorded.
  void StartWrite(size_t key_index) {
    scenario_.GetClient(0).client->Execute(
        {MakeSet(std::to_string(key_index), std::string(100'000, 'v'))}, {.timeout = 1700ms},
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

  bool repeats_writes_ = false;
  size_t commit_count_ = 0;
  size_t failure_count_ = 0;
  Scenario scenario_{/*bucket_count=*/1};
  SimCluster& cluster_ = scenario_.cluster();
};

TEST_P(MoveThrottleScenario, DrainNeedsOneImageAndFailsNoWrite) {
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
  const uint64_t image_count = SumCounter("epoch_images_sent") + SumCounter("move_images_sent");
  scenario_.network().options().host_bytes_per_second = 50'000'000;
  repeats_writes_ = true;
  for (size_t index = 0; index < 8; ++index) StartWrite(index);
  const NodeId node = (GetParam() ? scenario_.GetPrimary("0") : scenario_.GetBackup("0")).index;
  cluster_.admin().DrainNode(node, [](const absl::Status& status) { EXPECT_TRUE(status.ok()); });
  EXPECT_TRUE(cluster_.PollUntil([&] { return !scenario_.GetRoute("0").IsHolder(node); }, 10s));
  repeats_writes_ = false;
  cluster_.RunFor(2s);
  EXPECT_EQ(SumCounter("epoch_images_sent") + SumCounter("move_images_sent"), image_count + 1);
  EXPECT_GT(SumCounter("writes_delayed_for_move"), 0);
  EXPECT_EQ(failure_count_, 0);
}

INSTANTIATE_TEST_SUITE_P(DrainsPrimary, MoveThrottleScenario, testing::Bool());

}  // namespace
}  // namespace pairkv::move_throttle_test
