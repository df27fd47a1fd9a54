// Connections in the default ordering that send more than they get.
#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::StartsWith;

// Each call takes 10 ms, and carries one command.
class BacklogSchedulerTest : public ServerTest {
 protected:
  static constexpr size_t kConnectionCount = 8;

  void SetUp() override {
    StartServer({.max_merged_command_count = 1});
    for (size_t index = 0; index < kConnectionCount; ++index) connections_.push_back(Connect());
  }

  void SendReads(TestConnection& connection, size_t read_count) {
    for (size_t index = 0; index < read_count; ++index) {
      connection.connection->GetOutput().Append("GET key\r\n");
    }
  }

  // The loop works for `busy_time` of each millisecond.
  void RunServer(Duration duration, Duration busy_time) {
    for (; duration > 0ms; duration -= 1ms) {
      server_process_.counters().GetHistogram("event_loop_iteration").RecordDuration(busy_time);
      simulation_.RunFor(1ms);
      for (MockClientCore::Call& call : std::exchange(core_.calls, {})) ServeCall(std::move(call));
    }
  }

  virtual void ServeCall(MockClientCore::Call call) {
    server_process_.Schedule(10ms, [done = std::move(call.done)]() mutable {
      done({.outcome = Outcome::kCommitted, .results = {{}}});
    });
  }

  // Returns the number of replies since the previous call, none of which may be an error.
  static size_t TakeReplyCount(TestConnection& connection) {
    const std::string replies = std::exchange(connection.received, "");
    EXPECT_EQ(std::ranges::count(replies, '$'), std::ranges::count(replies, '\n')) << replies;
    return static_cast<size_t>(std::ranges::count(replies, '$'));
  }

  // The connections get their backlogs one after another.
  void StartBacklogs(Duration busy_time) {
    for (const auto& connection : connections_) {
      SendReads(*connection, 400);
      RunServer(5ms, busy_time);
    }
  }

  // `client_` falls behind and catches up, again and again.
  void RunBursts(Duration duration, Duration busy_time) {
    for (; duration > 0ms; duration -= 100ms) {
      SendReads(*client_, 6);
      RunServer(100ms, busy_time);
      EXPECT_EQ(TakeReplyCount(*client_), 6U);
    }
  }

  std::vector<std::unique_ptr<TestConnection>> connections_;
};

TEST_F(BacklogSchedulerTest, PrefersNewBacklogsAndLetsOldOnesProgress) {
  StartBacklogs(1ms);
  RunBursts(500ms, 1ms);
  for (int round = 0; round < 5; ++round) {
    for (const auto& connection : connections_) TakeReplyCount(*connection);
    RunBursts(500ms, 1ms);
    EXPECT_THAT(TakeReplyCount(*connections_.front()), testing::AnyOf(1U, 2U));
    EXPECT_GT(TakeReplyCount(*connections_.back()), 30U);
  }
}

TEST_F(BacklogSchedulerTest, AnswersEveryCommandOfLongPipelines) {
  StartBacklogs(1ms);
  // They take 4.4 s without any wait.
  RunServer(5500ms, 1ms);
  for (const auto& connection : connections_) EXPECT_EQ(TakeReplyCount(*connection), 400U);
}

TEST_F(BacklogSchedulerTest, DelaysNothingWhileTheCoreIsIdle) {
  StartBacklogs(100us);
  RunBursts(1s, 100us);
  EXPECT_EQ(server_process_.counters().Get("resp_backlog_waits"), 0U);
}

// A call carries two commands. A check of the key "empty" fails, and a write of the key "hot" takes
// 1.5 s. The trader has the oldest backlog, and so gets only the calls of overdue connections.
class BackloggedTraderTest : public BacklogSchedulerTest {
 protected:
  void SetUp() override {
    StartServer({.max_merged_command_count = 2});
    for (size_t index = 0; index < kConnectionCount; ++index) connections_.push_back(Connect());
    trader_ = Connect();
  }

  void ServeCall(MockClientCore::Call call) override {
    const auto has_key = [&](std::string_view key) {
      return std::ranges::count(call.operations, key, &Operation::key) > 0;
    };
    Result result{.outcome = Outcome::kCommitted};
    Duration duration = 10ms;
    if (has_key("empty")) {
      result.outcome = Outcome::kCheckFailed;
    } else if (has_key("hot")) {
      duration = std::min<Duration>(call.options.timeout, 1500ms);
      if (duration < 1500ms) result.outcome = Outcome::kUnknown;
    }
    if (result.is_committed()) result.results.resize(call.operations.size());
    server_process_.Schedule(duration,
                             [done = std::move(call.done), result]() mutable { done(result); });
  }

  void SendTrades(std::string_view key, size_t trade_count) {
    for (; trade_count > 0; --trade_count) {
      trader_->connection->GetOutput().Append(fmt::format(
          "MULTI\r\nTXN.ID t{0}\r\nCHECK {1} MIN 1\r\nDECR {1}\r\nEXEC\r\n", ++token_count_, key));
    }
  }

  // Returns the longest time in which the trader waited for a reply, rounded up to 100 ms.
  Duration RunOverload() {
    for (const auto& connection : connections_) {
      RunServer(5ms, 1ms);
      SendReads(*connection, 2000);
    }
    Duration wait{}, max_wait{};
    for (int round = 0; round < 80 && CountOutcomes() < token_count_; ++round) {
      const size_t outcome_count = CountOutcomes();
      SendReads(*client_, 12);
      RunServer(100ms, 1ms);
      max_wait = std::max(max_wait, wait += 100ms);
      if (CountOutcomes() > outcome_count) wait = {};
    }
    EXPECT_EQ(CountOutcomes(), token_count_);
    return max_wait;
  }

