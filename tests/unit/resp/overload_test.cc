// Which requests a server refuses while its own core is overloaded.
#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class OverloadTest : public ServerTest {
 protected:
  // A second connection sends reads that take 45 ms, and the loop never waits.
  void SetUp() override {
    ServerTest::SetUp();
    load_ = Connect();
    load_->connection->GetOutput().Append("CLIENT OVERLOAD REFUSE\r\nCLIENT ORDERING KEY\r\n");
  }

  static bool IsLoadCall(const MockClientCore::Call& call) {
    return call.operations[0].key.starts_with("load");
  }

  void RunLoadUntilRefusal() {
    for (int round = 0; round < 2000 && load_->received.find("-OVERLOADED") == std::string::npos;
         ++round) {
      server_process_.counters().GetHistogram("event_loop_iteration").RecordDuration(1ms);
      for (int index = 0; index < 4; ++index) {
        load_->connection->GetOutput().Append(fmt::format("GET load{}\r\n", ++load_key_count_));
      }
      simulation_.RunFor(1ms);
      for (auto call = core_.calls.begin(); call != core_.calls.end();) {
        if (!IsLoadCall(*call)) {
          ++call;
          continue;
        }
        server_process_.Schedule(45ms, [done = std::move(call->done)]() mutable {
          done({.outcome = Outcome::kCommitted, .results = {{}}});
        });
        call = core_.calls.erase(call);
      }
    }
    ASSERT_THAT(load_->received, HasSubstr("-OVERLOADED"));
  }

  // The input arrives while the backlog is above its limit.
  std::string SendInOverload(std::string_view bytes) {
    RunLoadUntilRefusal();
    for (int index = 0; index < 200; ++index)
      load_->connection->GetOutput().Append("GET load1\r\n");
    simulation_.RunFor(1ms);
    std::erase_if(core_.calls, IsLoadCall);
    return Send(bytes);
  }

  std::unique_ptr<TestConnection> load_;
  size_t load_key_count_ = 0;
};

TEST_F(OverloadTest, RefusesOnlyTheRequestsOfMultiplexedConnections) {
  EXPECT_EQ(SendInOverload("GET a\r\nGET b\r\n"), "");
  EXPECT_EQ(DescribeCalls(), "a b");
}

TEST_F(OverloadTest, SparesAPipelineThatIsSentCommandByCommand) {
  for (int index = 0; index < 10; ++index) Send("GET a\r\n");
  while (!core_.calls.empty()) CommitCall();
  EXPECT_EQ(SendInOverload("GET b\r\n"), "");
  EXPECT_EQ(DescribeCalls(), "b");
}

TEST_F(OverloadTest, TakesAKeyOrderedConnectionThatDoesNotWaitForMultiplexed) {
  Send("CLIENT ORDERING KEY\r\n");
  for (int index = 0; index < 5; ++index) Send("GET a\r\n");
  while (!core_.calls.empty()) CommitCall();
  EXPECT_EQ(SendInOverload("GET a\r\nPING\r\nSET b 1\r\nTXN.RUN token SET c 1\r\n"),
            "-TRYAGAIN\r\n+PONG\r\n-TRYAGAIN\r\n");
  EXPECT_EQ(DescribeCalls(), "c");
}

TEST_F(OverloadTest, SparesALongPipeline) {
  Send("CLIENT ORDERING KEY\r\n");
  for (int index = 0; index < 5; ++index) Send("GET a\r\n");
  std::string commands;
  for (int index = 0; index < 2100; ++index) commands += "GET a\r\n";
  Send(commands);
  while (!core_.calls.empty()) CommitCall();
  EXPECT_EQ(SendInOverload("GET b\r\n"), "");
  EXPECT_EQ(DescribeCalls(), "b");
}

TEST_F(OverloadTest, ARefusedTokenHoldsBackNoLaterWriteOfADeclaredConnection) {
  EXPECT_EQ(Send("CLIENT OVERLOAD REFUSE\r\n"), "+OK\r\n");
  EXPECT_EQ(SendInOverload("MULTI\r\nTXN.ID first\r\nSET a 1\r\nEXEC\r\n"),
            "+OK\r\n+QUEUED\r\n+QUEUED\r\n-OVERLOADED this send had no effect\r\n");
  simulation_.RunFor(1s);
  server_process_.counters().GetHistogram("event_loop_iteration").RecordDuration(1ms);
  EXPECT_EQ(Send("TXN.RUN second SET a 2\r\n"), "");
  EXPECT_EQ(core_.calls.back().options.token, "second");
}

TEST_F(OverloadTest, AdmitsTheCommitOfAVersionedTrade) {
  Send("CLIENT OVERLOAD REFUSE\r\n");
  EXPECT_THAT(SendInOverload("GETV b\r\nMULTI\r\nCHECK a VERSION 1\r\nSET a 1\r\nEXEC\r\n"),
              testing::StartsWith("-OVERLOADED"));
  EXPECT_EQ(DescribeCalls(), "a a");
}

}  // namespace
}  // namespace pairkv::resp
