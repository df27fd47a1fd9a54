// SLOWLOG, and the latency histograms.
#include <numeric>

#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class SlowLogTest : public ServerTest {
 protected:
  void SetUp() override { StartServer({.slow_threshold = 100ms}); }

  uint64_t CountRequests(const std::string& operation, const std::string& outcome) {
    const auto& counts =
        server_process_.counters()
            .GetHistogram("resp_request", {{"operation", operation}, {"outcome", outcome}})
            .counts();
    return std::accumulate(counts.begin(), counts.end(), uint64_t{0});
  }
};

TEST_F(SlowLogTest, ListsASlowTradeWithItsKeysAndDelays) {
  Send("CLIENT SETNAME shop\r\nGET quick\r\n");
  CommitCall();
  EXPECT_EQ(Send("SLOWLOG LEN\r\n"), ":0\r\n");

  Send("MULTI\r\nCHECK wallet MIN 1\r\nDECR wallet\r\nSET bank secret\r\nEXEC\r\n");
  simulation_.RunFor(200ms);
  CompleteCall({.outcome = Outcome::kCommitted, .retry_count = 3, .lock_wait_us = 150'000});
  const std::string reply = Send("SLOWLOG GET\r\n");
  EXPECT_THAT(reply, HasSubstr("*4\r\n$4\r\nexec\r\n$6\r\nwallet\r\n$4\r\nbank\r\n"));
  EXPECT_THAT(reply, testing::ContainsRegex(
                         "outcome=committed queued_us=[0-9]{1,3} lock_wait_us=150000 retries=3"));
  EXPECT_THAT(reply, testing::EndsWith("$4\r\nshop\r\n"));
  EXPECT_EQ(CountRequests("read", "committed"), 1U);
  EXPECT_EQ(CountRequests("transaction", "committed"), 1U);

  EXPECT_EQ(Send("SLOWLOG GET 0\r\nSLOWLOG RESET\r\nSLOWLOG GET -1\r\n"), "*0\r\n+OK\r\n*0\r\n");
  EXPECT_THAT(Send("SLOWLOG GET -2\r\n"), testing::StartsWith("-ERR"));
}

TEST_F(SlowLogTest, TruncatesKeysAndKeepsTheNewestEntries) {
  for (size_t index = 0; index <= SlowLog::kMaxEntryCount; ++index) {
    Send(fmt::format("SET {} 1\r\n", std::string(1000, 'k')));
    simulation_.RunFor(100ms);
    CompleteCall({.outcome = Outcome::kUnavailable});
  }
  EXPECT_EQ(Send("SLOWLOG LEN\r\n"), ":128\r\n");
  const std::string reply = Send("SLOWLOG GET 1\r\n");
  EXPECT_THAT(reply, testing::StartsWith("*1\r\n*6\r\n:128\r\n"));
  EXPECT_THAT(reply, HasSubstr("\r\n" + std::string(109, 'k') + "...\r\n"));
  EXPECT_EQ(CountRequests("write", "unavailable"), 129U);
}

}  // namespace
}  // namespace pairkv::resp
