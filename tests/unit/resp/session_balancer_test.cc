// Which load on a server's event loop starts another thread.
#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

using namespace std::chrono_literals;

class SessionBalancerTest : public ServerTest {
 protected:
  static constexpr size_t kConnectionCount = 6;
  static constexpr Duration kCommandInterval = 1ms;

  void SetUp() override {
    auto group = std::make_shared<ServerGroup>(2, [this] { ++started_thread_count_; });
    server_ = *RespServer::Start(server_process_, core_, {.listen_address = "server:1"},
                                 {.group = std::move(group)});
    while (connections_.size() < kConnectionCount) connections_.push_back(Connect());
  }

  // Each connection sends one command per kCommandInterval. The simulated event loop takes no time,
  // so this function records `busy_time` as its work in each interval.
  void RunLoad(Duration duration, Duration busy_time) {
    for (Duration elapsed{}; elapsed < duration; elapsed += kCommandInterval) {
      for (const auto& client : connections_) client->connection->GetOutput().Append("PING\r\n");
      server_process_.counters().GetHistogram("event_loop_iteration").RecordDuration(busy_time);
      simulation_.RunFor(kCommandInterval);
    }
  }

  size_t started_thread_count_ = 0;
  std::vector<std::unique_ptr<TestConnection>> connections_;
};

TEST_F(SessionBalancerTest, StartsAThreadOnlyWhenTheConnectionsSaturateTheLoop) {
  for (const Duration busy_time : {10us, 300us, 800us}) {
    RunLoad(2s, busy_time);
    ASSERT_EQ(started_thread_count_, 0) << "busy_time " << busy_time.count();
  }
  RunLoad(200ms, kCommandInterval);
  EXPECT_EQ(started_thread_count_, 1);
}

TEST_F(SessionBalancerTest, ShortBurstsStartNoThread) {
  for (int burst = 0; burst < 20; ++burst) {
    RunLoad(60ms, kCommandInterval);
    RunLoad(113ms, 10us);
  }
  EXPECT_EQ(started_thread_count_, 0);
}

}  // namespace
}  // namespace pairkv::resp
