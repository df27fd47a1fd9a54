// Planned moves beside other work.
#include "replication/messages.h"
#include "tests/simulation/cluster/backup_run.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::planned_move_test {
namespace {

using std::chrono::seconds;

void ExpectOk(const absl::Status& status) { EXPECT_TRUE(status.ok()) << status; }

bool IsDrained(SimCluster& cluster, NodeId node) {
  return std::ranges::none_of(cluster.GetMap().routes(),
                              [&](const Route& route) { return route.IsHolder(node); });
}

// Starts with a move whose target has the image, but lacks `kValueCount` large writes.
class MoveCatchUpScenario : public testing::Test {
 protected:
  static constexpr size_t kValueCount = 14;
  static constexpr size_t kValueBytes = size_t{1} << 20U;

  void SetUp() override {
    scenario_.Write("key", "value");
    drained_node_ = scenario_.GetBackup("key").index;
    cluster_.admin().DrainNode(drained_node_, ExpectOk);
    scenario_.RunUntilFrame(MessageType::kCopyResult, FrameAction::kHold);
    for (size_t index = 0; index < kValueCount; ++index) {
      scenario_.Write(std::to_string(index), std::string(kValueBytes, 'v'));
    }
    scenario_.network().ReleaseHeldFrames();
  }

  void ExpectFinishedMove() {
    EXPECT_TRUE(
        cluster_.PollUntil([&] { return IsDrained(cluster_, drained_node_); }, seconds(10)));
    cluster_.set_frame_hook(nullptr);
    for (size_t index = 0; index < kValueCount; ++index) {
      EXPECT_EQ(scenario_.Read(std::to_string(index)).size(), kValueBytes);
    }
    scenario_.FinishAndCheck();
  }

  Scenario scenario_{/*bucket_count=*/1};
  SimCluster& cluster_ = scenario_.cluster();
  NodeId drained_node_ = kNoNode;
};

TEST_F(MoveCatchUpScenario, MostEntriesAreSentWhileTheBucketServes) {
  size_t fenced_bytes = 0;
  cluster_.set_frame_hook([&](const SimFrame& frame) {
    if (CopyEnd end;
        frame.type == CopyEnd::kType && Decode(frame.payload, end) && !end.route.is_active) {
      fenced_bytes += end.entries.size();
    }
    return FrameAction::kDeliver;
  });
  ExpectFinishedMove();
  EXPECT_GT(fenced_bytes, 0);  // An image has no entries.
  EXPECT_LT(fenced_bytes, 5 * kValueBytes);
}

TEST_F(MoveCatchUpScenario, EntriesAreSentAgainAfterAReset) {
  const SimProgram& source =
      *scenario_.RunUntilFrame(MessageType::kCopyEnd, FrameAction::kDrop).sender;
  ASSERT_TRUE(cluster_.PollUntil([&] { return IsDrained(cluster_, drained_node_); }, seconds(10)));
  EXPECT_EQ(source.process->counters().Get("move_images_sent"), 1);
  ExpectFinishedMove();
}

TEST_F(MoveCatchUpScenario, FailureOfTheSourceLosesNoWrite) {
  cluster_.KillProgram(
      *scenario_.RunUntilFrame(MessageType::kCopyEnd, FrameAction::kDeliver).sender);
  ExpectFinishedMove();
}

// Starts with a drain that takes many rounds of moves.
class BackupDuringDrainScenario : public testing::Test {
 protected:
  static constexpr NodeId kDrainedNode = 0;

  void SetUp() override {
    scenario_.Write("key", "value");
    cluster_.admin().DrainNode(kDrainedNode, ExpectOk);
    cluster_.RunFor(std::chrono::milliseconds(50));
  }

  Scenario scenario_{/*bucket_count=*/1024};
  SimCluster& cluster_ = scenario_.cluster();
  MemoryBackupStorage storage_;
};

TEST_F(BackupDuringDrainScenario, CutIsFoundAlthoughMovesNeverEnd) {
  BackupRun backup(cluster_, storage_, {.timeout = seconds(5)});
  for (NodeId node = kDrainedNode; !backup.is_done();) {
    cluster_.RunFor(std::chrono::milliseconds(100));
    cluster_.admin().UndrainNode(node, ExpectOk);
    node = (node + 1) % cluster_.nodes().size();
    cluster_.admin().DrainNode(node, ExpectOk);
  }
  ASSERT_TRUE(backup.WaitForResult().ok()) << backup.WaitForResult().status();
  EXPECT_EQ(backup.WaitForValues()["key"].value, "value");
}

TEST_F(BackupDuringDrainScenario, DrainEndsAlthoughNoCutIsFound) {
  // No node answers within this `max_hold`.
  BackupRun backup(cluster_, storage_, {.max_hold = Duration(10)});
  EXPECT_TRUE(cluster_.PollUntil([&] { return IsDrained(cluster_, kDrainedNode); }, seconds(30)));
  EXPECT_FALSE(backup.is_done());
}

}  // namespace
}  // namespace pairkv::planned_move_test
