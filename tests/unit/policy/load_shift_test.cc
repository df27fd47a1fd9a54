#include <gtest/gtest.h>

#include "policy/admission_controller.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

class LoadShiftTest : public testing::Test, private AdmissionController::Handler {
 protected:
  LoadShiftTest() { SendRequests(2s, /*interval=*/100us, /*queue_delay=*/1ms); }

  std::vector<AdmissionController::ClientLoad> ListClientLoads() const override { return {load_}; }
  void BroadcastCredit() override {}
  Duration GetCommitLatency() const override { return 1ms; }

  // With `has_shift`, the node gains a primary before each request.
  void SendRequests(Duration duration, Duration interval, Duration queue_delay,
                    bool has_shift = false) {
    for (const Time end_time = now_ + duration; now_ < end_time; now_ += interval) {
      if (has_shift) admission_.ExpectLoadShift(now_);
      admission_.RecordRequest(now_, queue_delay, load_);
    }
  }

  const AdmissionTuning tuning_;
  AdmissionController admission_{tuning_, *this};
  AdmissionController::ClientLoad load_;
  Time now_ = 1s;
};

TEST_F(LoadShiftTest, BurstAfterAShiftStartsNoLimit) {
  admission_.ExpectLoadShift(now_);
  SendRequests(150ms, 30us, 25ms);
  EXPECT_EQ(admission_.rate(), 0U);
}

TEST_F(LoadShiftTest, SameBurstWithoutARecentShiftStartsALimit) {
  admission_.ExpectLoadShift(now_);
  SendRequests(500ms, 100us, 1ms);
  SendRequests(150ms, 30us, 25ms);
  EXPECT_GT(admission_.rate(), 0U);
}

TEST_F(LoadShiftTest, OverloadDuringContinuousShiftsStartsALimit) {
  SendRequests(250ms, 30us, 25ms, /*has_shift=*/true);
  EXPECT_GT(admission_.rate(), 0U);
}

}  // namespace
}  // namespace pairkv
