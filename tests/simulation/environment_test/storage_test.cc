#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <optional>
#include <set>

#include "tests/simulation/environment/sim_config_service.h"
#include "tests/simulation/environment/sim_storage.h"

namespace pairkv {
namespace {

using std::chrono::seconds;

class SimStorageTest : public testing::Test {
 protected:
  Simulation simulation_{1};
  SimNetwork network_{simulation_};
  SimStorage storage_{simulation_};
};

TEST_F(SimStorageTest, CrashLosesTearsOrKeepsAnUnfinishedWrite) {
  alignas(kDiskBlockBytes) std::array<char, kDiskBlockBytes> block;
  block.fill('x');
  std::set<size_t> written_sizes;
  for (int round = 0; round < 50; ++round) {
    storage_.files()["log"] = "";
    SimProcess process(network_, "host");
    auto disk = storage_.OpenDisk(process);
    disk->Write("log", 0, {block.data(), block.size()}, [](const absl::Status&) { FAIL(); });
    process.Crash();
    disk.reset();
    const std::string& content = storage_.files()["log"];
    written_sizes.insert(std::count(content.begin(), content.end(), 'x'));
  }
  simulation_.RunFor(seconds(1));
  EXPECT_TRUE(written_sizes.contains(0));
  EXPECT_TRUE(written_sizes.contains(kDiskBlockBytes));
  EXPECT_GT(written_sizes.size(), 2);
}

TEST_F(SimStorageTest, StalledOperationFailsOnceTheDiskIsFull) {
  SimProcess process(network_, "host");
  auto disk = storage_.OpenDisk(process);
  std::optional<absl::StatusCode> code;
  storage_.SetHealth(SimStorage::Health::kStalled);
  disk->CreateFile("log", 10, [&](const absl::Status& status) { code = status.code(); });
  simulation_.RunFor(seconds(10));
  EXPECT_EQ(code, std::nullopt);
  storage_.SetHealth(SimStorage::Health::kFull);
  simulation_.RunFor(seconds(1));
  EXPECT_EQ(code, absl::StatusCode::kResourceExhausted);
  EXPECT_TRUE(storage_.files().empty());
}

TEST_F(SimStorageTest, FailedSwapMayBeAppliedAfterAnOutage) {
  SimConfigService service(network_);
  SimProcess process(network_, "host");
  auto store = service.OpenStore(process);
  service.SetAvailable(false);
  size_t error_count = 0;
  for (int index = 0; index < 20; ++index) {
    const std::string key = std::to_string(index);
    store->CompareAndSwap({.guard_key = key, .puts = {{key, "value"}}},
                          [&](const absl::StatusOr<bool>& result) { error_count += !result.ok(); });
  }
  simulation_.RunFor(seconds(10));
  EXPECT_EQ(error_count, 20);
  EXPECT_TRUE(service.state().empty());
  service.SetAvailable(true);
  simulation_.RunFor(seconds(10));
  EXPECT_GT(service.state().size(), 0);
  EXPECT_LT(service.state().size(), 20);
}

}  // namespace
}  // namespace pairkv
