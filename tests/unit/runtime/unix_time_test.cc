#include <gtest/gtest.h>

#include <thread>

#include "tests/unit/runtime/loop_fixture.h"

namespace pairkv {
namespace {

using UnixTimeTest = LoopFixture;

// The process may be paused anywhere, and then read requests that were sent during the pause.
TEST_F(UnixTimeTest, AdvancesWithinOneCallback) {
  std::optional<int64_t> elapsed_ms;
  loop_->Schedule(Duration::zero(), [&] {
    const int64_t start_ms = loop_->GetUnixTimeMs();
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    elapsed_ms = loop_->GetUnixTimeMs() - start_ms;
  });
  ASSERT_TRUE(RunUntil([&] { return elapsed_ms.has_value(); }));
  EXPECT_GT(elapsed_ms, 0);
}

}  // namespace
}  // namespace pairkv
