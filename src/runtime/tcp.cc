#include "runtime/tcp.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/datagram_path.h"
#include "runtime/dead_peer_detector.h"
#include "runtime/file_descriptor.h"

namespace pairkv {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kListenBacklog = 65'535;
constexpr std::chrono::seconds kKeepaliveIdleTime{15};
constexpr int kMaxAcceptsPerIteration = 128;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);

FileDescriptor OpenSocket(const Endpoint& endpoint) {
  FileDescriptor result(socket(endpoint.storage.ss_family, SOCK_STREAM | kSocketFlags, 0));
  if (result.is_open()) {
    // Accepted sockets inherit both. On an outgoing socket, SO_REUSEADDR lets a restarting server
    // bind a port that was meanwhile chosen as an ephemeral one.
    SetSocketOption(result, IPPROTO_TCP, TCP_NODELAY, 1);
    SetSocketOption(result, SOL_SOCKET, SO_REUSEADDR, 1);
  }
  return result;
}

// Linux acknowledges the first segments of a connection at once. Delayed, the acknowledgements
// share the packets of the handshake's messages. Accepted sockets inherit this.
void DelayFirstAcknowledgements(const FileDescriptor& socket) {
  SetSocketOption(socket, IPPROTO_TCP, TCP_QUICKACK, 0);
}

