// Sends the large frames of a channel in fragments, which its other frames overtake.
#ifndef PAIRKV_PROTOCOL_BACKGROUND_SENDER_H_
#define PAIRKV_PROTOCOL_BACKGROUND_SENDER_H_

#include <deque>

#include "policy/delay_window.h"
#include "runtime/runtime.h"

namespace pairkv {

// A window keeps the fragments in the connection's buffers and in the network's queues to a few
// milliseconds. Background frames arrive in order, and after all frames that were sent earlier.
class BackgroundSender {
 public:
  BackgroundSender(Runtime& runtime, Connection& connection);

  size_t queued_bytes() const { return queued_bytes_; }
  // A frame stays in memory until its last fragment is sent.
  size_t GetHeldBytes() const { return queued_bytes_ + sent_bytes_; }

  // `frame` includes its header.
  void QueueFrame(ByteBuffer frame);

 private:
  void SendFragments();

  Runtime& runtime_;
  Connection& connection_;
  std::deque<ByteBuffer> queue_;
  size_t sent_bytes_ = 0;    // Of the first frame of queue_.
  size_t queued_bytes_ = 0;  // That are not sent yet.
  DelayWindow window_;
  FlightQueue flights_;
  Timer send_timer_{runtime_, [this] { SendFragments(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_BACKGROUND_SENDER_H_
