// The work and memory that clients with large or unread replies can cause.
#include <algorithm>

#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMebibyte = size_t{1} << 20U;

std::string RepeatText(std::string_view text, size_t count) {
  std::string result;
  for (; count > 0; --count) result += text;
  return result;
}

class LargeRepliesTest : public ServerTest {
 protected:
  LargeRepliesTest() { initial_value_bytes_ = RespTuning().initial_value_bytes; }

  // Commits all open calls with values of `value_bytes`, and returns the number of values.
  size_t CommitAllCalls(size_t value_bytes) {
    size_t value_count = 0;
    for (MockClientCore::Call& call : std::exchange(core_.calls, {})) {
      Result result{.outcome = Outcome::kCommitted};
      result.results.resize(call.operations.size(),
                            {.found = true, .value = std::string(value_bytes, 'x')});
      value_count += call.operations.size();
      server_process_.Schedule({}, [done = std::move(call.done),
                                    result = std::move(result)]() mutable { done(result); });
    }
    RunUntilIdle();
    return value_count;
  }

  void ConnectReaders(size_t reader_count, size_t get_count) {
    while (readers_.size() < reader_count) readers_.push_back(Connect());
    for (const auto& reader : readers_) {
      reader->connection->GetOutput().Append(RepeatText("GET large\r\n", get_count));
    }
    RunUntilIdle();
  }

  std::vector<std::unique_ptr<TestConnection>> readers_;
};

TEST_F(LargeRepliesTest, ManyReadersShareABoundedNumberOfBytesEqually) {
  constexpr size_t kValueBytes = 100'000;
  ConnectReaders(300, 50);
  size_t value_count = 0;
  while (value_count < 1500) {
    const size_t count = CommitAllCalls(kValueBytes);
    ASSERT_GT(count, 0);
    ASSERT_LT(count * kValueBytes, 2 * RespTuning().reply_budget_bytes);
    value_count += count;
  }
  for (const auto& reader : readers_) EXPECT_GE(reader->received.size(), 3 * kValueBytes);
}

TEST_F(LargeRepliesTest, SmallReadsAndWritesDoNotWaitForLargeReads) {
  Send("GET small\r\n");
  CommitCall();
  ConnectReaders(300, 50);
  const size_t call_count = core_.calls.size();
  ASSERT_LT(call_count, readers_.size());
  Send("GET small\r\n");
  Connect()->connection->GetOutput().Append("SET small 1\r\n");
  RunUntilIdle();
  EXPECT_EQ(core_.calls.size(), call_count + 2);
}

TEST_F(LargeRepliesTest, StalledReadsDoNotKeepTheBudget) {
  ConnectReaders(10, 1);
  ASSERT_LT(core_.calls.size(), readers_.size());
  simulation_.RunFor(3 * RespTuning().stall_timeout);
  EXPECT_EQ(core_.calls.size(), readers_.size());
}

TEST_F(LargeRepliesTest, APipelineThatIsSentBeforeAnyReadGetsAllItsReplies) {
  constexpr size_t kCommandCount = 200'000;
  constexpr size_t kValueBytes = 1024;
  client_->connection->SetReadingPaused(true);
  Send(RepeatText("GET some-key\r\n", kCommandCount));
  while (CommitAllCalls(kValueBytes) > 0) {
  }
  simulation_.RunFor(10s);
  ASSERT_EQ(client_->connection->GetUnsentBytes(), 0);

  client_->connection->SetReadingPaused(false);
  size_t reply_count = 0;
  for (const Time end = simulation_.now() + 60s;
       reply_count < kCommandCount && simulation_.now() < end;) {
    CommitAllCalls(kValueBytes);
    reply_count += static_cast<size_t>(std::ranges::count(Receive(), '$'));
  }
  EXPECT_EQ(reply_count, kCommandCount);
}

TEST_F(LargeRepliesTest, AClientThatOnlySendsIsDisconnectedAtTheBacklogLimit) {
  client_->connection->SetReadingPaused(true);
  const std::string command =
      fmt::format("*2\r\n$4\r\nECHO\r\n${}\r\n{}\r\n", kMebibyte, std::string(kMebibyte, 'x'));
  Send(RepeatText(command, 100));
  simulation_.RunFor(20s);
  EXPECT_EQ(server_->GetConnectionCount(), 0);
}

}  // namespace
}  // namespace pairkv::resp
