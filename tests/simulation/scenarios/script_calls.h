// Scripts whose calls the scenario's history does not record.
#ifndef PAIRKV_TESTS_SIMULATION_SCENARIOS_SCRIPT_CALLS_H_
#define PAIRKV_TESTS_SIMULATION_SCENARIOS_SCRIPT_CALLS_H_

#include <memory>

#include "pairkv/script_reply.h"
#include "protocol/script_request.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv {

// Unless the client knows a hot key, the bucket of the first key is the home.
inline std::shared_ptr<Scenario::PendingResult> StartScript(
    Scenario& scenario, size_t client_index, std::string_view source, std::vector<std::string> keys,
    const std::vector<std::string>& arguments = {}, CallOptions options = {}) {
  auto pending = std::make_shared<Scenario::PendingResult>();
  scenario.cluster().MakeExecutor(client_index)(
      BuildScriptOperations(source, std::move(keys), arguments), std::move(options),
      [pending](Result result) { *pending = std::move(result); });
  return pending;
}

inline Result RunScript(Scenario& scenario, size_t client_index, std::string_view source,
                        std::vector<std::string> keys,
                        const std::vector<std::string>& arguments = {}, CallOptions options = {}) {
  return scenario.WaitForResult(
      *StartScript(scenario, client_index, source, std::move(keys), arguments, std::move(options)));
}

// Of all nodes and clients, including their ended processes.
inline uint64_t CountEvents(Scenario& scenario, std::string_view name) {
  SimCluster& cluster = scenario.cluster();
  uint64_t count = cluster.simulation().counters().Get(name);
  for (const auto* group : {&cluster.nodes(), &cluster.clients()}) {
    for (const SimProgram* program : *group) {
      if (program->is_running()) count += program->process->counters().Get(name);
    }
  }
  return count;
}

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_SCENARIOS_SCRIPT_CALLS_H_
