#include <algorithm>

#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

using testing::HasSubstr;
using testing::MatchesRegex;
using testing::StartsWith;

class PipelineTest : public ServerTest {
 protected:
  // Calls on `stalled_key` fail at their timeout, and all others commit at once.
  void ServeCallsExceptOnKey(std::string_view stalled_key, Duration duration) {
    const Time end = simulation_.now() + duration;
    while (simulation_.RunUntil([&] { return !core_.calls.empty(); }, end - simulation_.now())) {
      MockClientCore::Call& call = core_.calls.front();
      const bool is_stalled =
          std::any_of(call.operations.begin(), call.operations.end(),
                      [&](const Operation& operation) { return operation.key == stalled_key; });
      Result result{.outcome = is_stalled ? Outcome::kUnavailable : Outcome::kCommitted};
      result.results.resize(call.operations.size());
      server_process_.Schedule(is_stalled ? call.options.timeout : Duration(),
                               [done = std::move(call.done), result]() mutable { done(result); });
      core_.calls.pop_front();
    }
  }
};

TEST_F(PipelineTest, MergesRunsOfWritesAndOfReadsSeparately) {
  EXPECT_EQ(Send("INCR a\r\nPING\r\nINCR b\r\nINCR c\r\nGET a\r\nGET d\r\nGET e\r\nGET f\r\n"), "");
  EXPECT_EQ(DescribeCalls(), "a b c a");
  EXPECT_TRUE(core_.calls[0].options.single_attempt);
  EXPECT_EQ(CommitCall({{.number = 1}, {.number = 2}, {.number = 3}, {}}),
            ":1\r\n+PONG\r\n:2\r\n:3\r\n$-1\r\n");
  EXPECT_EQ(DescribeCalls(), "d e f");
}

TEST_F(PipelineTest, MergesReadsWithWritesInsideOneBucket) {
  Send("GET {p}a\r\nINCR {p}b\r\nINCR c\r\n");
  EXPECT_EQ(DescribeCalls(), "{p}a {p}b");
}

TEST_F(PipelineTest, MergesAlternatingCommandsWithValidatedReads) {
  Send("INCR a\r\nGET b\r\nINCR c\r\nGET a\r\nGET d\r\nINCR d\r\nGET {d}f\r\n");
  EXPECT_EQ(DescribeCalls(), "a b c a d d {d}f");
  EXPECT_TRUE(core_.calls[0].options.validates_reads);
  EXPECT_TRUE(core_.calls[0].options.single_attempt);
}

TEST_F(PipelineTest, MergesTwoWrites) {
  Send("INCR a\r\nINCR b\r\n");
  EXPECT_EQ(DescribeCalls(), "a b");
}

TEST_F(PipelineTest, MergesTwoReads) {
  Send("WATCH a b\r\nMGET a b\r\n");
  EXPECT_EQ(DescribeCalls(), "a b a b");
  EXPECT_EQ(CommitCall({{.version = 7}, {.version = 8}, {}, {}}), "+OK\r\n*2\r\n$-1\r\n$-1\r\n");
  Send("MULTI\r\nINCR a\r\nEXEC\r\n");
  EXPECT_EQ(core_.calls.at(0).operations.at(1).number, 8);
}

TEST_F(PipelineTest, MergesMultiBlocks) {
  Send("MULTI\r\nINCR a\r\nPING\r\nINCR b\r\nEXEC\r\nINCR c\r\nMULTI\r\nINCR a\r\nEXEC\r\n");
  EXPECT_EQ(DescribeCalls(), "a b c a");
  EXPECT_EQ(
      SkipBlockReplies(CommitCall({{.number = 1}, {.number = 2}, {.number = 3}, {.number = 4}}), 3),
      "*3\r\n:1\r\n+PONG\r\n:2\r\n:3\r\n+OK\r\n+QUEUED\r\n*1\r\n:4\r\n");
}

TEST_F(PipelineTest, RepliesWithoutACallStayInOrderAcrossASplit) {
  EXPECT_EQ(Send("ECHO 0\r\nINCR a\r\nECHO 1\r\nINCR b\r\nINCR c\r\nECHO 2\r\nECHO 3\r\n"),
            "$1\r\n0\r\n");
  EXPECT_EQ(CompleteCall({.outcome = Outcome::kConflict}), "");
  EXPECT_EQ(CommitCall(), ":1\r\n$1\r\n1\r\n");
  std::string replies;
  while (!core_.calls.empty()) replies += CommitCall();
  EXPECT_EQ(replies, ":1\r\n:1\r\n$1\r\n2\r\n$1\r\n3\r\n");
}