  size_t CountOutcomes() const {
    return static_cast<size_t>(std::ranges::count(trader_->received, '*') +
                               std::ranges::count(trader_->received, '-'));
  }

  std::unique_ptr<TestConnection> trader_;
  size_t token_count_ = 0;
};

TEST_F(BackloggedTraderTest, WaitsForTheCoreDoNotShortenTheTimeoutOfAWrite) {
  SendTrades("full", 22);
  SendTrades("hot", 1);
  RunOverload();
  EXPECT_THAT(trader_->received, testing::Not(HasSubstr("-")));
}

TEST_F(BackloggedTraderTest, TheBlocksOfAFailedGroupDoNotWaitForTheCoreAgain) {
  for (int count = 0; count < 3; ++count) {
    SendTrades("full", 8);
    SendTrades("empty", 1);
  }
  EXPECT_LE(RunOverload(), 500ms);
}

// Block N checks that the key kN has version 5. All of them have failed together once.
class StaleBlockTest : public ServerTest {
 protected:
  static constexpr size_t kBlockCount = 16;

  static std::string FormatBlock(std::string_view token, size_t index) {
    return fmt::format("MULTI\r\nTXN.ID {}\r\nCHECK k{} VERSION 5\r\nSET k{} 1\r\nEXEC\r\n", token,
                       index, index);
  }

  void StartPass(std::string_view token_of_block_9 = "t9") {
    std::string commands;
    for (size_t index = 0; index < kBlockCount; ++index) {
      commands += FormatBlock(index == 9 ? token_of_block_9 : fmt::format("t{}", index), index);
    }
    replies_ = Send(commands);
    replies_ += CompleteCall({.outcome = Outcome::kCheckFailed, .failed_index = 6});
    ASSERT_EQ(core_.calls.size(), kBlockCount);
  }

  // Keys 3 and 9 have version 6, and key 12 is absent.
  void AnswerReads() {
    for (size_t index = 0; index < kBlockCount; ++index) {
      MockClientCore::Call call = std::move(core_.calls.front());
      core_.calls.pop_front();
      EXPECT_EQ(call.operations[0].code, OpCode::kGetType);
      const uint64_t version = index == 3 || index == 9 ? 6 : index == 12 ? 0 : 5;
      server_process_.Schedule({}, [done = std::move(call.done), version]() mutable {
        done({.outcome = Outcome::kCommitted, .results = {{.version = version}}});
      });
    }
    replies_ += Receive();
  }

  // Returns the keys that the remaining calls write, in order.
  std::string CommitRemainingCalls() {
    std::string keys;
    while (!core_.calls.empty()) {
      EXPECT_EQ(core_.calls.size(), 1U);
      for (const Operation& operation : core_.calls[0].operations) {
        if (operation.code == OpCode::kSet) keys += operation.key;
      }
      replies_ += CommitCall();
    }
    return keys;
  }

  // Returns the first character of each reply to EXEC.
  std::string ListOutcomes() const {
    std::string outcomes;
    for (size_t index = 0; index + 1 < replies_.size(); ++index) {
      const char type = replies_[index + 1];
      if (replies_[index] == '\n' && (type == '*' || type == '-')) outcomes += type;
    }
    return outcomes;
  }

  const Result failure_{.outcome = Outcome::kCheckFailed, .current = {.version = 6}};
  std::string replies_;
};

TEST_F(StaleBlockTest, RunsOnlyOutdatedBlocksAheadAndRepliesInOrder) {
  StartPass();
  AnswerReads();
  ASSERT_EQ(DescribeCalls(), "k3 k3|k9 k9");
  EXPECT_EQ(core_.calls[1].options.token, "t9");
  replies_ += CompleteCall(failure_, 1);
  replies_ += CompleteCall(failure_);
  EXPECT_EQ(ListOutcomes(), "");
  EXPECT_EQ(CommitRemainingCalls(), "k0k1k2k4k5k6k7k8k10k11k12k13k14k15");
  EXPECT_EQ(ListOutcomes(), "***-*****-******");
  EXPECT_THAT(replies_, HasSubstr("-CHECKFAILED command 2 (check) did not hold at version 6"));
}

TEST_F(StaleBlockTest, AnyOtherResultLeavesTheBlockInOrder) {
  StartPass();
  AnswerReads();
  replies_ += CompleteCall({.outcome = Outcome::kUnknown});
  replies_ += CommitCall();
  EXPECT_EQ(CommitRemainingCalls(), "k0k1k2k3k4k5k6k7k8k9k10k11k12k13k14k15");
  EXPECT_EQ(ListOutcomes(), std::string(kBlockCount, '*'));
}

TEST_F(StaleBlockTest, ABlockDoesNotPassAnEarlierUseOfItsToken) {
  StartPass("t1");
  AnswerReads();
  EXPECT_EQ(DescribeCalls(), "k3 k3");
}

TEST_F(StaleBlockTest, AStalledReadEndsThePassAndItsResultIsIgnored) {
  StartPass();
  std::deque<MockClientCore::Call> reads = std::exchange(core_.calls, {});
  simulation_.RunFor(RespTuning().stall_timeout);
  EXPECT_THAT(DescribeCalls(), StartsWith("k0 k0 k1"));
  CommitRemainingCalls();
  reads[3].done({.outcome = Outcome::kCommitted, .results = {{.version = 6}}});
  EXPECT_EQ(DescribeCalls(), "");
  EXPECT_EQ(ListOutcomes(), std::string(kBlockCount, '*'));
}

}  // namespace
}  // namespace pairkv::resp
