#include "policy/copy_pacer.h"

#include <gtest/gtest.h>

namespace pairkv {
namespace {

using namespace std::chrono_literals;

class CopyPacerTest : public testing::Test {
 protected:
  void RecordRequests(Duration queue_delay) {
    for (int index = 0; index < 30; ++index) pacer_.RecordRequest(now_ += 1ms, queue_delay);
  }
  Duration GetPause(size_t kibibyte_count) const {
    return pacer_.ChargeBytes(now_, Time::min(), kibibyte_count << 10U) - now_;
  }

  ReplicationTuning tuning_;
  CopyPacer pacer_{tuning_};
  Time now_{1s};
};

TEST_F(CopyPacerTest, CopiesDoNotPauseWhileRequestsArePrompt) {
  EXPECT_EQ(GetPause(1024), 0ms);
  RecordRequests(tuning_.tolerated_request_delay);
  EXPECT_EQ(GetPause(1024), 0ms);
}

TEST_F(CopyPacerTest, PauseGrowsWithTheDelayAndTheBytes) {
  RecordRequests(tuning_.tolerated_request_delay + 3ms);
  EXPECT_EQ(GetPause(32), 3ms);
  EXPECT_EQ(GetPause(64), 6ms);
  EXPECT_EQ(pacer_.ChargeBytes(now_, now_ + 5ms, size_t{32} << 10U), now_ + 8ms);
}

TEST_F(CopyPacerTest, CopiesKeepAMinimumRateInAnyOverload) {
  RecordRequests(10s);
  EXPECT_EQ(GetPause(32), tuning_.max_chunk_pause);
  EXPECT_LE(GetPause(size_t{1} << 20U), 400ms);
}

TEST_F(CopyPacerTest, PausesEndWithTheRequests) {
  RecordRequests(20ms);
  now_ += 100ms;
  EXPECT_EQ(GetPause(32), 0ms);
  pacer_.RecordRequest(now_, 0ms);
  EXPECT_EQ(GetPause(32), 0ms);
}

}  // namespace
}  // namespace pairkv
