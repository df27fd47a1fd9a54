// Values of 4 MiB on links of 100 Mbit/s, where one takes 335 ms for each hop.
#include <algorithm>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr size_t kValueBytes = (size_t{4} << 20U) - 64;

class LargeValueTest : public testing::Test {
 protected:
  LargeValueTest() {
    scenario_.network().options().host_bytes_per_second = 12'500'000;
    scenario_.network().options().window_bytes = size_t{2} << 20U;
  }

  // Returns a key of another bucket with the same primary and backup as `key`.
  std::string FindKeyOfSameLink(const std::string& key) {
    const Route route = scenario_.GetRoute(key);
    return scenario_.FindKey([&](const Route& other) {
      return other.primary == route.primary && other.backup == route.backup &&
             other.bucket != route.bucket;
    });
  }

  // Increments `key` through client 0 until all `results` are set. Returns the longest latency.
  Duration IncrementUntilDone(const std::string& key,
                              const std::vector<const Scenario::PendingResult*>& results) {
    Duration max_latency{};
    while (!std::ranges::all_of(results, [](const auto* result) { return result->has_value(); })) {
      const Time start_time = scenario_.now();
      EXPECT_EQ(scenario_.Execute(0, {MakeIncrement(key)}).outcome, Outcome::kCommitted);
      max_latency = std::max(max_latency, scenario_.now() - start_time);
    }
    for (const auto* result : results) EXPECT_EQ((*result)->outcome, Outcome::kCommitted);
    return max_latency;
  }

  Scenario scenario_{/*bucket_count=*/256};
  const std::string key_ = scenario_.FindKey([](const Route& /*route*/) { return true; });
  const std::string value_ = std::string(kValueBytes, 'v');
};

TEST_F(LargeValueTest, FourWritersAndReadersDelayNoSmallWriteOfTheirClientAndLink) {
  const std::string small_key = FindKeyOfSameLink(key_);
  const Route route = scenario_.GetRoute(key_);
  std::vector<std::string> keys;
  std::vector<const Scenario::PendingResult*> results;
  for (size_t index = 0; index < 4; ++index) {
    keys.push_back(
        scenario_.FindKey([&](const Route& other) { return other.bucket == route.bucket; }));
    results.push_back(&scenario_.StartCall(index % 3, {MakeSet(keys.back(), value_)}));
  }
  EXPECT_LT(IncrementUntilDone(small_key, results), milliseconds(50));
  for (size_t index = 0; index < 4; ++index) {
    results[index] = &scenario_.StartCall(index % 3, {MakeGet(keys[index])});
  }
  EXPECT_LT(IncrementUntilDone(small_key, results), milliseconds(50));
  ASSERT_EQ((*results.back())->results.size(), 1);
  EXPECT_TRUE((*results.back())->results.front().value == value_);
  EXPECT_EQ(scenario_.GetRoute(key_).epoch, route.epoch);
}

TEST_F(LargeValueTest, TransactionWithTwoLargeValuesDelaysNoSmallWriteOfEitherLink) {
  const std::vector<std::string> keys = scenario_.FindKeysOnSeparateNodes(2);
  for (const std::string& key : keys) {
    const std::string small_key = FindKeyOfSameLink(key);
    const auto& result =
        scenario_.StartCall(0, {MakeSet(keys[0], value_), MakeSet(keys[1], value_)});
    EXPECT_LT(IncrementUntilDone(small_key, {&result}), milliseconds(50));
  }
}

TEST_F(LargeValueTest, WriteThatWaitsForItsPreloadSurvivesTheFailureOfTheBackup) {
  SimProgram& backup = scenario_.GetBackup(key_);
  const auto& result = scenario_.StartCall(0, {MakeSet(key_, value_)});
  scenario_.RunUntilFrame(
      [&](const SimFrame& frame) {
        return frame.type == MessageType::kFragment && frame.receiver == backup.name;
      },
      FrameAction::kDeliver);
  scenario_.cluster().KillProgram(backup);
  EXPECT_EQ(scenario_.WaitForResult(result).outcome, Outcome::kCommitted);
  EXPECT_TRUE(scenario_.Read(key_) == value_);
}

}  // namespace
}  // namespace pairkv
