#include "transaction/query_schedule.h"

#include <gmock/gmock.h>

#include <vector>

namespace pairkv {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;
using testing::IsEmpty;

// Returns the milliseconds in [begin_ms, end_ms) at which a query about `prepared` is due.
std::vector<int> ListQueryTimes(const QuerySchedule& schedule, const PreparedWrite& prepared,
                                bool has_waiters, int begin_ms, int end_ms) {
  std::vector<int> times_ms;
  for (int time_ms = begin_ms; time_ms < end_ms; ++time_ms) {
    if (schedule.TryStartQuery(prepared, has_waiters, Time(milliseconds(time_ms)))) {
      times_ms.push_back(time_ms);
    }
  }
  return times_ms;
}

void RecordUnlocks(QuerySchedule& schedule, const PreparedWrite& prepared, Duration duration) {
  for (int count = 0; count < 200; ++count) schedule.RecordUnlock(prepared, Time(duration));
}

TEST(QueryScheduleTest, IntervalDoublesUpToOneSecond) {
  EXPECT_THAT(ListQueryTimes({}, {}, /*has_waiters=*/false, 0, 3500),
              ElementsAre(160, 320, 640, 1280, 2280, 3280));
  EXPECT_THAT(ListQueryTimes({}, {}, /*has_waiters=*/true, 0, 700),
              ElementsAre(40, 80, 160, 320, 640));
}

TEST(QueryScheduleTest, FirstWaiterRestartsTheBackoff) {
  const PreparedWrite prepared;
  EXPECT_THAT(ListQueryTimes({}, prepared, /*has_waiters=*/false, 0, 700),
              ElementsAre(160, 320, 640));
  EXPECT_THAT(ListQueryTimes({}, prepared, /*has_waiters=*/true, 700, 900),
              ElementsAre(700, 740, 820));
}

TEST(QueryScheduleTest, LockOfTheUsualDurationCausesNoQueryInASlowCluster) {
  QuerySchedule schedule;
  RecordUnlocks(schedule, {}, milliseconds(200));
  EXPECT_THAT(ListQueryTimes(schedule, {}, /*has_waiters=*/true, 0, 700), IsEmpty());
  RecordUnlocks(schedule, {}, milliseconds(5));
  EXPECT_THAT(ListQueryTimes(schedule, {}, /*has_waiters=*/true, 0, 50), ElementsAre(40));
}

TEST(QueryScheduleTest, FailureCausesAQueryAtOnceInASlowCluster) {
  QuerySchedule schedule;
  RecordUnlocks(schedule, {}, milliseconds(200));
  const PreparedWrite prepared;
  QuerySchedule::RecordFailure(prepared);
  EXPECT_THAT(ListQueryTimes(schedule, prepared, /*has_waiters=*/false, 1, 200),
              ElementsAre(1, 41, 121));
}

TEST(QueryScheduleTest, StrandedLocksDoNotDelayLaterQueries) {
  QuerySchedule schedule;
  const PreparedWrite stranded;
  QuerySchedule::RecordFailure(stranded);
  RecordUnlocks(schedule, stranded, milliseconds(900));
  EXPECT_THAT(ListQueryTimes(schedule, {}, /*has_waiters=*/false, 0, 200), ElementsAre(160));
}

}  // namespace
}  // namespace pairkv
