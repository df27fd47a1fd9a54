// Makes the kernel fail a TCP connection whose remote host stops acknowledging.
#ifndef PAIRKV_RUNTIME_DEAD_PEER_DETECTOR_H_
#define PAIRKV_RUNTIME_DEAD_PEER_DETECTOR_H_

#include "runtime/file_descriptor.h"
#include "runtime/runtime.h"

namespace pairkv {

// TCP_USER_TIMEOUT bounds the wait for an acknowledgement of data. It also overrides TCP_KEEPCNT,
// so that one lost keepalive would reset the connection. It is therefore only set while the
// connection sends.
class DeadPeerDetector {
 public:
  DeadPeerDetector(Runtime& runtime, const FileDescriptor& socket)
      : socket_(socket), idle_timer_(runtime, [this] { DisarmIfIdle(); }) {}

  // Needs a connected socket. Keepalives start after `idle_time` without input.
  void Configure(Duration timeout, std::chrono::seconds idle_time);
  // Precedes every send.
  void RecordSend() {
    has_sent_ = true;
    if (!idle_timer_.is_running() && timeout_ms_ > 0) Arm();
  }

 private:
  void Arm();
  void DisarmIfIdle();

  const FileDescriptor& socket_;
  int timeout_ms_ = 0;
  bool has_sent_ = false;  // Since idle_timer_ last expired.
  Duration check_interval_{};
  Timer idle_timer_;  // Runs while TCP_USER_TIMEOUT is set.
};

// Returns the bytes in the send queue of a TCP `socket`, sent or not, or 0 if it is closed.
size_t GetSendQueueBytes(const FileDescriptor& socket);

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_DEAD_PEER_DETECTOR_H_
