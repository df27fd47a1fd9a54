#include "transaction/attempt.h"

#include <gmock/gmock.h>

#include <vector>

namespace pairkv {
namespace {

using enum AttemptState;

TEST(AttemptDeathTest, IllegalTransitionAborts) {
  Attempt attempt(1, {7, 3}, ExecuteMode::kRetriesFailedCheck);
  attempt.SetState(kAwaitingRetry);
  EXPECT_DEATH(attempt.SetState(kVoting), "transition from=1 to=2 in bucket=7 epoch=3");
  attempt.SetState(kQueued);
  attempt.SetState(kVoting);
  EXPECT_DEATH(attempt.SetState(kWaitingForLock), "lock wait without votes");
  attempt.SetState(kEnded);
  EXPECT_DEATH(attempt.SetState(kQueued), "transition from=4 to=0");
}

// Bucket 1 is the home, and has the first of the two operations.
SplitTransaction MakeTransaction(std::string_view home_value, const OperationView& remote) {
  const OperationView local{.code = OpCode::kSet, .key = "home", .value = home_value};
  return {1, EncodeToString(size_t{2}, local, remote), std::vector<BucketId>{1, 0}, false};
}

TEST(SplitTransactionTest, PreparesRepeatOnlyIfTheyAreEqualAndIndependentOfTime) {
  const OperationView set{.code = OpCode::kSet, .key = "remote", .value = "a"};
  OperationView other_set = set;
  other_set.value = "b";
  OperationView expiring_set = set;
  expiring_set.number = 1000;
  EXPECT_TRUE(MakeTransaction("2", set).HasSamePrepares(MakeTransaction("1", set)));
  EXPECT_FALSE(MakeTransaction("1", other_set).HasSamePrepares(MakeTransaction("1", set)));
  EXPECT_FALSE(
      MakeTransaction("1", expiring_set).HasSamePrepares(MakeTransaction("1", expiring_set)));
}

}  // namespace
}  // namespace pairkv
