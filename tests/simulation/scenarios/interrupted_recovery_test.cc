// Further faults during the recovery from a log-only backup. "First" is the member that fails,
// "survivor" its partner, and "newcomer" the log-only backup. Every duration is simulated time.
#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::interrupted_recovery_test {
namespace {

using namespace std::chrono_literals;

constexpr const char* kKey = "key";

class InterruptedRecoveryScenario : public testing::Test {
 protected:
  InterruptedRecoveryScenario() {
    scenario_.Write(kKey, "before");
    cluster_.RunFor(200ms);
    cluster_.set_frame_hook([this](const SimFrame& frame) {
      if (frame.type == MessageType::kImageChunk && frame.sender == survivor_.name)
        return survivor_image_action_;
      return frame.type == held_type_ && frame.sender == held_sender_name_ ? FrameAction::kHold
                                                                           : FrameAction::kDeliver;
    });
  }

  Route GetRoute() { return scenario_.GetRoute(kKey); }
  bool WaitForRoute(const std::function<bool(const Route&)>& predicate) {
    return cluster_.RunUntil([&] { return predicate(GetRoute()); }, kFailoverTimeout);
  }
  bool WaitUntilServingWithout(const SimProgram& node) {
    return WaitForRoute(
        [&](const Route& route) { return route.is_active && !route.IsHolder(node.index); });
  }
  void HoldFrames(const SimProgram& sender, MessageType type) {
    held_sender_name_ = sender.name;
    held_type_ = type;
  }
  void ReleaseFrames() {
    held_sender_name_.clear();
    scenario_.network().ReleaseHeldFrames();
  }
  void RestartNode(SimProgram& node) {
    cluster_.KillProgram(node);
    cluster_.StartProgram(node);
  }
  void HealAndExpectValue(const std::string& value) {
    survivor_image_action_ = FrameAction::kDeliver;
    ReleaseFrames();
    scenario_.HealCluster();
    ASSERT_EQ(WaitForCheck(cluster_, CheckServing, kRecoveryTimeout), absl::OkStatus());
    EXPECT_EQ(scenario_.Read(kKey), value);
    scenario_.FinishAndCheck();
  }

