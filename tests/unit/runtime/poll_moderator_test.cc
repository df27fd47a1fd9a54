#include "runtime/poll_moderator.h"

#include <gtest/gtest.h>

namespace pairkv {
namespace {

class PollModeratorTest : public testing::Test {
 protected:
  // Returns the interval, in microseconds, after some windows of evenly spaced replies.
  int64_t ReceiveReplies(int gap_us, int round_trip_us) {
    for (const Time end_time = now_ + 3 * PollModerator::kWindow; now_ < end_time;) {
      moderator_.RecordReply(now_ += Duration(gap_us), Duration(round_trip_us));
    }
    return moderator_.GetInterval(now_).count();
  }

  Time now_{std::chrono::seconds(1)};
  PollModerator moderator_{Duration(400)};
};

TEST_F(PollModeratorTest, FewRequestsInFlightOrRareRepliesGetNoInterval) {
  EXPECT_EQ(ReceiveReplies(100, 100), 0);
  EXPECT_EQ(ReceiveReplies(100, 400), 0);
  EXPECT_EQ(ReceiveReplies(1000, 50'000), 0);
}

TEST_F(PollModeratorTest, IntervalIsLimitedByTheRoundTripTheReplyCountAndTheMaximum) {
  EXPECT_EQ(ReceiveReplies(100, 1000), 200);
  EXPECT_EQ(ReceiveReplies(20, 1000), 60);
  EXPECT_EQ(ReceiveReplies(200, 50'000), 400);
}

TEST_F(PollModeratorTest, IntervalEndsWithTheLoad) {
  ASSERT_EQ(ReceiveReplies(100, 1000), 200);
  EXPECT_EQ(moderator_.GetInterval(now_ + Duration(1599)), Duration(200));
  EXPECT_EQ(moderator_.GetInterval(now_ + Duration(1600)), Duration::zero());
  EXPECT_EQ(ReceiveReplies(100, 100), 0);
}

}  // namespace
}  // namespace pairkv
