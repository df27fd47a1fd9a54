// Which writes need a token, and how a single command carries one.
#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

class TokenPolicyTest : public ServerTest {
 protected:
  void SetUp() override { StartServerWithTokens(); }
};

TEST_F(TokenPolicyTest, AWriteNeedsATokenByDefault) {
  for (const char* commands : {"INCR a\r\n", "GETEX a PERSIST\r\n", "MULTI\r\nDEL a\r\nEXEC\r\n"}) {
    EXPECT_THAT(Send(commands),
                AllOf(HasSubstr("-ERR a write of 'a' needs a token"), HasSubstr("TXN.RUN"),
                      HasSubstr("TXN.ID"), HasSubstr("--tokenless-prefix"),
                      HasSubstr("--require-tokens=false")));
  }
  EXPECT_TRUE(core_.calls.empty());
  Send("MULTI\r\nINCR a\r\nTXN.ID t\r\nEXEC\r\nGETEX b\r\n");
  EXPECT_THAT(CommitCall(), HasSubstr(":1\r\n"));
  EXPECT_EQ(DescribeCalls(), "b");
}

TEST_F(TokenPolicyTest, EveryWrittenKeyMustBeTokenless) {
  StartServerWithTokens({.tokenless_prefixes = {"lock:", "rate:"}});
  EXPECT_THAT(Send("MSET lock:a 1 wallet 2\r\n"), StartsWith("-ERR a write of 'wallet'"));
  EXPECT_THAT(Send("SET lock 1\r\n"), StartsWith("-ERR a write of 'lock'"));
  Send("MULTI\r\nCHECK wallet EXISTS\r\nSET lock:a 1\r\nINCR rate:a\r\nEXEC\r\n");
  EXPECT_EQ(DescribeCalls(), "wallet lock:a rate:a");
}

TEST_F(TokenPolicyTest, OnlyTokenlessKeysCanBeWatched) {
  StartServerWithTokens({.tokenless_prefixes = {"lock:"}});
  EXPECT_THAT(Send("WATCH lock:a wallet\r\n"),
              AllOf(StartsWith("-ERR WATCH of 'wallet'"), HasSubstr("CHECK key VERSION")));
  EXPECT_EQ(SkipBlockReplies(Send("MULTI\r\nDEL lock:a\r\nEXEC\r\n"), 1), "*-1\r\n");
  Send("WATCH lock:a\r\n");
  EXPECT_EQ(CommitCall(), "+OK\r\n");
}

TEST_F(TokenPolicyTest, TxnRunHasTheReplyOfItsCommand) {
  Send("txn.run t hincrby h f 2\r\n");
  ASSERT_EQ(DescribeCalls(), "h");
  EXPECT_EQ(core_.calls[0].options.token, "t");
  EXPECT_EQ(CommitCall({{.number = 5}}), ":5\r\n");
  Send("TXN.RUN u HINCRBY h f 2\r\n");
  EXPECT_EQ(CompleteCall({.outcome = Outcome::kInvalid, .error = ErrorCode::kNotInteger}),
            "-ERR hash value is not an integer\r\n");
  Send("TXN.RUN v MSETNX a 1\r\n");
  EXPECT_EQ(CompleteCall({.outcome = Outcome::kCheckFailed}), ":0\r\n");
}

TEST_F(TokenPolicyTest, PipelinedTxnRunsShareOneCall) {
  Send("TXN.RUN t INCR a\r\nTXN.RUN u INCR b\r\nTXN.RUN v INCR a\r\n");
  EXPECT_EQ(DescribeCalls(), "a b a");
  EXPECT_EQ(core_.calls[0].options.token_blocks.size(), 3);
}

TEST_F(TokenPolicyTest, TxnRunTakesOnlyADataCommand) {
  for (const std::string arguments :
       {"t", "\"\" INCR a", "t NOPE", "t INCR", "t MULTI", "t EXEC", "t WATCH a", "t SCAN 0",
        "t QUIT", "t CHECK a EXISTS", "t TXN.ID u", "t TXN.RUN u INCR a"}) {
    EXPECT_THAT(Send("TXN.RUN " + arguments + "\r\n"), StartsWith("-ERR ")) << arguments;
  }
  EXPECT_THAT(Send("MULTI\r\nTXN.RUN t INCR a\r\nEXEC\r\n"), HasSubstr("-EXECABORT"));
  EXPECT_TRUE(core_.calls.empty());
}

