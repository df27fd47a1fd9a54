#include "resp/group_scheduler.h"

#include "resp/merge.h"
#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

// `client_` has a running group with the keys x, y and a.
class GroupSchedulerTest : public ServerTest {
 protected:
  void SetUp() override {
    ServerTest::SetUp();
    second_ = Connect();
    third_ = Connect();
    SendIncrements(*client_, "xya");
  }

  // Sends one INCR for each letter of `keys`.
  void SendIncrements(TestConnection& client, std::string_view keys) {
    for (const char key : keys)
      client.connection->GetOutput().Append(fmt::format("INCR {}\r\n", key));
    simulation_.RunFor(std::chrono::milliseconds(10));
  }

  void StartSharedTransaction() {
    SendIncrements(*second_, "xyb");
    SendIncrements(*third_, "yxc");
    CommitCall();
    ASSERT_EQ(DescribeCalls(), "x y b y x c");
  }

  std::unique_ptr<TestConnection> second_;
  std::unique_ptr<TestConnection> third_;
};

TEST_F(GroupSchedulerTest, AWaiterGoesBeforeTheNextGroupOfTheHolder) {
  SendIncrements(*second_, "xyb");
  SendIncrements(*client_, "xyc");
  EXPECT_EQ(DescribeCalls(), "x y a");
  CommitCall();
  EXPECT_THAT(DescribeCalls(), StartsWith("x y b"));
  EXPECT_EQ(core_.calls.size(), 1);
}

TEST_F(GroupSchedulerTest, SingleCommandsOfSeveralConnectionsCountAsMerged) {
  for (TestConnection* client : {second_.get(), third_.get()}) {
    client->connection->GetOutput().Append("MSET x 1 y 1 b 1 c 1\r\n");
    simulation_.RunFor(std::chrono::milliseconds(10));
  }
  CommitCall();
  ASSERT_EQ(DescribeCalls(), "x y b c x y b c");
  EXPECT_TRUE(core_.calls[0].options.is_merged);
}

TEST_F(GroupSchedulerTest, CommandsOnOtherKeysNeverWait) {
  SendIncrements(*second_, "bcdxy");
  SendIncrements(*third_, "efg");
  EXPECT_EQ(DescribeCalls(), "x y a|b c d|e f g");
}

// A key that starts with H is hot.
TEST_F(GroupSchedulerTest, GroupsWithTheSameHomeRunTogetherUntilAnotherWaits) {
  CommitCall();
  SendIncrements(*client_, "Hab");
  SendIncrements(*second_, "cHd");
  EXPECT_EQ(DescribeCalls(), "H a b|c H d");
  SendIncrements(*third_, "Hae");
  const std::unique_ptr<TestConnection> fourth = Connect();
  SendIncrements(*fourth, "Hfg");
  EXPECT_EQ(DescribeCalls(), "H a b|c H d");
}

TEST_F(GroupSchedulerTest, AGroupWithTwoHotKeysMayLockEither) {
  CommitCall();
  Send("INCR H\r\nINCR H2\r\nINCR a\r\n");
  SendIncrements(*second_, "Hcd");
  EXPECT_EQ(DescribeCalls(), "H H2 a");
}

TEST_F(GroupSchedulerTest, ALargeCommandWaitsAndThenRetriesOnItsOwn) {
  second_->connection->GetOutput().Append("MSET b 1 c 1 d 1 x 1\r\n");
  RunUntilIdle();
  EXPECT_EQ(DescribeCalls(), "x y a");
  CommitCall();
  for (int attempt = 0; attempt < 4; ++attempt) {
    EXPECT_TRUE(core_.calls.at(0).options.single_attempt);
    CompleteCall({.outcome = Outcome::kConflict});
  }
  EXPECT_EQ(DescribeCalls(), "b c d x");
  EXPECT_FALSE(core_.calls.at(0).options.single_attempt);
}

TEST_F(GroupSchedulerTest, AFailedCheckIsFinalUnlessItsTransactionWasShared) {
  const std::string block = "MULTI\r\nCHECK x MIN 1\r\nDECR x\r\nINCR b\r\nINCR c\r\nEXEC\r\n";
  for (TestConnection* client : {second_.get(), third_.get()}) {
    client->connection->GetOutput().Append(block);
    RunUntilIdle();
  }
  CommitCall();
  ASSERT_EQ(DescribeCalls(), "x x b c x x b c");
  CompleteCall({.outcome = Outcome::kCheckFailed, .failed_index = 4});
  EXPECT_THAT(third_->received, Not(HasSubstr("CHECKFAILED")));
  while (!core_.calls.empty()) CommitCall();

  Send(block);
  EXPECT_THAT(SkipBlockReplies(CompleteCall({.outcome = Outcome::kCheckFailed}), 4),
              StartsWith("-CHECKFAILED"));
}

