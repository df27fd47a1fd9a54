#include "runtime/dead_peer_detector.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>

namespace pairkv {
namespace {

constexpr int kKeepaliveCount = 3;
// The second check after the last send disarms, which is before the first keepalive.
constexpr int kChecksPerIdleTime = 3;

}  // namespace

void DeadPeerDetector::Configure(Duration timeout, std::chrono::seconds idle_time) {
  timeout_ms_ = static_cast<int>(std::clamp<int64_t>(ToMilliseconds(timeout), 1, INT32_MAX));
  check_interval_ = Duration(idle_time) / kChecksPerIdleTime;
  SetSocketOption(socket_, IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(idle_time.count()));
  SetSocketOption(socket_, IPPROTO_TCP, TCP_KEEPINTVL,
                  std::max(1, timeout_ms_ / 1000 / kKeepaliveCount));
  SetSocketOption(socket_, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveCount);
  SetSocketOption(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
  Arm();
}

void DeadPeerDetector::Arm() {
  SetSocketOption(socket_, IPPROTO_TCP, TCP_USER_TIMEOUT, timeout_ms_);
  idle_timer_.Start(check_interval_);
}

void DeadPeerDetector::DisarmIfIdle() {
  if (std::exchange(has_sent_, false) || GetSendQueueBytes(socket_) > 0) {
    idle_timer_.Start(check_interval_);
  } else if (socket_.is_open()) {
    SetSocketOption(socket_, IPPROTO_TCP, TCP_USER_TIMEOUT, 0);
  }
}

size_t GetSendQueueBytes(const FileDescriptor& socket) {
  int queued_bytes = 0;
  if (socket.is_open()) ioctl(socket.get(), SIOCOUTQ, &queued_bytes);
  return static_cast<size_t>(queued_bytes);
}

}  // namespace pairkv
