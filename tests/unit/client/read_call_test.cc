// Read-only transactions.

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

TEST_F(ReadCallTest, ReturnsOnlyAfterTwoEqualPasses) {
  const ResultSlot slot = Execute({MakeGet(2), MakeGet(1)});
  AnswerPass(10, 20);
  AnswerPass(11, 20);
  AnswerPass(11, 20);
  const Result result = AwaitResult(slot);
  EXPECT_EQ(result.results.at(0).version, 20);
  EXPECT_EQ(result.results.at(1).version, 11);
}

TEST_F(ReadCallTest, LocksAfterTwoFailedValidations) {
  const ResultSlot slot = Execute({MakeGet(1), MakeGet(2)}, {.retry_conflicts = false});
  for (uint64_t stamp = 20; stamp < 23; ++stamp) AnswerPass(10, stamp);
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
  EXPECT_EQ(AwaitResult(slot).failed_index, 1);
}

TEST_F(ReadCallTest, SingleAttemptConflictsAfterFailedValidation) {
  const ResultSlot slot = Execute({MakeGet(1), MakeGet(2)}, {.single_attempt = true});
  AnswerPass(10, 20);
  AnswerPass(11, 20);
  EXPECT_EQ(AwaitResult(slot).outcome, Outcome::kConflict);
}

TEST_F(ReadCallTest, TimesOutAsUnavailable) {
  EXPECT_EQ(AwaitResult(Execute({MakeGet(1), MakeGet(2)})).outcome, Outcome::kUnavailable);
}

}  // namespace
}  // namespace pairkv
