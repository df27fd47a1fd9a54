#include "policy/delay_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace pairkv {
namespace {

using std::chrono::milliseconds;

constexpr size_t kChunkBytes = 64'000;
constexpr size_t kMinWindowBytes = 4 * kChunkBytes;
constexpr Duration kQueueDelay = milliseconds(5);

struct Transfer {
  double utilization = 0;
  Duration max_queue_delay{};
};

// Models one second of sending through a first-in, first-out bottleneck.
Transfer ModelTransfer(size_t bytes_per_microsecond, Duration round_trip) {
  constexpr Duration kDuration = std::chrono::seconds(1);
  const Duration service_time(kChunkBytes / bytes_per_microsecond);
  DelayWindow window(kMinWindowBytes, kQueueDelay);
  FlightQueue flights;
  std::deque<Time> completion_times;
  Time free_time{};
  Transfer transfer;
  for (Time now{}; now < kDuration; now = completion_times.front()) {
    if (!flights.empty()) {
      flights.CompleteOldest(window, now);
      completion_times.pop_front();
      transfer.utilization += static_cast<double>(service_time.count()) / kDuration.count();
    }
    while (flights.byte_count() < window.GetLimit(now)) {
      transfer.max_queue_delay = std::max(transfer.max_queue_delay, free_time - now);
      free_time = std::max(free_time, now) + service_time;
      flights.Add(kChunkBytes, now);
      completion_times.push_back(free_time + round_trip);
    }
  }
  return transfer;
}

TEST(DelayWindowTest, FillsTheBottleneckWithAShortQueue) {
  for (const size_t bytes_per_microsecond : {50, 200, 1000}) {
    for (const Duration round_trip : {Duration(100), Duration(2000), Duration(10'000)}) {
      SCOPED_TRACE(testing::Message() << bytes_per_microsecond << " " << round_trip.count());
      const Transfer transfer = ModelTransfer(bytes_per_microsecond, round_trip);
      EXPECT_GT(transfer.utilization, 0.85);
      EXPECT_LT(transfer.max_queue_delay, 2 * kQueueDelay);
    }
  }
}

TEST(DelayWindowTest, ReturnsToTheMinimumWithoutCompletions) {
  DelayWindow window(kMinWindowBytes, kQueueDelay);
  window.RecordCompletion(10 * kMinWindowBytes, Time{}, milliseconds(1));
  EXPECT_EQ(window.GetLimit(milliseconds(2)), 10 * kMinWindowBytes);
  EXPECT_EQ(window.GetLimit(milliseconds(7)), kMinWindowBytes);
}

TEST(FlightQueueTest, SilenceStartsAtTheFirstSendOrTheLastCompletion) {
  DelayWindow window(kMinWindowBytes, kQueueDelay);
  FlightQueue flights;
  flights.Add(100, milliseconds(10));
  flights.Add(100, milliseconds(20));
  flights.CompleteAllBut(101, window, milliseconds(25));
  EXPECT_EQ(flights.GetStallDuration(milliseconds(30)), milliseconds(20));
  flights.CompleteAllBut(100, window, milliseconds(30));
  EXPECT_EQ(flights.byte_count(), 100);
  EXPECT_EQ(flights.GetStallDuration(milliseconds(35)), milliseconds(5));
  flights.CompleteAllBut(0, window, milliseconds(40));
  EXPECT_EQ(flights.GetStallDuration(milliseconds(50)), Duration::zero());
}

TEST(FlightQueueTest, DrainDurationFollowsThePathAndIgnoresStallsOfTheSender) {
  DelayWindow window(kMinWindowBytes, kQueueDelay);
  FlightQueue flights;
  Time now{};
  const auto estimate_after_polls = [&](Duration interval, size_t remaining_chunk_count) {
    for (int count = 0; count < 100; ++count) {
      flights.CompleteAllBut(remaining_chunk_count * kChunkBytes, window, now += interval);
      while (flights.size() < 4) flights.Add(kChunkBytes, now);
    }
    return ToMilliseconds(flights.EstimateDrainDuration());
  };
  EXPECT_EQ(estimate_after_polls(milliseconds(50), 0), 0);
  EXPECT_NEAR(estimate_after_polls(milliseconds(10), 3), 40, 1);
  EXPECT_LE(estimate_after_polls(milliseconds(1), 0), 1);
}

}  // namespace
}  // namespace pairkv
