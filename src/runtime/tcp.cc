#include "runtime/tcp.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>

#include "runtime/dead_peer_detector.h"
#include "runtime/detached_connection.h"
#include "runtime/file_descriptor.h"
#include "runtime/hybrid_connection.h"

namespace pairkv {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kListenBacklog = 65'535;
constexpr std::chrono::seconds kKeepaliveIdleTime{15};
constexpr int kMaxAcceptsPerIteration = 128;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);

constexpr rlim_t kMaxFileReserveCount = 64;

constexpr size_t kMaxUnauthenticatedCount = 8192;
constexpr size_t kMaxUnauthenticatedReadBytes = 4096;
// A connection has this long to authenticate before a newer one may evict it.
constexpr Duration kMinEvictionAge = std::chrono::milliseconds(100);
constexpr Duration kEvictionRetryDelay = std::chrono::milliseconds(1);

enum class DescriptorRange : uint8_t { kCommon, kReservedForCluster, kReservedForFiles };

// The kernel hands out the lowest free number. So if no socket keeps one of the highest numbers,
// files can always be opened, whoever else in the process holds descriptors.
DescriptorRange GetDescriptorRange(const FileDescriptor& descriptor) {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return DescriptorRange::kCommon;
  const auto number = static_cast<rlim_t>(descriptor.get());
  const rlim_t reserve_count = limit.rlim_cur / 4;
  if (number < limit.rlim_cur - reserve_count) return DescriptorRange::kCommon;
  return number < limit.rlim_cur - std::min(reserve_count / 2, kMaxFileReserveCount)
             ? DescriptorRange::kReservedForCluster
             : DescriptorRange::kReservedForFiles;
}

// Returns how many unauthenticated connections there may be when `socket` is accepted. Near the
// descriptor limit, that is an eighth of the reserved descriptors.
size_t GetMaxUnauthenticatedCount(const FileDescriptor& socket) {
  rlimit limit{};
  if (GetDescriptorRange(socket) == DescriptorRange::kCommon ||
      getrlimit(RLIMIT_NOFILE, &limit) != 0) {
    return kMaxUnauthenticatedCount;
  }
  return std::clamp<size_t>(limit.rlim_cur / 32, 1, kMaxUnauthenticatedCount);
}

// On failure, errno holds the error.
FileDescriptor OpenSocket(const Endpoint& endpoint) {
  FileDescriptor result(socket(endpoint.storage.ss_family, SOCK_STREAM | kSocketFlags, 0));
  if (result.is_open() && GetDescriptorRange(result) == DescriptorRange::kReservedForFiles) {
    result = FileDescriptor();
    errno = EMFILE;
  }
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

// Removes the file of a Unix socket whose process has ended, and no other file.
void RemoveStaleSocket(const std::string& path, const Endpoint& endpoint) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0 || !S_ISSOCK(status.st_mode)) return;
  const FileDescriptor probe = OpenSocket(endpoint);
  if (connect(probe.get(), endpoint.address(), endpoint.length) != 0 && errno == ECONNREFUSED) {
    unlink(path.c_str());
  }
}

