// Commits that the client coordinates: votes, refusals, lost replies and when it does not try.

#include "tests/unit/client/fake_cluster.h"

namespace pairkv {
namespace {

class OneRoundTest : public ClientTest {
 protected:
  // Only open channels carry prepares.
  OneRoundTest() {
    options_.connect_eagerly = true;
    EXPECT_TRUE(AwaitMap(GetClient()).ok());
    simulation_.RunFor(5ms);
  }

  // Starts a transaction on buckets 3, 1 and 2, in that order. Returns the prepares by bucket.
  std::vector<ReceivedRequest> StartTrade(CallOptions options = {}) {
    slot_ = Execute({MakeIncrement(3), MakeIncrement(1), MakeIncrement(2)}, std::move(options));
    return CollectRequests();
  }

  // Expects one kFinish for each of `buckets`, and returns the other requests.
  std::vector<ReceivedRequest> ExpectOutcome(bool is_commit, const std::vector<BucketId>& buckets) {
    std::vector<BucketId> told_buckets;
    std::vector<ReceivedRequest> requests = CollectRequests();
    std::erase_if(requests, [&](const ReceivedRequest& request) {
      if (request.kind != RequestKind::kFinish) return false;
      FinishBody finish;
      EXPECT_TRUE(Decode(request.body, finish));
      EXPECT_EQ(finish.is_commit, is_commit);
      told_buckets.push_back(request.bucket);
      return true;
    });
    EXPECT_EQ(told_buckets, buckets);
    return requests;
  }

