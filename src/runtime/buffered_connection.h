// The buffering and the callback rules that every real Connection shares.
#ifndef PAIRKV_RUNTIME_BUFFERED_CONNECTION_H_
#define PAIRKV_RUNTIME_BUFFERED_CONNECTION_H_

#include <vector>

#include "runtime/runtime.h"

namespace pairkv {

class BufferedConnection;

// The connections that have output to send at the end of this loop iteration, and the buffers
// that they borrow for it, so that an idle connection holds none.
class FlushQueue {
 public:
  bool empty() const { return connections_.empty(); }
  // Flushes the queued connections. Those that are queued meanwhile stay queued.
  void FlushConnections();

  // Gives `buffer` the most recently returned storage, if it has none.
  void LendStorage(ByteBuffer& buffer);
  // Clears `buffer`, and keeps or frees its storage.
  void ReclaimStorage(ByteBuffer& buffer);

 private:
  friend class BufferedConnection;

  std::vector<BufferedConnection*> connections_;  // Null for a destroyed connection.
  std::vector<ByteBuffer> spare_buffers_;
  size_t spare_bytes_ = 0;
};

class BufferedConnection : public Connection {
 public:
  BufferedConnection(Runtime& runtime, FlushQueue& flush_queue);
  ~BufferedConnection() override;

  void SetHandler(Handler* handler) final { handler_ = handler; }
  ByteBuffer& GetOutput() final;
  size_t GetUnsentBytes() const override { return output_.size(); }
  void NotifyWhenDrained() final;
  void SetReadingPaused(bool paused) final;

 protected:
  // Sends as much of output() as possible.
  virtual void Flush() = 0;
  // Asks the transport to stop or to resume passing input. A pause takes effect only when input
  // arrives during it, which saves two system calls for each pause that ends earlier.
  virtual void SetInputBlocked(bool blocked) = 0;
  // For a layer over another connection: calls ConsumeOutput(0) once that one has drained.
  virtual void AwaitTransportDrain() {}
  // Whether Flush must be called although output() is empty.
  virtual bool HasTransportOutput() const { return false; }

  ByteBuffer& output() { return output_; }
  bool is_input_blocked() const { return is_input_blocked_; }
  bool has_failed() const { return has_failed_; }

  void RequestFlush();
  // Removes `byte_count` sent bytes from output().
  void ConsumeOutput(size_t byte_count);
  // Passes `bytes` to the handler, which may destroy this connection.
  void DeliverInput(std::string_view bytes);
  // The next three call the handler later.
  void QueueInput(std::string_view bytes);
  void EndInput();
  // Discards all present and future output.
  void Fail(const absl::Status& reason);

 private:
  friend class FlushQueue;

  // Returns false if the handler destroyed this connection.
  bool CallOnData(std::string_view bytes);
  void DeliverPendingInput();
  void ReportDrained();

  FlushQueue& flush_queue_;
  Handler* handler_ = nullptr;
  ByteBuffer input_;
  ByteBuffer output_;
  bool* destroyed_flag_ = nullptr;
  bool is_flush_queued_ = false;
  bool is_paused_ = false;
  bool is_input_blocked_ = false;
  bool is_input_pending_ = false;  // Whether the handler must be offered input_.
  bool is_drain_requested_ = false;
  bool is_close_reported_ = false;
  bool is_end_of_input_reported_ = false;
  bool has_failed_ = false;
  absl::Status close_reason_;
  Timer input_timer_;
  Timer drain_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_BUFFERED_CONNECTION_H_
