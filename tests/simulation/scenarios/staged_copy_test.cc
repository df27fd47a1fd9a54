// Copies to a target that is still writing an earlier image.
#include <map>
#include <set>

#include "replication/messages.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::staged_copy_test {
namespace {

// The target stops reading after the second copy. TCP's user timeout would end a connection that
// has further bytes to send, and with it both copies.
TEST(StagedCopyScenario, SourceSendsOnlyOneCopyBehindAnUnansweredLargeImage) {
  constexpr size_t kLargeBucketCount = 12;
  Scenario scenario(/*bucket_count=*/512);
  SimCluster& cluster = scenario.cluster();
  const SimProgram& source = scenario.GetPrimary("key");
  SimProgram& partner = scenario.GetBackup("key");
  std::set<BucketId> buckets;
  while (buckets.size() < kLargeBucketCount) {
    const std::string key = scenario.FindKey([&](const Route& route) {
      return route.IsHolder(source.index) && route.IsHolder(partner.index) &&
             buckets.insert(route.bucket).second;
    });
    scenario.Write(key, std::string(size_t{80} << 10U, 'v'));
  }
  std::map<std::string, size_t> image_counts;
  cluster.set_frame_hook([&](const SimFrame& frame) {
    if (CopyEnd end; frame.type == CopyEnd::kType && Decode(frame.payload, end) &&
                     buckets.contains(end.route.bucket)) {
      ++image_counts[std::string(frame.receiver)];
    }
    CopyResult result;
    return frame.type == CopyResult::kType && Decode(frame.payload, result) &&
                   result.code == CopyCode::kInstalled && buckets.contains(result.bucket)
               ? FrameAction::kHold
               : FrameAction::kDeliver;
  });
  cluster.KillProgram(partner);
  cluster.RunFor(std::chrono::seconds(3));
  size_t max_image_count = 0;
  for (const auto& [target, count] : image_counts)
    max_image_count = std::max(max_image_count, count);
  EXPECT_EQ(max_image_count, 2);
  cluster.set_frame_hook(nullptr);
  scenario.network().ReleaseHeldFrames();
  scenario.WaitForImages();
  scenario.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::staged_copy_test
