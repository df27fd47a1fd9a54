// For scenarios in which a client must stay on its direct path.
#ifndef PAIRKV_TESTS_SIMULATION_SCENARIOS_RELAY_FRAMES_H_
#define PAIRKV_TESTS_SIMULATION_SCENARIOS_RELAY_FRAMES_H_

#include "protocol/channel.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv {

inline bool IsRelayHello(const SimFrame& frame) {
  Hello hello;
  return frame.type == Hello::kType && Decode(frame.payload, hello) &&
         hello.kind == ChannelKind::kRelay;
}

// Replaces the frame hook. Nodes of release 0.2.1 refuse these channels too.
inline void RefuseRelays(Scenario& scenario) {
  scenario.cluster().set_frame_hook([](const SimFrame& frame) {
    return IsRelayHello(frame) ? FrameAction::kDrop : FrameAction::kDeliver;
  });
}

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_SCENARIOS_RELAY_FRAMES_H_
