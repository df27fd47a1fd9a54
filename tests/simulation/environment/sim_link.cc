#include "tests/simulation/environment/sim_link.h"

#include <algorithm>
#include <cstring>

#include "absl/strings/numbers.h"
#include "common/check.h"
#include "protocol/channel.h"
#include "protocol/keys.h"
#include "tests/simulation/environment/sim_datagram_stack.h"

namespace pairkv {
namespace {
constexpr Duration kMaxRetransmissionDelay = std::chrono::milliseconds(400);
}  // namespace

class SimLink::SimConnection final : public SimStream {
 public:
  SimConnection(std::shared_ptr<SimLink> link, Socket& socket)
      : link_(std::move(link)), socket_(socket) {}
  ~SimConnection() override {
    socket_.is_destroyed = true;
    if (*socket_.process == nullptr) return;
    link_->Flush(socket_);
    link_->Close(socket_);
  }

  void SetHandler(Handler* handler) override { socket_.handler = handler; }
  ByteBuffer& GetOutput() override {
    link_->RequestFlush(socket_);
    return socket_.output;
  }
  size_t GetUnsentBytes() const override { return CountUnsentBytes(socket_); }
  size_t GetUnacknowledgedBytes() const override {
    return socket_.output.size() + socket_.outgoing.written - socket_.outgoing.delivered;
  }
  void NotifyWhenDrained() override {
    socket_.awaits_drain = true;
    link_->RequestFlush(socket_);
  }
  void ShutDownOutput() override {
    if (socket_.IsOpen()) link_->SendSegment(socket_, /*is_end=*/true);
  }
  void SetReadingPaused(bool paused) override {
    if (std::exchange(socket_.is_reading_paused, paused) && !paused) {
      socket_.repeats_input = true;
      link_->RequestPoll(socket_);
    }
  }
  void YieldInput() override {
    socket_.repeats_input = true;
    link_->RequestPoll(socket_);
  }
  void SetHighPriority() override { socket_.is_high_priority = true; }
  Endpoints GetEndpoints() const override {
    uint32_t port = 0;
    PAIRKV_CHECK(absl::SimpleAtoi(link_->address_.substr(link_->address_.rfind(':') + 1), &port),
                 "address={}", link_->address_);
    return {socket_.host, link_->GetPeer(socket_).host, static_cast<uint16_t>(port),
            &socket_ == &link_->acceptor_};
  }
  bool InspectFrames(std::string_view frames) override {
    return *socket_.process == nullptr ||
           link_->InspectFrames(socket_, frames, socket_.outgoing.written + socket_.output.size(),
                                /*has_exact_offsets=*/false);
  }
  void SetDeadPeerTimeout(Duration timeout) override {
    socket_.dead_peer_timeout = timeout;
    link_->ArmDeadPeerTimeout(socket_);
  }

