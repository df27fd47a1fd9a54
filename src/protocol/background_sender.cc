#include "protocol/background_sender.h"

#include <algorithm>
#include <cstring>

#include "common/check.h"
#include "policy/transport_tuning.h"
#include "protocol/channel.h"

namespace pairkv {
namespace {

constexpr size_t kMaxBytesPerIteration = size_t{256} << 10U;
// These two bound the time that SendCompressed searches.
constexpr size_t kMaxPreloadCount = 16;
constexpr size_t kSearchedPrefixBytes = 32;
// Longer than a transaction waits for its votes.
constexpr Duration kPreloadLifetime = std::chrono::seconds(10);

// Returns the offset of `value` in `payload`, if its length and first bytes first occur there, at
// or after `start_offset`. Otherwise returns npos.
size_t FindEncodedValue(std::string_view payload, size_t start_offset, std::string_view value) {
  std::string needle = EncodeToString(value.size());
  const size_t length_bytes = needle.size();
  needle += value.substr(0, kSearchedPrefixBytes);
  const auto* found = static_cast<const char*>(memmem(
      payload.data() + start_offset, payload.size() - start_offset, needle.data(), needle.size()));
  if (found == nullptr) return std::string_view::npos;
  const size_t offset = static_cast<size_t>(found - payload.data()) + length_bytes;
  return payload.substr(offset).starts_with(value) ? offset : std::string_view::npos;
}

}  // namespace

BackgroundSender::BackgroundSender(Runtime& runtime, Connection& connection)
    : runtime_(runtime),
      connection_(connection),
      window_(2 * runtime.GetTransportTuning().fragment_bytes,
              runtime.GetTransportTuning().background_queueing_delay) {}

BackgroundSender::~BackgroundSender() {
  for (QueuedFrame& frame : queue_) {
    if (frame.on_sent) runtime_.Schedule(Duration::zero(), std::move(frame.on_sent));
  }
}

void BackgroundSender::QueueFrame(ByteBuffer frame) {
  runtime_.counters().Increment("background_frames");
  queued_bytes_ += frame.size();
  queue_.push_back({std::move(frame)});
  send_timer_.Defer();
}

void BackgroundSender::QueuePreload(std::span<const std::string_view> values, Callback on_sent) {
  ByteBuffer frame;
  AppendFrame(frame, Preload{++last_preload_id_, {values.begin(), values.end()}});
  if (frame.size() > kMaxPreloadedBytes) {
    runtime_.Schedule(Duration::zero(), std::move(on_sent));
    return;
  }
  QueueFrame(std::move(frame));
  queue_.back().on_sent = std::move(on_sent);
}

void BackgroundSender::SendCompressed(std::string_view frame) {
  const std::string_view payload = frame.substr(kFrameHeaderBytes);
  CompressedFrame compressed{ReadFrameHeader(frame).type};
  size_t end_offset = 0;
  // Requests run in the order of their preloads, and write their values in order. A value that
  // breaks that order is sent again.
  for (SentPreload& preload : preloads_) {
    const std::vector<std::string_view>& values = preload.message.values;
    for (size_t& index = preload.used_value_count; index < values.size(); ++index) {
      const size_t offset = FindEncodedValue(payload, end_offset, values[index]);
      if (offset == std::string_view::npos) break;
      compressed.pieces.push_back({payload.substr(end_offset, offset - end_offset),
                                   preload.message.id, static_cast<uint32_t>(index)});
      end_offset = offset + values[index].size();
    }
  }
  if (compressed.pieces.empty()) return connection_.GetOutput().Append(frame);
  compressed.suffix = payload.substr(end_offset);
  runtime_.counters().Get("preloaded_values_used") += compressed.pieces.size();
  AppendFrame(connection_.GetOutput(), compressed);
  ReleasePreloads(0);
}

void BackgroundSender::SendFragments() {
  const TransportTuning& tuning = runtime_.GetTransportTuning();
  const Time now = runtime_.GetTime();
  flights_.CompleteAllBut(connection_.GetUnacknowledgedBytes(), window_, now);
  const size_t limit = window_.GetLimit(now);
  size_t byte_count = 0;
  while (!queue_.empty() && flights_.byte_count() < limit && byte_count < kMaxBytesPerIteration) {
    QueuedFrame& frame = queue_.front();
    if (frame.on_sent && sent_bytes_ == 0) ReleasePreloads(frame.bytes.size());
    const std::string_view fragment = frame.bytes.view().substr(sent_bytes_, tuning.fragment_bytes);
    AppendPayloadFrame(connection_.GetOutput(), MessageType::kFragment, fragment);
    flights_.Add(kFrameHeaderBytes + fragment.size(), now);
    byte_count += fragment.size();
    sent_bytes_ += fragment.size();
    if (sent_bytes_ < frame.bytes.size()) continue;
    CompleteFrame(std::move(frame));
    queue_.pop_front();
    sent_bytes_ = 0;
  }
  queued_bytes_ -= byte_count;
  // No event reports that the remote host has acknowledged a fragment.
  if (!queue_.empty()) {
    send_timer_.Start(byte_count > 0 ? Duration::zero() : tuning.background_queueing_delay / 4);
  }
}

void BackgroundSender::CompleteFrame(QueuedFrame frame) {
  if (!frame.on_sent) return;
  SentPreload& preload = preloads_.emplace_back(SentPreload{std::move(frame.bytes)});
  PAIRKV_CHECK(Decode(preload.frame.view().substr(kFrameHeaderBytes), preload.message),
               "a Preload of {} bytes is malformed", preload.frame.size());
  preload.expiry_time = runtime_.GetTime() + kPreloadLifetime;
  preloaded_bytes_ += preload.frame.size();
  expiry_timer_.Start(kPreloadLifetime);
  runtime_.Schedule(Duration::zero(), std::move(frame.on_sent));
}

void BackgroundSender::ReleasePreloads(size_t new_bytes) {
  for (auto preload = preloads_.begin(); preload != preloads_.end();) {
    if (preload->used_value_count < preload->message.values.size() &&
        preload->expiry_time > runtime_.GetTime() && preloads_.size() <= kMaxPreloadCount &&
        preloaded_bytes_ + new_bytes <= kMaxPreloadedBytes) {
      ++preload;
      continue;
    }
    AppendFrame(connection_.GetOutput(), PreloadRelease{preload->message.id});
    preloaded_bytes_ -= preload->frame.size();
    preload = preloads_.erase(preload);
  }
  if (!preloads_.empty()) expiry_timer_.Start(kPreloadLifetime);
}

}  // namespace pairkv
