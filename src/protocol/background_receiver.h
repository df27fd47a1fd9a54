// Restores the frames that a BackgroundSender has fragmented.
#ifndef PAIRKV_PROTOCOL_BACKGROUND_RECEIVER_H_
#define PAIRKV_PROTOCOL_BACKGROUND_RECEIVER_H_

#include <string_view>

#include "absl/status/statusor.h"
#include "common/byte_buffer.h"

namespace pairkv {

class BackgroundReceiver {
 public:
  // Returns the frame, with its header, that `fragment` completes, or an empty buffer.
  absl::StatusOr<ByteBuffer> AddFragment(std::string_view fragment);

 private:
  ByteBuffer partial_frame_;
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_BACKGROUND_RECEIVER_H_
