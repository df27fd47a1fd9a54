// Kills or pauses each process of a trade at each step of its commit.
#ifndef PAIRKV_TESTS_SIMULATION_SCENARIOS_ROLE_FAULT_H_
#define PAIRKV_TESTS_SIMULATION_SCENARIOS_ROLE_FAULT_H_

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv {

struct RoleFault {
  // The roles below it are the primary and the backup of the home, and of one other bucket.
  static constexpr size_t kClientRole = 4;

  size_t GetKeyOffsetFromHome() const { return role / 2; }

  // Delivers `frames`, and then fails client 0 or a member of the bucket of `key`.
  void Inject(Scenario& scenario, const std::string& key) const {
    SimProgram& program = role == kClientRole ? scenario.GetClient(0)
                          : role % 2 == 0     ? scenario.GetPrimary(key)
                                              : scenario.GetBackup(key);
    for (const MessageType type : frames) scenario.RunUntilFrame(type, FrameAction::kDeliver);
    is_kill ? scenario.cluster().KillProgram(program) : program.process->Pause();
  }

  std::vector<MessageType> frames;
  size_t role = 0;
  bool is_kill = false;
};

// Each of `steps` lists the frames that precede the fault. The client is only paused.
inline void VisitRoleFaults(const std::vector<std::vector<MessageType>>& steps,
                            absl::FunctionRef<void(const RoleFault&)> visit) {
  for (size_t step = 0; step < steps.size(); ++step) {
    for (size_t role = 0; role <= RoleFault::kClientRole; ++role) {
      for (const bool is_kill : {true, false}) {
        if (role == RoleFault::kClientRole && is_kill) continue;
        SCOPED_TRACE(fmt::format("step={} role={} is_kill={}", step, role, is_kill));
        visit({steps[step], role, is_kill});
      }
    }
  }
}

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_SCENARIOS_ROLE_FAULT_H_
