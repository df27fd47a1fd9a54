// The memory that one connection's output holds, and whether further replies may follow.
#ifndef PAIRKV_RESP_OUTPUT_MONITOR_H_
#define PAIRKV_RESP_OUTPUT_MONITOR_H_

#include "resp/command.h"

namespace pairkv::resp {

// Returns the bytes of unsent replies above which a connection starts no further command.
size_t GetMaxReplyBytes(const ServerState& server);

// While the BufferPool is under pressure, the replies in the kernel's send queue count too. So a
// client that stops reading usually leaves its last reply there, and holds nothing in the pool.
class OutputMonitor {
 public:
  // `on_poll` runs when UpdateState is due, because nothing reports an acknowledgement.
  OutputMonitor(const ServerState& server, const Connection& connection, Callback on_poll)
      : server_(server), connection_(connection), poll_timer_(server.runtime, std::move(on_poll)) {}

  // An output buffer is freed only when it is empty. Returns its largest size since then.
  size_t UpdateHeldBytes();
  void UpdateState();
  bool IsFull() const;
  // Returns the time since the output was last seen empty.
  Duration GetHoldTime() const {
    return held_bytes_ == 0 ? Duration::zero() : server_.runtime.GetTime() - hold_start_time_;
  }

 private:
  const ServerState& server_;
  const Connection& connection_;
  Timer poll_timer_;
  Duration poll_interval_{};  // 0 unless too many bytes are unacknowledged.
  size_t held_bytes_ = 0;
  Time hold_start_time_{};
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_OUTPUT_MONITOR_H_
