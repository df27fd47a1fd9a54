// A block that its client resends after -TRYAGAIN or -UNKNOWN keeps its guard and its order.
#include "resp/interpreter.h"
#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::HasSubstr;
using testing::MatchesRegex;
using testing::StartsWith;

class ResentBlockTest : public ServerTest {
 protected:
  void WatchKey() {
    Send("WATCH w\r\n");
    ASSERT_EQ(CommitCall({{.version = 7}}), "+OK\r\n");
  }

  // A stalled read makes the server refuse the token `t` without sending it.
  void RefuseToken() {
    Send("GET stalled\r\n");
    Send("TXN.RUN t SET owner first\r\n");
    for (int index = 0; index < 150; ++index) Send("PING\r\n");  // 3 s in all.
    ASSERT_THAT(CompleteCall({.outcome = Outcome::kUnavailable}), HasSubstr("-UNKNOWN"));
    ASSERT_EQ(DescribeCalls(), "");
  }
};

TEST_F(ResentBlockTest, WatchedBlockThatHasNotAppliedReturnsNil) {
  for (const Outcome outcome : {Outcome::kUnavailable, Outcome::kConflict}) {
    WatchKey();
    Send("MULTI\r\nINCR a\r\n");
    Send("EXEC\r\n");
    EXPECT_THAT(CompleteCall({.outcome = outcome}), EndsWith("*-1\r\n"));
  }
}

TEST_F(ResentBlockTest, ExecThatIsRefusedAtTheBufferLimitLeavesAFailedWatch) {
  SessionState session{.transaction = Plan(), .watch_list = std::make_shared<WatchList>()};
  SkipCommand(session, "EXEC");
  ASSERT_NE(session.watch_list, nullptr);
  EXPECT_TRUE(session.watch_list->has_failed);
}

TEST_F(ResentBlockTest, NoWritePassesARefusedTokenBlockOnOneOfItsKeys) {
  Send("CLIENT ORDERING KEY\r\nINCR bank\r\n");
  Send("MULTI\r\nTXN.ID t\r\nINCR bank\r\nSET owner first\r\nEXEC\r\nSET owner second\r\n");
  ASSERT_EQ(DescribeCalls(), "bank");
  EXPECT_THAT(CompleteCall({.outcome = Outcome::kUnknown}), EndsWith("-TRYAGAIN\r\n"));
  EXPECT_EQ(DescribeCalls(), "");
}

TEST_F(ResentBlockTest, NoUnreadWriteOfItsPipelinePassesARefusedTokenBlock) {
  Send("CLIENT ORDERING KEY\r\nINCR bank\r\n");
  std::string pipeline = "MULTI\r\nTXN.ID t\r\nINCR bank\r\nSET owner first\r\nEXEC\r\n";
  for (int index = 0; index < 3000; ++index) pipeline += "INCR bank\r\n";
  Send(pipeline + "SET owner second\r\n");
  CompleteCall({.outcome = Outcome::kUnknown});
  EXPECT_EQ(DescribeCalls(), "");
}

TEST_F(ResentBlockTest, WatchIsRefusedWithAToken) {
  WatchKey();
  Send("WATCH other\r\n");
  CompleteCall({.outcome = Outcome::kUnavailable});
  EXPECT_THAT(SkipBlockReplies(Send("MULTI\r\nTXN.ID t\r\nINCR a\r\nEXEC\r\n"), 2),
              MatchesRegex("-EXECABORT .*WATCH.*CHECK key VERSION.*"));
  Send("WATCH w\r\nMULTI\r\nINCR a\r\nTXN.ID t\r\nEXEC\r\n");
  EXPECT_THAT(CommitCall(), HasSubstr("-EXECABORT"));
  EXPECT_EQ(DescribeCalls(), "");
}

TEST_F(ResentBlockTest, TheRestOfABlockAppliesNothing) {
  for (const std::string rest : {"INCR a\r\nINCR b\r\n", "INCR a\r\nTXN.ID t\r\nINCR b\r\n",
                                 "INCR a\r\nCHECK a MIN 1\r\nINCR b\r\n"}) {
    client_ = Connect();
    EXPECT_THAT(Send(rest + "EXEC\r\n"),
                MatchesRegex("-UNKNOWN .*-UNKNOWN [^\n]*\n-UNKNOWN EXEC without MULTI.*"));
    ASSERT_EQ(DescribeCalls(), "");
    Send("INCR next\r\n");
    EXPECT_EQ(CommitCall(), ":1\r\n");
  }
}

TEST_F(ResentBlockTest, TheRestOfABlockAppliesNothingIfItArrivesInParts) {
  Send("TXN.ID t\r\n");
  EXPECT_THAT(Send("INCR a\r\n"), StartsWith("-UNKNOWN "));
  EXPECT_THAT(Send("EXEC\r\n"), StartsWith("-UNKNOWN "));
  EXPECT_EQ(DescribeCalls(), "");
}