class TcpConnection final : public HybridConnection,
                            private Poller::Watcher,
                            private AuthenticationLimiter::Entry {
 public:
  TcpConnection(const SocketContext& context, FileDescriptor socket, DescriptorRange range)
      : HybridConnection(context.connections, context.datagram_sockets),
        context_(context),
        socket_(std::move(socket)),
        is_acceptor_(true),
        is_near_descriptor_limit_(range != DescriptorRange::kCommon) {
    UpdateInterest();
  }

  TcpConnection(const SocketContext& context, DetachedConnection& detached)
      : TcpConnection(context, std::move(detached.socket), DescriptorRange::kCommon) {
    if (!detached.socket_input.empty()) QueueInput(detached.socket_input.view());
  }

  TcpConnection(const SocketContext& context, const std::string& address)
      : HybridConnection(context.connections, context.datagram_sockets),
        context_(context),
        attempt_(std::make_unique<ConnectAttempt>(ConnectAttempt{.address = address})) {
    const Endpoints endpoints = ParseAddress(address);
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

  size_t GetUnacknowledgedBytes() const override {
    return HybridConnection::GetUnacknowledgedBytes() + GetSendQueueBytes(socket_);
  }

  void ShutDownOutput() override {
    if (socket_.is_open()) shutdown(socket_.get(), SHUT_WR);
  }

  std::shared_ptr<DetachedConnection> Detach() override {
    if (!is_acceptor_ || is_output_upgraded() || is_closing() || has_peer_closed_ ||
        send_error_ != 0 || GetUnsentBytes() > 0) {
      return nullptr;
    }
    context_.poller.Unwatch(socket_.get());
    return std::make_shared<DetachedConnection>(
        DetachedConnection{std::exchange(socket_, FileDescriptor()), TakeQueuedInput()});
  }

  bool HasPeerClosed() const override { return has_peer_closed_; }
  bool IsNearDescriptorLimit() const override { return is_near_descriptor_limit_; }

  void SetAwaitingAuthentication(bool is_awaiting) override {
    if (std::exchange(is_awaiting_authentication_, is_awaiting) == is_awaiting) return;
    if (!is_awaiting) return LeaveLimiter();
    context_.connections.authentication_limiter.AddHolder(*this);
  }

  void SetDeadPeerTimeout(Duration timeout) override {
    dead_peer_timeout_ = timeout;
    if (attempt_ == nullptr) return ApplyDeadPeerTimeout();
    context_.connections.runtime.Cancel(attempt_->timeout_id);
    attempt_->timeout_id = context_.connections.runtime.Schedule(timeout, [this] {
      AbortConnection(MakeSystemError(ETIMEDOUT, "connect to " + attempt_->address));
    });
  }

  void UpgradeOutput() override {
    HybridConnection::UpgradeOutput();
    AddPrefetchRange(this, sizeof(*this));
    ApplyDeadPeerTimeout();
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
    if (!endpoints.ok()) return AbortConnection(endpoints.status());
    attempt_->endpoints = *endpoints;
    ConnectToNextEndpoint(EHOSTUNREACH);
  }

  void ConnectToNextEndpoint(int last_error) {
    while (attempt_->next_endpoint_index < attempt_->endpoints.size()) {
      const Endpoint& endpoint = attempt_->endpoints[attempt_->next_endpoint_index++];
      CloseSocket();
      socket_ = OpenSocket(endpoint);
      if (socket_.is_open()) DelayFirstAcknowledgements(socket_);
      if (socket_.is_open() && BindToSource() &&
          (connect(socket_.get(), endpoint.address(), endpoint.length) == 0 ||
           errno == EINPROGRESS)) {
        return UpdateInterest();
      }
      last_error = errno;
    }
    AbortConnection(MakeSystemError(last_error, "connect to " + attempt_->address));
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
    context_.connections.runtime.Cancel(attempt_->timeout_id);
    attempt_.reset();
  }

  void ApplyDeadPeerTimeout() {
    if (!socket_.is_open() || dead_peer_timeout_ <= Duration::zero()) return;
    std::chrono::seconds idle_time = kKeepaliveIdleTime;
    if (is_output_upgraded()) idle_time += HybridStream::kTcpRefreshInterval;
    dead_peer_detector_.Configure(dead_peer_timeout_, idle_time);
  }

  void UpdateInterest() {
    if (!socket_.is_open()) return;
    const Poller::Interest interest{
        .writable = attempt_ != nullptr || is_send_blocked_,
        .receive = attempt_ == nullptr && !has_input_ended_ && !is_input_blocked()};
    if (const int error = context_.poller.Watch(socket_.get(), *this, interest)) {
      return AbortConnection(MakeSystemError(error, "watch socket"));
    }
    SetDatagramInputEnabled(interest.receive);
  }

  void CloseSocket() {
    if (socket_.is_open()) context_.poller.Unwatch(socket_.get());
    socket_ = FileDescriptor();
  }

  void CloseStream() override {
    EndAttempt();
    CloseSocket();
  }

  void SetInputBlocked(bool /*blocked*/) override {
    if (send_error_ != 0) return AbortConnection(MakeSystemError(send_error_, "send"));
    UpdateInterest();
  }

  std::optional<DatagramPath::Addresses> GetDatagramAddresses() const override {
    DatagramPath::Addresses addresses;
    socklen_t length = sizeof(SocketAddress);
    if (getsockname(socket_.get(), &addresses.local.generic, &length) != 0 ||
        getpeername(socket_.get(), &addresses.remote.generic, &length) != 0) {
      return std::nullopt;
    }
    (is_acceptor_ ? addresses.remote : addresses.local).SetPort(0);
    return addresses;
  }

  size_t GetMaxSegmentBytes() const override {
    int segment_bytes = 0;
    socklen_t length = sizeof(segment_bytes);
    getsockopt(socket_.get(), IPPROTO_TCP, TCP_MAXSEG, &segment_bytes, &length);
    return static_cast<size_t>(segment_bytes);
  }

  bool IsStreamWritable() const override { return attempt_ == nullptr && !is_send_blocked_; }

  size_t WriteToStream(std::string_view bytes) override {
    dead_peer_detector_.RecordSend();
    const ssize_t result = send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (result < 0 && errno != EAGAIN && errno != EINTR) {
      // The receive path reports the error, after any input that preceded it.
      if (send_error_ == 0) send_error_ = errno;
      if (has_input_ended_ || is_input_blocked()) {
        AbortConnection(MakeSystemError(send_error_, "send"));
      } else {
        shutdown(socket_.get(), SHUT_RDWR);
      }
      return bytes.size();
    }
    const auto sent_bytes = static_cast<size_t>(std::max<ssize_t>(result, 0));
    if (sent_bytes < bytes.size()) {
      is_send_blocked_ = true;
      UpdateInterest();
    }
    return sent_bytes;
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
      // The listener accepts only after the acknowledgement, which has no message to wait for.
      if (output().empty()) SetSocketOption(socket_, IPPROTO_TCP, TCP_QUICKACK, 1);
    }
    is_send_blocked_ = false;
    UpdateInterest();
    RequestFlush();
  }

  void OnEvicted() override {
    AbortConnection(absl::ResourceExhaustedError("too many connections have not authenticated"));
  }

  size_t GetMaxReceiveBytes() const override {
    return is_awaiting_authentication_ ? kMaxUnauthenticatedReadBytes : GetInputAllowance();
  }

  void OnPeerClosed() override { has_peer_closed_ = true; }

  void OnReceived(ssize_t result, const char* bytes) override {
    if (result > 0) return ReceiveFromStream({bytes, static_cast<size_t>(result)});
    if (send_error_ != 0) return AbortConnection(MakeSystemError(send_error_, "send"));
    if (result < 0) return AbortConnection(MakeSystemError(static_cast<int>(-result), "receive"));
    has_input_ended_ = true;
    UpdateInterest();
    EndInput();
  }

  const SocketContext& context_;
  FileDescriptor socket_;
  std::unique_ptr<ConnectAttempt> attempt_;  // Null unless connecting.
  Duration dead_peer_timeout_{};
  DeadPeerDetector dead_peer_detector_{context_.connections.runtime, socket_};
  int send_error_ = 0;
  bool is_acceptor_ = false;
  bool is_near_descriptor_limit_ = false;
  bool is_awaiting_authentication_ = false;
  bool is_send_blocked_ = false;
  bool has_peer_closed_ = false;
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
        retry_timer_(context.connections.runtime, [this] { StartAccepting(); }) {
    StartAccepting();
  }
  ~TcpListener() override { context_.connections.runtime.Cancel(postponement_id_); }

 private:
  void StartAccepting() {
    if (watcher_.SetEnabled(true) != 0) retry_timer_.Start(kAcceptRetryDelay);
  }

  void AcceptConnections() {
    // The callback may destroy this listener, which leaves this as the only reference.
    const std::shared_ptr<Runtime::AcceptCallback> on_accept = on_accept_;
    for (int count = 0; count < kMaxAcceptsPerIteration && on_accept.use_count() > 1; ++count) {
      FileDescriptor socket =
          postponed_socket_.is_open()
              ? std::exchange(postponed_socket_, FileDescriptor())
              : FileDescriptor(accept4(socket_.get(), nullptr, nullptr, kSocketFlags));
      if (socket.is_open()) {
        is_failing_ = false;
        if (!EnforceUnauthenticatedLimit(socket)) return PostponeSocket(std::move(socket));
        if (const DescriptorRange range = GetDescriptorRange(socket);
            range != DescriptorRange::kReservedForFiles) {
          (*on_accept)(std::make_unique<TcpConnection>(context_, std::move(socket), range));
        } else {
          context_.connections.runtime.counters().Increment("accept_failures");
        }
      } else if (errno == EAGAIN) {
        return;
      } else if (errno != ECONNABORTED && errno != EINTR) {
        return SuspendAccepting(MakeSystemError(errno, "accept"));
      }
    }
  }

  // Returns false if `socket` must wait until an older connection authenticates or may be evicted.
  bool EnforceUnauthenticatedLimit(FileDescriptor& socket) {
    AuthenticationLimiter& limiter = context_.connections.authentication_limiter;
    if (limiter.holder_count() >= GetMaxUnauthenticatedCount(socket) &&
        !limiter.EvictOldestHolder(kMinEvictionAge)) {
      return false;
    }
    if (GetDescriptorRange(socket) != DescriptorRange::kCommon) {
      // An eviction may have freed a number that a client is allowed to keep.
      FileDescriptor copy(fcntl(socket.get(), F_DUPFD_CLOEXEC, 0));
      if (copy.is_open() && copy.get() < socket.get()) socket = std::move(copy);
    }
    return true;
  }

  // Later connections wait in the kernel's queue meanwhile.
  void PostponeSocket(FileDescriptor socket) {
    postponed_socket_ = std::move(socket);
    watcher_.SetEnabled(false);
    Runtime& runtime = context_.connections.runtime;
    runtime.Cancel(postponement_id_);
    postponement_id_ = runtime.Schedule(kEvictionRetryDelay, [this] {
      StartAccepting();
      AcceptConnections();
    });
  }

  // After an error such as EMFILE the socket stays readable, so retrying at once would spin.
  void SuspendAccepting(const absl::Status& reason) {
    if (!std::exchange(is_failing_, true)) spdlog::warn("{}; retrying", reason.ToString());
    context_.connections.runtime.counters().Increment("accept_failures");
    watcher_.SetEnabled(false);
    retry_timer_.Start(kAcceptRetryDelay);
  }

  const SocketContext& context_;
  FileDescriptor socket_;
  std::shared_ptr<Runtime::AcceptCallback> on_accept_;
  ReadWatcher watcher_;
  Timer retry_timer_;
  FileDescriptor postponed_socket_;
  Runtime::TimerId postponement_id_ = 0;
  bool is_failing_ = false;
};

}  // namespace

