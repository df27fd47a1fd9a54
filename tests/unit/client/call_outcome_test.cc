// Calls that must not fail, or not end early, because of other calls or one failed pair.
#include "client/optimistic_update.h"
#include "tests/unit/client/fake_cluster.h"

namespace pairkv {
namespace {

class CallOutcomeTest : public ClientTest {
 protected:
  void AnswerRequests(Duration duration) {
    for (const ReceivedRequest& request : CollectRequests(duration)) {
      size_t operation_count = 0;
      Decoder(request.body).Read(operation_count);
      SendResults(request, operation_count);
    }
  }
};

TEST_F(CallOutcomeTest, RefusedPasswordIsNotStoredForTheToken) {
  const ResultSlot read = Execute({MakeGet(2)});
  AnswerRequests(10ms);
  ASSERT_TRUE(AwaitResult(read).is_committed());
  credentials_.application_password = "rotated";
  const ResultSlot slot = Execute({MakeIncrement(1)}, {.token = "{" + MakeKey(2) + "}"});
  EXPECT_TRUE(CollectRequests(100ms).empty());
  EXPECT_EQ(AwaitResult(slot).error, ErrorCode::kPermissionDenied);
}

// A gateway cannot tell how long a command has waited in its socket.
TEST_F(CallOutcomeTest, SendsNoTokenJustAfterAPauseBeyondItsRetention) {
  ASSERT_TRUE(AwaitMap(GetClient()).ok());
  process_.Pause();
  simulation_.RunFor(options_.token_retention);
  process_.Resume();
  EXPECT_TRUE(AwaitResult(Execute({MakeIncrement(1)}, {.token = "old"})).is_unknown());
  EXPECT_TRUE(CollectRequests(1s).empty());
  Execute({MakeIncrement(1)}, {.token = "new"});
  EXPECT_EQ(CollectRequests(10ms).size(), 1);
}

TEST_F(CallOutcomeTest, LargeTransactionWaitsForItsLockedTokenWithARead) {
  Execute({{.code = OpCode::kSet, .key = MakeKey(1), .value = std::string(kMaxValueBytes, 'v')}},
          {.token = "token"});
  SendReply(AwaitRequest(), {.code = ReplyCode::kConflict});
  EXPECT_EQ(AwaitRequest().DecodeOperations().size(), 1);
}

TEST_F(CallOutcomeTest, ReadReportsNoFailureBehindAnUnansweredCheck) {
  const ResultSlot slot = Execute({{.code = OpCode::kCheckExists, .key = MakeKey(1)},
                                   {.code = OpCode::kCheckExists, .key = MakeKey(2)}});
  const std::string absent = EncodeToString(ResultView{});
  const Reply failure{.code = ReplyCode::kCheckFailed, .body = absent};
  const std::vector<ReceivedRequest> requests = CollectRequests(10ms);
  SendReply(requests.at(0), {.code = ReplyCode::kUnavailable});
  SendReply(requests.at(1), failure);
  for (const ReceivedRequest& request : CollectRequests()) SendReply(request, failure);
  EXPECT_EQ(AwaitResult(slot).outcome, Outcome::kCheckFailed);
  EXPECT_EQ(AwaitResult(slot).failed_index, 0);
}

TEST_F(CallOutcomeTest, UpdateCountsOnceAgainstMaxPendingCalls) {
  options_.max_pending_calls = 2;
  std::vector<Outcome> outcomes;
  for (int count = 0; count < 3; ++count) {
    StartUpdate(
        GetClient(), process_,
        UpdateLoop({MakeKey(1), MakeKey(1, 1), MakeKey(1, 2)}, "", process_.GetTime(), 1s),
        [](const auto&, Transaction& writes) { writes.Set(MakeKey(1), "v"); },
        [&](const Result& result) { outcomes.push_back(result.outcome); });
  }
  for (int step = 0; step < 10; ++step) AnswerRequests(5ms);
  EXPECT_EQ(outcomes,
            (std::vector{Outcome::kUnavailable, Outcome::kCommitted, Outcome::kCommitted}));
}

TEST_F(CallOutcomeTest, UnconfirmedReadsDoNotHideAFailedBackup) {
  options_.max_pending_calls = 16;
  for (int step = 0; step < 30; ++step) {
    Execute({MakeGet(1)}, {.is_checked_later = true});
    for (const ReceivedRequest& request : CollectRequests()) {
      if (request.mode == ExecuteMode::kUnconfirmed) SendResults(request, 1);
    }
    simulation_.RunFor(5ms);
    Execute({MakeIncrement(1)});
  }
  CollectRequests();
  const ResultSlot slot = Execute({MakeIncrement(3)});
  AnswerRequests(10ms);
  EXPECT_TRUE(AwaitResult(slot).is_committed());
}

TEST_F(CallOutcomeTest, RetriesConflictsUntilTheTimeoutDespiteSlowReplies) {
  for (int count = 0; count < 100; ++count) {
    Execute({MakeIncrement(1)});
    AnswerRequests(500ms);
  }
  const Time start_time = simulation_.now();
  const ResultSlot slot = Execute({MakeIncrement(1)}, {.timeout = 1s});
  while (!slot->has_value()) {
    for (const ReceivedRequest& request : CollectRequests()) {
      SendReply(request, {.code = ReplyCode::kConflict});
    }
  }
  EXPECT_EQ(AwaitResult(slot).outcome, Outcome::kConflict);
  EXPECT_GE(ToMilliseconds(simulation_.now() - start_time), 800);
}

TEST_F(CallOutcomeTest, RetriesAfterATimeoutInTheQueueOfOverlappingWrites) {
  options_.one_round.max_load = 0;
  const ResultSlot slot = Execute({MakeIncrement(1), MakeIncrement(2)});
  const std::string owner = EncodeToString(ConflictBody{.owner_epoch = 1, .owner_home = 3});
  for (int count = 0; count < 2; ++count) {
    SendReply(AwaitRequest(), {.code = ReplyCode::kConflict, .body = owner});
  }
  const ReceivedRequest queued = AwaitRequest();
  ASSERT_EQ(queued.mode, ExecuteMode::kFollowsConflict);
  simulation_.RunFor(options_.tuning.transaction.max_wait);
  SendReply(queued, {.code = ReplyCode::kOverloaded});
  AnswerRequests(10ms);
  EXPECT_TRUE(AwaitResult(slot).is_committed());
}

// The link carries three values per second, and 16 callers write in a closed loop.
TEST_F(CallOutcomeTest, LargeWritesKeepCommittingOnASlowLink) {
  const Operation set{
      .code = OpCode::kSet, .key = MakeKey(1), .value = std::string(kMaxValueBytes, 'v')};
  network_.options().host_bytes_per_second = 3 * kMaxValueBytes;
  std::vector<ResultSlot> slots(16);
  size_t commit_count = 0;
  for (Duration elapsed{}; elapsed < 15s; elapsed += 10ms) {
    for (ResultSlot& slot : slots) {
      if (slot != nullptr && !slot->has_value()) continue;
      if (elapsed > 10s && slot->value().is_committed()) ++commit_count;
      slot = Execute({set});
    }
    AnswerRequests(10ms);
  }
  EXPECT_GE(commit_count, 10);
}

TEST_F(CallOutcomeTest, SmallWriteOvertakesReadsThatExpectLargeReplies) {
  const ResultSlot read = Execute({MakeGet(1)});
  SendResults(AwaitRequest(), 1, {.value = std::string(kMaxValueBytes, 'v')});
  ASSERT_TRUE(AwaitResult(read).is_committed());
  std::vector<ResultSlot> slots(32);
  for (ResultSlot& slot : slots) slot = Execute({MakeGet(1)});
  slots.push_back(Execute({MakeIncrement(1)}));
  const std::vector<ReceivedRequest> requests = CollectRequests();
  ASSERT_EQ(requests.size(), 5);
  EXPECT_EQ(requests.back().DecodeOperations().at(0).code, OpCode::kIncrement);
  for (const ReceivedRequest& request : requests) SendResults(request, 1);
  AnswerRequests(10ms);
  for (const ResultSlot& slot : slots) EXPECT_TRUE(AwaitResult(slot).is_committed());
}

TEST_F(CallOutcomeTest, BacklogOfLargeRepliesIsNoOverload) {
  network_.options().host_bytes_per_second = kMaxValueBytes;
  const ResultSlot read = Execute({MakeGet(1)});
  SendResults(AwaitRequest(), 1, {.value = std::string(kMaxValueBytes, 'v')});
  const ResultSlot write = Execute({MakeIncrement(1)});
  while (!read->has_value()) {
    for (const ReceivedRequest& request : CollectRequests()) {
      SendReply(request, {.code = ReplyCode::kOverloaded});
    }
  }
  AnswerRequests(500ms);
  EXPECT_TRUE(AwaitResult(write).is_committed());
}

}  // namespace
}  // namespace pairkv
