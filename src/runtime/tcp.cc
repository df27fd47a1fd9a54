#include "runtime/tcp.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "runtime/file_descriptor.h"

namespace pairkv {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kListenBacklog = 65'535;
constexpr int kKeepaliveIdleSeconds = 15;
constexpr int kMaxAcceptsPerIteration = 128;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);

void SetSocketOption(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof(value));
}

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

class TcpConnection final : public BufferedConnection, private Poller::Watcher {
 public:
  TcpConnection(const SocketContext& context, FileDescriptor socket)
      : BufferedConnection(context.runtime, context.flush_queue),
        context_(context),
        socket_(std::move(socket)) {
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
    if (socket_.is_open() && !output().empty()) {
      send(socket_.get(), output().data(), output().size(), MSG_NOSIGNAL);
    }
    EndAttempt();
    CloseSocket();
  }

  size_t GetUnacknowledgedBytes() const override {
    int queued_bytes = 0;
    if (socket_.is_open()) ioctl(socket_.get(), SIOCOUTQ, &queued_bytes);
    return GetUnsentBytes() + static_cast<size_t>(queued_bytes);
  }

  void SetDeadPeerTimeout(Duration timeout) override {
    dead_peer_timeout_ = timeout;
    if (attempt_ == nullptr) return ApplyDeadPeerTimeout();
    context_.runtime.Cancel(attempt_->timeout_id);
    attempt_->timeout_id = context_.runtime.Schedule(
        timeout, [this] { Abort(MakeSystemError(ETIMEDOUT, "connect to " + attempt_->address)); });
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
    const auto timeout_ms =
        static_cast<int>(std::clamp<int64_t>(ToMilliseconds(dead_peer_timeout_), 1, INT32_MAX));
    SetSocketOption(socket_, IPPROTO_TCP, TCP_USER_TIMEOUT, timeout_ms);
    SetSocketOption(socket_, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
    SetSocketOption(socket_, IPPROTO_TCP, TCP_KEEPINTVL, std::max(1, timeout_ms / 1000));
    SetSocketOption(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
  }

  void UpdateInterest() {
    if (!socket_.is_open()) return;
    const Poller::Interest interest{
        .writable = attempt_ != nullptr || is_send_blocked_,
        .receive = attempt_ == nullptr && !has_input_ended_ && !is_input_blocked()};
    if (const int error = context_.poller.Watch(socket_.get(), *this, interest)) {
      Abort(MakeSystemError(error, "watch socket"));
    }
  }

  void CloseSocket() {
    if (socket_.is_open()) context_.poller.Unwatch(socket_.get());
    socket_ = FileDescriptor();
  }

  void Abort(const absl::Status& reason) {
    EndAttempt();
    CloseSocket();
    Fail(reason);
  }

  void SetInputBlocked(bool /*blocked*/) override {
    if (send_error_ != 0) return Abort(MakeSystemError(send_error_, "send"));
    UpdateInterest();
  }

  void Flush() override {
    if (attempt_ == nullptr && !is_send_blocked_) {
      context_.poller.Send(socket_.get(), output().view());
    }
  }

  void OnReady() override {
    if (attempt_ != nullptr) {
      int error = 0;
      socklen_t length = sizeof(error);
      getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &length);
      if (error == 0 && IsConnectedToItself()) error = ECONNREFUSED;
      if (error != 0) return ConnectToNextEndpoint(error);
      EndAttempt();
      ApplyDeadPeerTimeout();
    }
    is_send_blocked_ = false;
    UpdateInterest();
    RequestFlush();
  }

  void OnReceived(ssize_t result, const char* bytes) override {
    if (result > 0) return DeliverInput({bytes, static_cast<size_t>(result)});
    if (send_error_ != 0) return Abort(MakeSystemError(send_error_, "send"));
    if (result < 0) return Abort(MakeSystemError(static_cast<int>(-result), "receive"));
    has_input_ended_ = true;
    UpdateInterest();
    EndInput();
  }

  void OnSent(ssize_t result) override {
    if (result < 0 && result != -EAGAIN && result != -EINTR) {
      // The receive path reports the error, after any input that preceded it.
      send_error_ = static_cast<int>(-result);
      ConsumeOutput(output().size());
      if (has_input_ended_ || is_input_blocked())
        return Abort(MakeSystemError(send_error_, "send"));
      shutdown(socket_.get(), SHUT_RDWR);
      return;
    }
    ConsumeOutput(static_cast<size_t>(std::max<ssize_t>(result, 0)));
    if (output().empty()) return;
    is_send_blocked_ = true;
    UpdateInterest();
  }

  const SocketContext& context_;
  FileDescriptor socket_;
  std::unique_ptr<ConnectAttempt> attempt_;  // Null unless connecting.
  Duration dead_peer_timeout_{};
  int send_error_ = 0;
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
  return std::make_unique<TcpListener>(context, std::move(socket), std::move(on_accept));
}

}  // namespace pairkv