  Scenario scenario_{/*bucket_count=*/1};
  SimCluster& cluster_ = scenario_.cluster();
  SimProgram& first_ = scenario_.GetPrimary(kKey);
  SimProgram& survivor_ = scenario_.GetBackup(kKey);
  FrameAction survivor_image_action_ = FrameAction::kDrop;
  std::string held_sender_name_;
  MessageType held_type_{};
};

// The first node completes the newcomer's copy with a marker that the survivor's log never has, so
// no suffix of the survivor continues that copy.
TEST_F(InterruptedRecoveryScenario, CopyWithAnotherSourcesMarkerIsNoBase) {
  first_.process->Pause();
  ASSERT_TRUE(WaitUntilServingWithout(first_));
  SimProgram& newcomer = scenario_.GetBackup(kKey);
  survivor_.process->Pause();
  cluster_.RunFor(500ms);
  first_.process->Resume();
  ASSERT_TRUE(WaitForRoute([](const Route& route) { return route.has_suffix_holder(); }));
  ASSERT_EQ(GetRoute().target().node, newcomer.index);
  HoldFrames(first_, MessageType::kControl);
  cluster_.RunFor(20ms);
  cluster_.KillProgram(first_);
  RestartNode(newcomer);
  ASSERT_TRUE(WaitForRoute([](const Route& route) { return !route.has_log_only_holder(); }));
  ASSERT_FALSE(GetRoute().is_active);
  cluster_.KillProgram(newcomer);
  cluster_.RunFor(500ms);

  // An image that requests wait for may arrive, but none for a log-only backup.
  survivor_image_action_ = FrameAction::kDeliver;
  survivor_.process->Resume();
  ASSERT_TRUE(WaitUntilServingWithout(newcomer));
  survivor_image_action_ = FrameAction::kDrop;
  scenario_.Write(kKey, "after");
  cluster_.KillProgram(survivor_);
  survivor_.storage->files().clear();
  HealAndExpectValue("after");
}

// The newcomer answers the first copy of the survivor's old process while the new process awaits
// the answer to its own first copy.
TEST_F(InterruptedRecoveryScenario, ResultForAnEarlierProcessEndsNoCopy) {
  survivor_image_action_ = FrameAction::kDeliver;
  cluster_.KillProgram(first_);
  ASSERT_TRUE(WaitForRoute([](const Route& route) { return route.has_early_backup(); }));
  SimProgram& newcomer = scenario_.GetBackup(kKey);
  newcomer.storage->SetHealth(SimStorage::Health::kStalled);
  cluster_.RunFor(10ms);
  HoldFrames(first_, MessageType::kCopyResult);
  RestartNode(survivor_);
  cluster_.StartProgram(first_);
  ASSERT_TRUE(WaitForRoute([](const Route& route) { return route.has_suffix_holder(); }));
  const Route route = GetRoute();
  ASSERT_EQ(route.target().node, first_.index);
  cluster_.RunFor(10ms);
  newcomer.storage->SetHealth(SimStorage::Health::kHealthy);
  cluster_.RunFor(10ms);
  ReleaseFrames();
  cluster_.RunFor(100ms);
  EXPECT_TRUE(GetRoute().is_active);
  EXPECT_EQ(GetRoute().epoch, route.epoch);
  HealAndExpectValue("before");
}

// The first node has the greater copy, and the survivor keeps its role as the first holder.
TEST_F(InterruptedRecoveryScenario, SourceThatTookASuffixActsAsTheBackup) {
  survivor_image_action_ = FrameAction::kDeliver;
  HoldFrames(first_, MessageType::kBatch);
  scenario_.StartCall(0, {MakeSet("other", "unacknowledged")}, {.single_attempt = true});
  cluster_.RunFor(10ms);
  cluster_.KillProgram(first_);
  ASSERT_TRUE(WaitForRoute([](const Route& route) { return route.has_early_backup(); }));
  RestartNode(survivor_);
  ReleaseFrames();
  cluster_.StartProgram(first_);
  ASSERT_TRUE(WaitForRoute([](const Route& route) { return route.has_suffix_holder(); }));
  const Route route = GetRoute();
  ASSERT_TRUE(route.is_backup_source);
  scenario_.Write(kKey, "after");
  EXPECT_EQ(GetRoute().epoch, route.epoch);
  HealAndExpectValue("after");
}

// The first node lacks the early epoch's write, so it must not serve without a forced marker.
TEST_F(InterruptedRecoveryScenario, InterruptedForcedRecoveryRepeatsNoVersion) {
  cluster_.KillProgram(first_);
  ASSERT_TRUE(WaitForRoute([](const Route& route) { return route.has_early_backup(); }));
  HoldFrames(survivor_, MessageType::kControl);
  scenario_.Write(kKey, "early");
  const uint64_t lost_version = scenario_.Execute(1, {MakeGet(kKey)}).results.at(0).version;
  ASSERT_FALSE(GetRoute().is_active);
  for (SimProgram* node : {&survivor_, &scenario_.GetBackup(kKey)}) {
    cluster_.KillProgram(*node);
    node->storage->files().clear();
    cluster_.StartProgram(*node);
  }
  survivor_image_action_ = FrameAction::kDeliver;
  held_sender_name_.clear();  // The held report, which would activate the epoch, never arrives.
  cluster_.StartProgram(first_);
  cluster_.RunFor(2s);
  ASSERT_TRUE(GetRoute().has_early_backup());
  const auto expect_ok = [](const absl::Status& status) { EXPECT_TRUE(status.ok()) << status; };
  cluster_.admin().ForceRecoverBucket(0, expect_ok);
  ASSERT_TRUE(WaitForRoute([](const Route& route) { return route.origin == Origin::kForced; }));
  RestartNode(first_);
  cluster_.RunFor(2s);
  cluster_.admin().ForceRecoverBucket(0, expect_ok);
  ASSERT_EQ(WaitForCheck(cluster_, CheckServing, kRecoveryTimeout), absl::OkStatus());
  cluster_.RunFor(100ms);
  EXPECT_EQ(scenario_.Execute(1, {MakeSet(kKey, "after")}).outcome, Outcome::kCommitted);
  EXPECT_GT(scenario_.Execute(1, {MakeGet(kKey)}).results.at(0).version, lost_version);
}

}  // namespace
}  // namespace pairkv::interrupted_recovery_test