  ResultSlot slot_;
};

TEST_F(OneRoundTest, CommitsAfterTheLastVoteAndJoinsTheResults) {
  const std::vector<ReceivedRequest> prepares = StartTrade();
  ASSERT_EQ(prepares.size(), 3);
  for (const ReceivedRequest& prepare : prepares) {
    PrepareHeader header;
    std::vector<OperationView> operations;
    EXPECT_EQ(prepare.kind, RequestKind::kPrepare);
    ASSERT_TRUE(Decode(prepare.body, header, operations));
    EXPECT_EQ(header.home, 3);
    EXPECT_EQ(header.buckets, prepare.bucket == 3 ? BucketList({1, 2, 3}) : BucketList());
    EXPECT_EQ(operations.at(0).key, MakeKey(prepare.bucket));
    EXPECT_TRUE(CollectRequests().empty());
    EXPECT_FALSE(slot_->has_value());
    SendResults(prepare, 1, {.number = prepare.bucket});
  }
  const Result result = AwaitResult(slot_);
  ASSERT_TRUE(result.is_committed());
  EXPECT_EQ(result.results.at(0).number, 3);
  EXPECT_EQ(result.results.at(1).number, 1);
  EXPECT_EQ(result.results.at(2).number, 2);
  EXPECT_TRUE(ExpectOutcome(/*is_commit=*/true, {1, 2, 3}).empty());
}

TEST_F(OneRoundTest, OutcomeOfABusyClientPrecedesItsNextRequestOrFollowsAlone) {
  for (NodeId index = 0; index < kNodeCount; ++index) Execute({MakeIncrement(0)});
  CollectRequests();
  for (const ReceivedRequest& prepare : StartTrade()) SendResults(prepare, 1);
  AwaitResult(slot_);
  Execute({MakeIncrement(1)});
  const std::vector<ReceivedRequest> requests = CollectRequests();
  ASSERT_EQ(requests.size(), 4);
  for (size_t index = 0; index < requests.size(); ++index) {
    EXPECT_EQ(requests[index].kind, index == 1 ? RequestKind::kExecute : RequestKind::kFinish);
  }
}

TEST_F(OneRoundTest, ConflictAbortsWithoutWaitingForTheOtherVotes) {
  SendReply(StartTrade({.retry_conflicts = false}).at(1), {.code = ReplyCode::kConflict});
  const Result result = AwaitResult(slot_);
  EXPECT_EQ(result.outcome, Outcome::kConflict);
  EXPECT_EQ(result.failed_index, 2);
  EXPECT_TRUE(ExpectOutcome(/*is_commit=*/false, {1, 3}).empty());
}

TEST_F(OneRoundTest, ReportsTheFirstFailureInTheOrderOfOperations) {
  const std::vector<ReceivedRequest> prepares = StartTrade();
  const std::string body = EncodeToString(ResultView{});
  SendReply(prepares.at(1), {.code = ReplyCode::kCheckFailed, .body = body});
  ExpectOutcome(/*is_commit=*/false, {1, 3});
  SendReply(prepares.at(0), {.code = ReplyCode::kInvalid, .error = ErrorCode::kWrongType});
  EXPECT_TRUE(CollectRequests().empty());
  EXPECT_FALSE(slot_->has_value());
  SendResults(prepares.at(2), 1);
  const ReceivedRequest confirmation = AwaitRequest();
  EXPECT_EQ(confirmation.bucket, prepares.at(0).bucket);
  SendReply(confirmation,
            {.code = ReplyCode::kInvalid, .error = ErrorCode::kWrongType, .failed_index = 1});
  const Result result = AwaitResult(slot_);
  EXPECT_EQ(result.error, ErrorCode::kWrongType);
  EXPECT_EQ(result.failed_index, 1);
}

TEST_F(OneRoundTest, FailedCheckWaitsForTheVotesOfLaterOperations) {
  const std::vector<ReceivedRequest> prepares = StartTrade();
  const std::string body = EncodeToString(ResultView{});
  SendReply(prepares.at(2), {.code = ReplyCode::kCheckFailed, .body = body});
  SendResults(prepares.at(0), 1);
  ExpectOutcome(/*is_commit=*/false, {1, 2});
  EXPECT_FALSE(slot_->has_value());
  SendReply(prepares.at(1), {.code = ReplyCode::kNotApplied});
  EXPECT_EQ(AwaitResult(slot_).outcome, Outcome::kCheckFailed);
}

TEST_F(OneRoundTest, MissingVoteIsUnknownAndNeverAborts) {
  const std::vector<ReceivedRequest> prepares = StartTrade();
  SendResults(prepares.at(0), 1);
  SendResults(prepares.at(1), 1);
  EXPECT_TRUE(AwaitResult(slot_).is_unknown());
  EXPECT_TRUE(CollectRequests(1s).empty());
}

TEST_F(OneRoundTest, ResolvesALostVoteAtTheNewPrimary) {
  const std::vector<ReceivedRequest> prepares = StartTrade();
  SendResults(prepares.at(1), 1);
  SendResults(prepares.at(2), 1);
  nodes_[1]->process().Pause();
  MoveBucket(1, 2, 3);
  const ReceivedRequest resolve = AwaitRequest();
  EXPECT_EQ(resolve.node, 2);
  EXPECT_EQ(resolve.DecodeResolve().request_id, prepares.at(0).id);
  SendReply(resolve, {.code = ReplyCode::kPending});
  SendResults(AwaitRequest(), 1, {.number = 41});
  EXPECT_EQ(AwaitResult(slot_).results.at(1).number, 41);
  ExpectOutcome(/*is_commit=*/true, {1, 2, 3});
}

TEST_F(OneRoundTest, ExpiredVoteIsUnknownUnlessAnotherBucketRefuses) {
  for (const bool is_refused : {false, true}) {
    const std::vector<ReceivedRequest> prepares = StartTrade({.retry_conflicts = false});
    SendReply(prepares.at(0), {.code = ReplyCode::kUnknown});
    SendReply(AwaitRequest(), {.code = ReplyCode::kUnknown});
    SendResults(prepares.at(1), 1);
    EXPECT_TRUE(CollectRequests().empty());
    is_refused ? SendReply(prepares.at(2), {.code = ReplyCode::kConflict})
               : SendResults(prepares.at(2), 1);
    EXPECT_EQ(AwaitResult(slot_).outcome, is_refused ? Outcome::kConflict : Outcome::kUnknown);
  }
}

TEST_F(OneRoundTest, PrepareIsNotSentAgainAfterAWrongRoute) {
  const std::vector<ReceivedRequest> prepares = StartTrade();
  MoveBucket(1, 2, 3);
  const std::string route = EncodeToString(map_.GetRoute(1));
  SendReply(prepares.at(0), {.code = ReplyCode::kWrongRoute, .body = route});
  for (const ReceivedRequest& request : ExpectOutcome(/*is_commit=*/false, {2, 3})) {
    EXPECT_EQ(request.kind, RequestKind::kExecute);
  }
}

TEST_F(OneRoundTest, RetryWaitsForItsOwnLockButNotForAnotherOfTheSameHome) {
  SendReply(StartTrade({.retry_conflicts = false}).at(0), {.code = ReplyCode::kNotApplied});
  const auto send_conflict = [&](const ReceivedRequest& request, uint64_t owner_sequence) {
    const std::string sequence = EncodeToString(owner_sequence);
    const std::string body =
        EncodeToString(ResultView{.found = true, .number = 3, .value = sequence});
    SendReply(request, {.code = ReplyCode::kConflict, .body = body});
  };
  send_conflict(ExpectOutcome(/*is_commit=*/false, {2, 3}).at(0), /*owner_sequence=*/1);
  send_conflict(AwaitRequest(), /*owner_sequence=*/2);
  EXPECT_EQ(AwaitResult(slot_).outcome, Outcome::kConflict);
}

TEST_F(OneRoundTest, SlowRepliesLeaveTheCommitToTheHome) {
  for (int index = 0; index < 50; ++index) {
    const ResultSlot read = Execute({MakeGet(0)});
    const ReceivedRequest request = AwaitRequest();
    simulation_.RunFor(60ms);
    SendResults(request, 1);
    AwaitResult(read);
  }
  EXPECT_EQ(StartTrade().at(0).kind, RequestKind::kExecute);
}

// The route of a bucket stays active while the controller has no replacement.
TEST_F(OneRoundTest, MemberThatIsDownGetsNoPrepare) {
  NodeInfo backup = *map_.FindNode(0);
  backup.version = map_.version() + 1;
  backup.is_up = false;
  map_.Apply({map_.cluster_id(), kBucketCount, map_.version(), backup.version, {backup}});
  const ResultSlot read = Execute({MakeGet(1)});
  SendResults(AwaitRequest(), 1);
  simulation_.RunFor(100ms);
  ASSERT_FALSE(GetClient().GetMap().FindNode(0)->is_up);
  EXPECT_EQ(StartTrade().at(0).kind, RequestKind::kExecute);
}

// The map with the activation comes later than the reply to a request that was waiting for it.
TEST_F(OneRoundTest, ReplyOfANewPrimaryEndsTheWaitForItsBucket) {
  const ResultSlot read = Execute({MakeGet(1)});
  AwaitRequest();
  MoveBucket(1, 2, 3, /*is_active=*/false);
  SendResults(AwaitRequest(), 1);
  ASSERT_TRUE(AwaitResult(read).is_committed());
  ASSERT_FALSE(GetClient().GetMap().IsActive(1));
  const std::vector<ReceivedRequest> prepares = StartTrade();
  ASSERT_EQ(prepares.size(), 3);
  EXPECT_EQ(prepares[0].kind, RequestKind::kPrepare);
}

TEST_F(OneRoundTest, HotKeyOrInactiveRouteLeavesTheCommitToTheHome) {
  const ResultSlot read = Execute({MakeGet(1)});
  SendResults(AwaitRequest(), 1, {.log2_write_rate = 3});
  AwaitResult(read);
  const std::vector<ReceivedRequest> requests = StartTrade();
  ASSERT_EQ(requests.size(), 1);
  EXPECT_EQ(requests[0].bucket, 1);

  MoveBucket(6, 2, 0, /*is_active=*/false);
  simulation_.RunFor(20ms);
  Execute({MakeIncrement(6), MakeIncrement(4)});
  EXPECT_EQ(CollectRequests().at(0).kind, RequestKind::kExecute);
}

}  // namespace
}  // namespace pairkv
