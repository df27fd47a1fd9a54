// Input validation, flow control and the lifetime of callbacks.

#include "tests/unit/client/fake_cluster.h"

namespace pairkv {
namespace {

using LimitsTest = ClientTest;

TEST_F(LimitsTest, RejectsInvalidTransactionsWithoutCluster) {
  nodes_[0]->process().Crash();
  const auto get_error = [&](std::vector<Operation> operations, CallOptions options = {}) {
    return AwaitResult(Execute(std::move(operations), std::move(options))).error;
  };
  const std::string long_key(kMaxKeyBytes + 1, 'k');
  const Operation large_set{OpCode::kSet, 0, "k", "", std::string(kMaxValueBytes, 'v')};
  EXPECT_EQ(get_error({{.key = long_key}}), ErrorCode::kKeyTooLarge);
  EXPECT_EQ(get_error({MakeGet(1)}, {.token = long_key}), ErrorCode::kKeyTooLarge);
  EXPECT_EQ(get_error({{OpCode::kSet, 0, "k", "", large_set.value + "v"}}),
            ErrorCode::kValueTooLarge);
  EXPECT_EQ(get_error(std::vector(4, large_set)), ErrorCode::kTransactionTooLarge);
  EXPECT_EQ(get_error(std::vector<Operation>(kMaxOperationCount + 1)),
            ErrorCode::kTransactionTooLarge);
  EXPECT_EQ(get_error({{OpCode::kStoreResults}}), ErrorCode::kInvalidOperation);
  EXPECT_TRUE(AwaitResult(Execute({})).is_committed());
}

TEST_F(LimitsTest, FullWindowHoldsOnlyItsOwnPair) {
  options_.max_requests_per_pair = 2;
  MoveBucket(5, 1, 3);  // The primary of bucket 1, with another backup.
  for (int index = 0; index < 5; ++index) Execute({MakeGet(1)});
  Execute({MakeGet(5)});
  const std::vector<ReceivedRequest> requests = CollectRequests();
  ASSERT_EQ(requests.size(), 3);
  EXPECT_EQ(requests[2].bucket, 5);
  SendResults(requests[0], 1);
  EXPECT_EQ(CollectRequests().size(), 1);
}

// As when every fourth trade on a hot key waits for the vote of a paused participant.
TEST_F(LimitsTest, OvertakenCommitsDoNotFillTheWindow) {
  options_.one_round.max_load = 0;  // Only the commits that a home coordinates can be overtaken.
  options_.max_requests_per_pair = 16;
  size_t request_count = 0;
  for (size_t call_count = 1; call_count <= 300; ++call_count) {
    Execute({MakeIncrement(1), MakeIncrement(2)});
    for (const ReceivedRequest& request : CollectRequests(1ms)) {
      if (++request_count % 4 != 0) SendResults(request, 2);
    }
  }
  EXPECT_EQ(request_count + CollectRequests().size(), 300);
}

TEST_F(LimitsTest, ReadsDoNotOvertakeCommits) {
  options_.one_round.max_load = 0;  // Only the commits that a home coordinates can be overtaken.
  options_.max_requests_per_pair = 16;
  size_t commit_count = 0;
  for (int step = 0; step < 100; ++step) {
    Execute({MakeGet(1)});
    Execute({MakeIncrement(1), MakeIncrement(2)});
    for (const ReceivedRequest& request : CollectRequests(5ms)) {
      if (request.DecodeOperations(/*may_be_unconfirmed=*/true).size() == 1) {
        SendResults(request, 1);
      } else {
        ++commit_count;
      }
    }
  }
  EXPECT_EQ(commit_count, options_.max_requests_per_pair);
}

TEST_F(LimitsTest, RefusesCallsToSlowPairButQueuesForSilentPair) {
  options_.max_requests_per_pair = 1;
  for (int index = 0; index < 10; ++index) Execute({MakeGet(1)});
  const ReceivedRequest request = AwaitRequest();
  simulation_.RunFor(4 * options_.max_queue_delay + 10ms);
  SendResults(request, 1);
  simulation_.RunFor(1ms);
  const ResultSlot queued = Execute({MakeIncrement(1)});
  for (int index = 0; index < 6; ++index) SendResults(CollectRequests(50ms).at(0), 1);
  const ResultSlot refused = Execute({MakeIncrement(1)});
  simulation_.RunFor(1ms);
  EXPECT_FALSE(queued->has_value());
  EXPECT_EQ(refused->value().outcome, Outcome::kUnavailable);
}

TEST_F(LimitsTest, StalledNodeCannotFillCallTable) {
  options_.max_pending_calls = 8;
  nodes_[1]->process().Pause();
  const ResultSlot oldest = Execute({MakeIncrement(1)});
  for (int index = 0; index < 7; ++index) Execute({MakeIncrement(1)});
  EXPECT_EQ(AwaitResult(Execute({MakeGet(2)})).outcome, Outcome::kUnavailable);
  simulation_.RunFor(200ms);
  Execute({MakeGet(2)});
  EXPECT_EQ(AwaitRequest().bucket, 2);
  EXPECT_EQ(oldest->value().outcome, Outcome::kUnavailable);
}

TEST_F(LimitsTest, RetryBudgetBoundsLoadOnOverloadedNode) {
  constexpr size_t kCallCount = 200;
  std::vector<ResultSlot> slots;
  for (size_t index = 0; index < kCallCount; ++index) slots.push_back(Execute({MakeIncrement(1)}));
  size_t request_count = 0;
  for (int step = 0; step < 1000; ++step) {
    for (const ReceivedRequest& request : CollectRequests(1ms)) {
      SendReply(request, {.code = ReplyCode::kOverloaded});
      ++request_count;
    }
  }
  EXPECT_GT(request_count, kCallCount);
  EXPECT_LT(request_count, 3 * kCallCount);
  for (const ResultSlot& slot : slots) EXPECT_EQ(slot->value().outcome, Outcome::kUnavailable);
}

TEST_F(LimitsTest, EachCallHasItsOwnDeadline) {
  const ResultSlot slow = Execute({MakeGet(1)});
  const ResultSlot quick = Execute({MakeGet(1)}, {.timeout = 100ms});
  simulation_.RunFor(90ms);
  EXPECT_FALSE(quick->has_value());
  simulation_.RunFor(11ms);
  EXPECT_TRUE(quick->has_value());
  EXPECT_FALSE(slow->has_value());
  EXPECT_EQ(AwaitResult(slow).outcome, Outcome::kUnavailable);
}

TEST_F(LimitsTest, CallbackMayDestroyClient) {
  int callback_count = 0;
  for (int index = 0; index < 3; ++index) {
    GetClient().Execute({MakeGet(1)}, {}, [&](const Result&) {
      ++callback_count;
      client_.reset();
    });
  }
  const std::vector<ReceivedRequest> requests = CollectRequests();
  SendResults(requests.at(0), 1);
  SendResults(requests.at(1), 1);
  simulation_.RunFor(5s);
  EXPECT_EQ(callback_count, 1);
}

}  // namespace
}  // namespace pairkv
