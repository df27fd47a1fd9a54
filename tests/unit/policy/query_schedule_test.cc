#include "policy/query_schedule.h"

#include <gmock/gmock.h>

#include <vector>

namespace pairkv {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;
using testing::IsEmpty;

const TransactionTuning kTuning;

// Returns the milliseconds in [begin_ms, end_ms) at which a query about `lock` is due.
std::vector<int> ListQueryTimes(const QuerySchedule& schedule, auto&& lock, bool has_waiters,
                                int begin_ms, int end_ms) {
  std::vector<int> times_ms;
  for (int time_ms = begin_ms; time_ms < end_ms; ++time_ms) {
    if (schedule.TryStartQuery(lock, has_waiters, Time(milliseconds(time_ms)))) {
      times_ms.push_back(time_ms);
    }
  }
  return times_ms;
}

void RecordUnlocks(QuerySchedule& schedule, const QuerySchedule::Lock& lock, Duration duration) {
  for (int count = 0; count < 200; ++count) schedule.RecordUnlock(lock, Time(duration));
}

TEST(QueryScheduleTest, IntervalDoublesUpToOneSecond) {
  EXPECT_THAT(
      ListQueryTimes(QuerySchedule(kTuning), QuerySchedule::Lock(), /*has_waiters=*/false, 0, 3500),
      ElementsAre(160, 320, 640, 1280, 2280, 3280));
  EXPECT_THAT(
      ListQueryTimes(QuerySchedule(kTuning), QuerySchedule::Lock(), /*has_waiters=*/true, 0, 700),
      ElementsAre(40, 80, 160, 320, 640));
}

TEST(QueryScheduleTest, FirstWaiterRestartsTheBackoff) {
  QuerySchedule::Lock lock;
  EXPECT_THAT(ListQueryTimes(QuerySchedule(kTuning), lock, /*has_waiters=*/false, 0, 700),
              ElementsAre(160, 320, 640));
  EXPECT_THAT(ListQueryTimes(QuerySchedule(kTuning), lock, /*has_waiters=*/true, 700, 900),
              ElementsAre(700, 740, 820));
}

TEST(QueryScheduleTest, LockOfTheUsualDurationCausesNoQueryInASlowCluster) {
  QuerySchedule schedule(kTuning);
  RecordUnlocks(schedule, {}, milliseconds(200));
  EXPECT_THAT(ListQueryTimes(schedule, QuerySchedule::Lock(), /*has_waiters=*/true, 0, 700),
              IsEmpty());
  RecordUnlocks(schedule, {}, milliseconds(5));
  EXPECT_THAT(ListQueryTimes(schedule, QuerySchedule::Lock(), /*has_waiters=*/true, 0, 50),
              ElementsAre(40));
}

TEST(QueryScheduleTest, FailureCausesAQueryAtOnceInASlowCluster) {
  QuerySchedule schedule(kTuning);
  RecordUnlocks(schedule, {}, milliseconds(200));
  QuerySchedule::Lock lock;
  QuerySchedule::RecordFailure(lock);
  EXPECT_THAT(ListQueryTimes(schedule, lock, /*has_waiters=*/false, 1, 200),
              ElementsAre(1, 41, 121));
}

TEST(QueryScheduleTest, StrandedLocksDoNotDelayLaterQueries) {
  QuerySchedule schedule(kTuning);
  QuerySchedule::Lock stranded;
  QuerySchedule::RecordFailure(stranded);
  RecordUnlocks(schedule, stranded, milliseconds(900));
  EXPECT_THAT(ListQueryTimes(schedule, QuerySchedule::Lock(), /*has_waiters=*/false, 0, 200),
              ElementsAre(160));
}

}  // namespace
}  // namespace pairkv