TEST_F(ResentBlockTest, TheRestOfADiscardedBlockAppliesNothing) {
  Send("INCR a\r\nDISCARD\r\n");
  EXPECT_EQ(DescribeCalls(), "");
}

TEST_F(ResentBlockTest, AStrayExecIsAnErrorOnlyAfterAnEarlierBlock) {
  StartServerWithTokens();
  EXPECT_THAT(Send("EXEC\r\n"), StartsWith("-UNKNOWN "));
  EXPECT_THAT(Send("MULTI\r\nEXEC\r\nEXEC\r\n"), EndsWith("-ERR EXEC without MULTI\r\n"));
}

TEST_F(ResentBlockTest, NoWriteFarBehindARefusedTokenPassesIt) {
  RefuseToken();
  EXPECT_EQ(Send("SET other 1\r\n"), "-TRYAGAIN\r\n");
  for (int index = 0; index < 500; ++index) Send("PING\r\n");  // 10 s in all.
  EXPECT_EQ(Send("SET owner second\r\n"), "-TRYAGAIN\r\n");
  Send("TXN.RUN t SET owner first\r\n");
  EXPECT_EQ(CommitCall(), "+OK\r\n");
  Send("SET owner second\r\n");
  EXPECT_EQ(CommitCall(), "+OK\r\n");
  simulation_.RunFor(10s);
  EXPECT_FALSE(client_->is_closed);
}

TEST_F(ResentBlockTest, AnOpenTokenBlocksOnlyWritesOfItsKeysAfterItsPipeline) {
  RefuseToken();
  simulation_.RunFor(1min);
  Send("GET owner\r\nSET other 1\r\n");
  CommitCall();
  EXPECT_EQ(CommitCall(), "+OK\r\n");
}

TEST_F(ResentBlockTest, TheResendOfALaterTokenPassesAnAbandonedOne) {
  RefuseToken();
  simulation_.RunFor(1min);
  EXPECT_THAT(Send("TXN.RUN u SET owner second\r\n"), StartsWith("-UNKNOWN "));
  Send("TXN.RUN u SET owner second\r\n");
  EXPECT_EQ(CommitCall(), "+OK\r\n");
}

TEST_F(ResentBlockTest, TheResendOfAnEarlierTokenDoesNotReleaseALaterOne) {
  RefuseToken();
  EXPECT_THAT(Send("TXN.RUN u SET item first\r\n"), StartsWith("-UNKNOWN "));
  Send("TXN.RUN t SET owner first\r\nSET item second\r\n");
  EXPECT_EQ(CommitCall(), "+OK\r\n-TRYAGAIN\r\n");
  Send("TXN.RUN u SET item first\r\nSET item second\r\n");
  EXPECT_EQ(CommitCall(), "+OK\r\n+OK\r\n");
}

TEST_F(ResentBlockTest, ALookupIsNoResend) {
  RefuseToken();
  simulation_.RunFor(1min);
  Send("TXN.RESULT t\r\n");
  EXPECT_EQ(CompleteCall({.outcome = Outcome::kUnknown, .error = ErrorCode::kTokenNotFound}),
            "+NOTFOUND\r\n");
  EXPECT_EQ(Send("SET owner second\r\n"), "-TRYAGAIN\r\n");
}

TEST_F(ResentBlockTest, AnExpiredTokenBlocksNoOtherWrite) {
  Send("TXN.RUN t ISSUED 1600000000000 SET owner first\r\n");
  EXPECT_THAT(CompleteCall({.outcome = Outcome::kUnknown, .error = ErrorCode::kTokenExpired}),
              StartsWith("-UNKNOWN the token"));
  Send("TXN.RUN u SET owner second\r\n");
  EXPECT_EQ(DescribeCalls(), "owner");
}

TEST_F(ResentBlockTest, AClientThatNeverResendsContinuesOnANewConnection) {
  RefuseToken();
  simulation_.RunFor(1min);
  for (int index = 0; index < 200 && !client_->is_closed; ++index) {
    Send(fmt::format("TXN.RUN {} SET owner second\r\n", index));
  }
  EXPECT_TRUE(client_->is_closed);
  EXPECT_EQ(DescribeCalls(), "");
}

TEST_F(ResentBlockTest, AClosedConnectionStartsNoFurtherWrite) {
  Send("INCR a\r\n");
  Send("INCR b\r\nTXN.RUN t INCR c\r\n");
  client_->connection->ShutDownOutput();
  RunUntilIdle();
  EXPECT_THAT(CommitCall(), StartsWith(":1\r\n-TRYAGAIN\r\n-UNKNOWN "));
  EXPECT_EQ(DescribeCalls(), "");
}

}  // namespace
}  // namespace pairkv::resp
