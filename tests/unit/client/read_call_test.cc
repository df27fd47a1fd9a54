// Read-only transactions.

#include "protocol/settled_index.h"
#include "tests/unit/client/fake_cluster.h"

namespace pairkv {
namespace {

class ReadCallTest : public ClientTest {
 protected:
  // Answers one pass over two buckets. Each result's version is its bucket's stamp.
  void AnswerPass(uint64_t first_stamp, uint64_t second_stamp) {
    const std::vector<ReceivedRequest> requests = CollectRequests();
    ASSERT_EQ(requests.size(), 2);
    SendResults(requests[0], 1, {.version = first_stamp}, first_stamp);
    SendResults(requests[1], 1, {.version = second_stamp}, second_stamp);
  }

  // Expects requests for exactly the buckets of `stamps`, and answers each with its stamp, which is
  // also the result's version.
  void AnswerBuckets(const std::map<BucketId, uint64_t>& stamps,
                     std::optional<LogIndex> settled_index = {}) {
    const std::vector<ReceivedRequest> requests = CollectRequests();
    ASSERT_EQ(requests.size(), stamps.size());
    for (const ReceivedRequest& request : requests) {
      const uint64_t stamp = stamps.at(request.bucket);
      const std::string body = EncodeToString(ResultView{.version = stamp});
      SendReply(request,
                {.settled_distance = settled_index ? EncodeSettledIndex(*settled_index, stamp) : 0,
                 .read_stamp = stamp,
                 .body = body});
    }
  }

  // Tells the client that buckets 1 and 2 are settled up to `settled_index`.
  void SettleBuckets(LogIndex settled_index) {
    const ResultSlot slot = Execute({MakeGet(1), MakeGet(2)});
    AnswerBuckets({{1, 1}, {2, 1}}, settled_index);
    AnswerBuckets({{1, 1}, {2, 1}}, settled_index);
    ASSERT_TRUE(AwaitResult(slot).is_committed());
  }

  // Answers the first pass over buckets 1 and 2 with large values, and returns the second.
  std::vector<ReceivedRequest> AnswerWithLargeValues() {
    for (const ReceivedRequest& request : CollectRequests()) {
      SendResults(request, 1, {.found = true, .value = large_value_}, 10);
    }
    return CollectRequests();
  }

