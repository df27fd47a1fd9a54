#include "tests/simulation/environment/sim_datagram_stack.h"

#include "protocol/keys.h"
#include "runtime/event_loop.h"
#include "runtime/hybrid_connection.h"

namespace pairkv {
namespace {

constexpr uint32_t kFirstHostAddress = 0x0A000000;  // 10.0.0.0.

SocketAddress CreateAddress(HostIndex host, uint16_t port) {
  SocketAddress address;
  address.ipv4 = {.sin_family = AF_INET,
                  .sin_port = htons(port),
                  .sin_addr = {htonl(kFirstHostAddress + static_cast<uint32_t>(host))}};
  return address;
}

SimNetwork::DatagramPort GetPort(const SocketAddress& address) {
  return {ntohl(address.ipv4.sin_addr.s_addr) - kFirstHostAddress, ntohs(address.GetPort())};
}

class SimDatagramSocket final : public DatagramSocket {
 public:
  SimDatagramSocket(SimProcess& process, const SocketAddress& address)
      : DatagramSocket(process.counters(), address),
        process_(process),
        port_(process.network().BindDatagramPort(
            GetPort(address),
            // The process owns this socket until it has crashed.
            [this, handle = process.handle()](SimNetwork::DatagramPort source, std::string bytes) {
              if (*handle == nullptr) return;
              pending_.emplace_back(CreateAddress(source.host, source.port), std::move(bytes));
              if (pending_.size() == 1) process_.PostEvent([this] { ReceiveDatagrams(); });
            })) {}

 private:
  uint64_t GenerateToken() override { return process_.GenerateRandom(); }

  bool HasSegmentationOffload() const override { return port_.host % 4 != 3; }

  void TransmitDatagrams(std::span<DatagramRun* const> runs) override {
    if (!process_.is_alive()) return;
    for (const DatagramRun* run : runs) {
      for (size_t index = 0; index < run->CountDatagrams(); ++index) {
        const std::string_view bytes = run->GetDatagram(index);
        process_.network().simulation().MixIntoHash(HashBytes(bytes));
        process_.network().SendDatagram(port_, GetPort(run->remote), bytes);
      }
    }
  }

  void ReceiveDatagrams() {
    auto datagrams = std::exchange(pending_, {});
    if (!HasSegmentationOffload()) {
      // Separate buffers let ASan detect a read past the end of a datagram.
      for (auto& [source, bytes] : datagrams) AddReceivedDatagram(source, bytes);
      return DispatchSegments();
    }
    // As after receive offload, the datagrams of one source follow each other in one buffer.
    std::string buffer;
    for (const auto& [source, bytes] : datagrams) buffer += bytes;
    std::span<char> remainder(buffer);
    for (const auto& [source, bytes] : datagrams) {
      AddReceivedDatagram(source, remainder.first(bytes.size()));
      remainder = remainder.subspan(bytes.size());
    }
    DispatchSegments();
  }

  SimProcess& process_;
  const SimNetwork::DatagramPort port_;
  std::vector<std::pair<SocketAddress, std::string>> pending_;
};

class SimHybridConnection final : public HybridConnection, private Connection::Handler {
 public:
  SimHybridConnection(ConnectionContext& context, DatagramSocketSet& sockets,
                      std::unique_ptr<SimStream> stream, size_t max_segment_bytes)
      : HybridConnection(context, &sockets),
        stream_(std::move(stream)),
        max_segment_bytes_(max_segment_bytes) {
    stream_->SetHandler(this);
  }
  ~SimHybridConnection() override {
    InspectNewFrames();
    SendFinalOutput();
  }

  size_t GetUnsentBytes() const override {
    return HybridConnection::GetUnsentBytes() + (stream_ ? stream_->GetUnsentBytes() : 0);
  }
  size_t GetUnacknowledgedBytes() const override {
    return HybridConnection::GetUnacknowledgedBytes() +
           (stream_ ? stream_->GetUnacknowledgedBytes() : 0);
  }
  void ShutDownOutput() override {
    if (stream_ != nullptr) stream_->ShutDownOutput();
  }
  void SetDeadPeerTimeout(Duration timeout) override {
    if (stream_) stream_->SetDeadPeerTimeout(timeout);
  }
  void UpgradeOutput() override {
    InspectNewFrames();
    HybridConnection::UpgradeOutput();
    inspected_bytes_ = output().size();
  }

