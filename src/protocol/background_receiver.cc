#include "protocol/background_receiver.h"

#include <fmt/core.h>

#include "protocol/channel.h"

namespace pairkv {
namespace {
// A header alone makes the receiver allocate at most this.
constexpr size_t kMaxReservedBytes = size_t{5} << 20U;
}  // namespace

absl::StatusOr<ByteBuffer> BackgroundReceiver::ReceiveFrame(MessageType type,
                                                            std::string_view payload) {
  if (type == MessageType::kFragment) return AddFragment(payload);
  if (type == CompressedFrame::kType) return ExpandFrame(payload);
  if (absl::Status status = ReleasePreload(payload); !status.ok()) return status;
  return ByteBuffer();
}

absl::StatusOr<ByteBuffer> BackgroundReceiver::AddFragment(std::string_view fragment) {
  const bool is_first = partial_frame_.empty();
  partial_frame_.Append(fragment);
  if (partial_frame_.size() < kFrameHeaderBytes) return ByteBuffer();
  const FrameHeader header = ReadFrameHeader(partial_frame_.view());
  const size_t received_bytes = partial_frame_.size() - kFrameHeaderBytes;
  if (header.payload_bytes > kMaxFrameBytes || received_bytes > header.payload_bytes) {
    return absl::InvalidArgumentError(fmt::format("fragments of {} bytes for a frame of {} bytes",
                                                  received_bytes, header.payload_bytes));
  }
  if (received_bytes < header.payload_bytes) {
    if (is_first) {
      partial_frame_.Reserve(std::min(header.payload_bytes - received_bytes, kMaxReservedBytes));
    }
    return ByteBuffer();
  }
  ByteBuffer frame = std::move(partial_frame_);
  if (header.type != Preload::kType) return frame;
  if (absl::Status status = StorePreload(std::move(frame)); !status.ok()) return status;
  return ByteBuffer();
}

absl::Status BackgroundReceiver::StorePreload(ByteBuffer frame) {
  Preload preload;
  if (!Decode(frame.view().substr(kFrameHeaderBytes), preload) || preloads_.contains(preload.id)) {
    return absl::InvalidArgumentError("malformed or repeated Preload frame");
  }
  preloaded_bytes_ += frame.size();
  if (preloaded_bytes_ > kMaxPreloadedBytes) {
    return absl::InvalidArgumentError(fmt::format("{} preloaded bytes exceed the limit of {}",
                                                  preloaded_bytes_, kMaxPreloadedBytes));
  }
  preloads_[preload.id] = {std::move(frame), std::move(preload.values)};
  return absl::OkStatus();
}

absl::Status BackgroundReceiver::ReleasePreload(std::string_view payload) {
  PreloadRelease release;
  if (!Decode(payload, release) || !preloads_.contains(release.id)) {
    return absl::InvalidArgumentError(fmt::format("release of unknown preload {}", release.id));
  }
  preloaded_bytes_ -= preloads_.extract(release.id).mapped().frame.size();
  return absl::OkStatus();
}

absl::StatusOr<ByteBuffer> BackgroundReceiver::ExpandFrame(std::string_view payload) const {
  CompressedFrame compressed;
  if (!Decode(payload, compressed)) return absl::InvalidArgumentError("malformed CompressedFrame");
  std::vector<std::string_view> parts;
  size_t byte_count = compressed.suffix.size();
  for (const auto& [prefix, preload_id, value_index] : compressed.pieces) {
    const auto preload = preloads_.find(preload_id);
    if (preload == preloads_.end() || value_index >= preload->second.values.size()) {
      return absl::InvalidArgumentError(
          fmt::format("reference to unknown value {} of preload {}", value_index, preload_id));
    }
    parts.insert(parts.end(), {prefix, preload->second.values[value_index]});
    byte_count += prefix.size() + parts.back().size();
  }
  if (byte_count > kMaxFrameBytes) {
    return absl::InvalidArgumentError(fmt::format(
        "a CompressedFrame of {} bytes exceeds the limit of {}", byte_count, kMaxFrameBytes));
  }
  ByteBuffer frame;
  frame.Reserve(kFrameHeaderBytes + byte_count);
  const size_t frame_offset = BeginFrame(frame, compressed.type);
  for (const std::string_view part : parts) frame.Append(part);
  frame.Append(compressed.suffix);
  EndFrame(frame, frame_offset);
  return frame;
}

}  // namespace pairkv
