// Transactions with a token.
#include "protocol/keys.h"
#include "protocol/operation_traits.h"
#include "tests/unit/client/fake_cluster.h"

namespace pairkv {
namespace {

class TokenTest : public ClientTest {
 protected:
  TokenTest() { options_.one_round.max_load = 0; }

  ResultSlot ExecuteWithToken(BucketId bucket = 1) {
    return Execute({MakeIncrement(bucket)}, {.retry_conflicts = false, .token = "trade-1"});
  }
  // Commits with `number` as the result, and returns the record that a node would store.
  std::string CommitAndBuildRecord(const ReceivedRequest& request, int64_t number) {
    const std::string body =
        EncodeToString(ResultView{}, ResultView{}, ResultView{.number = number});
    SendReply(request, {.body = body});
    return std::string(request.DecodeOperations().at(1).value) + body;
  }
  void RejectWithRecord(const ReceivedRequest& request, const std::string& record) {
    const std::string body = EncodeToString(ResultView{.found = true, .value = record});
    SendReply(request, {.code = ReplyCode::kCheckFailed, .failed_index = 0, .body = body});
  }
};

TEST_F(TokenTest, ReplaysFirstResultAndRejectsOtherPayload) {
  const ResultSlot first = ExecuteWithToken();
  const ReceivedRequest request = AwaitRequest();
  EXPECT_EQ(request.bucket, 1);
  EXPECT_EQ(request.DecodeOperations().at(0).key, MakeTokenKey("trade-1"));
  const std::string record = CommitAndBuildRecord(request, 5);
  EXPECT_EQ(AwaitResult(first).results.at(0).number, 5);

  const ResultSlot replay = ExecuteWithToken();
  RejectWithRecord(AwaitRequest(), record);
  EXPECT_EQ(AwaitResult(replay).results.at(0).number, 5);

  const ResultSlot reuse = ExecuteWithToken(2);
  RejectWithRecord(AwaitRequest(), record);
  EXPECT_EQ(AwaitResult(reuse).error, ErrorCode::kTokenReused);
}

// Cluster formats 3 and 4 stored such records for merged blocks.
TEST_F(TokenTest, ReplaysAReferenceToTheRecordOfAGroup) {
  const ResultSlot replay = ExecuteWithToken();
  const ReceivedRequest request = AwaitRequest();
  uint64_t digest = 0;
  ASSERT_TRUE(Decoder(request.DecodeOperations().at(1).value).Read(digest));
  const std::string group_key = MakeTokenKey("group");
  RejectWithRecord(request, EncodeToString(digest, Outcome::kUnknown, group_key, size_t{2}));
  const ReceivedRequest read = AwaitRequest();
  EXPECT_EQ(read.DecodeOperations().at(0).key, group_key);
  const std::string group =
      EncodeToString(ResultView{.version = kImpossibleVersion, .value = "\x02"},
                     ResultView{.version = 9, .number = 4}, ResultView{.version = 9, .number = 5});
  SendResults(read, 1, {.found = true, .value = group});
  EXPECT_EQ(AwaitResult(replay).results.at(0).number, 5);
  EXPECT_EQ(AwaitResult(replay).results.at(0).version, 9);
}

TEST_F(TokenTest, SealsFailureAndReplaysIt) {
  const ResultSlot first = ExecuteWithToken();
  SendReply(AwaitRequest(),
            {.code = ReplyCode::kInvalid, .error = ErrorCode::kNotInteger, .failed_index = 2});
  const ReceivedRequest seal = AwaitRequest();
  EXPECT_FALSE(first->has_value());
  SendResults(seal, 1);
  EXPECT_EQ(AwaitResult(first).error, ErrorCode::kNotInteger);
  EXPECT_EQ(AwaitResult(first).failed_index, 0);

  const ResultSlot replay = ExecuteWithToken();
  RejectWithRecord(AwaitRequest(), std::string(seal.DecodeOperations().at(0).value));
  EXPECT_EQ(AwaitResult(replay).error, ErrorCode::kNotInteger);
}

TEST_F(TokenTest, ReturnsEarlierCommitFoundBySeal) {
  ExecuteWithToken();
  const std::string record = CommitAndBuildRecord(AwaitRequest(), 5);
  const ResultSlot resend = ExecuteWithToken();
  SendReply(AwaitRequest(), {.code = ReplyCode::kConflict, .failed_index = 2});
  SendResults(AwaitRequest(), 1, {.found = true, .value = record});
  EXPECT_EQ(AwaitResult(resend).results.at(0).number, 5);
}

TEST_F(TokenTest, ReportsUnknownWithoutSeal) {
  const ResultSlot slot = ExecuteWithToken();
  SendReply(AwaitRequest(), {.code = ReplyCode::kConflict, .failed_index = 2});
  EXPECT_TRUE(AwaitResult(slot).is_unknown());
}

TEST_F(TokenTest, UserKeyCannotNameTokenKey) {
  Execute({{.key = MakeTokenKey("trade-1")}});
  const ReceivedRequest request = AwaitRequest();
  EXPECT_FALSE(IsTokenKey(request.DecodeOperations().at(0).key));
}

}  // namespace
}  // namespace pairkv
