// Readable text for the frames, routes and log lines of a traced run.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_TRACE_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_TRACE_H_

#include <string>

#include "protocol/cluster_map.h"
#include "tests/simulation/environment/sim_network.h"

namespace pairkv {

std::string FormatRoute(const Route& route);
void TraceMapDelta(const Simulation& simulation, const MapDelta& delta);
void TraceFrame(const Simulation& simulation, const SimFrame& frame, FrameAction action);

// While it exists, spdlog writes into the trace of `simulation`, or nowhere if that is off.
class ScopedLogCapture {
 public:
  explicit ScopedLogCapture(const Simulation& simulation);
  ScopedLogCapture(const ScopedLogCapture&) = delete;
  ScopedLogCapture& operator=(const ScopedLogCapture&) = delete;
  ~ScopedLogCapture();
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_TRACE_H_
