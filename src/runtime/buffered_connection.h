// The buffering and the callback rules that every real Connection shares.
#ifndef PAIRKV_RUNTIME_BUFFERED_CONNECTION_H_
#define PAIRKV_RUNTIME_BUFFERED_CONNECTION_H_

#include <vector>

#include "absl/functional/function_ref.h"
#include "runtime/authentication_limiter.h"
#include "runtime/input_scheduler.h"
#include "runtime/runtime.h"

namespace pairkv {

class BufferedConnection;

// The most output that one connection sends, or encrypts, in one loop iteration.
inline constexpr size_t kMaxFlushBytes = size_t{512} << 10U;

// The connections that have output to send at the end of this loop iteration, and the buffers
// that they borrow for it, so that an idle connection holds none.
class FlushQueue {
 public:
  bool empty() const { return connections_.empty(); }
  // Flushes the queued connections, but only the first few of those with much output. The others
  // stay queued, ahead of those that are queued meanwhile.
  // Those with a high priority come first, and `after_high_priority` is called between the groups.
  void FlushConnections(absl::FunctionRef<void()> after_high_priority = [] {});
  // For an owner that does not call FlushConnections in every loop iteration.
  void set_on_queued(Callback on_queued) { on_queued_ = std::move(on_queued); }

  // Gives `buffer` the most recently returned storage, if it has none.
  void LendStorage(ByteBuffer& buffer);
  // Clears `buffer`, and keeps or frees its storage.
  void ReclaimStorage(ByteBuffer& buffer);

 private:
  friend class BufferedConnection;

  void PrefetchGroup(size_t start_index, size_t end_index) const;
  static void FlushConnection(BufferedConnection& connection);

  std::vector<BufferedConnection*> connections_;  // Null for a destroyed connection.
  Callback on_queued_;
  std::vector<ByteBuffer> spare_buffers_;
  size_t spare_bytes_ = 0;
};

// What the connections of one kind, such as TCP or TLS, share.
struct ConnectionContext {
  Runtime& runtime;
  InputScheduler& input_scheduler;
  FlushQueue flush_queue;
  AuthenticationLimiter authentication_limiter{runtime};
};

class BufferedConnection : public Connection, private InputScheduler::Task {
 public:
  explicit BufferedConnection(ConnectionContext& context);
  ~BufferedConnection() override;

  void SetHandler(Handler* handler) final { handler_ = handler; }
  ByteBuffer& GetOutput() final;
  size_t GetUnsentBytes() const override { return output_.size(); }
  void NotifyWhenDrained() final;
  void SetReadingPaused(bool paused) final;
  void YieldInput() final;
  void SetHighPriority() override { is_high_priority_ = true; }

 protected:
  // Sends a prefix of output(), and sees to it that Flush is called again for the rest.
  virtual void Flush() = 0;
  // Asks the transport to stop or to resume passing input. A pause takes effect only when input
  // arrives during it, which saves two system calls for each pause that ends earlier.
  virtual void SetInputBlocked(bool blocked) = 0;
  // For a layer over another connection: calls ConsumeOutput(0) once that one has drained.
  virtual void AwaitTransportDrain() {}
  // These two start to load what a Flush of `byte_count` bytes touches outside of this object. The
  // second reads what the first has loaded.
  virtual void PrefetchForFlush() const {}
  virtual void PrefetchFlushSpace(size_t /*byte_count*/) const {}
  // Starts to load the ranges of AddPrefetchRange.
  virtual void PrefetchHandler() const {}
  // Whether Flush must be called although output() is empty.
  virtual bool HasTransportOutput() const { return false; }

  ConnectionContext& context() { return context_; }
  ByteBuffer& output() { return output_; }
  bool is_input_blocked() const { return is_input_blocked_; }
  bool is_high_priority() const { return is_high_priority_; }
  bool has_failed() const { return has_failed_; }
  bool is_closing() const { return !close_reason_.ok(); }
  // Returns the most bytes that the transport should pass at once. The rest stays in the kernel.
  size_t GetInputAllowance() const;

  void RequestFlush();
  // Removes `byte_count` sent bytes from output().
  void ConsumeOutput(size_t byte_count);
  // Passes `bytes` to the handler, which may destroy this connection.
  void DeliverInput(std::string_view bytes);
  // Announces that DeliverInput will probably get `bytes`. See Handler::PreviewData.
  InputPreviewer* PreviewInput(std::string_view bytes);
  // Removes the input that is queued for the handler.
  ByteBuffer TakeQueuedInput() { return std::move(input_); }
  // The next three call the handler later.
  void QueueInput(std::string_view bytes);
  void EndInput();
  // Discards all present and future output.
  void Fail(const absl::Status& reason);

 private:
  friend class FlushQueue;

  // Returns true if the handler may run now, and otherwise joins the backlog.
  bool TryStartSlice();
  void RunSlice() final;
  size_t PrefetchSlice() const final;
  InputPreviewer* PreviewSlice() final;
  // Precedes the addition of input.
  void RecordArrival();
  // Returns false if the handler destroyed this connection.
  bool CallOnData(std::string_view bytes);
  // As CallOnData, for the queued input.
  bool CallOnQueuedData();
  void DeliverPendingInput();
  void ReportQueuedInput();
  void ReportDrained();

  ConnectionContext& context_;
  Handler* handler_ = nullptr;
  ByteBuffer input_;
  // Of the oldest and of the newest bytes of `input_`, while `is_input_pending_`.
  Time first_arrival_time_{};
  Time last_arrival_time_{};
  ByteBuffer output_;
  size_t queued_input_bytes_ = 0;  // As last reported to the InputScheduler.
  bool* destroyed_flag_ = nullptr;
  bool is_flush_queued_ = false;
  bool is_paused_ = false;
  bool is_high_priority_ = false;
  bool is_in_backlog_ = false;  // Of the InputScheduler.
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
