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

TEST_F(StopTest, AnIdleConnectionEndsAtOnceWithoutAnotherReply) {
  Send("APPEND a " + std::string(6000, 'x') + "\r\n");
  CommitCall();
  simulation_.RunFor(std::chrono::milliseconds(100));
  server_process_.Schedule({}, [this] { server_->BeginShutdown([] {}); });
  EXPECT_EQ(Receive(), "");
  EXPECT_TRUE(client_->is_closed);
  simulation_.RunFor(std::chrono::milliseconds(200));
  EXPECT_EQ(server_->GetConnectionCount(), 0);
}

TEST_F(StopTest, TheRestOfAPipelineWithoutTokensIsRefusedForOneReplyTimeout) {
  Send("INCR a\r\n");
  CommitCall();
  server_process_.Schedule({}, [this] { server_->BeginShutdown([] {}); });
  for (int index = 0; index < 80; ++index)
    ASSERT_EQ(Send("INCR a\r\n"), "-TRYAGAIN\r\n");  // 1.6 s.
  for (int index = 0; index < 10; ++index) Send("INCR a\r\n");
  EXPECT_TRUE(client_->is_closed);
}

TEST_F(StopTest, ARefusalIsNotDelayed) {
  Send("INCR a\r\n*2\r\n$4\r\nINCR\r\n");
  CommitCall();
  server_process_.Schedule({}, [this] { server_->BeginShutdown([] {}); });
  RunUntilIdle();
  EXPECT_EQ(Send("$1\r\nb\r\n"), "-TRYAGAIN\r\n");
}

TEST_F(StopTest, AnUnfinishedCommandOrBlockDelaysAStopByOneReplyTimeout) {
  for (const char* input : {"*2\r\n", "MULTI\r\n", "WATCH a\r\n"}) {
    StartServer({});
    Send(input);
    if (!core_.calls.empty()) CommitCall();
    server_process_.Schedule({}, [this] { server_->BeginShutdown([] {}); });
    simulation_.RunFor(RespOptions().reply_timeout - std::chrono::milliseconds(100));
    EXPECT_FALSE(client_->is_closed) << input;
    simulation_.RunFor(std::chrono::milliseconds(400));
    EXPECT_EQ(server_->GetConnectionCount(), 0) << input;
  }
}

TEST_F(StopTest, AWatchedBlockReturnsNil) {
  Send("WATCH a\r\n");
  CommitCall();
  server_process_.Schedule({}, [this] { server_->BeginShutdown([] {}); });
  RunUntilIdle();
  EXPECT_EQ(Send("MULTI\r\nINCR a\r\nEXEC\r\n"), "+OK\r\n+QUEUED\r\n*-1\r\n");
  EXPECT_TRUE(core_.calls.empty());
}

}  // namespace
}  // namespace pairkv::resp
