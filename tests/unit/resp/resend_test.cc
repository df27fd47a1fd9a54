// What keeps a stock client's resends, and its unread replies, from causing a wrong result.
#include "resp/unknown_writes.h"
#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

using namespace std::chrono_literals;
using testing::StartsWith;

constexpr std::string_view kTryAgain = "-TRYAGAIN\r\n";

class ResendTest : public ServerTest {
 protected:
  // Sends PING until the only call has timed out, and ends that with an unknown outcome.
  void TimeOutWhileSending() {
    const Time end = simulation_.now() + core_.calls.at(0).options.timeout;
    while (simulation_.now() < end) Send("PING\r\n");
    ASSERT_THAT(CompleteCall({.outcome = Outcome::kUnknown}), StartsWith("-UNKNOWN "));
  }

  // Returns the count that the client lowers once the write can no longer apply.
  std::shared_ptr<size_t> TimeOutWithRequestInFlight() {
    Send("INCR a\r\n");
    simulation_.RunFor(core_.calls.at(0).options.timeout);
    const auto pending_count = core_.calls[0].options.pending_write_counts.at(0).lock();
    ++*pending_count;
    CompleteCall({.outcome = Outcome::kUnknown});
    return pending_count;
  }

  void BeginShutdown() {
    server_process_.Schedule({},
                             [this] { server_->BeginShutdown([this] { has_stopped_ = true; }); });
    RunUntilIdle();
  }

  bool has_stopped_ = false;
};

TEST_F(ResendTest, ACallTimesOutBeforeJedisDoes) {
  Send("INCR a\r\n");
  EXPECT_LT(core_.calls.at(0).options.timeout, 2s);
}

TEST_F(ResendTest, TheRestOfAPipelineIsRefusedAfterAnUnknownWrite) {
  Send("INCR a\r\n");
  TimeOutWhileSending();
  for (int index = 0; index < 100; ++index) ASSERT_EQ(Send("INCR b\r\n"), kTryAgain) << index;
  simulation_.RunFor(1s);
  Send("INCR b\r\n");
  EXPECT_EQ(DescribeCalls(), "b");
}

TEST_F(ResendTest, AClientThatWaitedForTheUnknownReplyContinuesAtOnce) {
  Send("INCR a\r\n");
  simulation_.RunFor(core_.calls.at(0).options.timeout);
  CompleteCall({.outcome = Outcome::kUnknown});
  Send("INCR b\r\n");
  EXPECT_EQ(DescribeCalls(), "b");
}

TEST_F(ResendTest, APendingWriteBlocksItsKeysAfterAnyIdleTime) {
  const std::shared_ptr<size_t> pending_count = TimeOutWithRequestInFlight();
  simulation_.RunFor(1min);
  EXPECT_EQ(Send("INCR a\r\nGET a\r\nGET b\r\n"), "-TRYAGAIN\r\n-TRYAGAIN\r\n");
  EXPECT_EQ(DescribeCalls(), "b");
  CommitCall();
  simulation_.RunFor(1min);
  --*pending_count;
  Send("INCR a\r\n");
  EXPECT_EQ(DescribeCalls(), "a");
}

TEST_F(ResendTest, AWriteOfOtherKeysBehindAPendingWriteEndsTheConnection) {
  const std::shared_ptr<size_t> pending_count = TimeOutWithRequestInFlight();
  simulation_.RunFor(1min);
  EXPECT_EQ(Send("INCR b\r\n"), kTryAgain);
  simulation_.RunFor(1s);
  EXPECT_EQ(Receive(), "");
  EXPECT_TRUE(client_->is_closed);
  client_ = Connect();
  Send("INCR b\r\n");
  EXPECT_EQ(DescribeCalls(), "b");
}

TEST_F(ResendTest, ABusyClientThatReadsItsRepliesIsServedAgain) {
  Send("INCR a\r\n");
  TimeOutWhileSending();
  const Time end = simulation_.now() + 4s;
  while (core_.calls.empty() && simulation_.now() < end) Send("INCR b\r\n");
  EXPECT_EQ(DescribeCalls(), "b");
}

