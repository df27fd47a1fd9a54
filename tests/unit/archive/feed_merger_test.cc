#include "feed/feed_merger.h"

#include <gmock/gmock.h>

#include "store/change_log.h"

namespace pairkv {
namespace {

// Each of two buckets has applied one transaction before it prepared the other, in opposite orders.
TEST(FeedMergerTest, CycleBecomesGapsAndLaterTransactionsFollow) {
  FeedPosition position;
  position.buckets.resize(2);
  FeedMerger merger(position);
  for (const BucketId bucket : {0, 1}) {
    ChangeLog log;
    for (const uint64_t index : {0, 1}) {
      ChangeRecord record{.kind = ChangeKind::kPart,
                          .applied_version = 2 + 2 * index,
                          .prepare_distance = 1,
                          .time_ms = 1,
                          .buckets = {0, 1},
                          .mutations = "part"};
      record.attempt.sequence = 1 + (index + bucket) % 2;
      log.AppendRecord(record);
    }
    log.AppendRecord({.kind = ChangeKind::kClientWrite,
                      .applied_version = 5,
                      .time_ms = 1,
                      .mutations = "later"});
    const std::string bytes(log.bytes);
    ASSERT_TRUE(merger.AddChunk({.bucket = bucket, .bytes = bytes}, 1, 1, 1));
  }
  EXPECT_THAT(merger.TakeEvents(1), testing::IsEmpty());
  std::vector<FeedEventKind> kinds;
  for (const FeedEvent& event : merger.TakeEvents(1)) kinds.push_back(event.kind);
  using enum FeedEventKind;
  EXPECT_THAT(kinds, testing::ElementsAre(kGap, kGap, kClientWrite, kClientWrite));
  EXPECT_EQ(merger.buffered_bytes(), 0);
}

}  // namespace
}  // namespace pairkv
