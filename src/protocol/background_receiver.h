// Restores the frames that a BackgroundSender has fragmented or compressed.
#ifndef PAIRKV_PROTOCOL_BACKGROUND_RECEIVER_H_
#define PAIRKV_PROTOCOL_BACKGROUND_RECEIVER_H_

#include <map>

#include "absl/status/statusor.h"
#include "protocol/background_messages.h"

namespace pairkv {

class BackgroundReceiver {
 public:
  static bool HandlesType(MessageType type) {
    return type == MessageType::kFragment || type == PreloadRelease::kType ||
           type == CompressedFrame::kType;
  }

  // Returns the frame, with its header, that this frame of `type` completes, or an empty buffer.
  absl::StatusOr<ByteBuffer> ReceiveFrame(MessageType type, std::string_view payload);

 private:
  struct ReceivedPreload {
    ByteBuffer frame;
    std::vector<std::string_view> values;  // Borrow from `frame`.
  };

  absl::StatusOr<ByteBuffer> AddFragment(std::string_view fragment);
  absl::Status StorePreload(ByteBuffer frame);
  absl::Status ReleasePreload(std::string_view payload);
  absl::StatusOr<ByteBuffer> ExpandFrame(std::string_view payload) const;

  ByteBuffer partial_frame_;
  std::map<uint64_t, ReceivedPreload> preloads_;  // By ID.
  size_t preloaded_bytes_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_BACKGROUND_RECEIVER_H_
