// Values of 4 MiB on links of 100 Mbit/s, where one takes 335 ms for each hop.
#include <algorithm>

#include "tests/simulation/scenarios/planted_failure.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::large_value_test {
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

TEST_F(LargeValueTest, WriteThatWaitsForItsUploadSurvivesTheFailureOfTheBackup) {
  SimProgram& backup = scenario_.GetBackup(key_);
  const auto& result = scenario_.StartCall(0, {MakeSet(key_, value_)});
  scenario_.RunUntilFrame(
      [&](const SimFrame& frame) {
        return frame.type == MessageType::kBatch && frame.receiver == backup.name;
      },
      FrameAction::kDeliver);
  scenario_.cluster().KillProgram(backup);
  EXPECT_EQ(scenario_.WaitForResult(result).outcome, Outcome::kCommitted);
  EXPECT_TRUE(scenario_.Read(key_) == value_);
}

enum class UploadFault { kKillPrimary, kKillBackup, kIsolatePrimary, kCutPowerOfBoth };

// Overwrites a value in several rounds of parts, and injects `fault` at the `frame_count`th batch
// or acknowledgement of the pair.
void RunInterruptedUpload(UploadFault fault, int frame_count, size_t key_count) {
  Scenario scenario;
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(key_count);
  const std::string old_value(300'000, 'o');
  const std::string new_value(old_value.size(), 'n');
  std::vector<Operation> operations;
  for (const std::string& key : keys) {
    scenario.Write(key, old_value);
    operations.push_back(MakeSet(key, new_value));
  }
  SimProgram& primary = scenario.GetPrimary(keys.back());
  SimProgram& backup = scenario.GetBackup(keys.back());
  const auto& result = scenario.StartCall(0, operations);
  scenario.RunUntilFrame(
      [&](const SimFrame& frame) {
        const bool is_replication =
            (frame.type == MessageType::kBatch && frame.receiver == backup.name) ||
            (frame.type == MessageType::kBatchAck && frame.receiver == primary.name);
        return is_replication && --frame_count == 0;
      },
      FrameAction::kDeliver);
  SimCluster& cluster = scenario.cluster();
  if (fault == UploadFault::kCutPowerOfBoth) {
    for (const SimProgram* node : {&primary, &backup}) cluster.CutPower(node->host);
  } else if (fault == UploadFault::kIsolatePrimary) {
    scenario.CutLinks(primary, cluster.nodes());
  } else {
    cluster.KillProgram(fault == UploadFault::kKillPrimary ? primary : backup);
  }
  cluster.RunFor(milliseconds(500));
  scenario.HealCluster();
  const Outcome outcome = scenario.WaitForResult(result).outcome;
  cluster.RunFor(kFailoverTimeout);
  const bool is_applied = outcome == Outcome::kUnknown ? scenario.Read(keys.front()) == new_value
                                                       : outcome == Outcome::kCommitted;
  for (const std::string& key : keys) {
    EXPECT_TRUE(scenario.Read(key) == (is_applied ? new_value : old_value));
  }
  scenario.FinishAndCheck();
}

TEST(UploadScenario, WriteIsAtomicAfterAFaultAtEachPart) {
  using enum UploadFault;
  for (const UploadFault fault : {kKillPrimary, kKillBackup, kIsolatePrimary, kCutPowerOfBoth}) {
    for (int frame_count = 1; frame_count <= 4; ++frame_count) {
      for (const size_t key_count : {1, 2}) {
        SCOPED_TRACE(fmt::format("fault={} frame_count={} key_count={}", static_cast<int>(fault),
                                 frame_count, key_count));
        RunInterruptedUpload(fault, frame_count, key_count);
      }
    }
  }
}

void RunWriteBesideAnUnusedUpload() {
  Scenario scenario;
  const std::string key = scenario.FindKeysOnSeparateNodes(1).front();
  const std::string unused_value(300'000, 'u');
  std::string value = unused_value;
  value.back() = 'v';
  // The increment fails, because the value is no integer.
  EXPECT_NE(scenario.Execute(0, {MakeSet(key, unused_value), MakeIncrement(key)}).outcome,
            Outcome::kCommitted);
  scenario.Write(key, value);
  EXPECT_TRUE(scenario.Read(key) == value);
  scenario.cluster().RunFor(seconds(11));
  EXPECT_EQ(scenario.GetPrimary(key).process->counters().Get("uploads_dropped"), 1);
}

TEST(UploadScenario, UnusedUploadServesNoOtherValueAndIsDropped) { RunWriteBesideAnUnusedUpload(); }

#ifdef PAIRKV_PLANTED_BUGS
TEST(UploadScenario, FailsWithPlantedBugs) {
  ExpectFailureWithPlantedBug(PlantedBug::kUploadMatchesBySize, RunWriteBesideAnUnusedUpload);
}
#endif

}  // namespace
}  // namespace pairkv::large_value_test
