// The limit on the rate is tested in the simulator's overload scenarios.
#include "policy/admission_controller.h"

#include <gtest/gtest.h>

namespace pairkv {
namespace {

class BusyStateTest : public testing::Test, private AdmissionController::Handler {
 protected:
  // Records 20,000 requests per second. Returns whether the node is busy afterwards.
  bool RecordLoad(int duration_ms, Duration queue_delay) {
    for (int count = 0; count < 20 * duration_ms; ++count) {
      controller_.RecordRequest(now_ += Duration(50), queue_delay, load_);
    }
    return controller_.is_busy();
  }

  std::vector<AdmissionController::ClientLoad> ListClientLoads() const override { return {load_}; }
  void BroadcastCredit() override {}

  const AdmissionTuning tuning_{};
  AdmissionController controller_{tuning_, *this};
  AdmissionController::ClientLoad load_;
  Time now_{};
};

TEST_F(BusyStateTest, FollowsASustainedQueueDelayWithHysteresis) {
  const Duration near_delay = tuning_.busy_delay * 9 / 10;
  EXPECT_FALSE(RecordLoad(1000, near_delay));
  EXPECT_TRUE(RecordLoad(200, 2 * tuning_.busy_delay));
  EXPECT_TRUE(RecordLoad(1000, near_delay));
  EXPECT_FALSE(RecordLoad(200, {}));
  EXPECT_EQ(controller_.revision(), 2);
  EXPECT_EQ(controller_.rate(), 0);
}

TEST_F(BusyStateTest, IgnoresOneStall) {
  RecordLoad(1000, {});
  now_ += std::chrono::milliseconds(200);
  RecordLoad(10, std::chrono::milliseconds(100));
  EXPECT_FALSE(RecordLoad(50, {}));
  EXPECT_EQ(controller_.revision(), 0);
}

}  // namespace
}  // namespace pairkv