TEST_F(ResendTest, AClientThatReadsNothingStaysRefused) {
  Send("INCR a\r\n");
  TimeOutWhileSending();
  client_->connection->SetReadingPaused(true);
  const std::string commands =
      fmt::format("*2\r\n$4\r\nECHO\r\n$50000\r\n{}\r\nINCR b\r\n", std::string(50'000, 'x'));
  for (int index = 0; index < 400; ++index) Send(commands);  // 8 s in all.
  EXPECT_TRUE(core_.calls.empty());
}

TEST_F(ResendTest, KeyOrderingRefusesOnlyTheKeysOfTheUnknownWrite) {
  Send("CLIENT ORDERING KEY\r\nINCR a\r\n");
  TimeOutWhileSending();
  EXPECT_EQ(Send("INCR a\r\nINCR b\r\n"), kTryAgain);
  EXPECT_EQ(DescribeCalls(), "b");
}

TEST_F(ResendTest, AShutdownAnswersTheStartedCallAndRefusesTheRest) {
  Send("INCR a\r\nGETV a\r\nINCR c\r\n");
  BeginShutdown();
  simulation_.RunFor(1s);
  EXPECT_FALSE(client_->is_closed);
  EXPECT_EQ(CommitCall(), ":1\r\n-TRYAGAIN\r\n-TRYAGAIN\r\n");
  EXPECT_TRUE(core_.calls.empty());
  simulation_.RunFor(1s);
  EXPECT_TRUE(client_->is_closed);
  EXPECT_TRUE(has_stopped_);
}

TEST_F(ResendTest, AShutdownAnswersThePartOfAPipelineThatArrivesLater) {
  Send("INCR a\r\n*2\r\n$4\r\nINCR\r\n");
  CommitCall();
  BeginShutdown();
  simulation_.RunFor(1s);
  EXPECT_EQ(Send("$1\r\nb\r\n"), kTryAgain);
  EXPECT_TRUE(core_.calls.empty());
}

TEST_F(ResendTest, AShutdownEndsAlthoughAClientKeepsSending) {
  BeginShutdown();
  for (int index = 0; index < 50 && !has_stopped_; ++index) Send("INCR a\r\n");
  EXPECT_TRUE(has_stopped_);
  EXPECT_TRUE(core_.calls.empty());
  EXPECT_TRUE(Connect()->is_closed);
}

TEST_F(ResendTest, TheRestOfAPipelineIsRefusedAfterATokenBlockWithoutAPendingRequest) {
  Send("MULTI\r\nTXN.ID t\r\nINCR a\r\n");
  Send("EXEC\r\n");
  TimeOutWhileSending();
  ASSERT_EQ(Send("INCR a\r\n"), kTryAgain);
  ASSERT_EQ(Send("INCR b\r\n"), kTryAgain);
  simulation_.RunFor(1s);
  Send("MULTI\r\nTXN.ID t\r\nINCR a\r\nEXEC\r\n");
  EXPECT_EQ(DescribeCalls(), "a");
}

TEST_F(ResendTest, AClientThatWaitedForTheUnknownReplyResendsItsTokenAtOnce) {
  constexpr std::string_view kBlock = "MULTI\r\nTXN.ID t\r\nINCR a\r\nEXEC\r\n";
  Send(kBlock);
  simulation_.RunFor(core_.calls.at(0).options.timeout);
  CompleteCall({.outcome = Outcome::kUnknown});
  Send(kBlock);
  EXPECT_EQ(DescribeCalls(), "a");
}

TEST_F(ResendTest, AnEndlessPipelineOfUnknownWritesKeepsOnlyRecentKeys) {
  UnknownWrites writes(server_process_, /*max_pipeline_time=*/1s);
  TaskQueue queue;
  for (uint64_t key_hash = 0; key_hash < 1000; ++key_hash) {
    QueuedTask write{Task{}};
    write.moved_key_hashes.push_back(key_hash);
    write.pending_write_count = std::make_shared<size_t>(0);
    writes.AddWrite(write, queue);
    simulation_.RunFor(100ms);
  }
  EXPECT_GE(writes.key_count(), 10);
  EXPECT_LE(writes.key_count(), 25);
}

}  // namespace
}  // namespace pairkv::resp
