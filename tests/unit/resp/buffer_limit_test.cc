// What connections may buffer, and what happens to them at the limit.
#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

using testing::EndsWith;
using testing::HasSubstr;

class BufferLimitTest : public ServerTest {
 protected:
  void StartServerAndWrite(size_t max_buffer_bytes) {
    StartServer({.max_buffer_bytes = max_buffer_bytes});
    Send("INCR a\r\n");
    CommitCall();
  }
};

TEST_F(BufferLimitTest, RepliesBehindAStalledCommandPauseTheLaterCommands) {
  constexpr size_t kValueBytes = size_t{1} << 20U;
  constexpr size_t kReadCount = 60;
  StartServer({.max_merged_command_count = 1});
  std::string commands = "CLIENT ORDERING KEY\r\nINCR stalled\r\n";
  for (size_t index = 0; index < kReadCount; ++index) commands += "GET large\r\n";
  Send(commands);
  size_t read_count = 0;
  for (; core_.calls.size() > 1; ++read_count) {
    CommitCall({{.found = true, .value = std::string(kValueBytes, 'x')}}, 1);
  }
  EXPECT_LE(read_count, 17);
  CommitCall();
  simulation_.RunFor(std::chrono::seconds(1));
  EXPECT_EQ(DescribeCalls(), "large");
}

TEST_F(BufferLimitTest, ABulkLoadWaitsInsteadOfExceedingTheLimit) {
  StartServerAndWrite(200'000);
  std::string commands;
  for (int index = 0; index < 500; ++index) commands += "SET a " + std::string(1000, 'x') + "\r\n";
  std::string replies = Send(commands);
  while (!core_.calls.empty()) replies += CommitCall();
  EXPECT_EQ(replies.size(), 500 * std::string_view("+OK\r\n").size());
}

TEST_F(BufferLimitTest, AWatchThatOverflowsMakesExecFail) {
  StartServerAndWrite(10'000);
  EXPECT_EQ(Send("*2\r\n$5\r\nWATCH\r\n$20000\r\n" + std::string(20'000, 'x')), "-TRYAGAIN\r\n");
  Send("\r\n");
  EXPECT_THAT(Send("MULTI\r\nINCR a\r\nEXEC\r\n"), EndsWith("*-1\r\n"));
  EXPECT_TRUE(core_.calls.empty());
}

TEST_F(BufferLimitTest, ABlockWithATokenThatOverflowsIsUnknown) {
  StartServerAndWrite(10'000);
  Send("MULTI\r\nTXN.ID t\r\nSET a " + std::string(20'000, 'x') + "\r\n");
  Send("INCR b\r\n");
  EXPECT_THAT(Send("EXEC\r\n"), HasSubstr("-UNKNOWN"));
  Send("INCR c\r\n");
  EXPECT_EQ(DescribeCalls(), "c");
}

TEST_F(BufferLimitTest, ARefusedBlockGetsItsErrorOnlyFromExec) {
  StartServerAndWrite(10'000);
  EXPECT_EQ(Send("*2\r\n$4\r\nECHO\r\n$20000\r\n" + std::string(20'000, 'x')), "-TRYAGAIN\r\n");
  EXPECT_EQ(Send("\r\n*1\r\n$5\r\nMULTI\r\n"), "+OK\r\n");
  const std::string replies = Send("INCR b\r\nTXN.ID t\r\nEXEC\r\nMULTI\r\nINCR b\r\nEXEC\r\n");
  EXPECT_THAT(replies, testing::StartsWith("+QUEUED\r\n+QUEUED\r\n-UNKNOWN"));
  EXPECT_THAT(replies, EndsWith("+OK\r\n+QUEUED\r\n-TRYAGAIN\r\n"));
  Send("INCR c\r\n");
  EXPECT_EQ(DescribeCalls(), "c");
}

TEST_F(BufferLimitTest, UnreadRepliesDoNotStopTheTradesOfOtherConnections) {
  constexpr size_t kLimitBytes = size_t{12} << 20U;
  StartServerAndWrite(kLimitBytes);
  client_->connection->SetReadingPaused(true);
  Send("GET large\r\n");
  CommitCall({{.found = true, .value = std::string(kLimitBytes * 3 / 2, 'x')}});
  const auto stalled_client = std::exchange(client_, Connect());
  Send("GETSET b 1\r\n");
  EXPECT_EQ(DescribeCalls(), "b");
}

}  // namespace
}  // namespace pairkv::resp