 private:
  // Only TCP can hold or drop a frame, and no datagram overtakes it there.
  void InspectNewFrames() {
    if (!stream_ || stream_->InspectFrames(output().view().substr(inspected_bytes_))) return;
    SetDatagramInputEnabled(false);
    SetDatagramInputEnabled(!is_input_blocked());
  }

  void Flush() override {
    InspectNewFrames();
    HybridConnection::Flush();
    inspected_bytes_ = output().size();
  }

  std::optional<DatagramPath::Addresses> GetDatagramAddresses() const override {
    const auto [local_host, remote_host, port, is_acceptor] = stream_->GetEndpoints();
    return DatagramPath::Addresses{CreateAddress(local_host, is_acceptor ? port : 0),
                                   CreateAddress(remote_host, is_acceptor ? 0 : port)};
  }
  size_t GetMaxSegmentBytes() const override { return max_segment_bytes_; }
  bool IsStreamWritable() const override { return !is_send_blocked_; }

  size_t WriteToStream(std::string_view bytes) override {
    if (stream_->GetUnsentBytes() == 0) {
      stream_->GetOutput().Append(bytes);
      return bytes.size();
    }
    is_send_blocked_ = true;
    stream_->NotifyWhenDrained();
    return 0;
  }

  void CloseStream() override { stream_.reset(); }
  void AwaitTransportDrain() override {
    if (stream_ && stream_->GetUnsentBytes() > 0) stream_->NotifyWhenDrained();
  }
  void SetInputBlocked(bool blocked) override {
    if (stream_) stream_->SetReadingPaused(blocked);
    SetDatagramInputEnabled(!blocked);
  }

  size_t OnData(std::string_view input) override {
    ReceiveFromStream(input);
    return input.size();
  }
  void OnClosed(const absl::Status& reason) override {
    if (!absl::IsOutOfRange(reason)) return AbortConnection(reason);
    SetDatagramInputEnabled(false);
    EndInput();
  }
  void OnDrained() override {
    is_send_blocked_ = false;
    RequestFlush();
  }

  std::unique_ptr<SimStream> stream_;  // Null after a failure.
  const size_t max_segment_bytes_;
  size_t inspected_bytes_ = 0;  // Of output().
  bool is_send_blocked_ = false;
};

}  // namespace

SimDatagramStack::SimDatagramStack(SimProcess& process)
    : process_(process),
      tuning_(process.network().options().transport_tuning),
      sockets_(
          [&process](const SocketAddress& address) {
            return std::make_unique<SimDatagramSocket>(process, address);
          },
          process.counters(), EventLoopOptions().max_packet_spacing, tuning_) {
  connections_.flush_queue.set_on_queued([&process] {
    if (process.is_alive() && SimProcess::GetRunningProcess() != &process) process.PostFlush([] {});
  });
}

std::unique_ptr<Connection> SimDatagramStack::WrapStream(std::unique_ptr<SimStream> stream) {
  return std::make_unique<SimHybridConnection>(connections_, sockets_, std::move(stream),
                                               process_.network().options().max_segment_bytes);
}

// Time stands still in an iteration, so its budget is either used up from the start, or never.
void SimDatagramStack::StartIteration() {
  tuning_.input_budget = process_.ShouldYield() ? Duration::zero() : TransportTuning().input_budget;
  input_scheduler_.StartBudget();
}

bool SimDatagramStack::FlushOutput() {
  connections_.flush_queue.FlushConnections();
  // The simulated load is too light for a backlog at the real count.
  const size_t min_count = process_.ShouldYield() ? 1 : DatagramSocket::kDatagramsPerIteration;
  return sockets_.SendDueDatagrams(process_.GetTime(), {.min_count = min_count}) ||
         !connections_.flush_queue.empty();
}

}  // namespace pairkv