  const std::string large_value_ = std::string(10'000, 'v');
};

TEST_F(ReadCallTest, ReadsOneBucketInOneRequest) {
  const ResultSlot slot =
      Execute({{.code = OpCode::kHashGetAll, .key = MakeKey(1)}, {.key = MakeKey(1, 1)}});
  const std::string items = EncodeToString(std::string("sword"), std::string("2"));
  SendResults(AwaitRequest(), 2, {.found = true, .value = items});
  const Result result = AwaitResult(slot);
  EXPECT_EQ(result.results.at(0).items, (std::vector<std::string>{"sword", "2"}));
  EXPECT_EQ(result.results.at(1).value, items);
}

TEST_F(ReadCallTest, ConfirmsTheOtherBucketsAfterAChange) {
  const ResultSlot slot = Execute({MakeGet(2), MakeGet(1)});
  AnswerPass(10, 20);
  AnswerPass(11, 20);
  AnswerBuckets({{2, 20}});
  const Result result = AwaitResult(slot);
  EXPECT_EQ(result.results.at(0).version, 20);
  EXPECT_EQ(result.results.at(1).version, 11);
}

TEST_F(ReadCallTest, ConfirmsEveryBucketAfterTwoChanges) {
  const ResultSlot slot = Execute({MakeGet(1), MakeGet(2)});
  AnswerPass(10, 20);
  AnswerPass(11, 21);
  AnswerPass(11, 21);
  EXPECT_EQ(AwaitResult(slot).results.at(1).version, 21);
}

TEST_F(ReadCallTest, ReadsSettledValuesInOnePass) {
  SettleBuckets(20);
  const ResultSlot slot = Execute({MakeGet(1), MakeGet(2)});
  AnswerPass(10, 20);
  EXPECT_EQ(AwaitResult(slot).results.at(1).version, 20);
}

TEST_F(ReadCallTest, ReadsTheOnlyUnsettledBucketOnce) {
  SettleBuckets(20);
  const ResultSlot slot = Execute({MakeGet(1), MakeGet(2)});
  AnswerPass(10, 21);
  AnswerBuckets({{1, 10}});
  EXPECT_EQ(AwaitResult(slot).results.at(1).version, 21);
}

TEST_F(ReadCallTest, LearnsSettledIndexFromOneBucketRead) {
  SettleBuckets(20);
  const ResultSlot single = Execute({MakeGet(2)});
  AnswerBuckets({{2, 5}}, 30);
  ASSERT_TRUE(AwaitResult(single).is_committed());
  const ResultSlot slot = Execute({MakeGet(1), MakeGet(2)});
  AnswerPass(10, 30);
  EXPECT_TRUE(AwaitResult(slot).is_committed());
}

TEST_F(ReadCallTest, IgnoresSettledIndexReceivedAfterTheStart) {
  SettleBuckets(20);
  const ResultSlot slot = Execute({MakeGet(1), MakeGet(2)});
  const std::vector<ReceivedRequest> requests = CollectRequests();
  const ResultSlot single = Execute({MakeGet(2)});
  AnswerBuckets({{2, 30}}, 30);
  ASSERT_TRUE(AwaitResult(single).is_committed());
  SendResults(requests.at(0), 1, {}, 10);
  SendResults(requests.at(1), 1, {}, 30);
  AnswerBuckets({{1, 10}});
  EXPECT_TRUE(AwaitResult(slot).is_committed());
}

TEST_F(ReadCallTest, IgnoresSettledIndexOfAnEarlierEpoch) {
  SettleBuckets(20);
  const ResultSlot slot = Execute({MakeGet(1), MakeGet(2)});
  SendResults(CollectRequests().at(0), 1, {}, 10);
  MoveBucket(2, 3, 0);
  SendResults(AwaitRequest(), 1, {}, 10);
  AnswerBuckets({{1, 10}});
  EXPECT_TRUE(AwaitResult(slot).is_committed());
}

TEST_F(ReadCallTest, ReadsTwiceFromNodesThatSendNoSettledIndex) {
  for (int repetition = 0; repetition < 2; ++repetition) {
    const ResultSlot slot = Execute({MakeGet(1), MakeGet(2)});
    AnswerPass(10, 20);
    AnswerPass(10, 20);
    EXPECT_TRUE(AwaitResult(slot).is_committed());
  }
}

TEST_F(ReadCallTest, ValidatesLargeValuesWithoutFetchingThem) {
  const ResultSlot slot = Execute({MakeGet(1), MakeGet(2)});
  const std::vector<ReceivedRequest> probes = AnswerWithLargeValues();
  ASSERT_EQ(probes.size(), 2);
  for (const ReceivedRequest& probe : probes) {
    EXPECT_EQ(probe.DecodeOperations().at(0).code, OpCode::kGetType);
    EXPECT_EQ(probe.DecodeOperations().at(0).key, MakeKey(probe.bucket));
    SendResults(probe, 1, {}, 10);
  }
  EXPECT_EQ(AwaitResult(slot).results.at(1).value, large_value_);
}

TEST_F(ReadCallTest, FetchesALargeValueAgainAfterItChanged) {
  const ResultSlot slot = Execute({MakeGet(1), MakeGet(2)});
  const std::vector<ReceivedRequest> probes = AnswerWithLargeValues();
  SendResults(probes.at(0), 1, {}, 10);
  SendResults(probes.at(1), 1, {}, 11);
  const std::vector<ReceivedRequest> requests = CollectRequests();
  SendResults(requests.at(0), 1, {}, 10);
  EXPECT_EQ(requests.at(1).DecodeOperations().at(0).code, OpCode::kGet);
  SendResults(requests.at(1), 1, {.found = true, .value = "new"}, 11);
  const Result result = AwaitResult(slot);
  EXPECT_EQ(result.results.at(0).value, large_value_);
  EXPECT_EQ(result.results.at(1).value, "new");
}

TEST_F(ReadCallTest, LocksAfterTwoFailedValidations) {
  const ResultSlot slot = Execute({MakeGet(1), MakeGet(2)}, {.retry_conflicts = false});
  AnswerPass(10, 20);
  AnswerPass(11, 21);
  AnswerPass(11, 22);
  const ReceivedRequest whole = AwaitRequest();
  EXPECT_EQ(whole.bucket, 2);
  EXPECT_EQ(whole.DecodeOperations().size(), 2);
  SendReply(whole, {.code = ReplyCode::kConflict});
  SendReply(AwaitRequest(), {.code = ReplyCode::kUnknown});
  SendResults(AwaitRequest(), 2);
  EXPECT_TRUE(AwaitResult(slot).is_committed());
}

TEST_F(ReadCallTest, RepeatsOnlyUnansweredPart) {
  const ResultSlot slot = Execute({MakeGet(1), MakeGet(2)});
  const std::vector<ReceivedRequest> requests = CollectRequests();
  SendResults(requests.at(0), 1, {}, 10);
  SendReply(requests.at(1), {.code = ReplyCode::kUnavailable});
  const ReceivedRequest repeated = AwaitRequest();
  EXPECT_EQ(repeated.bucket, 2);
  SendResults(repeated, 1, {}, 20);
  AnswerPass(10, 20);
  EXPECT_TRUE(AwaitResult(slot).is_committed());
}

TEST_F(ReadCallTest, ReportsFailedCheckWithLowestIndex) {
  const ResultSlot slot = Execute(
      {MakeGet(1), {OpCode::kCheckExists, 0, MakeKey(2)}, {OpCode::kCheckExists, 0, MakeKey(1)}});
  const std::vector<ReceivedRequest> requests = CollectRequests();
  const std::string body = EncodeToString(ResultView{});
  SendReply(requests.at(0), {.code = ReplyCode::kCheckFailed, .failed_index = 1, .body = body});
  SendReply(requests.at(1), {.code = ReplyCode::kCheckFailed, .failed_index = 0, .body = body});
  const ReceivedRequest confirmation = AwaitRequest();
  EXPECT_EQ(confirmation.bucket, 2);
  SendReply(confirmation, {.code = ReplyCode::kCheckFailed, .failed_index = 1, .body = body});
  EXPECT_EQ(AwaitResult(slot).failed_index, 1);
}

TEST_F(ReadCallTest, SingleAttemptConflictsAfterFailedValidation) {
  const ResultSlot slot = Execute({MakeGet(1), MakeGet(2)}, {.single_attempt = true});
  AnswerPass(10, 20);
  AnswerPass(11, 20);
  EXPECT_EQ(AwaitResult(slot).outcome, Outcome::kConflict);
}

TEST_F(ReadCallTest, ReadsEachBucketAloneAfterOlderNodesRefuseABatch) {
  const std::vector<Operation> operations = {MakeGet(0), MakeGet(1), MakeGet(2), MakeGet(3)};
  const ResultSlot slot = Execute(operations, {.single_attempt = true});
  const std::vector<ReceivedRequest> batches = CollectRequests();
  ASSERT_EQ(batches.size(), kNodeCount);
  for (const ReceivedRequest& batch : batches) {
    EXPECT_EQ(batch.kind, RequestKind::kReadBuckets);
    SendReply(batch, {.code = batch.node == 0 ? ReplyCode::kInvalid : ReplyCode::kWrongRoute});
  }
  for (int pass = 0; pass < 2; ++pass) AnswerBuckets({{0, 1}, {1, 1}, {2, 1}, {3, 1}});
  EXPECT_TRUE(AwaitResult(slot).is_committed());

  Execute(operations);
  EXPECT_EQ(AwaitRequest().kind, RequestKind::kExecute);
}

TEST_F(ReadCallTest, AStallOfTheClientItselfDoesNotAbandonABatch) {
  Execute({MakeGet(0), MakeGet(1), MakeGet(2), MakeGet(3)});
  ASSERT_EQ(CollectRequests().size(), kNodeCount);
  const auto get_abandoned_count = [&] {
    return process_.counters().Get("client_confirmations_abandoned");
  };
  process_.Pause();
  simulation_.RunFor(std::chrono::milliseconds(100));
  process_.Resume();
  simulation_.RunFor(std::chrono::milliseconds(5));
  EXPECT_EQ(get_abandoned_count(), 0);
  simulation_.RunFor(std::chrono::milliseconds(30));
  EXPECT_EQ(get_abandoned_count(), kNodeCount);
}

TEST_F(ReadCallTest, TimesOutAsUnavailable) {
  EXPECT_EQ(AwaitResult(Execute({MakeGet(1), MakeGet(2)})).outcome, Outcome::kUnavailable);
}

}  // namespace
}  // namespace pairkv