TEST_F(GroupSchedulerTest, AValidatedGroupWaitsForItsReadsButDoesNotClaimThem) {
  second_->connection->GetOutput().Append(
      "GET x\r\nINCR b\r\nGET y\r\nINCR c\r\nGET z\r\nINCR d\r\n");
  RunUntilIdle();
  EXPECT_EQ(DescribeCalls(), "x y a");
  CommitCall();
  SendIncrements(*third_, "xyz");
  EXPECT_EQ(DescribeCalls(), "x b y c z d|x y z");
}

TEST_F(GroupSchedulerTest, AGroupThatLocksItsReadsClaimsThem) {
  CommitCall();
  StartServer({.merge_reads_with_writes = true});
  second_ = Connect();
  Send("GET x\r\nINCR a\r\n");
  SendIncrements(*second_, "xb");
  EXPECT_EQ(DescribeCalls(), "x a");
}

TEST_F(GroupSchedulerTest, AStalledGroupDelaysAWaiterOnlyBriefly) {
  SendIncrements(*second_, "xyb");
  simulation_.RunFor(RespTuning().stall_timeout);
  EXPECT_EQ(DescribeCalls(), "x y a|x");
}

TEST_F(GroupSchedulerTest, WaitersWithoutACommonKeyStaySeparate) {
  CommitCall();
  SendIncrements(*client_, "wxyz");
  SendIncrements(*second_, "wxb");
  SendIncrements(*third_, "yzc");
  CommitCall();
  EXPECT_EQ(DescribeCalls(), "y z c|w x b");
}

TEST_F(GroupSchedulerTest, DisjointWaitersShareNoTransactionThroughAThird) {
  const std::unique_ptr<TestConnection> fourth = Connect();
  for (const auto& [client, command] : {std::pair(second_.get(), "MSET x 1 b 1 c 1 d 1\r\n"),
                                        std::pair(third_.get(), "MSET x 1 y 1 e 1 f 1\r\n"),
                                        std::pair(fourth.get(), "MSET y 1 g 1 h 1 i 1\r\n")}) {
    client->connection->GetOutput().Append(command);
    RunUntilIdle();
  }
  CommitCall();
  EXPECT_EQ(DescribeCalls(), "x b c d x y e f");
  CommitCall();
  EXPECT_EQ(DescribeCalls(), "y g h i");
}

TEST_F(GroupSchedulerTest, ACommandSharesNoTransactionBecauseOfALaterOne) {
  SendIncrements(*second_, "xbc");
  SendIncrements(*third_, "yxd");
  CommitCall();
  EXPECT_THAT(DescribeCalls(), StartsWith("x b c|y"));
}

TEST_F(GroupSchedulerTest, EachMemberOfASharedTransactionGetsItsOwnResults) {
  StartSharedTransaction();
  CommitCall(
      {{.number = 1}, {.number = 2}, {.number = 3}, {.number = 4}, {.number = 5}, {.number = 6}});
  EXPECT_EQ(second_->received, ":1\r\n:2\r\n:3\r\n");
  EXPECT_EQ(third_->received, ":4\r\n:5\r\n:6\r\n");
}

TEST_F(GroupSchedulerTest, AnErrorReachesOnlyTheMemberThatCausedIt) {
  StartSharedTransaction();
  const Result failure{.outcome = Outcome::kInvalid, .error = ErrorCode::kNotInteger};
  Result shared_failure = failure;
  shared_failure.failed_index = 3;
  CompleteCall(shared_failure);
  ASSERT_EQ(DescribeCalls(), "x|y");
  CompleteCall(failure, 1);
  while (!core_.calls.empty()) CommitCall();
  EXPECT_EQ(second_->received, ":1\r\n:1\r\n:1\r\n");
  EXPECT_THAT(third_->received, testing::MatchesRegex("-ERR [^:]*:1\r\n:1\r\n"));
}

TEST_F(GroupSchedulerTest, AnUnknownOutcomeReachesEveryMember) {
  StartSharedTransaction();
  CompleteCall({.outcome = Outcome::kUnknown});
  EXPECT_TRUE(core_.calls.empty());
  for (const TestConnection* member : {second_.get(), third_.get()}) {
    EXPECT_THAT(member->received, StartsWith("-UNKNOWN "));
    EXPECT_THAT(member->received, Not(HasSubstr("TRYAGAIN")));
  }
}

TEST_F(GroupSchedulerTest, ASharedTransactionKeepsTheSizeLimit) {
  const std::string keys = "xy" + std::string(kMaxMergedOperationCount / 2, 'b');
  SendIncrements(*second_, keys);
  SendIncrements(*third_, keys);
  for (int turn = 0; turn < 2; ++turn) {
    CommitCall();
    ASSERT_EQ(core_.calls.size(), 1);
    EXPECT_EQ(core_.calls[0].operations.size(), keys.size());
  }
}

TEST_F(GroupSchedulerTest, AResultAfterTheServerIsDestroyedIsDropped) {
  StartSharedTransaction();
  SendIncrements(*client_, "xya");
  server_.reset();
  CommitCall();
  EXPECT_TRUE(core_.calls.empty());
}

}  // namespace
}  // namespace pairkv::resp
