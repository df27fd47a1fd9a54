// Every duration in these tests is simulated time.
#include "policy/peer_monitor.h"

#include <gtest/gtest.h>

#include "tests/simulation/environment/sim_network.h"
#include "tests/simulation/environment/sim_process.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

class PeerMonitorTest : public testing::Test, private PeerMonitor::Delegate {
 protected:
  static constexpr NodeId kPeerCount = 64;

  PeerMonitorTest() {
    for (NodeId peer = 0; peer < kPeerCount; ++peer) monitor_.SetIncarnation(peer, 1);
  }

  void SendPing(NodeId peer) override {
    ++ping_count_;
    if (!answers_pings_) return;
    process_.Schedule(1ms, [this, peer] {
      monitor_.RecordMessage(peer);
      monitor_.RecordRoundTrip(1ms);
    });
  }
  void OnSuspicionStart(NodeId /*peer*/, Duration unanswered_duration) override {
    unanswered_duration_ = unanswered_duration;
    ++start_count_;
  }
  void OnSuspicionEnd(NodeId /*peer*/) override { ++end_count_; }

  Simulation simulation_{/*seed=*/1};
  SimNetwork network_{simulation_};
  SimProcess process_{network_, "node"};
  const ControllerTuning tuning_;
  PeerMonitor monitor_{process_, tuning_, *this};
  bool answers_pings_ = true;
  int ping_count_ = 0;
  int start_count_ = 0;
  int end_count_ = 0;
  Duration unanswered_duration_{};  // Of the last suspicion.
};

TEST_F(PeerMonitorTest, BusyLinkCarriesNoPing) {
  monitor_.SetPartner(1, true);
  for (int batch = 0; batch < 1000; ++batch) {
    monitor_.ExpectAnswer(1);
    simulation_.RunFor(3ms);
    monitor_.RecordMessage(1);
  }
  EXPECT_EQ(ping_count_, 0);
}

TEST_F(PeerMonitorTest, IdlePingRateDoesNotGrowWithThePartnerCount) {
  for (const NodeId partner_count : {4U, 16U, kPeerCount}) {
    for (NodeId peer = 0; peer < partner_count; ++peer) monitor_.SetPartner(peer, true);
    simulation_.RunFor(1s);
    ping_count_ = 0;
    simulation_.RunFor(10s);
    EXPECT_NEAR(ping_count_, 10s / tuning_.idle_ping_interval, 70) << partner_count;
  }
  EXPECT_EQ(start_count_, 0);
}

TEST_F(PeerMonitorTest, LateAnswerOfARunningPeerIsNoSuspicion) {
  monitor_.ExpectAnswer(1);
  simulation_.RunFor(1s);
  EXPECT_EQ(ping_count_, 1);
  EXPECT_EQ(start_count_, 0);
}

TEST_F(PeerMonitorTest, SilenceCountsFromTheAwaitedAnswerOrElseFromThePing) {
  answers_pings_ = false;
  monitor_.ExpectAnswer(1);
  simulation_.RunFor(1s);
  EXPECT_EQ(unanswered_duration_, 2 * tuning_.peer_timeout.min);
  monitor_.SetPartner(2, true);
  simulation_.RunFor(1s);
  EXPECT_EQ(start_count_, 2);
  EXPECT_EQ(unanswered_duration_, tuning_.peer_timeout.min);
}

TEST_F(PeerMonitorTest, SuspectsAPeerOnceUntilItsNextMessage) {
  answers_pings_ = false;
  monitor_.ExpectAnswer(1);
  simulation_.RunFor(15ms);
  EXPECT_FALSE(monitor_.IsSuspected(1));
  simulation_.RunFor(3ms);
  EXPECT_TRUE(monitor_.IsSuspected(1));
  simulation_.RunFor(10s);
  EXPECT_EQ(start_count_, 1);
  EXPECT_NEAR(ping_count_, 10s / tuning_.peer_timeout.max, 10);
  monitor_.RecordMessage(1);
  EXPECT_EQ(end_count_, 1);
}

TEST_F(PeerMonitorTest, TimeoutFollowsTheRoundTrip) {
  answers_pings_ = false;
  for (int sample = 0; sample < 50; ++sample) monitor_.RecordRoundTrip(50ms);
  monitor_.ExpectAnswer(1);
  simulation_.RunFor(180ms);
  EXPECT_FALSE(monitor_.IsSuspected(1));
  simulation_.RunFor(30ms);
  EXPECT_TRUE(monitor_.IsSuspected(1));
}

TEST_F(PeerMonitorTest, TimeoutOfABusyLinkFallsAgainAfterLatePongs) {
  monitor_.SetPartner(1, true);
  for (int sample = 0; sample < 15; ++sample) monitor_.RecordRoundTrip(3s - sample * 200ms);
  for (int batch = 0; batch < 200; ++batch) {
    monitor_.ExpectAnswer(1);
    simulation_.RunFor(3ms);
    monitor_.RecordMessage(1);
  }
  answers_pings_ = false;
  monitor_.ExpectAnswer(1);
  simulation_.RunFor(18ms);
  EXPECT_TRUE(monitor_.IsSuspected(1));
}

TEST_F(PeerMonitorTest, LostConnectionIsASuspicionOnlyOfANeededPeer) {
  monitor_.SetPartner(1, true);
  monitor_.RecordConnectionLoss(1);
  monitor_.RecordConnectionLoss(2);
  EXPECT_TRUE(monitor_.IsSuspected(1));
  EXPECT_FALSE(monitor_.IsSuspected(2));
}

TEST_F(PeerMonitorTest, IgnoresAPeerThatIsDown) {
  monitor_.SetPartner(1, true);
  monitor_.RecordConnectionLoss(1);
  monitor_.SetIncarnation(1, 0);
  monitor_.ExpectAnswer(1);
  simulation_.RunFor(1s);
  EXPECT_EQ(end_count_, 1);
  EXPECT_EQ(ping_count_, 0);
}

TEST_F(PeerMonitorTest, OwnPauseIsNoEvidenceAgainstAPeer) {
  for (int round = 0; round < 20; ++round) {
    monitor_.ExpectAnswer(1);
    simulation_.RunFor(8500us);
    process_.Pause();
    simulation_.RunFor(1s);
    process_.Resume();
    simulation_.RunFor(1s);
  }
  EXPECT_EQ(ping_count_, 20);
  EXPECT_EQ(start_count_, 0);
}

}  // namespace
}  // namespace pairkv
