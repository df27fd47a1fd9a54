// The control law, on a seeded model of one process whose packets pass a single queue.
#include "runtime/packet_pacer.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <vector>

namespace pairkv {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kMaxSpacing = milliseconds(25);  // Without losses.
constexpr size_t kDestinationCount = 300;
constexpr Duration kPacketServiceTime{50};  // 20,000 packets per second.

class PacerModel {
 public:
  struct Statistics {
    int64_t message_count = 0;
    int64_t packet_count = 0;
    int64_t held_message_count = 0;
    Duration max_queueing_delay{};
    Duration max_spacing{};
  };

  PacerModel() {
    for (size_t index = 0; index < kDestinationCount; ++index) {
      destinations_.push_back({PacketPacer(controller_)});
    }
  }

  // Sends Poisson messages to random destinations for `duration`.
  Statistics Run(double messages_per_second, Duration duration) {
    constexpr Duration kIterationTime{100};
    std::poisson_distribution<int> message_count(
        messages_per_second * std::chrono::duration<double>(kIterationTime).count());
    statistics_ = {};
    for (const Time end_time = now_ + duration; now_ < end_time; now_ += kIterationTime) {
      for (; !replies_.empty() && replies_.front().arrival_time <= now_; replies_.pop_front()) {
        const Reply& reply = replies_.front();
        destinations_[reply.index].pacer.RecordRoundTrip(reply.round_trip, now_);
      }
      for (int count = message_count(random_); count > 0; --count) {
        Destination& destination = destinations_[random_() % kDestinationCount];
        destination.has_output = true;
        ++statistics_.message_count;
        if (destination.pacer.GetSendTime(now_) > now_) ++statistics_.held_message_count;
      }
      for (size_t index = 0; index < kDestinationCount; ++index) SendIfDue(index);
      statistics_.max_spacing = std::max(statistics_.max_spacing, controller_.spacing());
    }
    return statistics_;
  }

  void RecordLoss() { destinations_[0].pacer.RecordLoss(now_); }

  // Added to the round trips of the first `slow_destination_count` destinations.
  Duration extra_delay{};
  size_t slow_destination_count = kDestinationCount;

 private:
  struct Destination {
    PacketPacer pacer;
    bool has_output = false;
  };
  struct Reply {
    Time arrival_time;
    size_t index;
    Duration round_trip;
  };

  void SendIfDue(size_t index) {
    Destination& destination = destinations_[index];
    if (!destination.has_output || destination.pacer.GetSendTime(now_) > now_) return;
    destination.has_output = false;
    destination.pacer.RecordSend(now_);
    queue_end_time_ = std::max(queue_end_time_, now_) + kPacketServiceTime;
    const Duration queueing_delay = queue_end_time_ - now_;
    const Duration path_delay =
        milliseconds(1) + (index < slow_destination_count ? extra_delay : Duration::zero());
    replies_.push_back({queue_end_time_ + milliseconds(1), index, queueing_delay + path_delay});
    ++statistics_.packet_count;
    statistics_.max_queueing_delay = std::max(statistics_.max_queueing_delay, queueing_delay);
  }

