// Random faults that follow the steps of one bucket's failovers. The random seeds of the simulator
// rarely put several faults between two activations, whereas this search puts most of them there.
#include <random>
#include <set>

#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::failover_search_test {
namespace {

using namespace std::chrono_literals;

constexpr const char* kKey = "key";

class FailoverSearch {
 public:
  explicit FailoverSearch(uint32_t seed) : random_(seed) {
    scenario_.Write(kKey, "0");
    cluster_.RunFor(200ms);
    cluster_.set_frame_hook([this](const SimFrame& frame) { return ChooseFrameAction(frame); });
  }

  // At most one disk is lost, so every acknowledged write must survive.
  void InjectFaultsAndCheck() {
    const size_t step_count = 4 + DrawIndex(40);
    const size_t erasure_step = DrawIndex(4) != 0 ? step_count : DrawIndex(step_count);
    for (size_t step = 0; step < step_count; ++step) {
      StartIncrement();
      RunUntilNextStep();
      if (step == erasure_step) EraseDisk(DrawInvolvedNode());
      if (DrawIndex(4) != 0) InjectFault(DrawInvolvedNode());
      if (DrawIndex(2) != 0) EndFaults(DrawInvolvedNode());
    }
    if (erasure_step == step_count) {
      // The fewer nodes return first, the likelier the last primary has a log-only backup.
      for (size_t count = 0; count < 8 && !IsServing(); ++count) {
        EndFaults(DrawInvolvedNode());
        StartIncrement();
        cluster_.RunFor(200ms);
      }
      StartIncrement();
      cluster_.RunFor(10ms);
      EraseDisk(scenario_.GetPrimary(kKey));
    }
    is_healed_ = true;
    for (SimProgram* node : cluster_.nodes())
      node->storage->SetHealth(SimStorage::Health::kHealthy);
    scenario_.HealCluster();
    ASSERT_EQ(WaitForCheck(cluster_, CheckServing, kRecoveryTimeout), absl::OkStatus());
    scenario_.FinishAndCheck();
  }

 private:
  size_t DrawIndex(size_t count) { return random_() % count; }

  FrameAction ChooseFrameAction(const SimFrame& frame) {
    using enum MessageType;
    if (is_healed_) return FrameAction::kDeliver;
    if (frame.type == kCopyEnd || frame.type == kLogOnlyCopy || frame.type == kCopyResult) {
      ++copy_frame_count_;
    }
    // A backup stays log-only.
    if (frame.type == kImageChunk && scenario_.GetRoute(kKey).is_active) return FrameAction::kDrop;
    return held_frames_.contains({std::string(frame.sender), frame.type}) ? FrameAction::kHold
                                                                          : FrameAction::kDeliver;
  }

  void RunUntilNextStep() {
    const MapVersion version = scenario_.GetRoute(kKey).version;
    const size_t frame_count = copy_frame_count_ + 1 + DrawIndex(6);
    const bool stops_at_route = DrawIndex(2) == 0;
    cluster_.RunUntil(
        [&] {
          return copy_frame_count_ >= frame_count ||
                 (stops_at_route && scenario_.GetRoute(kKey).version != version);
        },
        DrawIndex(3) == 0 ? 5ms : 300ms);
    if (DrawIndex(2) == 0) cluster_.RunFor(Duration(DrawIndex(8000)));
  }

  SimProgram& DrawInvolvedNode() {
    const Route route = scenario_.GetRoute(kKey);
    std::set<NodeId> nodes = {route.primary.node,      route.backup.node,
                              route.first_holder.node, route.second_holder.node,
                              route.base.member.node,  route.early_backup.node};
    nodes.erase(kNoNode);
    return *cluster_.nodes()[*std::next(nodes.begin(), static_cast<int>(DrawIndex(nodes.size())))];
  }

  bool IsServing() {
    const Route route = scenario_.GetRoute(kKey);
    const ClusterMap& map = cluster_.GetMap();
    return route.is_active && map.IsUp(route.primary) && map.IsUp(route.backup);
  }

  void StartIncrement() {
    scenario_.StartCall(DrawIndex(2), {MakeIncrement(kKey)}, {.single_attempt = true});
  }

  void EraseDisk(SimProgram& node) {
    cluster_.KillProgram(node);
    node.storage->files().clear();
  }

  void InjectFault(SimProgram& node) {
    if (!node.is_running() || node.process->is_paused()) return;
    switch (DrawIndex(12)) {
      case 0:
        return cluster_.KillProgram(node);
      case 1:
        cluster_.KillProgram(node);
        return cluster_.StartProgram(node);
      case 2:
        held_frames_.emplace(node.name, MessageType::kControl);
        return;
      case 3:
        held_frames_.emplace(node.name, MessageType::kBatch);
        return;
      case 4:
        return node.storage->SetHealth(SimStorage::Health::kStalled);
      default:
        return node.process->Pause();
    }
  }

  void EndFaults(SimProgram& node) {
    node.storage->SetHealth(SimStorage::Health::kHealthy);
    if (std::erase_if(held_frames_, [&](const auto& held) { return held.first == node.name; }) >
        0) {
      scenario_.network().ReleaseHeldFrames();
    }
    node.is_running() ? node.process->Resume() : cluster_.StartProgram(node);
  }

  std::mt19937 random_;
  Scenario scenario_{/*bucket_count=*/1};
  SimCluster& cluster_ = scenario_.cluster();
  std::set<std::pair<std::string, MessageType>> held_frames_;  // By the name of their sender.
  size_t copy_frame_count_ = 0;
  bool is_healed_ = false;
};

// With --gtest_random_seed, the test runs the seeds from that number times kSeedCount.
TEST(FailoverSearchScenario, LossOfOneDiskLosesNothing) {
  constexpr uint32_t kSeedCount = 100;
  const uint32_t first_seed = kSeedCount * GTEST_FLAG_GET(random_seed);
  for (uint32_t seed = first_seed; seed < first_seed + kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    FailoverSearch(seed).InjectFaultsAndCheck();
  }
}

}  // namespace
}  // namespace pairkv::failover_search_test
