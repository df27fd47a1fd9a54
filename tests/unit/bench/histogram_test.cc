#include "bench/histogram.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <random>

namespace pairkv::bench {
namespace {

TEST(HistogramTest, MergedQuantilesAreUpperBoundsWithinOnePercent) {
  std::mt19937_64 random(1);
  std::vector<int64_t> values(10'000);
  std::array<Histogram, 2> histograms;
  for (int64_t& value : values) {
    value = static_cast<int64_t>(random() >> (30 + random() % 34));
    histograms.at(random() % 2).Record(Duration(value));
  }
  histograms[0].Merge(histograms[1]);
  std::sort(values.begin(), values.end());
  ASSERT_EQ(histograms[0].ComputeCount(), values.size());
  for (const double quantile : {0.001, 0.1, 0.25, 0.5, 0.99, 0.999}) {
    const int64_t expected = values[static_cast<size_t>(std::ceil(quantile * 10'000)) - 1];
    EXPECT_GE(histograms[0].ComputeQuantile(quantile).count(), expected);
    EXPECT_LE(histograms[0].ComputeQuantile(quantile).count(), expected + expected / 100);
  }
  EXPECT_EQ(histograms[0].ComputeQuantile(1).count(), values.back());
}

TEST(HistogramTest, EmptyHistogramHasZeroQuantiles) {
  EXPECT_EQ(Histogram().ComputeQuantile(0.99), Duration(0));
}

}  // namespace
}  // namespace pairkv::bench