  Counters counters_;
  SpacingController controller_{2 * kMaxSpacing, counters_};
  std::vector<Destination> destinations_;
  std::deque<Reply> replies_;
  std::mt19937_64 random_{1};
  Time now_{};
  Time queue_end_time_{};
  Statistics statistics_;
};

TEST(PacketPacerTest, HoldsNothingBelowTheCapacity) {
  EXPECT_EQ(PacerModel().Run(17'000, seconds(5)).held_message_count, 0);
}

TEST(PacketPacerTest, BoundsTheQueueInAnOverloadAndStopsHoldingAfterIt) {
  for (const double messages_per_second : {25'000, 50'000, 200'000}) {
    PacerModel model;
    model.Run(5000, seconds(1));
    model.Run(messages_per_second, seconds(4));
    const PacerModel::Statistics overload = model.Run(messages_per_second, seconds(3));
    EXPECT_LT(overload.max_queueing_delay, milliseconds(60)) << messages_per_second;
    EXPECT_GT(overload.packet_count, 3 * 18'000) << messages_per_second;
    model.Run(10'000, seconds(1));
    EXPECT_EQ(model.Run(10'000, seconds(1)).held_message_count, 0) << messages_per_second;
  }
}

TEST(PacketPacerTest, ReactsToASuddenOverloadFasterThanToOneStall) {
  PacerModel model;
  model.Run(8000, seconds(1));
  model.extra_delay = milliseconds(100);
  model.Run(8000, milliseconds(10));
  model.extra_delay = {};
  EXPECT_LE(model.Run(8000, seconds(1)).max_spacing, milliseconds(2));
  EXPECT_EQ(model.Run(60'000, milliseconds(250)).max_spacing, kMaxSpacing);
}

TEST(PacketPacerTest, DelayThatSpacingCannotReduceCausesOnlyAProportionalSpacing) {
  PacerModel model;
  model.Run(8000, seconds(1));
  model.extra_delay = TransportTuning().tolerated_queueing_delay + milliseconds(2);
  const Duration max_spacing = model.Run(8000, seconds(5)).max_spacing;
  EXPECT_GE(max_spacing, milliseconds(3));
  EXPECT_LE(max_spacing, milliseconds(6));
}

TEST(PacketPacerTest, IgnoresAMinorityOfSlowDestinations) {
  PacerModel model;
  model.Run(8000, seconds(1));
  model.extra_delay = milliseconds(100);
  model.slow_destination_count = kDestinationCount / 4;
  EXPECT_EQ(model.Run(8000, seconds(3)).held_message_count, 0);
}

TEST(PacketPacerTest, ProcessWithFewPacketsDoesNotSpaceThem) {
  PacerModel model;
  model.Run(1000, seconds(3));
  model.extra_delay = milliseconds(100);
  EXPECT_EQ(model.Run(1000, seconds(3)).held_message_count, 0);
}

TEST(PacketPacerTest, LossDoublesTheLimitForAShortTime) {
  PacerModel model;
  model.Run(8000, seconds(1));
  model.extra_delay = milliseconds(200);
  EXPECT_EQ(model.Run(8000, seconds(1)).max_spacing, kMaxSpacing);
  model.RecordLoss();
  EXPECT_EQ(model.Run(8000, seconds(1)).max_spacing, 2 * kMaxSpacing);
  EXPECT_EQ(model.Run(8000, seconds(1)).max_spacing, kMaxSpacing);
}

TEST(PacketPacerTest, LongerRouteBecomesTheBase) {
  PacerModel model;
  model.Run(8000, seconds(1));
  model.extra_delay = milliseconds(30);
  EXPECT_EQ(model.Run(8000, seconds(62)).max_spacing, kMaxSpacing);
  EXPECT_EQ(model.Run(8000, seconds(1)).held_message_count, 0);
}

TEST(PacketPacerTest, SendsOfOneIterationShareTheirTurnAndTheMaximumLimitsARemoteRequest) {
  Counters counters;
  SpacingController controller(milliseconds(10), counters);
  PacketPacer pacer(controller);
  pacer.set_remote_spacing(milliseconds(60));
  const Time now = seconds(1);
  pacer.RecordSend(now);
  EXPECT_EQ(pacer.GetSendTime(now), now);
  EXPECT_EQ(pacer.GetSendTime(now + Duration(1)), now + milliseconds(10));
}

TEST(MachineDelayTest, OneSlowRemoteProcessWithMostPacketsDoesNotCount) {
  Counters counters;
  SpacingController controller(kMaxSpacing, counters);
  MachineDelayReader reader(counters);
  std::vector<PacketPacer> pacers(4, PacketPacer(controller));
  for (PacketPacer& pacer : pacers) pacer.RecordRoundTrip(milliseconds(2), Time{});
  EXPECT_EQ(reader.TakeDelay(), std::nullopt);
  for (Time now = milliseconds(1); now < seconds(2); now += milliseconds(1)) {
    pacers[0].RecordRoundTrip(milliseconds(60), now);
    if (now % milliseconds(25) != Duration::zero()) continue;
    for (size_t index = 1; index < pacers.size(); ++index) {
      pacers[index].RecordRoundTrip(milliseconds(5), now);
    }
  }
  EXPECT_EQ(reader.TakeDelay(), milliseconds(3));
  EXPECT_EQ(reader.TakeDelay(), std::nullopt);
}

}  // namespace
}  // namespace pairkv