class TcpConnection final : public BufferedConnection,
                            private Poller::Watcher,
                            private DatagramPath::Owner {
 public:
  TcpConnection(const SocketContext& context, FileDescriptor socket)
      : BufferedConnection(context.runtime, context.flush_queue),
        context_(context),
        socket_(std::move(socket)),
        is_acceptor_(true) {
    UpdateInterest();
  }

  TcpConnection(const SocketContext& context, const std::string& address)
      : BufferedConnection(context.runtime, context.flush_queue),
        context_(context),
        attempt_(std::make_unique<ConnectAttempt>(ConnectAttempt{.address = address})) {
    const Endpoints endpoints = ResolveAddress(address, /*allow_lookup=*/false);
    if (absl::IsNotFound(endpoints.status())) {
      attempt_->lookup_id = context_.resolver.Resolve(
          address, [this](const Endpoints& result) { StartConnecting(result); });
    } else {
      StartConnecting(endpoints);
    }
  }

  ~TcpConnection() override {
    if (socket_.is_open()) SendFinalOutput();
    EndAttempt();
    CloseSocket();
  }

  size_t GetUnsentBytes() const override {
    return BufferedConnection::GetUnsentBytes() + records_.size();
  }

  size_t GetUnacknowledgedBytes() const override {
    return GetUnsentBytes() + GetSendQueueBytes(socket_) +
           (path_ != nullptr ? path_->GetUnacknowledgedBytes() : 0);
  }

  void SetDeadPeerTimeout(Duration timeout) override {
    dead_peer_timeout_ = timeout;
    if (attempt_ == nullptr) return ApplyDeadPeerTimeout();
    context_.runtime.Cancel(attempt_->timeout_id);
    attempt_->timeout_id = context_.runtime.Schedule(
        timeout, [this] { Abort(MakeSystemError(ETIMEDOUT, "connect to " + attempt_->address)); });
  }

  uint64_t ReserveDatagramToken() override {
    if (path_ == nullptr && context_.datagram_sockets != nullptr) {
      path_ = DatagramPath::Create(context_.runtime, *context_.datagram_sockets, socket_,
                                   is_acceptor_, *this);
    }
    return path_ != nullptr ? path_->local_token() : 0;
  }

  void UpgradeOutput() override {
    if (path_ == nullptr) return;  // The connection has failed.
    records_ = std::move(output());
    is_output_upgraded_ = true;
    ApplyDeadPeerTimeout();
  }

  void UpgradeInput(uint64_t remote_token, std::string_view remainder) override {
    if (path_ == nullptr) return;
    path_->set_remote_token(remote_token);
    is_input_upgraded_ = true;
    UpdateInterest();
    ByteBuffer storage;
    const std::string_view bytes = DecodeRecords(remainder, storage);
    if (!bytes.empty()) QueueInput(bytes);
  }

  void AllowLateRetransmission(size_t byte_count) override {
    if (path_ != nullptr && is_output_upgraded_) path_->AllowLateRetransmission(byte_count);
  }

 private:
  struct ConnectAttempt {
    std::string address;
    std::vector<Endpoint> endpoints;
    size_t next_endpoint_index = 0;
    uint64_t lookup_id = 0;
    Runtime::TimerId timeout_id = 0;
  };

  void StartConnecting(const Endpoints& endpoints) {
    if (!endpoints.ok()) return Abort(endpoints.status());
    attempt_->endpoints = *endpoints;
    ConnectToNextEndpoint(EHOSTUNREACH);
  }

  void ConnectToNextEndpoint(int last_error) {
    while (attempt_->next_endpoint_index < attempt_->endpoints.size()) {
      const Endpoint& endpoint = attempt_->endpoints[attempt_->next_endpoint_index++];
      CloseSocket();
      socket_ = OpenSocket(endpoint);
      DelayFirstAcknowledgements(socket_);
      if (socket_.is_open() && BindToSource() &&
          (connect(socket_.get(), endpoint.address(), endpoint.length) == 0 ||
           errno == EINPROGRESS)) {
        return UpdateInterest();
      }
      last_error = errno;
    }
    Abort(MakeSystemError(last_error, "connect to " + attempt_->address));
  }

  bool BindToSource() {
    if (!context_.source) return true;
    SetSocketOption(socket_, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    return bind(socket_.get(), context_.source->address(), context_.source->length) == 0;
  }

  // A connect to an unused local port can be given that port as its source, and then succeeds.
  bool IsConnectedToItself() const {
    const Endpoint& remote = attempt_->endpoints[attempt_->next_endpoint_index - 1];
    sockaddr_storage local{};
    socklen_t length = sizeof(local);
    getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&local), &length);
    return std::memcmp(&local, &remote.storage, remote.length) == 0;
  }

  void EndAttempt() {
    if (attempt_ == nullptr) return;
    context_.resolver.Cancel(attempt_->address, attempt_->lookup_id);
    context_.runtime.Cancel(attempt_->timeout_id);
    attempt_.reset();
  }

  void ApplyDeadPeerTimeout() {
    if (!socket_.is_open() || dead_peer_timeout_ <= Duration::zero()) return;
    std::chrono::seconds idle_time = kKeepaliveIdleTime;
    if (is_output_upgraded_) idle_time += HybridStream::kTcpRefreshInterval;
    dead_peer_detector_.Configure(dead_peer_timeout_, idle_time);
  }

  void UpdateInterest() {
    if (!socket_.is_open()) return;
    const Poller::Interest interest{
        .writable = attempt_ != nullptr || is_send_blocked_,
        .receive = attempt_ == nullptr && !has_input_ended_ && !is_input_blocked()};
    if (const int error = context_.poller.Watch(socket_.get(), *this, interest)) {
      return Abort(MakeSystemError(error, "watch socket"));
    }
    if (path_ != nullptr) path_->SetReceiveEnabled(interest.receive);
  }

  void CloseSocket() {
    if (socket_.is_open()) context_.poller.Unwatch(socket_.get());
    socket_ = FileDescriptor();
  }

  void Abort(const absl::Status& reason) {
    EndAttempt();
    CloseSocket();
    path_.reset();
    records_.Reset(0);
    Fail(reason);
  }

  void SetInputBlocked(bool /*blocked*/) override {
    if (send_error_ != 0) return Abort(MakeSystemError(send_error_, "send"));
    UpdateInterest();
  }

  ByteBuffer& GetTcpOutput() { return is_output_upgraded_ ? records_ : output(); }

  void ConsumeTcpOutput(size_t byte_count) {
    if (!is_output_upgraded_) return ConsumeOutput(byte_count);
    records_.Consume(byte_count);
    if (!records_.empty()) return;
    context_.flush_queue.ReclaimStorage(records_);
    ConsumeOutput(0);
    if (!output().empty() || HasTransportOutput()) RequestFlush();
  }

  bool HasTransportOutput() const override {
    return !records_.empty() || (path_ != nullptr && path_->is_flush_due());
  }

  void Flush() override {
    if (attempt_ != nullptr || is_send_blocked_) return;
    if (is_output_upgraded_ && records_.empty()) {
      context_.flush_queue.LendStorage(records_);
      ConsumeOutput(path_->Flush(output().view(), records_));
      if (records_.empty()) context_.flush_queue.ReclaimStorage(records_);
    }
    if (GetTcpOutput().empty()) return;
    dead_peer_detector_.RecordSend();
    const ssize_t result =
        send(socket_.get(), GetTcpOutput().data(), GetTcpOutput().size(), MSG_NOSIGNAL);
    HandleSendResult(result < 0 ? -errno : result);
  }

  // Includes the unacknowledged datagram bytes, which the end of the TCP stream must not overtake.
  void SendFinalOutput() {
    if (is_output_upgraded_) path_->SetReceiveEnabled(false);
    while (true) {
      if (is_output_upgraded_) {
        if (!output().empty()) path_->ExpireHold();
        output().Consume(path_->Flush(output().view(), records_));
      }
      ByteBuffer& bytes = GetTcpOutput();
      if (bytes.empty() || send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) !=
                               static_cast<ssize_t>(bytes.size())) {
        return;
      }
      bytes.Clear();
    }
  }

  std::string_view DecodeRecords(std::string_view input, ByteBuffer& storage) {
    const std::optional<std::string_view> bytes = path_->ReceiveRecords(input, storage);
    if (!bytes) Abort(absl::InvalidArgumentError("a TCP record has invalid offsets or flags"));
    return bytes.value_or("");
  }

  void DeliverRecords(std::string_view input) {
    FlushQueue& flush_queue = context_.flush_queue;  // The handler may destroy this connection.
    ByteBuffer storage;
    flush_queue.LendStorage(storage);
    const std::string_view bytes = DecodeRecords(input, storage);
    if (!bytes.empty()) DeliverInput(bytes);
    flush_queue.ReclaimStorage(storage);
  }

  void OnDatagramInput(std::string_view bytes) override { DeliverInput(bytes); }
  void OnFlushDue() override { RequestFlush(); }

  void OnReady() override {
    if (attempt_ != nullptr) {
      int error = 0;
      socklen_t length = sizeof(error);
      getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &length);
      if (error == 0 && IsConnectedToItself()) error = ECONNREFUSED;
      if (error != 0) return ConnectToNextEndpoint(error);
      EndAttempt();
      ApplyDeadPeerTimeout();
      // The listener accepts only after the acknowledgement, which has no message to wait for.
      if (output().empty()) SetSocketOption(socket_, IPPROTO_TCP, TCP_QUICKACK, 1);
    }
    is_send_blocked_ = false;
    UpdateInterest();
    RequestFlush();
  }

  void OnReceived(ssize_t result, const char* bytes) override {
    if (result > 0) {
      const std::string_view input(bytes, static_cast<size_t>(result));
      return is_input_upgraded_ ? DeliverRecords(input) : DeliverInput(input);
    }
    if (send_error_ != 0) return Abort(MakeSystemError(send_error_, "send"));
    if (result < 0) return Abort(MakeSystemError(static_cast<int>(-result), "receive"));
    has_input_ended_ = true;
    UpdateInterest();
    EndInput();
  }

  void HandleSendResult(ssize_t result) {
    if (result < 0 && result != -EAGAIN && result != -EINTR) {
      // The receive path reports the error, after any input that preceded it.
      send_error_ = static_cast<int>(-result);
      output().Clear();
      ConsumeTcpOutput(GetTcpOutput().size());
      if (has_input_ended_ || is_input_blocked())
        return Abort(MakeSystemError(send_error_, "send"));
      shutdown(socket_.get(), SHUT_RDWR);
      return;
    }
    ConsumeTcpOutput(static_cast<size_t>(std::max<ssize_t>(result, 0)));
    if (GetTcpOutput().empty()) return;
    is_send_blocked_ = true;
    UpdateInterest();
  }

  const SocketContext& context_;
  FileDescriptor socket_;
  std::unique_ptr<ConnectAttempt> attempt_;  // Null unless connecting.
  std::unique_ptr<DatagramPath> path_;       // Null unless a token is reserved and socket_ is open.
  ByteBuffer records_;                       // The unsent TCP bytes after UpgradeOutput.
  Duration dead_peer_timeout_{};
  DeadPeerDetector dead_peer_detector_{context_.runtime, socket_};
  int send_error_ = 0;
  bool is_acceptor_ = false;
  bool is_output_upgraded_ = false;
  bool is_input_upgraded_ = false;
  bool is_send_blocked_ = false;
  bool has_input_ended_ = false;
};