std::unique_ptr<Connection> ConnectTcp(const SocketContext& context, const std::string& address) {
  return std::make_unique<TcpConnection>(context, address);
}

std::unique_ptr<Connection> AttachTcp(const SocketContext& context, DetachedConnection& detached) {
  return std::make_unique<TcpConnection>(context, detached);
}

absl::StatusOr<std::unique_ptr<Listener>> ListenTcp(const SocketContext& context,
                                                    const std::string& address,
                                                    Runtime::AcceptCallback on_accept) {
  const Endpoints endpoints = LookUpAddress(address);
  if (!endpoints.ok()) return endpoints.status();
  const Endpoint& endpoint = endpoints->front();
  const std::string path = GetSocketPath(address);
  if (!path.empty()) RemoveStaleSocket(path, endpoint);
  FileDescriptor socket = OpenSocket(endpoint);
  if (!socket.is_open() || bind(socket.get(), endpoint.address(), endpoint.length) != 0 ||
      listen(socket.get(), kListenBacklog) != 0) {
    const int error = errno;
    return MakeSystemError(error, "listen on " + address);
  }
  // As with a loopback port, every user may connect, unless the directory prevents it.
  if (!path.empty()) chmod(path.c_str(), DEFFILEMODE);
  DelayFirstAcknowledgements(socket);  // `listen` resets it.
  return std::make_unique<TcpListener>(context, std::move(socket), std::move(on_accept));
}

}  // namespace pairkv
