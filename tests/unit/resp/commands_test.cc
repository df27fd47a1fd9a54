#include "protocol/client_messages.h"
#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

using CommandsTest = ServerTest;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

TEST_F(CommandsTest, SetOptionsBecomeFlags) {
  Send("set k v nx get exat 7\r\n");
  const Operation& operation = core_.calls.at(0).operations.at(0);
  EXPECT_EQ(operation.flags, kIfAbsent | kReturnPrevious | kAbsoluteTime);
  EXPECT_EQ(operation.number, 7000);
  EXPECT_EQ(CommitCall({{.found = true, .value = "old"}}), "$3\r\nold\r\n");
}

TEST_F(CommandsTest, InvalidArgumentsNeverReachTheCluster) {
  for (const std::string command : {"SET k",          "SET k v NX XX",
                                    "SET k v EX 0",   "SET k v EX 1 KEEPTTL",
                                    "SET k v EX",     "EXPIRE k 9223372036854775807",
                                    "INCRBY k 1.5",   "DECRBY k -9223372036854775808",
                                    "MSET a 1 b",     "HSET h a 1 b",
                                    "SELECT 1",       "SCAN x",
                                    "SCAN 0 COUNT 0", "HSCAN h x",
                                    "SCAN 0 MATCH",   "CHECK k EXISTS",
                                    "TXN.ID t",       "TXN.RUN t",
                                    "DISCARD",        "CLIENT SETNAME \"a b\""}) {
    EXPECT_THAT(Send(command + "\r\n"), StartsWith("-ERR ")) << command;
  }
  EXPECT_THAT(Send("GET " + std::string(kMaxKeyBytes + 1, 'k') + "\r\n"), HasSubstr("too large"));
  EXPECT_TRUE(core_.calls.empty());
}

TEST_F(CommandsTest, AnUnknownNameCannotForgeAReply) {
  EXPECT_EQ(Send("\"x\\r\\n+OK\"\r\n"), "-ERR unknown command 'x\\r\\n+OK'\r\n");
}

TEST_F(CommandsTest, AnHttpRequestClosesTheConnection) {
  Send("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET k v\r\n");
  EXPECT_TRUE(client_->is_closed);
  EXPECT_TRUE(core_.calls.empty());
}

TEST_F(CommandsTest, EachReplyUsesTheProtocolOfItsCommand) {
  Send("GET a\r\nHELLO 3\r\nGET b\r\n");
  const std::string replies = CommitCall();
  EXPECT_THAT(replies, StartsWith("$-1\r\n%7\r\n"));
  EXPECT_THAT(replies, testing::EndsWith("\r\n_\r\n"));
}

TEST_F(CommandsTest, ExecIsOneCallWithItsOptions) {
  Send("MULTI\r\nTXN.ID t\r\nTXN.NORETRY\r\nHCHECK h f MIN 2\r\nINCR a\r\nPING\r\nEXEC\r\n");
  ASSERT_EQ(DescribeCalls(), "h a");
  EXPECT_EQ(core_.calls[0].options.token, "t");
  EXPECT_FALSE(core_.calls[0].options.retry_conflicts);
  EXPECT_EQ(core_.calls[0].operations[0].flags, kOnField);
  EXPECT_EQ(SkipBlockReplies(CommitCall(), 5), "*5\r\n+OK\r\n+OK\r\n+OK\r\n:1\r\n+PONG\r\n");
}

TEST_F(CommandsTest, ABlockThatIsSentInStepsGetsEachReplyAtOnce) {
  EXPECT_EQ(Send("MULTI\r\n"), "+OK\r\n");
  EXPECT_EQ(Send("INCR a\r\n"), "+QUEUED\r\n");
  EXPECT_EQ(Send("INCR b\r\nEXEC\r\n"), "");
  EXPECT_EQ(CommitCall(), "+QUEUED\r\n*2\r\n:1\r\n:1\r\n");
}

TEST_F(CommandsTest, OutcomesHaveTheirPrefixes) {
  const auto execute = [&](const std::string& first_command, Result result) {
    Send("MULTI\r\n" + first_command + "\r\nCHECK a EXISTS\r\nINCR b\r\nEXEC\r\n");
    return SkipBlockReplies(CompleteCall(std::move(result)), 3);
  };
  EXPECT_THAT(execute("PING", {.outcome = Outcome::kCheckFailed}),
              StartsWith("-CHECKFAILED command 2 (check)"));
  EXPECT_THAT(execute("PING", {.outcome = Outcome::kUnavailable}), StartsWith("-TRYAGAIN\r\n"));
  EXPECT_THAT(execute("PING", {.outcome = Outcome::kConflict}), StartsWith("-TRYAGAIN\r\n"));
  EXPECT_EQ(execute("TXN.NORETRY", {.outcome = Outcome::kConflict}), "*-1\r\n");
  EXPECT_THAT(
      execute("PING",
              {.outcome = Outcome::kInvalid, .failed_index = 1, .error = ErrorCode::kWrongType}),
      StartsWith("-EXECABORT Transaction discarded because of command 3 (incr): WRONGTYPE"));
  EXPECT_THAT(execute("PING", {.outcome = Outcome::kUnknown}), StartsWith("-UNKNOWN "));
}

