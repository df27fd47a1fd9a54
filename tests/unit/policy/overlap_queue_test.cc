#include "policy/overlap_queue.h"

#include <gmock/gmock.h>

namespace pairkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Keys = std::vector<uint64_t>;

TEST(OverlapQueueTest, TicketWaitsOnlyForOlderOnesWithItsKeys) {
  OverlapQueue queue;
  queue.AddTicket(1, Keys{10, 20, 10});
  queue.AddTicket(2, Keys{30});
  queue.AddTicket(3, Keys{20, 30});
  queue.AddTicket(4, Keys{10});
  EXPECT_FALSE(queue.IsBlocked(1));
  EXPECT_FALSE(queue.IsBlocked(2));
  EXPECT_THAT(queue.RemoveTicket(1), ElementsAre(4));
  EXPECT_TRUE(queue.IsBlocked(3));
  EXPECT_THAT(queue.RemoveTicket(2), ElementsAre(3));
}

TEST(OverlapQueueTest, BlockedTicketMayLeave) {
  OverlapQueue queue;
  queue.AddTicket(1, Keys{10});
  queue.AddTicket(2, Keys{10, 20});
  queue.AddTicket(3, Keys{20});
  queue.AddTicket(4, Keys{10});
  EXPECT_THAT(queue.RemoveTicket(2), ElementsAre(3));
  EXPECT_THAT(queue.RemoveTicket(2), IsEmpty());
  EXPECT_THAT(queue.RemoveTicket(1), ElementsAre(4));
}

}  // namespace
}  // namespace pairkv