TEST_F(PipelineTest, AFailedCheckAbortsOnlyItsOwnBlock) {
  Send("INCR a\r\nMULTI\r\nCHECK b MIN 1\r\nDECR b\r\nEXEC\r\nINCR c\r\n");
  EXPECT_EQ(DescribeCalls(), "a b b c");
  EXPECT_EQ(CompleteCall({.outcome = Outcome::kCheckFailed, .failed_index = 1}), "");
  EXPECT_EQ(CommitCall(), ":1\r\n+OK\r\n+QUEUED\r\n+QUEUED\r\n");
  EXPECT_EQ(DescribeCalls(), "b b");
  EXPECT_THAT(CompleteCall({.outcome = Outcome::kCheckFailed}),
              StartsWith("-CHECKFAILED command 1"));
  EXPECT_EQ(CommitCall(), ":1\r\n");
}

TEST_F(PipelineTest, NeverMergesABlockWithWatchNoRetryOrVersionRead) {
  for (const std::string command : {"TXN.NORETRY", "GETV a", "PING"}) {
    if (command == "PING") {
      Send("WATCH a\r\n");
      CommitCall();
    }
    Send("MULTI\r\n" + command + "\r\nINCR a\r\nEXEC\r\nINCR b\r\nINCR c\r\nINCR d\r\n");
    EXPECT_THAT(DescribeCalls(), MatchesRegex("(a )?a")) << command;
    CommitCall();
    EXPECT_EQ(DescribeCalls(), "b c d") << command;
    CommitCall();
  }
}

TEST_F(PipelineTest, NeverMergesAVersionReadWithWrites) {
  Send("SET a 1\r\nGETV a\r\nSET a 2\r\n");
  EXPECT_EQ(DescribeCalls(), "a");
}

TEST_F(PipelineTest, MergesAVersionReadBeforeTheWritesOfItsKey) {
  Send("GETV {p}a\r\nSET {p}a 1\r\nGETV {p}b\r\nGETV {p}a\r\n");
  EXPECT_EQ(DescribeCalls(), "{p}a {p}a {p}b");
}

TEST_F(PipelineTest, MergesBlocksWithTokensAndSendsAFailedOneAlone) {
  Send("MULTI\r\nTXN.ID t\r\nINCR a\r\nEXEC\r\nINCR b\r\nMULTI\r\nTXN.ID u\r\nINCR c\r\nEXEC\r\n");
  ASSERT_EQ(DescribeCalls(), "a b c");
  EXPECT_THAT(core_.calls[0].options.token_blocks,
              testing::ElementsAre(testing::FieldsAre("t", 0, 1, testing::_),
                                   testing::FieldsAre("u", 2, 1, testing::_)));
  EXPECT_EQ(CompleteCall({.outcome = Outcome::kCheckFailed}), "");
  EXPECT_EQ(DescribeCalls(), "a");
  EXPECT_EQ(core_.calls[0].options.token, "t");
}

TEST_F(PipelineTest, OnlyAWatchQueuesForAContendedKey) {
  for (const std::string check : {"", "CHECK b VERSION 1\r\n"}) {
    Send("WATCH a\r\nMULTI\r\n" + check + "INCR a\r\nEXEC\r\n");
    CommitCall();
    EXPECT_EQ(core_.calls.at(0).options.retries_failed_check, check.empty());
    CommitCall();
  }
}

TEST_F(PipelineTest, AnErrorDoesNotAffectItsNeighbours) {
  Send("INCR a\r\nINCR b\r\nINCR c\r\n");
  const Result failure{.outcome = Outcome::kInvalid, .error = ErrorCode::kNotInteger};
  Result merged_failure = failure;
  merged_failure.failed_index = 1;
  EXPECT_EQ(CompleteCall(merged_failure), "");
  EXPECT_EQ(DescribeCalls(), "a");
  EXPECT_EQ(CommitCall(), ":1\r\n");
  EXPECT_EQ(DescribeCalls(), "b");
  EXPECT_THAT(CompleteCall(failure), StartsWith("-ERR value is not an integer"));
  EXPECT_EQ(CommitCall(), ":1\r\n");
}

TEST_F(PipelineTest, AMergedConflictIsInvisible) {
  Send("INCR a\r\nINCR b\r\nINCR c\r\n");
  EXPECT_EQ(CompleteCall({.outcome = Outcome::kConflict}), "");
  EXPECT_EQ(DescribeCalls(), "a");
  EXPECT_TRUE(core_.calls[0].options.retry_conflicts);
}

TEST_F(PipelineTest, AConflictOnAHotKeyRunsSomeCommandsAloneAndKeepsTheGroupSize) {
  constexpr size_t kCommandCount = 100;
  std::string commands = "INCR a\r\nINCR Hot\r\n";
  for (size_t index = 2; index < kCommandCount; ++index) commands += "INCR b\r\n";
  Send(commands);
  CompleteCall({.outcome = Outcome::kConflict, .failed_index = 1});
  size_t alone_count = 0;
  for (; core_.calls.at(0).operations.size() == 1; ++alone_count) CommitCall();
  EXPECT_GE(alone_count, 1);
  EXPECT_LE(alone_count, 8);
  EXPECT_EQ(core_.calls.at(0).operations.size(), kCommandCount - alone_count);
}

