#include "common/duration_histogram.h"

#include <gtest/gtest.h>

namespace pairkv {
namespace {

TEST(DurationHistogramTest, UpperBoundBelongsToItsBucket) {
  DurationHistogram histogram;
  for (const int64_t microseconds : {0, 50, 51, 100, 101, 2'000'000'000}) {
    histogram.RecordDuration(std::chrono::microseconds(microseconds));
  }
  std::array<uint64_t, DurationHistogram::kBucketCount> expected_counts = {2, 2, 1};
  expected_counts.back() = 1;
  EXPECT_EQ(histogram.counts(), expected_counts);
  EXPECT_EQ(histogram.total_duration(), std::chrono::microseconds(2'000'000'302));
}

}  // namespace
}  // namespace pairkv
