#include "transaction/reservations.h"

#include <gmock/gmock.h>

#include <deque>
#include <utility>
#include <vector>

namespace pairkv {
namespace {

using std::chrono_literals::operator""ms;

class ReservationsTest : public testing::Test {
 protected:
  static constexpr std::string_view kKey = "bank";

  // The attempt has all of its votes. Its sequence number is its order of arrival, from 0.
  Attempt& Join() {
    const BucketId bucket = 0;
    Attempt& attempt = attempts_.emplace_back(AttemptId{bucket, 1, attempts_.size()}, Caller{},
                                              EncodeToString(size_t{1}, OperationView{.key = kKey}),
                                              std::span(&bucket, 1));
    attempt.phase = Attempt::Phase::kQueued;
    reservations_.Join(kKey, attempt, now_);
    reservations_.TryTakeTurn(attempt);
    return attempt;
  }

  // Returns the sequence numbers of the next `turn_count` holders.
  std::vector<uint64_t> PassTurns(size_t turn_count) {
    std::vector<uint64_t> sequences;
    while (sequences.size() < turn_count) {
      reservations_.Leave(*reservations_.FindHolder(kKey), now_);
      sequences.push_back(reservations_.FindHolder(kKey)->id.sequence);
    }
    return sequences;
  }

  Reservations reservations_;
  std::deque<Attempt> attempts_;
  Time now_{};
};

TEST_F(ReservationsTest, GivesTurnsInOrderOfArrival) {
  for (int count = 0; count < 4; ++count) Join();
  EXPECT_THAT(PassTurns(3), testing::ElementsAre(1, 2, 3));
  EXPECT_FALSE(reservations_.Leave(attempts_.back(), now_));
  EXPECT_TRUE(reservations_.empty());
}

TEST_F(ReservationsTest, NoTurnWaitsForAVote) {
  Join();
  Attempt& released = Join();
  released.is_released = true;
  Attempt& voting = Join();
  voting.phase = Attempt::Phase::kVoting;
  Attempt& ready = Join();
  EXPECT_THAT(PassTurns(1), testing::ElementsAre(3));
  EXPECT_EQ(reservations_.FindAttemptToPrepare(kKey), &released);
  EXPECT_FALSE(reservations_.TryTakeTurn(voting));

  EXPECT_TRUE(reservations_.Leave(ready, now_));
  EXPECT_EQ(reservations_.FindHolder(kKey), nullptr);
  EXPECT_TRUE(reservations_.TryTakeTurn(voting));
}

TEST_F(ReservationsTest, BacklogServesNewAttemptsFirstAndStarvesNone) {
  for (int count = 0; count < 10; ++count) Join();
  EXPECT_TRUE(reservations_.IsCrowded(kKey, now_));
  now_ += 100ms;
  EXPECT_FALSE(reservations_.IsCrowded(kKey, now_));
  for (int count = 0; count < 5; ++count) Join();
  EXPECT_THAT(PassTurns(9), testing::ElementsAre(14, 13, 12, 1, 11, 10, 2, 3, 4));
}

TEST_F(ReservationsTest, OverdueTurnsHalveAndTheTurnsOfOneCallerDouble) {
  const auto run_until_overdue = [&] {
    Attempt& holder = *reservations_.FindHolder(kKey);
    holder.phase = Attempt::Phase::kIdle;
    const Time deadline = reservations_.StartTurn(holder, now_);
    std::vector<std::string> keys;
    EXPECT_EQ(reservations_.ExpireTurns(deadline - Duration(1), keys), deadline);
    EXPECT_EQ(reservations_.ExpireTurns(deadline, keys), Time::max());
    EXPECT_THAT(keys, testing::ElementsAre(kKey));
    return deadline - std::exchange(now_, deadline);
  };
  Attempt& first = Join();
  Attempt& second = Join();
  const Duration timeout = run_until_overdue();
  EXPECT_EQ(reservations_.FindHolder(kKey), &second);
  EXPECT_EQ(run_until_overdue(), timeout / 2);

  first.turn.start_time = now_ - timeout / 5;  // Leaves the mean turn as it is.
  reservations_.RecordRetry(first, now_);
  ASSERT_TRUE(reservations_.TryTakeTurn(first));
  EXPECT_EQ(run_until_overdue(), 2 * timeout);
}

}  // namespace
}  // namespace pairkv
