// A client that outlives a restore, after which map versions, epochs and log indexes repeat.
#include "client/optimistic_update.h"
#include "protocol/operation_traits.h"
#include "protocol/settled_index.h"
#include "tests/unit/client/fake_cluster.h"

namespace pairkv {
namespace {

class RestoredClusterTest : public ClientTest {
 protected:
  void RestoreCluster() {
    map_ = copied_map_;
    for (const auto& node : nodes_) node->CloseChannels();
    simulation_.RunFor(100ms);
  }

  void ReadBucket(BucketId bucket) {
    const ResultSlot slot = Execute({MakeGet(bucket)});
    SendResults(AwaitRequest(), 1);
    ASSERT_TRUE(AwaitResult(slot).is_committed());
  }

  // Refuses requests as a node does, until one has the route of `map_`. Returns false after 1 s.
  bool AwaitCorrectRoute() {
    for (int step = 0; step < 200; ++step) {
      for (const ReceivedRequest& request : CollectRequests()) {
        const Route& route = map_.GetRoute(request.bucket);
        if (request.epoch == route.epoch && request.node == route.primary.node) return true;
        const std::string body = EncodeToString(route);
        SendReply(request, {.code = ReplyCode::kWrongRoute, .body = body});
      }
    }
    return false;
  }

  // Reads buckets 1 and 2, whose keys have `stamp`, and returns the number of requests.
  size_t CountReadRequests(uint64_t stamp, LogIndex settled_index) {
    const ResultSlot slot = Execute({MakeGet(1), MakeGet(2)});
    const std::string body = EncodeToString(ResultView{.version = stamp});
    size_t request_count = 0;
    while (!slot->has_value()) {
      for (const ReceivedRequest& request : CollectRequests()) {
        ++request_count;
        SendReply(request, {.settled_distance = EncodeSettledIndex(settled_index, stamp),
                            .read_stamp = stamp,
                            .body = body});
      }
    }
    return request_count;
  }

  static OperationView DecodeFirstOperation(const ReceivedRequest& request) {
    std::vector<OperationView> operations;
    EXPECT_TRUE(Decode(request.body, operations));
    return operations.at(0);
  }

  const ClusterMap copied_map_ = map_;
};

TEST_F(RestoredClusterTest, ReadIgnoresSettledIndexesOfTheOtherHistory) {
  ASSERT_EQ(CountReadRequests(1, 1000), 4);
  ASSERT_EQ(CountReadRequests(5, 1000), 2);
  RestoreCluster();
  EXPECT_EQ(CountReadRequests(5, 5), 4);
}

TEST_F(RestoredClusterTest, AdoptsMapWithLowerVersion) {
  MoveBucket(1, 2, 3);
  ReadBucket(1);
  RestoreCluster();
  Execute({MakeGet(1)});
  EXPECT_TRUE(AwaitCorrectRoute());
}

TEST_F(RestoredClusterTest, AdoptsMapWhoseVersionHasOvertakenItsOwn) {
  MoveBucket(1, 2, 3);
  ReadBucket(1);
  RestoreCluster();
  for (int count = 0; count < 3; ++count) MoveBucket(4, 0, 1);
  Execute({MakeGet(1)});
  EXPECT_TRUE(AwaitCorrectRoute());
}

TEST_F(RestoredClusterTest, ClientWithoutEarlierCallsAdoptsMap) {
  MoveBucket(1, 2, 3);
  ASSERT_TRUE(AwaitMap(GetClient()).ok());
  simulation_.RunFor(1s);
  RestoreCluster();
  Execute({MakeGet(1)});
  EXPECT_TRUE(AwaitCorrectRoute());
}

TEST_F(RestoredClusterTest, StopsResolvingWriteOfLostEpoch) {
  MoveBucket(1, 2, 3);
  const auto pending_count = std::make_shared<size_t>();
  const ResultSlot slot = Execute({MakeIncrement(1)}, {.pending_write_counts = {pending_count}});
  AwaitRequest();
  RestoreCluster();
  EXPECT_TRUE(AwaitResult(slot).is_unknown());
  simulation_.RunFor(2 * options_.timeout);
  EXPECT_EQ(*pending_count, 0);
}

TEST_F(RestoredClusterTest, UpdateChecksNoVersionOfTheOtherHistory) {
  StartUpdate(
      GetClient(), process_, UpdateLoop({MakeKey(1), MakeKey(1, 1)}, "", process_.GetTime(), 10s),
      [](const auto&, Transaction& writes) { writes.Set(MakeKey(1), "new"); },
      [](const Result&) {});
  for (int count = 0; count < 2; ++count) SendResults(AwaitRequest(), 1, {.version = 7});
  ASSERT_EQ(DecodeFirstOperation(AwaitRequest()).number, 7);
  RestoreCluster();
  SendReply(AwaitRequest(), {.code = ReplyCode::kNotApplied});

  const ReceivedRequest retry = AwaitRequest();
  EXPECT_EQ(DecodeFirstOperation(retry).number, kImpossibleVersion);
  const std::string current = EncodeToString(ResultView{.found = true, .version = 7, .value = "x"});
  SendReply(retry, {.code = ReplyCode::kCheckFailed, .body = current});
  const std::vector<ReceivedRequest> reads = CollectRequests();
  ASSERT_EQ(reads.size(), 2);
  for (const ReceivedRequest& read : reads)
    EXPECT_EQ(DecodeFirstOperation(read).code, OpCode::kGet);
}

class HalfOpenLinkTest : public RestoredClusterTest {
 protected:
  // Opens channels to nodes 1 and 3, and reads version 7 from node 1.
  void SetUp() override {
    ReadBucket(3);
    const ResultSlot slot = Execute({MakeGet(1)}, {.version_origin = origin_});
    SendResults(AwaitRequest(), 1, {.version = 7});
    ASSERT_TRUE(AwaitResult(slot).is_committed());
  }