 private:
  const std::shared_ptr<SimLink> link_;
  Socket& socket_;
};

SimLink::SimLink(SimNetwork& network, SimProcess& dialer, std::string address)
    : network_(network), simulation_(network.simulation()), address_(std::move(address)) {
  dialer_.host = dialer.host();
  dialer_.process = dialer.handle();
  dialer_.process_name = dialer.name();
  acceptor_.host = network.ResolveHost(address_);
  was_reachable_ = IsReachable();
}

std::unique_ptr<Connection> SimLink::Dial() {
  if (*dialer_.process != nullptr) dialer_.state = Socket::State::kConnecting;
  ScheduleCall(network_.DrawLatency(), &SimLink::ReceiveSyn, dialer_);
  return CreateConnection(dialer_);
}

std::unique_ptr<Connection> SimLink::CreateConnection(Socket& socket) {
  auto stream = std::make_unique<SimConnection>(shared_from_this(), socket);
  SimProcess* process = *socket.process;
  socket.is_wrapped = process != nullptr && process->datagram_stack() != nullptr;
  if (!socket.is_wrapped) return stream;
  return process->datagram_stack()->WrapStream(std::move(stream));
}

size_t SimLink::CountUnsentBytes(const Socket& socket) {
  return socket.output.size() + socket.outgoing.written - socket.outgoing.accepted;
}

void SimLink::ScheduleCall(Duration delay, void (SimLink::*method)(Socket&), Socket& socket) {
  simulation_.Schedule(delay,
                       [self = shared_from_this(), method, &socket] { (*self.*method)(socket); });
}

void SimLink::ReceiveSyn(Socket& dialer) {
  if (!dialer.IsOpen() || acceptor_.state != Socket::State::kUnused || !IsReachable()) return;
  const auto acceptor = network_.FindAcceptor(address_);
  if (acceptor == nullptr) return Fail(dialer, absl::UnavailableError("connection refused"));
  acceptor_.state = Socket::State::kEstablished;
  acceptor_.process = acceptor->process;
  acceptor_.process_name = (*acceptor->process)->name();
  (*acceptor->process)
      ->PostEvent([this, self = shared_from_this(), weak = std::weak_ptr(acceptor)] {
        std::unique_ptr<Connection> connection = CreateConnection(acceptor_);
        if (const auto listening = weak.lock()) listening->on_accept(std::move(connection));
        PAIRKV_CHECK(
            connection != nullptr || acceptor_.is_destroyed || acceptor_.handler != nullptr,
            "the accept callback of {} did not call SetHandler", address_);
        RequestPoll(acceptor_);
      });
  ScheduleCall(network_.DrawLatency(), &SimLink::ReceiveSynAck, dialer);
}

void SimLink::ReceiveSynAck(Socket& dialer) {
  if (dialer.state != Socket::State::kConnecting) return;
  dialer.state = Socket::State::kEstablished;
  RequestFlush(dialer);
}

void SimLink::ReceiveReset(Socket& socket) {
  if (IsReachable()) Fail(socket, absl::UnavailableError("connection reset by peer"));
}

void SimLink::UpdateReachability() {
  if (std::exchange(was_reachable_, IsReachable()) == IsReachable()) return;
  for (Socket* socket : {&dialer_, &acceptor_}) {
    ArmDeadPeerTimeout(*socket);
    if (!was_reachable_) continue;
    const Duration delay =
        simulation_.random().DrawDuration(Duration(100), kMaxRetransmissionDelay);
    if (acceptor_.state == Socket::State::kUnused) {
      if (socket == &dialer_) ScheduleCall(delay, &SimLink::ReceiveSyn, dialer_);
    } else {
      ScheduleCall(delay, &SimLink::Deliver, *socket);
    }
  }
}

void SimLink::ArmDeadPeerTimeout(Socket& socket) {
  const uint64_t generation = ++socket.timeout_generation;
  const Duration timeout = socket.dead_peer_timeout;
  if (!socket.IsOpen() || timeout == Duration(0)) return;
  if (IsReachable()) {
    // The next keepalive finds that the peer has forgotten the connection.
    if (GetPeer(socket).state != Socket::State::kFailed) return;
    ScheduleCall(simulation_.random().DrawDuration(timeout / 8, timeout), &SimLink::ReceiveReset,
                 socket);
    return;
  }
  const Duration delay = timeout + simulation_.random().DrawDuration(Duration(1), timeout / 3);
  simulation_.Schedule(delay, [this, self = shared_from_this(), &socket, generation] {
    if (socket.timeout_generation != generation) return;
    Fail(socket, absl::DeadlineExceededError("connection timed out"));
  });
}

void SimLink::LoseHost(HostIndex host) {
  for (Socket* socket : {&dialer_, &acceptor_}) {
    if (socket->host != host || socket->state == Socket::State::kUnused) continue;
    socket->state = Socket::State::kFailed;
    Stream& stream = socket->outgoing;
    // Segments that have left the host still arrive; held ones count as such.
    if (stream.hold_offset == kNoOffset) {
      stream.accepted = simulation_.random().DrawInteger(stream.delivered, stream.accepted);
    }
  }
}

void SimLink::Reset() {
  for (Socket* socket : {&dialer_, &acceptor_}) {
    socket->outgoing.hold_offset = kNoOffset;
    socket->outgoing.drop_offset = socket->outgoing.delivered;
  }
  // One side learns of it first. Until the other does, it keeps sending and reading.
  Socket& first = simulation_.random().DrawBool(0.5) && acceptor_.IsOpen() ? acceptor_ : dialer_;
  Fail(first, absl::UnavailableError("connection reset by peer"));
  ScheduleCall(network_.DrawLatency(), &SimLink::ReceiveReset, GetPeer(first));
}

void SimLink::CloseOrphanedSockets() {
  for (Socket* socket : {&dialer_, &acceptor_}) {
    if (socket->IsOpen() && *socket->process == nullptr) Close(*socket);
  }
}

void SimLink::ReleaseHeldFrames() {
  for (Socket* socket : {&dialer_, &acceptor_}) {
    if (std::exchange(socket->outgoing.hold_offset, kNoOffset) != kNoOffset) Deliver(*socket);
  }
}

void SimLink::Fail(Socket& socket, absl::Status reason) {
  if (!socket.IsOpen()) return;
  socket.state = Socket::State::kFailed;
  if (socket.close_reason.ok()) socket.close_reason = std::move(reason);
  RequestPoll(socket);
  if (IsReachable()) ArmDeadPeerTimeout(GetPeer(socket));
}

void SimLink::Close(Socket& socket) {
  if (!socket.IsOpen()) return;
  socket.state = Socket::State::kClosed;
  SendSegment(socket, /*is_end=*/true);
}

void SimLink::RequestFlush(Socket& sender) {
  if (*sender.process == nullptr || std::exchange(sender.is_flush_pending, true)) return;
  (*sender.process)->PostFlush([self = shared_from_this(), &sender] {
    sender.is_flush_pending = false;
    self->Flush(sender);
  });
}

void SimLink::Flush(Socket& sender) {
  if (sender.state != Socket::State::kEstablished) return;
  Stream& stream = sender.outgoing;
  if (!sender.output.empty()) {
    if (!sender.is_wrapped) {
      InspectFrames(sender, sender.output.view(), stream.written, /*has_exact_offsets=*/true);
    }
    simulation_.MixIntoHash(HashBytes(sender.output.view()));
    stream.bytes.Append(sender.output.view());
    stream.written += sender.output.size();
    sender.output.Clear();
  }
  const uint64_t limit = std::min(stream.written, stream.read + network_.options_.window_bytes);
  if (limit > stream.accepted) {
    if (simulation_.random().DrawBool(network_.options_.split_probability)) {
      stream.accepted = simulation_.random().DrawInteger(stream.accepted, limit);
      SendSegment(sender, /*is_end=*/false);
    }
    stream.accepted = limit;
    SendSegment(sender, /*is_end=*/false);
  }
  if (sender.awaits_drain && CountUnsentBytes(sender) == 0) RequestPoll(sender);
}

bool SimLink::InspectFrames(Socket& sender, std::string_view frames, uint64_t stream_offset,
                            bool has_exact_offsets) {
  if (!network_.frame_hook_) return true;
  bool is_delivered = true;
  Stream& stream = sender.outgoing;
  for (size_t offset = 0; offset + kFrameHeaderBytes <= frames.size();) {
    uint32_t payload_bytes = 0;
    std::memcpy(&payload_bytes, frames.data() + offset, sizeof(payload_bytes));
    const FrameAction action =
        network_.frame_hook_({sender.process_name, GetPeer(sender).process_name,
                              static_cast<MessageType>(frames[offset + kFrameHeaderBytes - 1]),
                              frames.substr(offset + kFrameHeaderBytes, payload_bytes)});
    if (action != FrameAction::kDeliver) {
      uint64_t& limit = action == FrameAction::kHold ? stream.hold_offset : stream.drop_offset;
      limit = std::min(limit, stream_offset + (has_exact_offsets ? offset : 0));
      is_delivered = false;
    }
    offset += kFrameHeaderBytes + payload_bytes;
  }
  return is_delivered;
}

void SimLink::SendSegment(Socket& sender, bool is_end) {
  Stream& stream = sender.outgoing;
  // A loss of power lowers `accepted`.
  const uint64_t previous_offset =
      std::min(std::exchange(stream.sent, stream.accepted), stream.accepted);
  Duration latency = network_.QueueTransmission(sender.host, stream.sent - previous_offset) +
                     network_.DrawLatency();
  for (const HostIndex host : {dialer_.host, acceptor_.host}) {
    latency += network_.DrawExtraLatency(host);
  }
  stream.last_arrival_time = std::max(stream.last_arrival_time, simulation_.now() + latency);
  simulation_.Schedule(stream.last_arrival_time - simulation_.now(),
                       [self = shared_from_this(), &sender, offset = stream.accepted, is_end] {
                         sender.outgoing.arrived = offset;
                         sender.outgoing.has_end_arrived |= is_end;
                         self->Deliver(sender);
                       });
}

void SimLink::Deliver(Socket& sender) {
  Socket& receiver = GetPeer(sender);
  Stream& stream = sender.outgoing;
  if (!network_.IsPathOpen(sender.host, receiver.host)) return;
  const uint64_t limit = std::min({stream.arrived, stream.accepted, stream.hold_offset});
  if (!receiver.IsOpen()) {
    if (limit <= stream.delivered || !sender.IsOpen()) return;
    // The reset follows the segments that the receiver sent before it closed.
    const Duration backlog =
        std::max(Duration(0), receiver.outgoing.last_arrival_time - simulation_.now());
    if (receiver.outgoing.hold_offset != kNoOffset) return;
    return ScheduleCall(backlog + network_.DrawLatency(), &SimLink::ReceiveReset, sender);
  }
  stream.delivered = std::max(stream.delivered, std::min(limit, stream.drop_offset));
  if (stream.delivered > stream.read)
    stream.arrivals.emplace_back(stream.delivered, simulation_.now());
  if (limit > stream.drop_offset && sender.state != Socket::State::kFailed) return Reset();
  if (stream.has_end_arrived && stream.delivered == stream.accepted && receiver.close_reason.ok()) {
    receiver.close_reason = absl::OutOfRangeError("end of input");
  }
  RequestPoll(receiver);
}

void SimLink::RequestPoll(Socket& socket) {
  if (socket.is_destroyed || *socket.process == nullptr ||
      std::exchange(socket.is_poll_pending, true)) {
    return;
  }
  (*socket.process)
      ->PostEvent(
          [self = shared_from_this(), &socket] {
            socket.is_poll_pending = false;
            self->Poll(socket);
          },
          /*may_wait=*/!socket.is_high_priority);
}

void SimLink::Poll(Socket& socket) {
  if (socket.is_destroyed || socket.handler == nullptr) return;
  Socket& peer = GetPeer(socket);
  Stream& stream = peer.outgoing;
  if (!socket.is_reading_paused && !socket.is_close_reported) {
    SimProcess& process = **socket.process;
    size_t byte_count = stream.delivered - stream.read;
    if (!socket.is_high_priority && byte_count > process.GetSliceBytes()) {
      byte_count = process.GetSliceBytes();
      RequestPoll(socket);
    }
    if (byte_count > 0) {
      process.set_arrival_time(stream.arrivals.front().second);
      socket.input.Append(stream.bytes.view().substr(0, byte_count));
      stream.bytes.Consume(byte_count);
      stream.read += byte_count;
      while (!stream.arrivals.empty() && stream.arrivals.front().first <= stream.read) {
        stream.arrivals.pop_front();
      }
      if (peer.IsOpen() && stream.accepted < stream.written) RequestFlush(peer);
    }
    const bool repeats_input = std::exchange(socket.repeats_input, false);
    if ((byte_count > 0 || repeats_input) && !socket.input.empty()) {
      const size_t consumed_bytes = socket.handler->OnData(socket.input.view());
      if (socket.is_destroyed) return;
      PAIRKV_CHECK(consumed_bytes <= socket.input.size(), "consumed_bytes={}", consumed_bytes);
      socket.input.Consume(consumed_bytes);
      process.ChargeInput(consumed_bytes);
    }
    if (!socket.close_reason.ok() && !socket.is_reading_paused && !socket.repeats_input &&
        stream.read == stream.delivered) {
      socket.is_close_reported = true;
      socket.handler->OnClosed(socket.close_reason);
      if (socket.is_destroyed) return;
    }
  }
  if (socket.awaits_drain && socket.state == Socket::State::kEstablished &&
      CountUnsentBytes(socket) == 0) {
    socket.awaits_drain = false;
    socket.handler->OnDrained();
  }
}

}  // namespace pairkv
