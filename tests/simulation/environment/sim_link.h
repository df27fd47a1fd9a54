// One simulated TCP connection: two sockets and the bytes between them. Internal to SimNetwork.
#ifndef PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_LINK_H_
#define PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_LINK_H_

#include <deque>
#include <limits>
#include <memory>
#include <string>

#include "tests/simulation/environment/sim_process.h"

namespace pairkv {

class SimLink : public std::enable_shared_from_this<SimLink> {
 public:
  SimLink(SimNetwork& network, SimProcess& dialer, std::string address);

  std::unique_ptr<Connection> Dial();
  bool HasHost(HostIndex host) const { return dialer_.host == host || acceptor_.host == host; }
  bool IsFinished() const { return !dialer_.IsOpen() && !acceptor_.IsOpen(); }

  void UpdateReachability();
  void LoseHost(HostIndex host);
  void Reset();
  void CloseOrphanedSockets();
  void ReleaseHeldFrames();

 private:
  class SimConnection;
  static constexpr uint64_t kNoOffset = std::numeric_limits<uint64_t>::max();

  // One direction. Each offset is at most the one declared before it.
  struct Stream {
    ByteBuffer bytes;        // From `read` to `written`.
    uint64_t written = 0;    // Flushed by the sending process.
    uint64_t accepted = 0;   // Taken by the sending host.
    uint64_t sent = 0;       // In the sending host's transmission queue, or past it.
    uint64_t arrived = 0;    // Its latency has passed.
    uint64_t delivered = 0;  // Taken by the receiving host.
    uint64_t read = 0;       // Taken by the receiving process.
    uint64_t hold_offset = kNoOffset;
    uint64_t drop_offset = kNoOffset;
    Time last_arrival_time{};
    bool has_end_arrived = false;
    // Each value of `delivered` above `read`, with its time.
    std::deque<std::pair<uint64_t, Time>> arrivals;
  };

  struct Socket {
    enum class State : uint8_t { kUnused, kConnecting, kEstablished, kClosed, kFailed };
    bool IsOpen() const { return state == State::kConnecting || state == State::kEstablished; }

    State state = State::kUnused;
    HostIndex host = 0;
    SimProcess::Handle process;
    std::string process_name;
    Connection::Handler* handler = nullptr;
    Stream outgoing;
    ByteBuffer output;
    ByteBuffer input;
    absl::Status close_reason;  // Reported once the input before it has been read.
    Duration dead_peer_timeout{};
    uint64_t timeout_generation = 0;
    bool is_wrapped = false;  // By a SimDatagramStack, which inspects the frames.
    bool is_destroyed = false;
    bool is_close_reported = false;
    bool is_reading_paused = false;
    bool repeats_input = false;
    bool awaits_drain = false;
    bool is_poll_pending = false;
    bool is_high_priority = false;
    bool is_flush_pending = false;
  };

  Socket& GetPeer(const Socket& socket) { return &socket == &dialer_ ? acceptor_ : dialer_; }
  bool IsReachable() const { return network_.IsReachable(dialer_.host, acceptor_.host); }
  static size_t CountUnsentBytes(const Socket& socket);
  // Calls `method` after `delay`, and keeps the link alive until then.
  void ScheduleCall(Duration delay, void (SimLink::*method)(Socket&), Socket& socket);

  std::unique_ptr<Connection> CreateConnection(Socket& socket);
  void ReceiveSyn(Socket& dialer);
  void ReceiveSynAck(Socket& dialer);
  void ReceiveReset(Socket& socket);
  void ArmDeadPeerTimeout(Socket& socket);
  void Fail(Socket& socket, absl::Status reason);
  void Close(Socket& socket);

  void RequestFlush(Socket& sender);
  void Flush(Socket& sender);
  // Passes `frames` to the frame hook. They start at `stream_offset` of the sender's stream, or
  // without `has_exact_offsets`, anywhere after it. Returns false if one is held or dropped.
  bool InspectFrames(Socket& sender, std::string_view frames, uint64_t stream_offset,
                     bool has_exact_offsets);
  void SendSegment(Socket& sender, bool is_end);
  void Deliver(Socket& sender);
  void RequestPoll(Socket& socket);
  void Poll(Socket& socket);

  SimNetwork& network_;
  Simulation& simulation_;
  const std::string address_;
  Socket dialer_;
  Socket acceptor_;
  bool was_reachable_;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_LINK_H_
