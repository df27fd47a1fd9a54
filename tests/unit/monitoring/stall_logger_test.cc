#include "monitoring/stall_logger.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>
#include <thread>

#include "runtime/event_loop.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;

[[gnu::noinline]] void BlockThread() { std::this_thread::sleep_for(milliseconds(500)); }

// Returns the log of a loop that starts after BlockThread.
std::string RunBlockedLoop(Duration threshold) {
  std::ostringstream log;
  const auto previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "test", std::make_shared<spdlog::sinks::ostream_sink_mt>(log)));
  const std::unique_ptr<EventLoop> loop = *EventLoop::Create();
  const StallLogger logger(*loop, threshold);
  BlockThread();
  loop->Schedule(Duration::zero(), [&] { loop->Stop(); });
  loop->Run();
  spdlog::set_default_logger(previous_logger);
  return log.str();
}

TEST(StallLoggerTest, NamesTheBlockingFunction) {
  EXPECT_THAT(RunBlockedLoop(milliseconds(200)),
              testing::ContainsRegex("stalled for [0-9]{3,} ms.*BlockThread"));
}

TEST(StallLoggerTest, IgnoresDelayBelowThreshold) {
  EXPECT_EQ(RunBlockedLoop(std::chrono::minutes(1)), "");
}

TEST(StallLoggerTest, ZeroThresholdDisablesLogging) {
  EXPECT_EQ(RunBlockedLoop(Duration::zero()), "");
}

}  // namespace
}  // namespace pairkv
