#include "protocol/background_sender.h"

#include <algorithm>

#include "policy/transport_tuning.h"
#include "protocol/channel.h"

namespace pairkv {
namespace {

constexpr size_t kMaxBytesPerIteration = size_t{256} << 10U;

}  // namespace

BackgroundSender::BackgroundSender(Runtime& runtime, Connection& connection)
    : runtime_(runtime),
      connection_(connection),
      window_(2 * runtime.GetTransportTuning().fragment_bytes,
              runtime.GetTransportTuning().background_queueing_delay) {}

void BackgroundSender::QueueFrame(ByteBuffer frame) {
  runtime_.counters().Increment("background_frames");
  queued_bytes_ += frame.size();
  queue_.push_back(std::move(frame));
  send_timer_.Defer();
}

void BackgroundSender::SendFragments() {
  const TransportTuning& tuning = runtime_.GetTransportTuning();
  const Time now = runtime_.GetTime();
  flights_.CompleteAllBut(connection_.GetUnacknowledgedBytes(), window_, now);
  const size_t limit = window_.GetLimit(now);
  size_t byte_count = 0;
  while (!queue_.empty() && flights_.byte_count() < limit && byte_count < kMaxBytesPerIteration) {
    const std::string_view frame = queue_.front().view();
    const std::string_view fragment = frame.substr(sent_bytes_, tuning.fragment_bytes);
    AppendPayloadFrame(connection_.GetOutput(), MessageType::kFragment, fragment);
    flights_.Add(kFrameHeaderBytes + fragment.size(), now);
    byte_count += fragment.size();
    sent_bytes_ += fragment.size();
    if (sent_bytes_ < frame.size()) continue;
    queue_.pop_front();
    sent_bytes_ = 0;
  }
  queued_bytes_ -= byte_count;
  // No event reports that the remote host has acknowledged a fragment.
  if (!queue_.empty()) {
    send_timer_.Start(byte_count > 0 ? Duration::zero() : tuning.background_queueing_delay / 4);
  }
}

}  // namespace pairkv
