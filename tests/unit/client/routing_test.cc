// Finding the cluster and following its route changes.
#include <gmock/gmock.h>

#include "tests/unit/client/fake_cluster.h"

namespace pairkv {
namespace {

using RoutingTest = ClientTest;

TEST_F(RoutingTest, SkipsDeadAndPausedSeeds) {
  options_.seed_addresses = {"node0:1", "node1:1", "node2:1"};
  nodes_[0]->process().Crash();
  nodes_[1]->process().Pause();
  EXPECT_TRUE(AwaitMap(GetClient()).ok());
}

TEST_F(RoutingTest, NamesUnreachableSeed) {
  nodes_[0]->process().Crash();
  const absl::Status status = AwaitMap(GetClient());
  EXPECT_TRUE(absl::IsUnavailable(status));
  EXPECT_THAT(std::string(status.message()), testing::HasSubstr("node0:1"));
}

TEST_F(RoutingTest, ReportsWrongPassword) {
  credentials_.application_password = "secret";
  EXPECT_TRUE(absl::IsPermissionDenied(AwaitMap(GetClient())));
  EXPECT_EQ(AwaitResult(Execute({MakeIncrement(1)})).error, ErrorCode::kPermissionDenied);
}

TEST_F(RoutingTest, ConnectsLazilyUnlessEager) {
  ASSERT_TRUE(AwaitMap(GetClient()).ok());
  simulation_.RunFor(10ms);
  for (const auto& node : nodes_) EXPECT_EQ(node->channel_count(), 0);
  options_.connect_eagerly = true;
  client_.reset();
  GetClient();
  simulation_.RunFor(10ms);
  for (const auto& node : nodes_) EXPECT_EQ(node->channel_count(), 1);
}

TEST_F(RoutingTest, EagerClientReopensLostChannelsOnDemand) {
  options_.connect_eagerly = true;
  ASSERT_TRUE(AwaitMap(GetClient()).ok());
  simulation_.RunFor(10ms);
  for (const NodeId node : {0, 2}) nodes_[node]->CloseChannels();
  simulation_.RunFor(100ms);
  Execute({MakeIncrement(1)});
  const std::string route = EncodeToString(Route{1, 5, 3, true, {3, 1}, {0, 1}});
  SendReply(AwaitRequest(), {.code = ReplyCode::kWrongRoute, .body = route});
  SendResults(AwaitRequest(), 1);
  simulation_.RunFor(100ms);
  EXPECT_EQ(nodes_[0]->channel_count() + nodes_[2]->channel_count(), 0);
}

TEST_F(RoutingTest, FollowsRouteInRejection) {
  Execute({MakeIncrement(1)});
  const ReceivedRequest rejected = AwaitRequest();
  const std::string route = EncodeToString(Route{1, 5, 3, true, {3, 1}, {0, 1}});
  SendReply(rejected, {.code = ReplyCode::kWrongRoute, .body = route});
  const ReceivedRequest request = AwaitRequest();
  EXPECT_EQ(request.kind, RequestKind::kExecute);
  EXPECT_EQ(request.node, 3);
  EXPECT_EQ(request.epoch, 3);
}

TEST_F(RoutingTest, RepeatsRequestThatNodeRejectedWithoutRoute) {
  Execute({MakeIncrement(1)});
  SendReply(AwaitRequest(), {.code = ReplyCode::kWrongRoute});
  EXPECT_EQ(AwaitRequest().node, 1);
}

TEST_F(RoutingTest, LearnsRouteWhileAnyOneOtherNodeIsPaused) {
  for (const NodeId other : {0, 2, 3}) {
    MoveBucket(1, 1, 2);
    client_.reset();
    Execute({MakeGet(1)});
    AwaitRequest();
    nodes_[1]->process().Pause();
    nodes_[other]->process().Pause();
    simulation_.RunFor(50ms);
    const NodeId successor = other == 3 ? 0 : 3;
    MoveBucket(1, successor, 2);
    EXPECT_EQ(AwaitRequest(/*timeout=*/5ms).node, successor);
    nodes_[1]->process().Resume();
    nodes_[other]->process().Resume();
  }
}

TEST_F(RoutingTest, LearnsRouteAfterClosedConnection) {
  Execute({MakeGet(1)});
  AwaitRequest();
  nodes_[1]->process().Crash();
  MoveBucket(1, 2, 3, /*is_active=*/false);
  EXPECT_EQ(AwaitRequest(/*timeout=*/8ms).node, 2);
}

TEST_F(RoutingTest, SlowRequestsAddNoPollsToTheirPairAndFewToOtherNodes) {
  ASSERT_TRUE(AwaitMap(GetClient()).ok());
  for (int step = 0; step < 10; ++step) {
    Execute({MakeGet(1)});
    const ReceivedRequest request = AwaitRequest();
    simulation_.RunFor(80ms);
    SendResults(request, 1);
  }
  EXPECT_EQ(nodes_[1]->map_request_count() + nodes_[2]->map_request_count(), 0);
  EXPECT_EQ(nodes_[3]->map_request_count(), 1);
}

TEST_F(RoutingTest, ReportsEachUnresponsivePrimaryButNoSlowRequest) {
  for (const BucketId bucket : {0, 1, 2}) Execute({MakeGet(bucket)});
  ASSERT_EQ(CollectRequests().size(), 3);
  nodes_[2]->process().Pause();
  simulation_.RunFor(500ms);
  // The oldest requests wait at nodes that still answer pings.
  EXPECT_EQ(nodes_[1]->report_count(), 0);
  EXPECT_GE(nodes_[3]->report_count(), 2);
}

TEST_F(RoutingTest, HoldsWritesForAnUnresponsiveNodeSoThatTheyNeedNoResolve) {
  Execute({MakeGet(1)});
  AwaitRequest();
  nodes_[1]->process().Pause();
  simulation_.RunFor(150ms);
  Execute({MakeIncrement(1)});
  MoveBucket(1, 2, 3);
  const std::vector<ReceivedRequest> requests = CollectRequests();
  ASSERT_EQ(requests.size(), 2);
  for (const ReceivedRequest& request : requests) EXPECT_EQ(request.kind, RequestKind::kExecute);
}

TEST_F(RoutingTest, LimitsRateOfMapPulls) {
  for (int step = 0; step < 100; ++step) {
    Execute({MakeGet(1)});
    SendResults(AwaitRequest(), 1);
    MoveBucket(2, 2, 3);
    simulation_.RunFor(2ms);
  }
  EXPECT_GT(client_->GetMap().version(), 50);
  EXPECT_LT(nodes_[1]->map_request_count(), 10);
}

TEST_F(RoutingTest, SharedMapRedrivesEveryClient) {
  options_.shared_map = CreateSharedMap();
  const auto other_client = ClientCore::Create(process_, options_);
  ASSERT_TRUE(AwaitMap(*other_client).ok());
  other_client->Execute({MakeGet(1)}, {}, [](const Result&) {});
  Execute({MakeGet(1)});
  EXPECT_EQ(&client_->GetMap(), &other_client->GetMap());
  EXPECT_EQ(CollectRequests(50ms).size(), 2);
  MoveBucket(1, 2, 3);
  EXPECT_EQ(CollectRequests().size(), 2);
}

TEST_F(RoutingTest, QueriesBucket) {
  absl::StatusOr<std::string> body;
  const auto store_body = [&](absl::StatusOr<std::string> result) { body = std::move(result); };
  GetClient().QueryBucket(RequestKind::kScanKeys, 3, "", store_body);
  SendReply(AwaitRequest(), {.body = "count"});
  simulation_.RunFor(5ms);
  EXPECT_EQ(body.value(), "count");
  GetClient().QueryBucket(RequestKind::kScanKeys, kBucketCount, "", store_body);
  simulation_.RunFor(5ms);
  EXPECT_TRUE(absl::IsInvalidArgument(body.status()));
}

}  // namespace
}  // namespace pairkv
