// Writes: at-most-once resends, conflicts, the choice of home and probes.

#include "tests/unit/client/fake_cluster.h"

namespace pairkv {
namespace {

using WriteCallTest = ClientTest;

TEST_F(WriteCallTest, ResolvesLostReplyOnNewerChannel) {
  const ResultSlot slot = Execute({MakeIncrement(1)});
  const ReceivedRequest attempt = AwaitRequest();
  const uint64_t receive_time_ms = nodes_[1]->GetNodeTimeMs();
  simulation_.RunFor(5ms);
  nodes_[1]->CloseChannels();

  const ReceivedRequest resolve = AwaitRequest();
  EXPECT_GT(resolve.generation, attempt.generation);
  EXPECT_EQ(resolve.DecodeResolve().request_id, attempt.id);
  EXPECT_LE(resolve.DecodeResolve().node_time_ms, receive_time_ms);
  SendReply(resolve, {.code = ReplyCode::kPending});
  const ReceivedRequest second_resolve = AwaitRequest();
  EXPECT_EQ(second_resolve.body, resolve.body);
  SendResults(second_resolve, 1, {.number = 41});
  EXPECT_EQ(AwaitResult(slot).results.at(0).number, 41);
}

TEST_F(WriteCallTest, RepeatsAnUnansweredPingUntilTheNodeReplies) {
  Execute({MakeIncrement(1)});
  SendResults(AwaitRequest(), 1);
  simulation_.RunFor(5s);
  nodes_[1]->process().Pause();
  const ResultSlot slot = Execute({MakeIncrement(1)});
  simulation_.RunFor(500ms);
  nodes_[1]->process().Resume();
  SendResults(AwaitRequest(), 1);
  EXPECT_TRUE(AwaitResult(slot).is_committed());
  simulation_.RunFor(2s);
  EXPECT_EQ(nodes_[1]->ping_count(), 3);
}

TEST_F(WriteCallTest, StartsNewAttemptOnlyAfterNotApplied) {
  const ResultSlot slot = Execute({MakeIncrement(1)});
  const ReceivedRequest attempt = AwaitRequest();
  nodes_[1]->process().Pause();
  MoveBucket(1, 2, 3);

  const ReceivedRequest resolve = AwaitRequest();
  EXPECT_EQ(resolve.node, 2);
  EXPECT_EQ(resolve.epoch, 2);
  EXPECT_EQ(resolve.DecodeResolve().epoch, 1);
  EXPECT_TRUE(CollectRequests(100ms).empty());
  SendReply(resolve, {.code = ReplyCode::kNotApplied});
  const ReceivedRequest second_attempt = AwaitRequest();
  EXPECT_NE(second_attempt.id, attempt.id);
  EXPECT_EQ(second_attempt.body, attempt.body);
  SendResults(second_attempt, 1);
  EXPECT_TRUE(AwaitResult(slot).is_committed());
}

TEST_F(WriteCallTest, ReportsUnknownWhenResultHasExpired) {
  const ResultSlot slot = Execute({MakeIncrement(1)});
  SendReply(AwaitRequest(), {.code = ReplyCode::kUnknown});
  SendReply(AwaitRequest(), {.code = ReplyCode::kUnknown});
  EXPECT_TRUE(AwaitResult(slot).is_unknown());
  EXPECT_TRUE(CollectRequests(1s).empty());
}

TEST_F(WriteCallTest, ReportsUnknownWhenAttemptAfterConflictHasNoReply) {
  const ResultSlot slot = Execute({MakeIncrement(1)});
  SendReply(AwaitRequest(), {.code = ReplyCode::kConflict});
  EXPECT_TRUE(AwaitResult(slot).is_unknown());
}

TEST_F(WriteCallTest, ReportsUnavailableWhenNothingWasSent) {
  nodes_[1]->process().Crash();
  EXPECT_EQ(AwaitResult(Execute({MakeIncrement(1)})).outcome, Outcome::kUnavailable);
}

TEST_F(WriteCallTest, RetryInOneBucketWaitsForTheLock) {
  // The token is in the key's bucket, and precedes the operation in the request.
  for (const char* token : {"", "{tag}token"}) {
    Execute({{.code = OpCode::kIncrement, .key = "{tag}key"}}, {.token = token});
    const ReceivedRequest first = AwaitRequest();
    const auto last_index = static_cast<uint32_t>(first.DecodeOperations().size() - 1);
    SendReply(first, {.code = ReplyCode::kConflict, .failed_index = last_index});
    EXPECT_EQ(AwaitRequest().mode, ExecuteMode::kFollowsConflict);
  }
}

TEST_F(WriteCallTest, ReturnsFirstConflictWithoutRetries) {
  const ResultSlot slot = Execute({MakeIncrement(1), MakeIncrement(2)}, {.retry_conflicts = false});
  SendReply(AwaitRequest(), {.code = ReplyCode::kConflict, .failed_index = 1});
  const Result result = AwaitResult(slot);
  EXPECT_EQ(result.outcome, Outcome::kConflict);
  EXPECT_EQ(result.failed_index, 1);
}

// The prepare of an aborted attempt may take its lock after a later write has arrived.
TEST_F(WriteCallTest, ReportsUnavailableWhenOnlyItsAbortedAttemptHoldsTheLock) {
  const ResultSlot slot = Execute({MakeIncrement(1), MakeIncrement(2)});
  const ReceivedRequest first = AwaitRequest();
  SendReply(first, {.code = ReplyCode::kUnavailable, .failed_index = 1});
  const std::string owner =
      EncodeToString(ResultView{.found = true, .version = first.epoch, .number = first.bucket});
  size_t conflict_count = 0;
  while (!slot->has_value()) {
    for (const ReceivedRequest& request : CollectRequests()) {
      if (request.bucket == first.bucket) {
        SendReply(request, {.code = ReplyCode::kConflict, .failed_index = 1, .body = owner});
        ++conflict_count;
      } else {
        SendResults(request, 1);
      }
    }
  }
  EXPECT_GT(conflict_count, 1);
  EXPECT_EQ((*slot)->outcome, Outcome::kUnavailable);
}

TEST_F(WriteCallTest, EndsPersistentConflictAsConflict) {
  for (const bool is_single_attempt : {false, true}) {
    const ResultSlot slot = Execute({MakeIncrement(1)}, {.single_attempt = is_single_attempt});
    size_t attempt_count = 0;
    while (!slot->has_value()) {
      for (const ReceivedRequest& request : CollectRequests()) {
        SendReply(request, {.code = ReplyCode::kConflict});
        ++attempt_count;
      }
    }
    EXPECT_EQ((*slot)->outcome, Outcome::kConflict);
    EXPECT_GT(attempt_count, 10);
  }
}

TEST_F(WriteCallTest, ReturnsCurrentValueOfFailedCheck) {
  const ResultSlot slot = Execute({MakeIncrement(1), {OpCode::kCheckVersion, 0, MakeKey(2)}});
  const std::string body = EncodeToString(ResultView{.found = true, .version = 9, .value = "new"});
  SendReply(AwaitRequest(), {.code = ReplyCode::kCheckFailed, .failed_index = 1, .body = body});
  const ReceivedRequest confirmation = AwaitRequest();
  EXPECT_EQ(confirmation.bucket, 2);
  SendReply(confirmation, {.code = ReplyCode::kCheckFailed, .failed_index = 1, .body = body});
  const Result result = AwaitResult(slot);
  EXPECT_EQ(result.outcome, Outcome::kCheckFailed);
  EXPECT_EQ(result.failed_index, 1);
  EXPECT_EQ(result.current.version, 9);
  EXPECT_EQ(result.current.value, "new");
}

TEST_F(WriteCallTest, ReportsUnknownForMalformedResults) {
  const ResultSlot slot = Execute({MakeIncrement(1)});
  SendResults(AwaitRequest(), 2);
  EXPECT_TRUE(AwaitResult(slot).is_unknown());
}

class HomeTest : public ClientTest {
 protected:
  void ReportHotKey(BucketId bucket) {
    const ResultSlot slot = Execute({MakeGet(bucket)});
    SendResults(AwaitRequest(), 1, {.log2_write_rate = 8});
    AwaitResult(slot);
  }
  BucketId FindHome() {
    const ResultSlot slot = Execute({MakeGet(0), MakeIncrement(1), MakeIncrement(2)});
    const ReceivedRequest request = AwaitRequest();
    SendResults(request, 3);
    AwaitResult(slot);
    return request.bucket;
  }
};

TEST_F(HomeTest, IsFirstWrittenKeyUnlessAnotherIsHot) {
  EXPECT_EQ(FindHome(), 1);
  ReportHotKey(2);
  EXPECT_EQ(FindHome(), 2);
  simulation_.RunFor(300s);
  EXPECT_EQ(FindHome(), 1);
}

TEST_F(HomeTest, MovesToHotKeyThatConflicted) {
  Execute({MakeIncrement(1), MakeIncrement(2)});
  const std::string body = EncodeToString(ResultView{.log2_write_rate = 5});
  SendReply(AwaitRequest(), {.code = ReplyCode::kConflict, .failed_index = 1, .body = body});
  EXPECT_EQ(AwaitRequest().bucket, 2);
}

TEST_F(WriteCallTest, WaitsForInactiveParticipantWithoutLocking) {
  options_.one_round.max_load = 0;
  MoveBucket(2, 3, 0, /*is_active=*/false);
  Execute({MakeIncrement(1), MakeIncrement(2)});
  const ReceivedRequest probe = AwaitRequest();
  EXPECT_EQ(probe.node, 3);
  EXPECT_FALSE(IsWrite(probe.DecodeOperations().at(0).code));
  EXPECT_TRUE(CollectRequests(200ms).empty());
  SendResults(probe, 1);
  EXPECT_EQ(AwaitRequest().DecodeOperations().size(), 2);
}

TEST_F(WriteCallTest, ProbesParticipantThatDidNotVote) {
  Execute({MakeIncrement(1), MakeIncrement(2), MakeIncrement(3)});
  SendReply(AwaitRequest(), {.code = ReplyCode::kUnavailable, .failed_index = 1});
  const ReceivedRequest probe = AwaitRequest();
  EXPECT_EQ(probe.bucket, 2);
  SendResults(probe, 1);
  EXPECT_EQ(AwaitRequest().bucket, 1);
}

TEST_F(WriteCallTest, SingleAttemptIsResolvedButNotRepeated) {
  const ResultSlot slot = Execute({MakeIncrement(1)}, {.single_attempt = true});
  SendReply(AwaitRequest(), {.code = ReplyCode::kUnknown});
  SendReply(AwaitRequest(), {.code = ReplyCode::kPending});
  SendReply(AwaitRequest(), {.code = ReplyCode::kNotApplied});
  EXPECT_EQ(AwaitResult(slot).outcome, Outcome::kUnavailable);
  EXPECT_TRUE(CollectRequests(1s).empty());
}

TEST_F(WriteCallTest, ReservedRetryDoesNotProbeASilentParticipant) {
  const auto execute_trade = [&](int64_t version) {
    return Execute({{.code = OpCode::kCheckVersion, .key = MakeKey(1), .number = version},
                    MakeIncrement(1),
                    MakeIncrement(2)},
                   {.retries_failed_check = true});
  };
  const ResultSlot first = execute_trade(1);
  const ReceivedRequest request = AwaitRequest();
  Execute({MakeGet(2)});
  CollectRequests(100ms);
  SendReply(request,
            {.code = ReplyCode::kCheckFailed, .body = EncodeToString(ResultView{.version = 2})});
  ASSERT_EQ(AwaitResult(first).outcome, Outcome::kCheckFailed);
  execute_trade(2);
  EXPECT_EQ(AwaitRequest().mode, ExecuteMode::kRetriesFailedCheck);
  execute_trade(3);
  EXPECT_EQ(AwaitRequest().bucket, 2);
}

TEST_F(WriteCallTest, ReadOnAnIdleChannelNeedsNoPing) {
  Execute({MakeGet(1)});
  SendResults(AwaitRequest(), 1);
  simulation_.RunFor(60s);
  for (int count = 0; count < 3; ++count) {
    Execute({MakeGet(1)});
    SendResults(AwaitRequest(), 1);
    simulation_.RunFor(60s);
  }
  EXPECT_EQ(nodes_[1]->ping_count(), 0);
}

TEST_F(WriteCallTest, RefreshesSilentChannelBeforeSending) {
  Execute({MakeIncrement(1)});
  SendResults(AwaitRequest(), 1);
  simulation_.RunFor(60s);
  const uint64_t start_time_ms = nodes_[1]->GetNodeTimeMs();
  Execute({MakeIncrement(1)});
  SendReply(AwaitRequest(), {.code = ReplyCode::kUnknown});
  EXPECT_GE(AwaitRequest().DecodeResolve().node_time_ms, start_time_ms);
}

}  // namespace
}  // namespace pairkv