TEST_F(CommandsTest, AFailedCheckNamesItsKeyAndField) {
  const auto fail_operation = [&](size_t index) {
    Send(
        "WATCH w\r\nMULTI\r\nCHECK \"a\\r\\n'\" EXISTS\r\nHCHECK bag sword MIN 1\r\nMSETNX b 1 c "
        "1\r\nEXEC\r\n");
    CommitCall();
    return CompleteCall({.outcome = Outcome::kCheckFailed, .failed_index = index});
  };
  EXPECT_THAT(fail_operation(1), EndsWith(" (key 'a\\r\\n\\'')\r\n"));
  EXPECT_EQ(fail_operation(2),
            "-CHECKFAILED command 2 (hcheck) did not hold at version 0; nothing was applied (key "
            "'bag', field 'sword')\r\n");
  EXPECT_THAT(fail_operation(4), EndsWith(" (key 'c')\r\n"));
}

TEST_F(CommandsTest, OnlyRecentGoRedisGetsAFailedCheckAsExecAbort) {
  const auto fail_check = [&](const std::string& name, const std::string& version) {
    Send("CLIENT SETINFO LIB-NAME " + name + "\r\nCLIENT SETINFO LIB-VER " + version + "\r\n");
    Send("MULTI\r\nCHECK a EXISTS\r\nEXEC\r\n");
    return SkipBlockReplies(CompleteCall({.outcome = Outcome::kCheckFailed}), 1);
  };
  EXPECT_THAT(fail_check("go-redis(,go1.25)", "9.24.0"), StartsWith("-EXECABORT CHECKFAILED "));
  EXPECT_THAT(fail_check("go-redis(,go1.25)", "10.0.0"), StartsWith("-EXECABORT CHECKFAILED "));
  EXPECT_THAT(fail_check("go-redis(,go1.25)", "9.7.3"), StartsWith("-CHECKFAILED "));
  EXPECT_THAT(fail_check("redis-py", "9.24.0"), StartsWith("-CHECKFAILED "));
}

TEST_F(CommandsTest, PipelinedWatchGuardsExec) {
  Send("WATCH a\r\nMULTI\r\nSET b 1\r\nEXEC\r\n");
  CommitCall({{.found = true, .version = 42}});
  ASSERT_EQ(DescribeCalls(), "a b");
  EXPECT_EQ(core_.calls[0].operations[0].code, OpCode::kCheckVersion);
  EXPECT_EQ(core_.calls[0].operations[0].number, 42);
  EXPECT_EQ(CompleteCall({.outcome = Outcome::kCheckFailed}), "*-1\r\n");
}

TEST_F(CommandsTest, ExecFailsAfterAFailedWatch) {
  Send("WATCH a\r\nMULTI\r\nSET b 1\r\nEXEC\r\n");
  EXPECT_THAT(CompleteCall({.outcome = Outcome::kUnavailable}), EndsWith("+QUEUED\r\n*-1\r\n"));
  EXPECT_TRUE(core_.calls.empty());
}

TEST_F(CommandsTest, AnyQueueingErrorDiscardsTheTransaction) {
  std::string too_many_commands;
  for (int index = 0; index < 1000; ++index) too_many_commands += "INCR a\r\n";
  for (const std::string& commands :
       {std::string("NOPE\r\n"), std::string("SET a\r\n"), std::string("DBSIZE\r\n"),
        std::string("CHECK a MIN\r\n"), too_many_commands}) {
    EXPECT_THAT(Send("MULTI\r\nSET a 1\r\n" + commands + "SET b 1\r\nEXEC\r\n"),
                HasSubstr("-EXECABORT"));
  }
  EXPECT_TRUE(core_.calls.empty());
}

TEST_F(CommandsTest, MalformedInputInsideMultiAppliesNothing) {
  EXPECT_THAT(Send("MULTI\r\nSET a 1\r\n*1\r\n!\r\nEXEC\r\n"), HasSubstr("-ERR Protocol error"));
  simulation_.RunFor(std::chrono::seconds(1));
  EXPECT_TRUE(client_->is_closed);
  EXPECT_TRUE(core_.calls.empty());
}

