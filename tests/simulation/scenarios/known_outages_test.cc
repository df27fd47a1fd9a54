// Open bugs of failure detection. Each test is skipped while its bug shows.
#include "tests/simulation/scenarios/scenario.h"
#include "tests/unit/known_issue.h"

namespace pairkv::known_outages_test {
namespace {

using namespace std::chrono_literals;

TEST(KnownOutageScenario, NodeWithSlowAcknowledgementsAndPromptHeartbeatsIsReplaced) {
  Scenario scenario;
  const SimProgram& node = scenario.GetBackup("key");
  scenario.cluster().set_frame_hook([&](const SimFrame& frame) {
    const bool is_delayed = frame.sender == node.name && frame.type == MessageType::kBatchAck;
    return is_delayed ? FrameAction::kHold : FrameAction::kDeliver;
  });
  for (Duration elapsed{}; elapsed < 30s; elapsed += 45ms) {
    scenario.StartCall(0, {MakeIncrement("key")});
    scenario.cluster().RunFor(45ms);
    scenario.network().ReleaseHeldFrames();
  }
  scenario.cluster().set_frame_hook(nullptr);
  const bool is_replaced = !scenario.GetRoute("key").IsHolder(node.index);
  scenario.FinishAndCheck();
  ExpectKnownIssue(!is_replaced, "3.6: the node keeps its buckets for 30 s");
}

}  // namespace
}  // namespace pairkv::known_outages_test
