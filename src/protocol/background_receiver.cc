#include "protocol/background_receiver.h"

#include <fmt/core.h>

#include "protocol/channel.h"

namespace pairkv {
namespace {
// A header alone makes the receiver allocate at most this.
constexpr size_t kMaxReservedBytes = size_t{5} << 20U;
}  // namespace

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
    if (is_first && reserves_frames_) {
      partial_frame_.Reserve(std::min(header.payload_bytes - received_bytes, kMaxReservedBytes));
    } else if (reserves_frames_ && received_bytes >= kMaxReservedBytes / 2) {
      partial_frame_.Reserve(header.payload_bytes - received_bytes);
    }
    return ByteBuffer();
  }
  return std::move(partial_frame_);
}

}  // namespace pairkv