TEST_F(TokenPolicyTest, EachFormOfATokenTakesItsOptions) {
  const std::string token = "t RETAIN 60 issued 1700000000000";
  const auto expected_options = testing::FieldsAre(1'700'000'000'000, std::chrono::seconds(60));
  const std::string run = "TXN.RUN " + token + " INCR a\r\n";
  for (const std::string& commands : {run, "TXN.RESULT " + token + "\r\n",
                                      "MULTI\r\nTXN.ID " + token + "\r\nINCR a\r\nEXEC\r\n"}) {
    Send(commands);
    EXPECT_THAT(core_.calls.at(0).options.token_options, expected_options) << commands;
    CommitCall();
  }
  Send("TXN.RUN u INCR b\r\n" + run);
  EXPECT_THAT(core_.calls.at(0).options.token_blocks.at(1).options, expected_options);
}

TEST_F(TokenPolicyTest, InvalidOptionsAreRefused) {
  for (const std::string options :
       {"ISSUED", "ISSUED x", "ISSUED 1700000000", "RETAIN 0", "RETAIN 2592001",
        "RETAIN 9223372036854775807", "RETAIN 1 RETAIN 1", "NOPE 1"}) {
    EXPECT_THAT(Send("TXN.RUN t " + options + " INCR a\r\n"), StartsWith("-ERR ")) << options;
    EXPECT_THAT(Send("TXN.RESULT t " + options + "\r\n"), StartsWith("-ERR ")) << options;
    EXPECT_THAT(Send("MULTI\r\nTXN.ID t " + options + "\r\nEXEC\r\n"), HasSubstr("-EXECABORT"))
        << options;
  }
  EXPECT_THAT(Send("TXN.RUN t RETAIN 1\r\n"), StartsWith("-ERR wrong number"));
  EXPECT_TRUE(core_.calls.empty());
}

TEST_F(TokenPolicyTest, ALookupReportsEachOutcomeAndBlocksNoWrite) {
  const auto look_up = [this](Outcome outcome, ErrorCode error = ErrorCode::kNone) {
    Send("TXN.RESULT t\r\nTXN.RUN u INCR a\r\n");
    EXPECT_TRUE(core_.calls.at(0).options.looks_up_token);
    std::string reply = CompleteCall({.outcome = outcome, .error = error});
    EXPECT_EQ(CommitCall(), ":1\r\n");
    return reply;
  };
  Send("CLIENT ORDERING KEY\r\n");
  EXPECT_EQ(look_up(Outcome::kCommitted), "+COMMITTED\r\n");
  EXPECT_EQ(look_up(Outcome::kCheckFailed), "+FAILED\r\n");
  EXPECT_EQ(look_up(Outcome::kConflict), "+FAILED\r\n");
  EXPECT_EQ(look_up(Outcome::kInvalid, ErrorCode::kWrongType), "+FAILED\r\n");
  EXPECT_THAT(look_up(Outcome::kInvalid, ErrorCode::kPermissionDenied), StartsWith("-NOPERM "));
  EXPECT_EQ(look_up(Outcome::kUnknown, ErrorCode::kTokenNotFound), "+NOTFOUND\r\n");
  EXPECT_THAT(look_up(Outcome::kUnknown, ErrorCode::kTokenExpired), StartsWith("-UNKNOWN "));
  EXPECT_EQ(look_up(Outcome::kUnknown), "-TRYAGAIN\r\n");
}

TEST_F(TokenPolicyTest, AConnectionThatOverflowsEndsAfterItsRunningCall) {
  StartServerWithTokens({.max_buffer_bytes = 10'000});
  Send("TXN.RUN t INCR a\r\n");
  Send("*3\r\n$7\r\nTXN.RUN\r\n$20000\r\n" + std::string(20'000, 'x'));
  EXPECT_EQ(CommitCall(), ":1\r\n");
  EXPECT_TRUE(client_->is_closed);
}

}  // namespace
}  // namespace pairkv::resp
