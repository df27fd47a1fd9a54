// A node whose event loop stalls while another of its threads answers the controller.
#include "agent/stall_responder.h"

#include <list>

#include "tests/simulation/scenarios/scenario.h"
#include "tests/unit/known_issue.h"

namespace pairkv::stall_responder_test {
namespace {

using namespace std::chrono_literals;

class StallResponderScenario : public testing::Test {
 protected:
  StallResponderScenario() {
    thread_.Schedule({}, [this] {
      for (const std::string& address : ListNativeAddresses(scenario_.cluster().controllers())) {
        responders_.emplace_back(thread_,
                                 StallResponder::Options{static_cast<NodeId>(node_.index),
                                                         GetNativeAddress(node_), address});
      }
    });
    scenario_.cluster().RunFor(2s);
  }

  bool WaitForVerdict(Duration timeout) {
    return scenario_.cluster().RunUntil(
        [this] { return !scenario_.cluster().GetMap().nodes()[node_.index].is_up; }, timeout);
  }

  Scenario scenario_{/*bucket_count=*/128};
  SimProgram& node_ = scenario_.GetPrimary("key");
  SimProcess thread_{scenario_.network(), "thread"};
  std::list<StallResponder> responders_;
};

TEST_F(StallResponderScenario, OnlyALongStallOfTheEventLoopCausesAVerdict) {
  node_.process->Pause();
  EXPECT_FALSE(WaitForVerdict(250ms));
  EXPECT_TRUE(WaitForVerdict(200ms));
  scenario_.FinishAndCheck();
}

TEST_F(StallResponderScenario, HungEventLoopIsDetectedAsQuicklyAsAPause) {
  node_.process->Pause();
  const bool is_detected = WaitForVerdict(100ms);
  scenario_.FinishAndCheck();
  ExpectKnownIssue(!is_detected, "G22: a hung event loop gets 300 ms");
}

TEST_F(StallResponderScenario, APauseOfTheWholeProcessAfterAStallIsDetectedAsQuickly) {
  node_.process->Pause();
  EXPECT_FALSE(WaitForVerdict(100ms));
  node_.process->Resume();
  scenario_.cluster().RunFor(1s);
  node_.process->Pause();
  thread_.Pause();
  EXPECT_TRUE(WaitForVerdict(100ms));
  scenario_.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::stall_responder_test