TEST_F(PipelineTest, CommandsQueuedBehindAnUnknownWriteAreRefused) {
  Send("INCR a\r\nGET b\r\nMULTI\r\nTXN.ID t\r\nINCR c\r\nEXEC\r\n");
  EXPECT_THAT(CompleteCall({.outcome = Outcome::kUnknown}),
              MatchesRegex("-UNKNOWN .*-TRYAGAIN\r\n.*QUEUED\r\n-UNKNOWN .*"));
  EXPECT_TRUE(core_.calls.empty());
  simulation_.RunFor(RespOptions().reply_timeout);
  Send("GET b\r\n");
  EXPECT_EQ(DescribeCalls(), "b");
}

TEST_F(PipelineTest, EveryReplyOfADeepPipelineArrivesWithinThreeSecondsOfAnOutage) {
  constexpr int kCommandCount = 20'000;
  std::string commands;
  for (int index = 0; index < kCommandCount; ++index) commands += "INCR a\r\n";
  client_->connection->GetOutput().Append(commands);
  ServeCallsExceptOnKey("a", std::chrono::seconds(3));
  EXPECT_EQ(std::count(client_->received.begin(), client_->received.end(), '\n'), kCommandCount);
}

TEST_F(PipelineTest, AStalledBucketDoesNotFailTheReadsBeforeIt) {
  std::string commands;
  std::string expected_replies;
  for (int index = 0; index < 40; ++index) {
    commands += fmt::format("GET key{}\r\n", index);
    expected_replies += "$-1\r\n";
  }
  for (int index = 0; index < 200; ++index) commands += "GET stalled\r\n";
  client_->connection->GetOutput().Append(commands);
  ServeCallsExceptOnKey("stalled", std::chrono::seconds(3));
  EXPECT_THAT(client_->received, StartsWith(expected_replies + "-TRYAGAIN\r\n"));
}

TEST_F(PipelineTest, ALongHealthyPipelineIsNotRefused) {
  std::string commands;
  for (int index = 0; index < 400; ++index)
    commands += "MULTI\r\nTXN.NORETRY\r\nINCR a\r\nEXEC\r\n";
  std::string replies = Send(commands);
  for (int index = 0; index < 400; ++index) replies += CommitCall();  // 8 s in all.
  EXPECT_THAT(replies, testing::Not(HasSubstr("TRYAGAIN")));
}

TEST_F(PipelineTest, KeyOrderingRunsUnrelatedCommandsConcurrently) {
  Send("CLIENT ORDERING KEY\r\nINCR a\r\nINCR b\r\nMGET a b\r\nINCR b\r\nINCR b\r\nGET c\r\n");
  EXPECT_EQ(DescribeCalls(), "a|b|c");
  EXPECT_EQ(CommitCall({}, 2), "");
  EXPECT_EQ(CommitCall({{.number = 7}}, 1), "");
  EXPECT_EQ(DescribeCalls(), "a");
  EXPECT_EQ(CommitCall(), ":1\r\n:7\r\n");
  EXPECT_EQ(DescribeCalls(), "a b");
  CommitCall();
  EXPECT_EQ(DescribeCalls(), "b b");
  EXPECT_EQ(CommitCall(), ":1\r\n:1\r\n$-1\r\n");
}

TEST_F(PipelineTest, KeyOrderingRefusesOnlyTheSameKeyAfterAnUnknownWrite) {
  Send("CLIENT ORDERING KEY\r\nINCR a\r\nINCR b\r\n");
  Send("INCR a\r\nINCR b\r\n");
  CompleteCall({.outcome = Outcome::kUnknown});
  EXPECT_THAT(CommitCall(), MatchesRegex(":1\r\n-TRYAGAIN\r\n"));
  EXPECT_EQ(DescribeCalls(), "b");
}

TEST_F(PipelineTest, LeavingKeyOrderingWaitsForEarlierCommands) {
  Send("CLIENT ORDERING KEY\r\nINCR a\r\nCLIENT ORDERING CONNECTION\r\nINCR b\r\n");
  EXPECT_EQ(DescribeCalls(), "a");
  CommitCall();
  EXPECT_EQ(DescribeCalls(), "b");
}

TEST_F(PipelineTest, AResultAfterTheServerIsDestroyedIsDropped) {
  Send("INCR a\r\n");
  server_.reset();
  EXPECT_EQ(CommitCall(), "");
}

}  // namespace
}  // namespace pairkv::resp
