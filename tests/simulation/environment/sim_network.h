// Simulated hosts and the TCP connections and datagrams between them.
#ifndef PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_NETWORK_H_
#define PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_NETWORK_H_

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "policy/transport_tuning.h"
#include "protocol/message_type.h"
#include "runtime/runtime.h"
#include "tests/simulation/environment/simulation.h"

namespace pairkv {

class SimLink;
class SimProcess;

using HostIndex = size_t;

struct SimNetworkOptions {
  Duration min_latency{20};
  Duration max_latency{400};
  // The share of segments that take up to `max_delay` instead.
  double delay_probability = 0;
  Duration max_delay = std::chrono::milliseconds(200);
  // The share of sends that arrive as two segments.
  double split_probability = 0.05;
  // The bytes that one direction accepts ahead of the reader.
  size_t window_bytes = size_t{256} << 10U;
  // Unless 0, each host sends its segments and datagrams from one queue at this rate.
  size_t host_bytes_per_second = 0;
  // From an event to the loop iteration that handles it; a longer one makes larger batches.
  Duration max_scheduling_delay{50};
  // The share of the calls to Runtime::ShouldYield that return true.
  double yield_probability = 0;
  // Some loop iterations are followed by this long a time without a poll, as on a starved CPU.
  Duration late_poll_delay{};
  // Applies to the processes that start from now on.
  TransportTuning transport_tuning;

  // Whether the processes that start from now on run the product's datagram transport.
  bool uses_datagrams = false;
  size_t max_segment_bytes = 1448;  // Also the size of the largest datagram.
  double datagram_loss_probability = 0;
  double datagram_duplication_probability = 0;
  // The share of datagrams that later ones may overtake for up to `max_delay`.
  double datagram_reordering_probability = 0;
};

// One frame of the native protocol, at the moment when its sender flushes it.
struct SimFrame {
  std::string_view sender;  // Process names.
  std::string_view receiver;
  MessageType type;
  std::string_view payload;
};

// TCP cannot lose or reorder one frame alone, so an action also affects the frames behind it.
enum class FrameAction : uint8_t {
  kDeliver,
  kHold,  // Until ReleaseHeldFrames(). The connection stays healthy meanwhile.
  kDrop,  // The connection is reset once the earlier frames have arrived.
};

// Must outlive its processes. Hosts are named by the part of an address before the colon.
class SimNetwork {
 public:
  // A hook that injects a fault does so with Simulation::Schedule.
  using FrameHook = absl::AnyInvocable<FrameAction(const SimFrame&)>;

  explicit SimNetwork(Simulation& simulation, SimNetworkOptions options = {})
      : simulation_(simulation), options_(options) {}

  Simulation& simulation() { return simulation_; }
  SimNetworkOptions& options() { return options_; }
  HostIndex ResolveHost(std::string_view host_or_address);
  size_t host_count() const { return hosts_.size(); }

  // Loses the packets from `sender` to `receiver`. Calls nest: each needs its own UnblockPath.
  void BlockPath(HostIndex sender, HostIndex receiver);
  void UnblockPath(HostIndex sender, HostIndex receiver);
  // A host without power answers nothing and forgets its connections. The caller crashes the
  // processes of the host right after turning it off.
  void SetPower(HostIndex host, bool is_powered);
  bool is_powered(HostIndex host) const { return hosts_[host].is_powered; }
  // Delays each segment from or to `host` by a further uniform time of up to `max_latency`.
  void SetExtraLatency(HostIndex host, Duration max_latency) {
    hosts_[host].max_extra_latency = max_latency;
  }
  // Resets each connection of `host` with `probability`; data in flight is lost.
  void ResetConnections(HostIndex host, double probability = 1);

  // Only for runs in which every connection carries native frames.
  void set_frame_hook(FrameHook hook) { frame_hook_ = std::move(hook); }
  void ReleaseHeldFrames();

  bool IsPathOpen(HostIndex sender, HostIndex receiver) const;
  bool IsReachable(HostIndex first, HostIndex second) const {
    return IsPathOpen(first, second) && IsPathOpen(second, first);
  }
  // Returns the time until `host` has sent `byte_count` more bytes.
  Duration QueueTransmission(HostIndex host, size_t byte_count);
  Duration DrawLatency();
  Duration DrawExtraLatency(HostIndex host);

  struct DatagramPort {
    HostIndex host = 0;
    uint16_t port = 0;
    auto operator<=>(const DatagramPort&) const = default;
  };
  using DatagramCallback = absl::AnyInvocable<void(DatagramPort source, std::string bytes)>;
  // Replaces any earlier callback of `port`. Returns `port`, with an unused number instead of 0.
  DatagramPort BindDatagramPort(DatagramPort port, DatagramCallback on_datagram);
  void SendDatagram(DatagramPort source, DatagramPort destination, std::string_view bytes);

 private:
  friend class SimLink;
  friend class SimProcess;

  struct Host {
    std::string name;
    bool is_powered = true;
    Duration max_extra_latency{};
    Time transmission_end_time{};
    std::map<HostIndex, int> block_counts;                  // By receiver.
    std::map<HostIndex, Time> last_datagram_arrival_times;  // By receiver.
  };
  struct Acceptor {
    std::shared_ptr<SimProcess*> process;
    Runtime::AcceptCallback on_accept;
  };

  absl::StatusOr<std::unique_ptr<Listener>> Listen(SimProcess& process, const std::string& address,
                                                   Runtime::AcceptCallback on_accept);
  std::unique_ptr<Connection> Connect(SimProcess& process, const std::string& address);
  // Returns null unless a live process listens on `address`.
  std::shared_ptr<Acceptor> FindAcceptor(const std::string& address);
  void CloseOrphanedSockets();
  void ForEachLink(absl::FunctionRef<void(SimLink&)> visit);

  Simulation& simulation_;
  SimNetworkOptions options_;
  FrameHook frame_hook_;
  std::vector<Host> hosts_;
  std::map<std::string, std::weak_ptr<Acceptor>> acceptors_;
  std::vector<std::shared_ptr<SimLink>> links_;
  std::map<DatagramPort, DatagramCallback> datagram_callbacks_;
  uint16_t last_ephemeral_port_ = 32768;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_NETWORK_H_
