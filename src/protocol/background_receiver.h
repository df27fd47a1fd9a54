// Restores the frames that a BackgroundSender has fragmented.
#ifndef PAIRKV_PROTOCOL_BACKGROUND_RECEIVER_H_
#define PAIRKV_PROTOCOL_BACKGROUND_RECEIVER_H_

#include <string_view>

#include "absl/status/statusor.h"
#include "common/byte_buffer.h"

namespace pairkv {

class BackgroundReceiver {
 public:
  // Unless `reserves_frames`, memory is allocated only for the bytes that have arrived.
  explicit BackgroundReceiver(bool reserves_frames = true) : reserves_frames_(reserves_frames) {}

  size_t partial_bytes() const { return partial_frame_.size(); }
  // Returns the frame, with its header, that `fragment` completes, or an empty buffer.
  absl::StatusOr<ByteBuffer> AddFragment(std::string_view fragment);

 private:
  bool reserves_frames_;
  ByteBuffer partial_frame_;
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_BACKGROUND_RECEIVER_H_
