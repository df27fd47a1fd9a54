// Sends the large frames of a channel in fragments, which its other frames overtake.
#ifndef PAIRKV_PROTOCOL_BACKGROUND_SENDER_H_
#define PAIRKV_PROTOCOL_BACKGROUND_SENDER_H_

#include <deque>
#include <span>

#include "policy/delay_window.h"
#include "protocol/background_messages.h"
#include "runtime/runtime.h"

namespace pairkv {

// A window keeps the fragments in the connection's buffers and in the network's queues to a few
// milliseconds. Background frames arrive in order, and after all frames that were sent earlier.
class BackgroundSender {
 public:
  BackgroundSender(Runtime& runtime, Connection& connection);
  // Schedules the remaining `on_sent` callbacks.
  ~BackgroundSender();

  size_t queued_bytes() const { return queued_bytes_; }
  bool has_preloads() const { return !preloads_.empty(); }

  // `frame` includes its header.
  void QueueFrame(ByteBuffer frame);
  // Queues a Preload of `values`. Calls `on_sent` in a later loop iteration, once SendCompressed
  // can refer to them.
  void QueuePreload(std::span<const std::string_view> values, Callback on_sent);
  // Sends `frame` at once, without the preloaded values that it contains.
  void SendCompressed(std::string_view frame);

 private:
  struct QueuedFrame {
    ByteBuffer bytes;
    Callback on_sent;  // Set for a Preload.
  };
  struct SentPreload {
    ByteBuffer frame;
    Preload message;  // Borrows from `frame`.
    Time expiry_time{};
    size_t used_value_count = 0;
  };

  void SendFragments();
  void CompleteFrame(QueuedFrame frame);
  // Releases the preloads that are used or expired, and the oldest ones if there are too many, or
  // if `new_bytes` more would exceed kMaxPreloadedBytes.
  void ReleasePreloads(size_t new_bytes);

  Runtime& runtime_;
  Connection& connection_;
  std::deque<QueuedFrame> queue_;
  size_t sent_bytes_ = 0;    // Of the first frame of queue_.
  size_t queued_bytes_ = 0;  // That are not sent yet.
  DelayWindow window_;
  FlightQueue flights_;
  std::deque<SentPreload> preloads_;
  size_t preloaded_bytes_ = 0;
  uint64_t last_preload_id_ = 0;
  Timer send_timer_{runtime_, [this] { SendFragments(); }};
  Timer expiry_timer_{runtime_, [this] { ReleasePreloads(0); }};
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_BACKGROUND_SENDER_H_
