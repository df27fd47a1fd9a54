#include "policy/reservation_table.h"

#include <gmock/gmock.h>

#include <utility>
#include <vector>

namespace pairkv {
namespace {

using std::chrono_literals::operator""ms;
using testing::ElementsAre;
using enum ReservationTable::Position;

class ReservationTableTest : public testing::Test {
 protected:
  static constexpr std::string_view kKey = "bank";

  // Tickets count from 1.
  void AddWaiters(int count, bool accepts_speculation = true) {
    for (; count > 0; --count) table_.AddWaiter(kKey, ++last_ticket_, accepts_speculation, now_);
  }

  // Removes `count` holders, and returns the next holder after each.
  std::vector<Ticket> RemoveHolders(size_t count) {
    std::vector<Ticket> holders;
    while (holders.size() < count) {
      table_.RemoveTicket(table_.FindHolder(kKey), /*has_committed=*/false, now_);
      holders.push_back(table_.FindHolder(kKey));
    }
    return holders;
  }

  std::vector<ReservationTable::Position> ListPositions() const {
    std::vector<ReservationTable::Position> positions;
    for (Ticket ticket = 1; ticket <= last_ticket_; ++ticket) {
      positions.push_back(table_.GetPosition(ticket));
    }
    return positions;
  }

  Duration RunUntilOverdue() {
    const Time deadline = table_.RemoveOverdueTickets(now_);
    EXPECT_EQ(table_.RemoveOverdueTickets(deadline - Duration(1)), deadline);
    table_.RemoveOverdueTickets(deadline);
    return deadline - std::exchange(now_, deadline);
  }

  const TransactionTuning tuning_{.prepare_lookahead = 2, .max_pending_writer_count = 3};
  ReservationTable table_{tuning_};
  Ticket last_ticket_ = 0;
  Time now_{};
};

TEST_F(ReservationTableTest, GrantsInOrderOfArrivalAndLimitsTheLookahead) {
  AddWaiters(4);
  EXPECT_THAT(ListPositions(), ElementsAre(kHolder, kLookahead, kLookahead, kBacklog));
  EXPECT_THAT(RemoveHolders(4), ElementsAre(2, 3, 4, 0));
  EXPECT_FALSE(table_.IsContended(kKey));
}

TEST_F(ReservationTableTest, BacklogServesNewWaitersFirstAndStarvesNone) {
  AddWaiters(6);
  now_ += 100ms;
  AddWaiters(5);
  EXPECT_THAT(RemoveHolders(10), ElementsAre(2, 3, 11, 10, 9, 4, 8, 7, 5, 6));
}

TEST_F(ReservationTableTest, GrantsOverlapWithALimitedNumberOfWriters) {
  AddWaiters(4);
  for (const Ticket ticket : {1, 2, 3}) table_.AddWriter(ticket, /*has_known_value=*/true, now_);
  EXPECT_THAT(ListPositions(), ElementsAre(kFirstWriter, kWriter, kWriter, kLookahead));
  table_.TakeMovedTickets();
  table_.RemoveTicket(1, /*has_committed=*/true, now_);
  EXPECT_THAT(table_.TakeMovedTickets(), ElementsAre(2, 4));
  EXPECT_THAT(ListPositions(), ElementsAre(kNone, kFirstWriter, kWriter, kHolder));
}

TEST_F(ReservationTableTest, GrantWaitsUnlessThePendingValueCanBeTold) {
  AddWaiters(2);
  AddWaiters(1, /*accepts_speculation=*/false);
  table_.AddWriter(1, /*has_known_value=*/false, now_);
  EXPECT_EQ(table_.FindHolder(kKey), 0);
  table_.RemoveTicket(1, /*has_committed=*/true, now_);
  table_.AddWriter(2, /*has_known_value=*/true, now_);
  EXPECT_THAT(ListPositions(), ElementsAre(kNone, kFirstWriter, kLookahead));
}

TEST_F(ReservationTableTest, WritersAfterAnOverdueOneWaitAgainInOrder) {
  AddWaiters(4);
  for (const Ticket ticket : {1, 2, 3}) table_.AddWriter(ticket, /*has_known_value=*/true, now_);
  EXPECT_EQ(RunUntilOverdue(), tuning_.response_timeout);
  EXPECT_THAT(ListPositions(), ElementsAre(kNone, kHolder, kLookahead, kLookahead));
  EXPECT_THAT(RemoveHolders(2), ElementsAre(3, 4));
}

TEST_F(ReservationTableTest, EachOverdueHolderHalvesTheTimeoutUntilAWriterArrives) {
  AddWaiters(5);
  EXPECT_EQ(RunUntilOverdue(), tuning_.grant_timeout);
  EXPECT_EQ(RunUntilOverdue(), tuning_.grant_timeout / 2);
  now_ += 3ms;
  table_.RecordRetry(3, now_);
  EXPECT_EQ(table_.round_trip(), 3ms);
  table_.AddWriter(3, /*has_known_value=*/true, now_);
  table_.RemoveTicket(3, /*has_committed=*/true, now_);
  EXPECT_EQ(RunUntilOverdue(), tuning_.grant_timeout);
}

}  // namespace
}  // namespace pairkv
