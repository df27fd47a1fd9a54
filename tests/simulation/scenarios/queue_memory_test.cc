// The queues of log entries, and received images, stay within a node's memory limit.
#include <gtest/gtest.h>

#include <deque>

#include "replication/memory_limiter.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv {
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
}  // namespace pairkv
