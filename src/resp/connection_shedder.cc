#include "resp/connection_shedder.h"

#include <algorithm>

#include "resp/errors.h"

namespace pairkv::resp {
namespace {

// Libraries write a long pipeline in chunks of at least this size.
constexpr size_t kMinChunkBytes = 4096;
constexpr uint8_t kMultiplexedInputCount = 4;
// A long pipeline fills the queue at once, whereas an overload first raises the latency. The
// connection then counts as a bulk until its queue has not been full for `kBulkHoldTime`.
constexpr Duration kMaxBurstLatency = std::chrono::milliseconds(25);
constexpr Duration kBulkHoldTime = std::chrono::seconds(5);

}  // namespace

bool ConnectionShedder::IsRefusable(const Task& task) const {
  const Plan& plan = task.plan;
  // A token would need -UNKNOWN, which brings resends and holds back the connection's later writes.
  if (!plan.token.empty() && !prefers_refusals_) return false;
  // Refusing the commit of a versioned trade would waste its reads.
  return !task.query && !plan.watch_list && !task.is_block_remainder &&
         !(plan.has_writes &&
           std::ranges::count(plan.operations, OpCode::kCheckVersion, &Operation::code) > 0);
}

bool ConnectionShedder::IsMultiplexed() const {
  return prefers_refusals_ || (unprompted_count_ == kMultiplexedInputCount &&
                               server_.runtime.GetTime() >= bulk_end_time_);
}

void ConnectionShedder::BeginInput(const SessionState& session) {
  prefers_refusals_ = session.prefers_refusals;
  // In the default ordering, the same input may be one pipeline that is sent command by command.
  if (session.ordering != Ordering::kKey) unprompted_count_ = 0;
  input_delay_ = server_.runtime.GetInputDelay();
  if (queue_.empty()) latency_ = Duration::zero();
  if (!IsMultiplexed()) return;
  refuses_input_ = server_.shedder.ShouldRefuseInput(
      server_.runtime.GetTime(), server_.iterations.total_duration(), input_delay_, last_input_);
  // Behind a full queue the input would wait in the socket, where nothing refuses it.
  refuses_input_ |= server_.shedder.is_overloaded() && queue_.IsHalfFull();
}

void ConnectionShedder::EndInput(bool is_unprompted, size_t input_bytes) {
  if (is_unprompted && input_bytes < kMinChunkBytes && unprompted_count_ < kMultiplexedInputCount) {
    ++unprompted_count_;
  }
  if (queue_.IsFull() && (latency_ < kMaxBurstLatency || !IsMultiplexed())) {
    bulk_end_time_ = server_.runtime.GetTime() + kBulkHoldTime;
  }
  refuses_input_ = false;
  input_delay_ = Duration::zero();
}

bool ConnectionShedder::TryRefuseNewTask(const Task& task) {
  if (!refuses_input_ || !IsRefusable(task)) return false;
  RecordRefusal();
  return true;
}

bool ConnectionShedder::TryRefuseWaitingTask(const QueuedTask& queued) {
  if (!server_.shedder.is_overloaded() || queued.ticket == LoadShedder::kNoTicket ||
      server_.runtime.GetTime() - queued.task.receive_time + queued.input_delay <=
          server_.options.shedding.max_wait ||
      queued.is_refused || !IsMultiplexed() || !IsRefusable(queued.task)) {
    return false;
  }
  server_.shedder.RecordWithdrawal(queued.ticket);
  RecordRefusal();
  return true;
}

std::string_view ConnectionShedder::GetRefusalReply() const {
  static const std::string overloaded_reply = fmt::format("-{}\r\n", kOverloadedError);
  static const std::string try_again_reply = fmt::format("-{}\r\n", kTryAgainError);
  return prefers_refusals_ ? overloaded_reply : try_again_reply;
}

void ConnectionShedder::OnTaskQueued(QueuedTask& queued) {
  queued.input_delay = input_delay_;
  if (IsMultiplexed() && !queued.is_refused) queued.ticket = server_.shedder.RecordAdmission();
}

void ConnectionShedder::OnTaskEnded(const QueuedTask& queued) {
  if (queued.ticket == LoadShedder::kNoTicket) return;
  const SheddingTuning& tuning = server_.options.shedding;
  latency_ = server_.runtime.GetTime() - queued.task.socket_time + queued.input_delay;
  server_.shedder.RecordCompletion(
      queued.ticket, IsMultiplexed() && latency_ > (prefers_refusals_ ? tuning.declared_late_latency
                                                                      : tuning.late_latency));
}

void ConnectionShedder::RecordRefusal() {
  ++server_.shed_count;
  server_.shedder.RecordRefusal(server_.runtime.GetTime());
}

}  // namespace pairkv::resp
