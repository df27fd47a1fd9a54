// Input validation, flow control and the lifetime of callbacks.

#include "tests/unit/client/fake_cluster.h"

namespace pairkv {
namespace {

class LimitsTest : public ClientTest {
 protected:
  void LimitNode(NodeId node, uint32_t calls_per_second) {
    const ResultSlot slot = Execute({MakeIncrement(node)});
    const ReceivedRequest request = AwaitRequest();
    nodes_[node]->SendCredit(request, calls_per_second);
    SendResults(request, 1);
    AwaitResult(slot);
  }
};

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

TEST_F(LimitsTest, NewClientHasASmallCreditUntilTheNodeReplies) {
  options_.tuning.client.credit = {.initial_call_count = 2, .initial_rate = 1};
  ASSERT_TRUE(AwaitMap(GetClient()).ok());
  for (int index = 0; index < 20; ++index) Execute({MakeIncrement(1)});
  const std::vector<ReceivedRequest> requests = CollectRequests();
  ASSERT_EQ(requests.size(), 2);
  SendResults(requests[0], 1);
  EXPECT_EQ(CollectRequests().size(), 18);
}

TEST_F(LimitsTest, CreditOfANodeLimitsOnlyItsCallsAndExpires) {
  LimitNode(2, /*calls_per_second=*/0);
  LimitNode(1, /*calls_per_second=*/100);
  for (int index = 0; index < 100; ++index) Execute({MakeIncrement(1)});
  EXPECT_NEAR(static_cast<double>(CollectRequests(200ms).size()), 20, 3);
  for (int index = 0; index < 100; ++index) Execute({MakeIncrement(2)});
  EXPECT_GE(CollectRequests().size(), 100);
  EXPECT_NEAR(static_cast<double>(CollectRequests(400ms).size()), 80, 4);
}

TEST_F(LimitsTest, CallThatANodeRefusesIsRepeatedWithinItsCredit) {
  const ResultSlot slot = Execute({MakeIncrement(1)}, {.single_attempt = true});
  const ReceivedRequest request = AwaitRequest();
  nodes_[request.node]->SendCredit(request, /*calls_per_second=*/100);
  SendReply(request, {.code = ReplyCode::kOverloaded});
  SendResults(AwaitRequest(/*timeout=*/12ms), 1);
  EXPECT_TRUE(AwaitResult(slot).is_committed());
}

TEST_F(LimitsTest, CallsOfAGroupShareOneDecision) {
  LimitNode(1, /*calls_per_second=*/10);
  LimitNode(2, /*calls_per_second=*/1);
  const CallOptions options{.admission_group = std::make_shared<AdmissionGroup>()};
  for (const BucketId bucket : {1, 2, 2}) Execute({MakeIncrement(bucket)}, options);
  AwaitRequest(/*timeout=*/110ms);
  EXPECT_EQ(CollectRequests().size(), 2);
}

// The home of the trades is healthy, and awaits the vote of a failed participant.
TEST_F(LimitsTest, TradesThatWaitForAFailedPairDelayNoDisjointWrite) {
  options_.one_round.max_load = 0;
  for (int step = 0; step < 200; ++step) {
    for (int index = 0; index < 20; ++index) Execute({MakeIncrement(1), MakeIncrement(2)});
    CollectRequests(1ms);
  }
  CollectRequests();
  const ResultSlot slot = Execute({{.code = OpCode::kIncrement, .key = MakeKey(1, 1)}});
  SendResults(AwaitRequest(/*timeout=*/2ms), 1);
  EXPECT_TRUE(AwaitResult(slot).is_committed());
}

// The home keeps the locks of a failed attempt for its retry.
TEST_F(LimitsTest, CommitWithAVersionCheckNeverWaitsInTheClient) {
  LimitNode(1, /*calls_per_second=*/1);
  const auto start_commit = [this] {
    Execute({{.code = OpCode::kCheckVersion, .key = MakeKey(1)}, MakeIncrement(1)},
            {.retries_failed_check = true});
  };
  for (int index = 0; index < 1000; ++index) {
    Execute({MakeIncrement(1)});
    start_commit();
  }
  CollectRequests();
  start_commit();
  EXPECT_EQ(AwaitRequest(/*timeout=*/2ms).mode, ExecuteMode::kRetriesFailedCheck);
}

TEST_F(LimitsTest, StalledNodeCannotFillCallTable) {
  options_.max_pending_calls = 8;
  nodes_[1]->process().Pause();
  std::vector<ResultSlot> slots;
  for (int index = 0; index < 20; ++index) {
    slots.push_back(Execute({MakeIncrement(1)}));
    simulation_.RunFor(10ms);
  }
  Execute({MakeGet(2)});
  EXPECT_EQ(AwaitRequest().bucket, 2);
  EXPECT_FALSE(slots.front()->has_value());
  EXPECT_EQ(slots.back()->value().outcome, Outcome::kUnavailable);
  EXPECT_EQ(AwaitResult(Execute({MakeGet(2)})).outcome, Outcome::kUnavailable);
  EXPECT_TRUE(requests_.empty());
}

TEST_F(LimitsTest, BoundsLoadOnOverloadedNode) {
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
