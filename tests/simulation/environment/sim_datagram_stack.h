// The product's datagram transport, input scheduler and buffering for one SimProcess, over
// simulated UDP sockets and the simulated TCP connections. Internal to SimNetwork.
#ifndef PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_DATAGRAM_STACK_H_
#define PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_DATAGRAM_STACK_H_

#include <memory>

#include "runtime/buffered_connection.h"
#include "runtime/datagram_socket.h"
#include "tests/simulation/environment/sim_process.h"

namespace pairkv {

// One end of a simulated TCP connection.
class SimStream : public Connection {
 public:
  // Returns the local and the remote host, and the port of the listener.
  struct Endpoints {
    HostIndex local_host = 0;
    HostIndex remote_host = 0;
    uint16_t listener_port = 0;
    bool is_acceptor = false;
  };
  virtual Endpoints GetEndpoints() const = 0;
  // Passes `frames` to the frame hook. Its actions apply to all output from now on. Returns false
  // if one of them holds or drops that output.
  virtual bool InspectFrames(std::string_view frames) = 0;
};

class SimDatagramStack {
 public:
  explicit SimDatagramStack(SimProcess& process);

  std::unique_ptr<Connection> WrapStream(std::unique_ptr<SimStream> stream);
  void StartIteration();
  // Returns true if output is left for another iteration.
  bool FlushOutput();

 private:
  SimProcess& process_;
  TransportTuning tuning_;
  InputScheduler input_scheduler_{process_, tuning_};
  ConnectionContext connections_{process_, input_scheduler_};
  DatagramSocketSet sockets_;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_DATAGRAM_STACK_H_