  void RestoreWithHalfOpenLink() {
    nodes_[3]->process().Pause();
    map_ = copied_map_;
    for (NodeId node = 0; node < 3; ++node) nodes_[node]->CloseChannels();
    simulation_.RunFor(1s);
  }

  // Returns the version that the node is asked to check.
  int64_t SendVersionCheck() {
    Execute({{.code = OpCode::kCheckVersion, .key = MakeKey(1), .number = 7}, MakeIncrement(1)},
            {.version_origin = origin_});
    return DecodeFirstOperation(AwaitRequest(1s)).number;
  }

  const std::shared_ptr<VersionOrigin> origin_ = std::make_shared<VersionOrigin>();
};

TEST_F(HalfOpenLinkTest, ChecksNoVersionOfTheOtherHistory) {
  RestoreWithHalfOpenLink();
  EXPECT_EQ(SendVersionCheck(), kImpossibleVersion);
}

TEST_F(HalfOpenLinkTest, FailedCheckOfAnOutdatedVersionHasItsOwnError) {
  const std::string current = EncodeToString(ResultView{.found = true, .version = 7});
  const auto get_error = [&] {
    const ResultSlot slot =
        Execute({{.code = OpCode::kCheckVersion, .key = MakeKey(1), .number = 7}, MakeIncrement(1)},
                {.version_origin = origin_});
    SendReply(AwaitRequest(1s), {.code = ReplyCode::kCheckFailed, .body = current});
    const Result result = AwaitResult(slot);
    EXPECT_EQ(result.outcome, Outcome::kCheckFailed);
    return result.error;
  };
  EXPECT_EQ(get_error(), ErrorCode::kNone);
  RestoreWithHalfOpenLink();
  EXPECT_EQ(get_error(), ErrorCode::kVersionsOutdated);
}

TEST_F(HalfOpenLinkTest, AdoptsMapWithLowerVersion) {
  MoveBucket(1, 2, 0);
  const ResultSlot slot = Execute({MakeGet(1)});
  ASSERT_TRUE(AwaitCorrectRoute());
  AwaitResult(slot);
  RestoreWithHalfOpenLink();
  CollectRequests();
  Execute({MakeGet(1)});
  EXPECT_TRUE(AwaitCorrectRoute());
}

TEST_F(HalfOpenLinkTest, KeepsVersionsIfAnOlderChannelAnswers) {
  nodes_[1]->CloseChannels();
  simulation_.RunFor(1s);
  EXPECT_EQ(SendVersionCheck(), 7);
}

TEST_F(RestoredClusterTest, ReadOfVersionsStartsAgainAfterADisconnection) {
  ReadBucket(3);
  nodes_[3]->process().Pause();
  simulation_.RunFor(1s);
  const auto origin = std::make_shared<VersionOrigin>();
  const ResultSlot slot = Execute({MakeGet(1)}, {.version_origin = origin});
  SendResults(AwaitRequest(1s), 1, {.version = 6});
  const std::vector<ReceivedRequest> reads = CollectRequests();
  ASSERT_EQ(reads.size(), 1);
  SendResults(reads[0], 1, {.version = 7});
  EXPECT_EQ(AwaitResult(slot).results.at(0).version, 7);
  Execute({{.code = OpCode::kCheckVersion, .key = MakeKey(1), .number = 7}, MakeIncrement(1)},
          {.version_origin = origin});
  EXPECT_EQ(DecodeFirstOperation(AwaitRequest()).number, 7);
}

using StaleNodesTest = ClientTest;

TEST_F(StaleNodesTest, AsksSeedsAlthoughNodesWithAnOldMapAnswer) {
  ClusterMap new_map = map_;
  options_.seed_addresses = {"node4:1"};
  const FakeNode seed(network_, 4, new_map, credentials_, requests_);
  ASSERT_TRUE(AwaitMap(GetClient()).ok());
  nodes_[1]->process().Pause();
  new_map.Apply({map_.cluster_id(),
                 kBucketCount,
                 1,
                 2,
                 {{4, 2, 1, true, "node4:1"}},
                 {{1, 2, 2, true, {4, 1}, {3, 1}}}});
  Execute({MakeGet(1)});
  const std::vector<ReceivedRequest> requests = CollectRequests(2s);
  ASSERT_EQ(requests.size(), 1);
  EXPECT_EQ(requests[0].node, 4);
}

}  // namespace
}  // namespace pairkv
