#include "runtime/buffered_connection.h"

#include <algorithm>
#include <span>

#include "common/check.h"

namespace pairkv {
namespace {

constexpr size_t kMaxSpareBytes = size_t{2} << 20U;
constexpr size_t kMaxSpareBufferBytes = size_t{512} << 10U;
constexpr size_t kMaxSmallFlushBytes = size_t{32} << 10U;
constexpr size_t kFlushGroupSize = 16;  // Connections whose cache misses overlap.
constexpr size_t kConnectionPrefetchBytes = 8 * kCacheLineBytes;  // With the fields of a subclass.
constexpr size_t kLargeFlushBudgetBytes = 4 * kMaxFlushBytes;
// A connection in the backlog stops reading above this.
constexpr size_t kMaxBacklogInputBytes = size_t{256} << 10U;
// Above this total of queued input, a connection reads only kMinInputAllowance bytes at a time, and
// stops reading once it has queued that many.
constexpr size_t kMaxTotalQueuedBytes = size_t{8} << 20U;
constexpr size_t kMinInputAllowance = size_t{4} << 10U;

}  // namespace

void FlushQueue::FlushConnections(absl::FunctionRef<void()> after_high_priority) {
  const size_t count = connections_.size();
  for (size_t index = 0; index < count; ++index) {
    if (connections_[index] != nullptr && connections_[index]->is_high_priority_) {
      FlushConnection(*std::exchange(connections_[index], nullptr));
    }
  }
  after_high_priority();
  size_t postponed_count = 0;
  size_t large_flush_bytes = 0;
  for (size_t index = 0; index < count; ++index) {
    if (index % kFlushGroupSize == 0)
      PrefetchGroup(index, std::min(index + kFlushGroupSize, count));
    BufferedConnection* connection = std::exchange(connections_[index], nullptr);
    if (connection == nullptr) continue;
    if (const size_t byte_count = connection->output_.size(); byte_count > kMaxSmallFlushBytes) {
      if (large_flush_bytes >= kLargeFlushBudgetBytes) {
        connections_[postponed_count++] = connection;
        continue;
      }
      large_flush_bytes += std::min(byte_count, kMaxFlushBytes);
    }
    FlushConnection(*connection);
  }
  connections_.erase(connections_.begin() + static_cast<ptrdiff_t>(postponed_count),
                     connections_.begin() + static_cast<ptrdiff_t>(count));
}

// Each loop reads what the previous one has requested.
void FlushQueue::PrefetchGroup(size_t start_index, size_t end_index) const {
  const auto group = std::span(connections_).subspan(start_index, end_index - start_index);
  for (const BufferedConnection* connection : group) {
    if (connection != nullptr) PrefetchBytes(connection, kConnectionPrefetchBytes);
  }
  for (const BufferedConnection* connection : group) {
    if (connection == nullptr) continue;
    connection->PrefetchForFlush();
    PrefetchString(connection->output_.view());
  }
  for (const BufferedConnection* connection : group) {
    if (connection != nullptr) connection->PrefetchFlushSpace(connection->output_.size());
  }
}

void FlushQueue::FlushConnection(BufferedConnection& connection) {
  connection.is_flush_queued_ = false;
  if (connection.has_failed_ || (connection.output_.empty() && !connection.HasTransportOutput())) {
    connection.ConsumeOutput(connection.output_.size());
  } else {
    connection.Flush();
  }
}

void FlushQueue::LendStorage(ByteBuffer& buffer) {
  if (buffer.capacity() > 0 || spare_buffers_.empty()) return;
  buffer = std::move(spare_buffers_.back());
  spare_buffers_.pop_back();
  spare_bytes_ -= buffer.capacity();
}

void FlushQueue::ReclaimStorage(ByteBuffer& buffer) {
  buffer.Clear();
  const size_t capacity = buffer.capacity();
  if (capacity > 0 && capacity <= kMaxSpareBufferBytes &&
      spare_bytes_ + capacity <= kMaxSpareBytes) {
    spare_bytes_ += capacity;
    spare_buffers_.push_back(std::move(buffer));
  } else {
    buffer.Reset(0);
  }
}

BufferedConnection::BufferedConnection(ConnectionContext& context)
    : context_(context),
      input_timer_(context.runtime,
                   [this] {
                     const bool needs_slice = is_input_pending_ && !is_paused_;
                     if (!is_in_backlog_ && (!needs_slice || TryStartSlice()))
                       DeliverPendingInput();
                   }),
      drain_timer_(context.runtime, [this] { ReportDrained(); }) {}

BufferedConnection::~BufferedConnection() {
  if (destroyed_flag_ != nullptr) *destroyed_flag_ = true;
  if (is_in_backlog_) context_.input_scheduler.RemoveFromBacklog(*this);
  context_.input_scheduler.ChangeQueuedBytes(queued_input_bytes_, 0);
  if (is_flush_queued_) {
    std::vector<BufferedConnection*>& connections = context_.flush_queue.connections_;
    *std::find(connections.rbegin(), connections.rend(), this) = nullptr;
  }
}

ByteBuffer& BufferedConnection::GetOutput() {
  if (!is_flush_queued_) {
    RequestFlush();
    context_.flush_queue.LendStorage(output_);
  }
  return output_;
}

void BufferedConnection::NotifyWhenDrained() {
  is_drain_requested_ = true;
  RequestFlush();
}

void BufferedConnection::SetReadingPaused(bool paused) {
  if (std::exchange(is_paused_, paused) == paused || paused) return;
  // The input has waited for the handler, not for the loop.
  first_arrival_time_ = last_arrival_time_ = context_.runtime.GetTime();
  if (destroyed_flag_ != nullptr || !input_.empty() || !close_reason_.ok() || is_input_blocked_) {
    is_input_pending_ = true;
    input_timer_.Defer();
  }
}

void BufferedConnection::YieldInput() {
  is_input_pending_ = true;
  if (!std::exchange(is_in_backlog_, true)) context_.input_scheduler.AddToBacklog(*this);
}

size_t BufferedConnection::GetInputAllowance() const {
  const bool is_limited =
      !is_high_priority_ && context_.input_scheduler.queued_bytes() > kMaxTotalQueuedBytes;
  return is_limited ? kMinInputAllowance : SIZE_MAX;
}

// An incomplete message that waits for more input is not counted, because the handler bounds it.
void BufferedConnection::ReportQueuedInput() {
  const size_t byte_count =
      is_paused_ || is_in_backlog_ ? std::min(input_.capacity(), 4 * kMaxBacklogInputBytes) : 0;
  context_.input_scheduler.ChangeQueuedBytes(std::exchange(queued_input_bytes_, byte_count),
                                             byte_count);
}

void BufferedConnection::RequestFlush() {
  if (std::exchange(is_flush_queued_, true)) return;
  FlushQueue& queue = context_.flush_queue;
  queue.connections_.push_back(this);
  if (queue.on_queued_) queue.on_queued_();
}

void BufferedConnection::ConsumeOutput(size_t byte_count) {
  output_.Consume(byte_count);
  if (!output_.empty()) return;
  context_.flush_queue.ReclaimStorage(output_);
  if (is_drain_requested_) drain_timer_.Start(Duration::zero());
}

void BufferedConnection::DeliverInput(std::string_view bytes) {
  RecordArrival();
  if (is_paused_ || is_in_backlog_ || !TryStartSlice()) {
    QueueInput(bytes);
  } else if (!is_close_reported_) {
    CallOnData(bytes);
  }
}

InputPreviewer* BufferedConnection::PreviewInput(std::string_view bytes) {
  // PreviewSlice gets the input that has to wait.
  const bool is_postponed = !is_high_priority_ && context_.input_scheduler.is_budget_spent();
  if (!input_.empty() || is_paused_ || is_close_reported_ || is_postponed) return nullptr;
  return handler_->PreviewData(bytes);
}

void BufferedConnection::RecordArrival() {
  last_arrival_time_ = context_.input_scheduler.arrival_time();
  if (!is_input_pending_ || input_.empty()) first_arrival_time_ = last_arrival_time_;
}

void BufferedConnection::QueueInput(std::string_view bytes) {
  RecordArrival();
  input_.Append(bytes);
  is_input_pending_ = true;
  ReportQueuedInput();
  if (!is_paused_ &&
      !(is_in_backlog_ && input_.size() >= std::min(kMaxBacklogInputBytes, GetInputAllowance()))) {
    input_timer_.Defer();
  } else if (!std::exchange(is_input_blocked_, true)) {
    SetInputBlocked(true);
  }
}

void BufferedConnection::EndInput() {
  close_reason_.Update(absl::OutOfRangeError("the peer closed the connection"));
  input_timer_.Defer();
}

void BufferedConnection::Fail(const absl::Status& reason) {
  if (std::exchange(has_failed_, true)) return;
  close_reason_ = reason;
  RequestFlush();
  // Not deferred: a handler that reconnects at once must not keep one iteration from ending.
  input_timer_.Start(Duration::zero());
}

bool BufferedConnection::TryStartSlice() {
  if (is_high_priority_ || context_.input_scheduler.TryStartSlice()) return true;
  YieldInput();
  return false;
}

void BufferedConnection::RunSlice() {
  is_in_backlog_ = false;
  DeliverPendingInput();
}

size_t BufferedConnection::PrefetchSlice() const {
  PrefetchString(input_.view());
  PrefetchHandler();
  return input_.size();
}

InputPreviewer* BufferedConnection::PreviewSlice() {
  if (input_.empty() || !is_input_pending_ || is_paused_ || is_close_reported_) return nullptr;
  return handler_->PreviewData(input_.view());
}

bool BufferedConnection::CallOnData(std::string_view bytes) {
  PAIRKV_CHECK(handler_ != nullptr, "SetHandler was not called");
  // A local owner keeps the handler's view valid even if it destroys this connection.
  ByteBuffer buffered = std::move(input_);
  if (!buffered.empty()) {
    buffered.Append(bytes);
    bytes = buffered.view();
  }
  is_input_pending_ = false;
  if (bytes.empty()) return true;
  bool destroyed = false;
  destroyed_flag_ = &destroyed;
  const size_t consumed_bytes = handler_->OnData(bytes);
  if (destroyed) return false;
  destroyed_flag_ = nullptr;
  PAIRKV_CHECK(consumed_bytes <= bytes.size(), "consumed {} of {}", consumed_bytes, bytes.size());
  if (consumed_bytes == bytes.size()) {
    ReportQueuedInput();
    return true;
  }
  if (buffered.empty()) {
    buffered.Append(bytes.substr(consumed_bytes));
  } else {
    buffered.Consume(consumed_bytes);
  }
  buffered.Append(input_.view());  // Input that was queued during the call.
  input_ = std::move(buffered);
  ReportQueuedInput();
  return true;
}

bool BufferedConnection::CallOnQueuedData() {
  InputScheduler& scheduler = context_.input_scheduler;
  const Time poll_arrival_time = scheduler.arrival_time();
  const size_t byte_count = input_.size();
  scheduler.set_arrival_time(first_arrival_time_);
  const bool is_alive = CallOnData({});
  scheduler.set_arrival_time(poll_arrival_time);
  if (is_alive && input_.size() < byte_count) {
    // The bytes are assumed to have arrived at a constant rate.
    first_arrival_time_ += (last_arrival_time_ - first_arrival_time_) *
                           static_cast<int64_t>(byte_count - input_.size()) /
                           static_cast<int64_t>(byte_count);
  }
  return is_alive;
}

void BufferedConnection::DeliverPendingInput() {
  if (is_close_reported_) return;
  if (is_input_pending_ && !is_paused_ && !CallOnQueuedData()) return;
  if (is_in_backlog_) return;
  if (!has_failed_) {
    if (is_paused_ || is_input_pending_) return;
    if (std::exchange(is_input_blocked_, false)) SetInputBlocked(false);
  }
  if (close_reason_.ok()) return;
  PAIRKV_CHECK(handler_ != nullptr, "SetHandler was not called");
  is_close_reported_ = true;
  is_end_of_input_reported_ = !has_failed_;
  handler_->OnClosed(absl::Status(close_reason_));
}

void BufferedConnection::ReportDrained() {
  // A handler that was told of the end of input learns of a later failure only by this call.
  if (has_failed_ && !is_end_of_input_reported_) return;
  if (GetUnsentBytes() > 0) return AwaitTransportDrain();
  if (std::exchange(is_drain_requested_, false)) handler_->OnDrained();
}

}  // namespace pairkv