class TcpListener final : public Listener {
 public:
  TcpListener(const SocketContext& context, FileDescriptor socket,
              Runtime::AcceptCallback on_accept)
      : context_(context),
        socket_(std::move(socket)),
        on_accept_(std::make_shared<Runtime::AcceptCallback>(std::move(on_accept))),
        watcher_(context.poller, socket_.get(), [this] { AcceptConnections(); }),
        retry_timer_(context.runtime, [this] { StartAccepting(); }) {
    StartAccepting();
  }

 private:
  void StartAccepting() {
    if (watcher_.SetEnabled(true) != 0) retry_timer_.Start(kAcceptRetryDelay);
  }

  void AcceptConnections() {
    // The callback may destroy this listener, which leaves this as the only reference.
    const std::shared_ptr<Runtime::AcceptCallback> on_accept = on_accept_;
    for (int count = 0; count < kMaxAcceptsPerIteration && on_accept.use_count() > 1; ++count) {
      FileDescriptor socket(accept4(socket_.get(), nullptr, nullptr, kSocketFlags));
      if (socket.is_open()) {
        is_failing_ = false;
        (*on_accept)(std::make_unique<TcpConnection>(context_, std::move(socket)));
      } else if (errno == EAGAIN) {
        return;
      } else if (errno != ECONNABORTED && errno != EINTR) {
        return SuspendAccepting(MakeSystemError(errno, "accept"));
      }
    }
  }

