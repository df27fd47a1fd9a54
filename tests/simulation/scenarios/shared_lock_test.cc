// Transactions that only check a key.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::shared_lock_test {
namespace {

using namespace std::chrono_literals;

Operation MakePriceCheck(const std::string& key) {
  return {.code = OpCode::kCheckMax, .key = key, .number = 100};
}

class SharedLockScenario : public testing::Test {
 protected:
  // Starts a trade that keeps a shared lock on `price_`, because its vote is held.
  void HoldSharedLock() {
    scenario_.StartCall(0, {MakeIncrement(keys_[1]), MakePriceCheck(price_)});
    scenario_.RunUntilFrame(MessageType::kVote, FrameAction::kHold);
  }
  uint64_t CountLockQueries(std::vector<Operation> operations) {
    uint64_t query_count = 0;
    scenario_.cluster().set_frame_hook([&](const SimFrame& frame) {
      query_count += frame.type == MessageType::kDecisionQuery ? 1 : 0;
      return FrameAction::kDeliver;
    });
    EXPECT_TRUE(
        scenario_.Execute(1, std::move(operations), {.retry_conflicts = false}).is_committed());
    scenario_.cluster().set_frame_hook(nullptr);
    return query_count;
  }

  Scenario scenario_{kTwoRounds};
  const std::vector<std::string> keys_ = scenario_.FindKeysOnSeparateNodes(3);
  const std::string price_ = keys_[0];
  const std::string neighbor_ = fmt::format("{{{}}}neighbor", price_);
};

TEST_F(SharedLockScenario, UnrelatedExpiredKeyLeavesChecksCompatible) {
  ASSERT_TRUE(
      scenario_.Execute(1, {{.code = OpCode::kSet, .key = neighbor_, .number = 1}}).is_committed());
  HoldSharedLock();
  EXPECT_EQ(CountLockQueries({MakeIncrement(keys_[2]), MakePriceCheck(price_)}), 0);
}

TEST_F(SharedLockScenario, WriteOfAnotherKeyInTheBucketLeavesChecksCompatible) {
  HoldSharedLock();
  EXPECT_EQ(
      CountLockQueries({MakeIncrement(keys_[2]), MakePriceCheck(price_), MakeIncrement(neighbor_)}),
      0);
  scenario_.FinishAndCheck();
}

void WriteCheckedKeyUnderLoad(OneRoundOptions one_round, bool has_hot_home) {
  Scenario scenario(one_round);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  size_t failure_count = 0;
  const Scenario::PendingResult* write = nullptr;
  for (size_t index = 0; write == nullptr || !*write; ++index) {
    const std::string wallet = fmt::format("{{{}}}{}", keys[1], has_hot_home ? 0 : index);
    scenario.cluster().MakeExecutor(index % 2 * 2)(
        {MakeIncrement(wallet), MakePriceCheck(keys[0])}, {},
        [&](const Result& result) { failure_count += result.is_committed() ? 0 : 1; });
    scenario.cluster().RunFor(100us);
    if (index == 1000) write = &scenario.StartCall(1, {MakeSet(keys[0], "30")}, {.timeout = 500ms});
  }
  EXPECT_EQ((*write)->outcome, Outcome::kCommitted);
  scenario.cluster().RunFor(3s);
  EXPECT_EQ(failure_count, 0);
}

TEST(StarvedWriteScenario, WriteCommitsAmongOneRoundChecks) {
  WriteCheckedKeyUnderLoad({.max_load = 1000}, /*has_hot_home=*/false);
}

TEST(StarvedWriteScenario, WriteCommitsAmongChecksWithAHotterHome) {
  WriteCheckedKeyUnderLoad(kTwoRounds, /*has_hot_home=*/true);
}

}  // namespace
}  // namespace pairkv::shared_lock_test
