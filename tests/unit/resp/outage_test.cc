// A stalled key, or a failed attempt, does not get other commands refused.
#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

class OutageTest : public ServerTest {
 protected:
  // Returns the count that the client lowers once the write can no longer apply.
  std::shared_ptr<size_t> EndFirstCallAsUnknown() {
    auto pending_count = core_.calls.at(0).options.pending_write_counts.at(0).lock();
    ++*pending_count;
    CompleteCall({.outcome = Outcome::kUnknown});
    return pending_count;
  }

  const Duration reply_timeout_ = RespOptions().reply_timeout;
};

TEST_F(OutageTest, KeyOrderingRunsTheHealthyCommandsBehindAFullQueue) {
  std::string commands = "CLIENT ORDERING KEY\r\nGET lost\r\n";
  for (int index = 0; index < 3000; ++index) commands += "INCR healthy\r\n";
  Send(commands + "GET lost\r\n");
  while (core_.calls.size() > 1) CommitCall({}, 1);
  simulation_.RunFor(reply_timeout_);
  std::string replies = CompleteCall({.outcome = Outcome::kUnavailable});
  while (!core_.calls.empty()) replies += CommitCall();
  std::string expected_replies = "-TRYAGAIN\r\n";
  for (int index = 0; index < 3000; ++index) expected_replies += ":1\r\n";
  EXPECT_TRUE(replies == expected_replies + "-TRYAGAIN\r\n");
}

TEST_F(OutageTest, ABusyConnectionServesEachKeyOnceItsUnknownWriteHasAnOutcome) {
  Send("CLIENT ORDERING KEY\r\nINCR a\r\nINCR b\r\nINCR busy\r\n");
  simulation_.RunFor(reply_timeout_);
  const auto first_count = EndFirstCallAsUnknown();
  const auto second_count = EndFirstCallAsUnknown();
  simulation_.RunFor(5s);
  --*first_count;
  Send("INCR a\r\nINCR b\r\n");
  EXPECT_EQ(DescribeCalls(), "busy|a");
}

TEST_F(OutageTest, AQuicklyFailedGroupIsNoTimeoutOfALongPipeline) {
  Send("INCR a\r\n");
  Send("INCR b\r\nINCR c\r\nINCR d\r\n");
  simulation_.RunFor(3s);
  CommitCall();
  std::string replies = CompleteCall({.outcome = Outcome::kUnavailable});
  ASSERT_EQ(DescribeCalls(), "b");
  EXPECT_GT(core_.calls[0].options.timeout, 1s);
  while (!core_.calls.empty()) replies += CommitCall();
  EXPECT_THAT(replies, Not(HasSubstr("-")));
}

TEST_F(OutageTest, AFailedCheckIsProgressOfALongPipeline) {
  StartServer({.max_merged_command_count = 1});
  Send("MULTI\r\nCHECK a MIN 1\r\nDECR a\r\nEXEC\r\nINCR b\r\n");
  simulation_.RunFor(reply_timeout_ - 100ms);
  EXPECT_THAT(CompleteCall({.outcome = Outcome::kCheckFailed}), HasSubstr("-CHECKFAILED"));
  ASSERT_EQ(DescribeCalls(), "b");
  EXPECT_GT(core_.calls[0].options.timeout, 1s);
}

// The 1.7 s and 0.5 s of an outage still hold for a command that starts before its last 300 ms.
TEST_F(OutageTest, ACommandShortlyBeforeItsDeadlineGetsTheTimeOfQueuedCommands) {
  StartServer({.max_merged_command_count = 1});
  const Time send_time = simulation_.now();
  Send("INCR a\r\nINCR b\r\n");
  simulation_.RunFor(reply_timeout_ - 350ms);
  const Duration elapsed = simulation_.now() - send_time;
  CommitCall();
  ASSERT_EQ(DescribeCalls(), "b");
  EXPECT_GE(core_.calls[0].options.timeout, 750ms);
  EXPECT_LE(elapsed + core_.calls[0].options.timeout, reply_timeout_ + 500ms);
}

TEST_F(OutageTest, FirstReadsOfLostKeysLeaveTheBudgetToHealthyOnes) {
  initial_value_bytes_ = RespTuning().initial_value_bytes;
  StartServer({});
  std::string commands = "CLIENT ORDERING KEY\r\n";
  for (int index = 0; index < 100; ++index) commands += fmt::format("GET lost{}\r\n", index);
  const auto other_client = Connect();
  other_client->connection->GetOutput().Append(commands);
  RunUntilIdle();
  Send("GET healthy\r\n");
  EXPECT_THAT(DescribeCalls(), HasSubstr("healthy"));
}

}  // namespace
}  // namespace pairkv::resp
