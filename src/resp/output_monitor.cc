#include "resp/output_monitor.h"

#include <algorithm>

namespace pairkv::resp {
namespace {

constexpr size_t kMaxReplyBytes = size_t{16} << 20U;
constexpr Duration kMinPollInterval = std::chrono::milliseconds(1);
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(200);

}  // namespace

size_t GetMaxReplyBytes(const ServerState& server) {
  if (!server.buffers.IsUnderPressure()) return kMaxReplyBytes;
  return std::min(kMaxSmallReplyBytes, 1 + server.GetBufferShare() / 4);
}

size_t OutputMonitor::UpdateHeldBytes() {
  const size_t unsent_bytes = connection_.GetUnsentBytes();
  if (held_bytes_ < kMaxSmallReplyBytes || unsent_bytes == 0) {
    held_bytes_ = 0;
    hold_start_time_ = server_.runtime.GetTime();
  }
  held_bytes_ = std::max(held_bytes_, unsent_bytes);
  return held_bytes_;
}

void OutputMonitor::UpdateState() {
  // The connection reports when a large output has been sent.
  if (UpdateHeldBytes() >= kMaxSmallReplyBytes || !server_.buffers.IsUnderPressure() ||
      connection_.GetUnacknowledgedBytes() <= kMaxSmallReplyBytes) {
    poll_interval_ = Duration::zero();
    poll_timer_.Stop();
  } else if (!poll_timer_.is_running()) {
    poll_interval_ = std::clamp(2 * poll_interval_, kMinPollInterval, kMaxPollInterval);
    poll_timer_.Start(poll_interval_);
  }
}

bool OutputMonitor::IsFull() const {
  return connection_.GetUnsentBytes() >= GetMaxReplyBytes(server_) ||
         (server_.buffers.IsUnderPressure() &&
          (held_bytes_ >= kMaxSmallReplyBytes || poll_interval_ > Duration::zero()));
}

}  // namespace pairkv::resp
