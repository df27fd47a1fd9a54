// The queues of log entries, and received images, stay within a node's memory limit.
#include <gtest/gtest.h>

#include <deque>

#include "replication/memory_limiter.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::queue_memory_test {
namespace {

using std::chrono::seconds;

constexpr size_t kMebibyte = size_t{1} << 20U;
constexpr size_t kLimitBytes = 256 * kMebibyte;
constexpr size_t kValueBytes = 30'000;

class QueueMemoryScenario : public testing::Test {
 protected:
  void SetUp() override {
    for (SimProgram* node : cluster_.nodes()) {
      node->memory_limit_bytes = kLimitBytes;
      cluster_.KillProgram(*node);
      cluster_.StartProgram(*node);
    }
    cluster_.RunFor(seconds(20));
  }

  // The history would hold every value, so these calls are not recorded.
  Scenario::PendingResult& StartWrite(const std::string& key) {
    Scenario::PendingResult& result = results_.emplace_back();
    scenario_.GetClient(0).client->Execute({MakeSet(key, std::string(kValueBytes, 'x'))}, {},
                                           [&result](Result value) { result = std::move(value); });
    return result;
  }

  std::deque<Scenario::PendingResult> results_;
  Scenario scenario_{/*bucket_count=*/280};
  SimCluster& cluster_ = scenario_.cluster();
};

TEST_F(QueueMemoryScenario, SuffixesOfAllLogOnlyCopiesShareOneLimit) {
  scenario_.network().set_frame_hook([](const SimFrame& frame) {
    return frame.type == MessageType::kImageChunk ? FrameAction::kHold : FrameAction::kDeliver;
  });
  cluster_.KillProgram(*cluster_.nodes()[3]);
  scenario_.WaitForFailover(*cluster_.nodes()[3]);
  std::vector<std::string> keys(8);
  for (std::string& key : keys) {
    key = scenario_.FindKey(
        [](const Route& route) { return route.primary.node == 0 && route.has_log_only_holder(); });
  }
  size_t write_count = 0;
  while (write_count * kValueBytes < kLimitBytes / 8 &&
         scenario_.WaitForResult(StartWrite(keys[write_count % keys.size()])).is_committed()) {
    ++write_count;
  }
  EXPECT_NEAR(write_count * kValueBytes, kLimitBytes >> 5U, kMebibyte);

  scenario_.network().set_frame_hook(nullptr);
  scenario_.network().ReleaseHeldFrames();
  scenario_.WaitForImages();
  for (const std::string& key : keys) {
    EXPECT_TRUE(scenario_.WaitForResult(StartWrite(key)).is_committed());
  }
}

TEST(SmallBackupScenario, LargePrimariesStayWithinItsPool) {
  Scenario scenario(/*bucket_count=*/280);
  SimCluster& cluster = scenario.cluster();
  SimProgram& backup = *cluster.nodes()[0];
  backup.memory_limit_bytes = kLimitBytes;
  cluster.KillProgram(backup);
  cluster.StartProgram(backup);
  cluster.RunFor(seconds(20));
  std::map<NodeId, std::string> keys;
  while (keys.size() < 4) {
    const std::string key = scenario.FindKey([&](const Route& route) {
      return route.backup.node == 0 && !keys.contains(route.primary.node);
    });
    keys[scenario.GetRoute(key).primary.node] = key;
  }
  backup.storage->options().min_latency = std::chrono::milliseconds(60);
  backup.storage->options().max_latency = std::chrono::milliseconds(60);
  const std::string value(kMebibyte / 10, 'x');
  size_t running_count = 0;
  size_t committed_count = 0;
  for (int index = 0; index < 300; ++index) {
    for (const auto& [primary, key] : keys) {
      ++running_count;
      scenario.GetClient(0).client->Execute({MakeSet(key, value)}, {}, [&](const Result& result) {
        --running_count;
        committed_count += result.is_committed() ? 1 : 0;
      });
    }
  }
  const MemoryPool& pool = backup.process->memory_pool();
  size_t max_used_bytes = 0;
  while (running_count > 0) {
    cluster.RunFor(std::chrono::milliseconds(1));
    max_used_bytes = std::max(max_used_bytes, pool.GetUsedBytes());
  }
  EXPECT_LT(max_used_bytes, pool.GetCapacityBytes());
  EXPECT_EQ(committed_count, 300 * keys.size());
}

TEST_F(QueueMemoryScenario, PrimariesOfOneLogOnlyBackupShareItsLimit) {
  scenario_.network().set_frame_hook([](const SimFrame& frame) {
    return frame.type == MessageType::kImageChunk ? FrameAction::kHold : FrameAction::kDeliver;
  });
  cluster_.KillProgram(*cluster_.nodes()[3]);
  scenario_.WaitForFailover(*cluster_.nodes()[3]);
  std::map<NodeId, std::string> keys;
  while (keys.size() < 4) {
    const std::string key = scenario_.FindKey([&](const Route& route) {
      return route.backup.node == 0 && route.has_log_only_holder() &&
             !keys.contains(route.primary.node);
    });
    keys[scenario_.GetRoute(key).primary.node] = key;
  }
  const auto write_key = [&](const auto& entry) {
    return scenario_.WaitForResult(StartWrite(entry.second)).is_committed();
  };
  size_t byte_count = 0;
  while (byte_count < kLimitBytes / 4 && std::ranges::all_of(keys, write_key))
    byte_count += keys.size() * kValueBytes;
  EXPECT_GT(byte_count, kLimitBytes >> 5U);
  EXPECT_LE(byte_count, kLimitBytes >> 4U);
}

// A source that has dropped the entries since a move's image sends another image.
TEST_F(QueueMemoryScenario, MoveKeepsEntriesOnlyUpToTheQueueLimit) {
  scenario_.network().set_frame_hook([](const SimFrame& frame) {
    return frame.type == MessageType::kImageChunk ? FrameAction::kHold : FrameAction::kDeliver;
  });
  cluster_.admin().DrainNode(3, [](const absl::Status& status) { EXPECT_TRUE(status.ok()); });
  cluster_.RunFor(std::chrono::milliseconds(500));
  const std::string key =
      scenario_.FindKey([](const Route& route) { return route.move_source != kNoNode; });
  const Route route = scenario_.GetRoute(key);
  Counters& counters = cluster_.nodes()[route.move_source]->process->counters();
  const uint64_t image_count = counters.Get("epoch_images_sent");
  for (size_t byte_count = 0; byte_count < kLimitBytes / 12; byte_count += kValueBytes) {
    ASSERT_TRUE(scenario_.WaitForResult(StartWrite(key)).is_committed());
  }
  ASSERT_EQ(scenario_.GetRoute(key), route);
  scenario_.network().set_frame_hook(nullptr);
  scenario_.network().ReleaseHeldFrames();
  cluster_.RunFor(seconds(1));
  EXPECT_EQ(counters.Get("epoch_images_sent"), image_count + 1);
  EXPECT_FALSE(scenario_.GetRoute(key).IsHolder(3));
  EXPECT_TRUE(scenario_.WaitForResult(StartWrite(key)).is_committed());
}

TEST_F(QueueMemoryScenario, MeasuredImageIsNotCountedAgainAtItsEnd) {
  constexpr size_t kImageBytes = 167 * kMebibyte;
  Runtime& runtime = *cluster_.nodes()[0]->process;
  const BucketTable buckets(runtime);
  const ClusterMap map;
  size_t process_bytes = 0;
  MemoryLimiter limiter(runtime, buckets, map, 0, [&](size_t) { return process_bytes; });
  limiter.SetLimit(512 * kMebibyte);
  EXPECT_TRUE(limiter.CanBufferImage(kImageBytes, /*pending_bytes=*/0));
  EXPECT_FALSE(limiter.CanBufferImage(kImageBytes, /*pending_bytes=*/kImageBytes));

  process_bytes = 390 * kMebibyte;
  limiter.SetLimit(512 * kMebibyte);
  EXPECT_TRUE(limiter.HasRoomForImage(kImageBytes, /*is_base_image=*/true));
}

}  // namespace
}  // namespace pairkv::queue_memory_test
