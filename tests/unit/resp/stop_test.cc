#include "resp/errors.h"
#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

using StopTest = ServerTest;

TEST_F(StopTest, AStopAnswersABlockThatIsSentCommandByCommand) {
  Send("MULTI\r\nTXN.ID t\r\n");
  server_process_.Schedule({}, [this] { server_->BeginShutdown([] {}); });
  simulation_.RunFor(std::chrono::seconds(1));
  std::string replies;
  for (const char* command : {"INCR a\r\n", "EXEC\r\n"}) {
    std::string reply = Send(command);
    while (reply.empty() && !client_->is_closed) reply = Receive();
    replies += reply;
  }
  EXPECT_THAT(replies, testing::StartsWith("+QUEUED\r\n-UNKNOWN"));
}

TEST_F(StopTest, HeldInputKeepsTheDeadlineOfItsArrival) {
  const Duration reply_timeout = RespOptions().reply_timeout;
  Send("INCR a\r\n");
  const auto pending_count = core_.calls.at(0).options.pending_write_counts.at(0).lock();
  ++*pending_count;
  CompleteCall({.outcome = Outcome::kUnknown});
  simulation_.RunFor(reply_timeout);
  ASSERT_EQ(Send("INCR b\r\n"), "-TRYAGAIN\r\n");
  const Time arrival_time = simulation_.now();
  Send("GET c\r\n");
  while (core_.calls.empty() && !client_->is_closed) Receive();
  EXPECT_LT(simulation_.now() + core_.calls.at(0).options.timeout - arrival_time,
            reply_timeout + RespTuning().late_call_timeout);
}

TEST_F(StopTest, AWatchAfterARefusedOneKeepsTheConnectionOpen) {
  Send("INCR a\r\nWATCH w\r\n");
  const auto pending_count = core_.calls.at(0).options.pending_write_counts.at(0).lock();
  ++*pending_count;
  ASSERT_THAT(CompleteCall({.outcome = Outcome::kUnknown}), testing::EndsWith("-TRYAGAIN\r\n"));
  simulation_.RunFor(RespOptions().reply_timeout);
  ASSERT_EQ(Send("INCR b\r\n"), "-TRYAGAIN\r\n");
  Send("WATCH w\r\n");
  while (core_.calls.empty() && !client_->is_closed) Receive();
  ASSERT_THAT(CommitCall(), testing::StartsWith("+OK\r\n"));
  simulation_.RunFor(std::chrono::seconds(10));
  EXPECT_FALSE(client_->is_closed);
}

TEST_F(StopTest, ARefusedWatchDoesNotPreventTheClose) {
  Send("INCR a\r\nWATCH w\r\n");
  const auto pending_count = core_.calls.at(0).options.pending_write_counts.at(0).lock();
  ++*pending_count;
  CompleteCall({.outcome = Outcome::kUnknown});
  simulation_.RunFor(RespOptions().reply_timeout);
  ASSERT_EQ(Send("INCR b\r\n"), "-TRYAGAIN\r\n");
  simulation_.RunFor(std::chrono::seconds(4));
  EXPECT_TRUE(client_->is_closed);
}

TEST_F(StopTest, AClientThatPausesAfterAChunkGetsMoreTimeAndTheAbortedReply) {
  Send("APPEND a " + std::string(6000, 'x') + "\r\n");
  CommitCall();
  server_process_.Schedule({}, [this] { server_->BeginShutdown([] {}); });
  simulation_.RunFor(std::chrono::milliseconds(2800));
  EXPECT_FALSE(client_->is_closed);
  simulation_.RunFor(std::chrono::milliseconds(500));
  EXPECT_EQ(Receive(), kAbortedReply);
  EXPECT_EQ(server_->GetConnectionCount(), 0);
}

TEST_F(StopTest, AClientThatStalledLongBeforeDoesNotDelayAStop) {
  Send("INCR a\r\n*2\r\n");
  CommitCall();
  simulation_.RunFor(std::chrono::seconds(30));
  server_process_.Schedule({}, [this] { server_->BeginShutdown([] {}); });
  simulation_.RunFor(std::chrono::milliseconds(3500));
  EXPECT_EQ(server_->GetConnectionCount(), 0);
}

class StopWithWatchTest : public ServerTest {
 protected:
  void SetUp() override {
    ServerTest::SetUp();
    Send("WATCH a\r\n");
    ASSERT_EQ(CommitCall(), "+OK\r\n");
    server_process_.Schedule({}, [this] { server_->BeginShutdown([] {}); });
    RunUntilIdle();
  }

  // Commits the call of `command`, if it starts one, and returns the reply.
  std::string RunCommand(std::string_view command) {
    std::string reply = Send(command);
    while (reply.empty() && !client_->is_closed) {
      reply = core_.calls.empty() ? Receive() : CommitCall();
    }
    return reply;
  }
};

TEST_F(StopWithWatchTest, CommandsRunUntilExecReturnsNil) {
  EXPECT_EQ(RunCommand("WATCH b\r\n"), "+OK\r\n");
  EXPECT_THAT(RunCommand("GET b\r\n"), testing::StartsWith("$"));
  EXPECT_EQ(RunCommand("INCR c\r\n"), ":1\r\n");
  EXPECT_EQ(RunCommand("MULTI\r\nINCR a\r\nEXEC\r\n"), "+OK\r\n+QUEUED\r\n*-1\r\n");
  EXPECT_EQ(RunCommand("WATCH a\r\n"), "-TRYAGAIN\r\n");
  EXPECT_EQ(RunCommand("GET a\r\n"), "-TRYAGAIN\r\n");
}

TEST_F(StopWithWatchTest, WaitingForAReplyIsNotIdleTime) {
  simulation_.RunFor(std::chrono::seconds(2));
  RunCommand("GET b\r\n");
  simulation_.RunFor(std::chrono::milliseconds(200));
  EXPECT_FALSE(client_->is_closed);
}

TEST_F(StopWithWatchTest, TheStopEndsAlthoughACallIsAlwaysRunning) {
  const Time deadline = simulation_.now() + 5 * RespOptions().reply_timeout;
  while (!client_->is_closed && simulation_.now() < deadline) {
    Send("GET b\r\n");
    if (core_.calls.empty()) continue;
    Send("GET b\r\n");
    CommitCall();
  }
  EXPECT_TRUE(client_->is_closed);
}

}  // namespace
}  // namespace pairkv::resp
