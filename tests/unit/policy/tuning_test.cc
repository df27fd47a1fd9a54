#include <gtest/gtest.h>

#include <random>
#include <set>

#include "policy/tuning_parameter.h"

namespace pairkv {
namespace {

using std::chrono_literals::operator""ms;

TEST(TuningTest, ClampsAMultipleOfTheRoundTrip) {
  const RoundTripMultiple timeout{4, 10ms, 40ms};
  EXPECT_EQ(timeout.ToDuration(1ms), 10ms);
  EXPECT_EQ(timeout.ToDuration(5ms), 20ms);
  EXPECT_EQ(timeout.ToDuration(50ms), 40ms);
}

TEST(TuningTest, RandomizesWithinTheStatedRanges) {
  std::mt19937_64 engine(1);
  const auto generate_random = [&] { return engine(); };
  TuningRandomizer randomizer(generate_random);
  std::set<size_t> counts;
  std::set<int> drawn_integers;
  for (int round = 0; round < 1000; ++round) {
    size_t count = 1;
    Duration delay = 8ms;
    RoundTripMultiple timeout{4, 10ms, 10ms};
    randomizer.ScaleParameters(count, delay, timeout);
    counts.insert(count);
    EXPECT_TRUE(delay >= 2ms && delay <= 32ms);
    EXPECT_EQ(timeout.min, timeout.max);
    int integer = 0;
    randomizer.DrawParameter(integer, 2, 3);
    drawn_integers.insert(integer);
    randomizer.DrawParameter(delay, 50ms, 60ms);
    EXPECT_TRUE(delay >= 50ms && delay <= 60ms);
  }
  EXPECT_EQ(counts, (std::set<size_t>{1, 2, 3, 4}));
  EXPECT_EQ(drawn_integers, (std::set<int>{2, 3}));
}

}  // namespace
}  // namespace pairkv