  // After an error such as EMFILE the socket stays readable, so retrying at once would spin.
  void SuspendAccepting(const absl::Status& reason) {
    if (!std::exchange(is_failing_, true)) spdlog::warn("{}; retrying", reason.ToString());
    context_.runtime.counters().Increment("accept_failures");
    watcher_.SetEnabled(false);
    retry_timer_.Start(kAcceptRetryDelay);
  }

  const SocketContext& context_;
  FileDescriptor socket_;
  std::shared_ptr<Runtime::AcceptCallback> on_accept_;
  ReadWatcher watcher_;
  Timer retry_timer_;
  bool is_failing_ = false;
};

}  // namespace

std::unique_ptr<Connection> ConnectTcp(const SocketContext& context, const std::string& address) {
  return std::make_unique<TcpConnection>(context, address);
}

absl::StatusOr<std::unique_ptr<Listener>> ListenTcp(const SocketContext& context,
                                                    const std::string& address,
                                                    Runtime::AcceptCallback on_accept) {
  const Endpoints endpoints = ResolveAddress(address, /*allow_lookup=*/true);
  if (!endpoints.ok()) return endpoints.status();
  const Endpoint& endpoint = endpoints->front();
  FileDescriptor socket = OpenSocket(endpoint);
  if (!socket.is_open() || bind(socket.get(), endpoint.address(), endpoint.length) != 0 ||
      listen(socket.get(), kListenBacklog) != 0) {
    const int error = errno;
    return MakeSystemError(error, "listen on " + address);
  }
  DelayFirstAcknowledgements(socket);  // `listen` resets it.
  return std::make_unique<TcpListener>(context, std::move(socket), std::move(on_accept));
}

}  // namespace pairkv