TEST_F(CommandsTest, ScanResumesInsideABucket) {
  Send("SCAN 4294967301 MATCH a* COUNT 2\r\n");
  ASSERT_EQ(core_.queries.size(), 1);
  EXPECT_EQ(core_.queries[0].bucket, 1);
  EXPECT_EQ(core_.queries[0].body, EncodeToString(ListKeysBody{.min_hash = 5}));
  core_.queries[0].done(EncodeToString(KeyPage{.items = {{"ab"}, {"b"}}, .next_hash = 9}));
  EXPECT_EQ(Receive(), "*2\r\n$10\r\n4294967305\r\n*1\r\n$2\r\nab\r\n");
}

TEST_F(CommandsTest, ScanSizesItsFirstRoundByThePreviousScan) {
  Send("SCAN 0 COUNT 3\r\n");
  ASSERT_EQ(core_.queries.size(), 1);
  core_.queries[0].done(EncodeToString(KeyPage{.items = {{"a"}, {"b"}, {"c"}}}));
  core_.queries.clear();
  Send("SCAN 4294967296 COUNT 12\r\n");
  EXPECT_EQ(core_.queries.size(), 5);
}

TEST_F(CommandsTest, DbsizeIsTheAtomicCount) {
  core_.atomic_count = 106;
  EXPECT_EQ(Send("DBSIZE\r\n"), ":106\r\n");
  EXPECT_TRUE(core_.queries.empty());
}

TEST_F(CommandsTest, SparseScanSkipsEmptyBuckets) {
  core_.key_count = {.uncounted_buckets = {700}};
  Send("SCAN 0\r\n");
  size_t query_count = 0;
  std::string reply;
  for (; !core_.queries.empty(); ++query_count) {
    KeyPage page;
    if (core_.queries.front().bucket == 700) page.items.push_back({"a"});
    core_.queries.front().done(EncodeToString(page));
    core_.queries.pop_front();
    if (core_.queries.empty()) reply = Receive();
  }
  EXPECT_EQ(reply, "*2\r\n$1\r\n0\r\n*1\r\n$1\r\na\r\n");
  EXPECT_LT(query_count, 32);
  EXPECT_THAT(core_.key_count_limits, testing::ElementsAre(0));
}

TEST_F(CommandsTest, DbsizeDoesNotFallBackAfterATimeout) {
  core_.atomic_count = absl::DeadlineExceededError("");
  EXPECT_THAT(Send("DBSIZE\r\n"), StartsWith("-TRYAGAIN\r\n"));
  EXPECT_TRUE(core_.queries.empty());
}

TEST_F(CommandsTest, ScanTimesOutRatherThanSkippingABucket) {
  Send("SCAN 0\r\n");
  core_.queries.at(0).done(EncodeToString(KeyPage{}));
  simulation_.RunFor(std::chrono::milliseconds(2800));
  EXPECT_THAT(Receive(), StartsWith("-TRYAGAIN\r\n"));
}

TEST_F(CommandsTest, PasswordsGrantRoles) {
  StartServer({.credentials = {.application_password = "game", .admin_password = "operator"}});
  EXPECT_THAT(Send("GET a\r\n"), StartsWith("-NOAUTH "));
  EXPECT_THAT(Send("HELLO 3\r\n"), StartsWith("-NOAUTH "));
  EXPECT_THAT(Send("AUTH \"\"\r\n"), StartsWith("-WRONGPASS "));
  EXPECT_THAT(Send("AUTH game\r\nCLIENT LIST\r\n"), StartsWith("+OK\r\n-NOPERM "));
  EXPECT_THAT(Send("HELLO 3 AUTH default operator\r\nCLIENT LIST\r\n"), HasSubstr("resp=3"));
  EXPECT_THAT(Send("RESET\r\nGET a\r\n"), StartsWith("+RESET\r\n-NOAUTH "));
  EXPECT_TRUE(core_.calls.empty());
  simulation_.RunFor(std::chrono::seconds(11));
  EXPECT_TRUE(client_->is_closed);
}

TEST_F(CommandsTest, ConnectionLimitRefusesWithAnError) {
  StartServer({.max_connection_count = 1});
  const std::unique_ptr<TestConnection> second = Connect();
  EXPECT_EQ(second->received, "-ERR max number of clients reached\r\n");
  EXPECT_EQ(Send("QUIT\r\n"), "+OK\r\n");
  EXPECT_EQ(server_->GetConnectionCount(), 0);
}

TEST_F(CommandsTest, BufferLimitClosesOnlyTheLargestConnection) {
  StartServer({.max_buffer_bytes = 10'000});
  const std::unique_ptr<TestConnection> large = Connect();
  Send("MULTI\r\nSET a 1\r\n");
  large->connection->GetOutput().Append("*1\r\n$50000\r\n" + std::string(20'000, 'x'));
  EXPECT_EQ(Send("DISCARD\r\n"), "+OK\r\n");
  EXPECT_TRUE(large->is_closed);
}

}  // namespace
}  // namespace pairkv::resp
