#include "resp/close_sequence.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "resp/errors.h"

namespace pairkv::resp {
namespace {

constexpr size_t kMaxHeldBytes = size_t{16} << 20U;
// A stop waits for a client that makes no progress for this many reply timeouts.
constexpr int kRepeatableStopTimeoutFactor = 2;
constexpr int kStopTimeoutFactor = 16;
// A stop waits for the open transaction of an active client for this many reply timeouts.
constexpr int kTransactionTimeoutFactor = 4;

}  // namespace

void CloseSequence::Advance(SessionStatus status) {
  status.may_be_inside_pipeline &= detector_.GetIdleTime() < timeout_ * kStopTimeoutFactor;
  if (HasStopTimedOut(status)) phase_ = Phase::kFinished;
  if (status.has_tasks || phase_ == Phase::kAnsweringHeldInput) reply_time_ = GetTime();
  const Phase old_phase = phase_;
  RunPhase(status);
  // The end of the output shares a packet with the last reply, before the client can send again.
  if (phase_ == Phase::kFinishingTasks && phase_ != old_phase) RunPhase(status);
}

bool CloseSequence::HasTimeForCall() const {
  return !stop_time_ || GetTime() - *stop_time_ < timeout_ * (kTransactionTimeoutFactor - 1);
}

void CloseSequence::RunPhase(const SessionStatus& status) {
  switch (phase_) {
    case Phase::kAnswering:
      if (status.has_unparsed_input) return;
      if (status.is_repeatable) return CloseAfterReplies(status);
      if (!held_input_time_ && !status.is_inside_command) phase_ = Phase::kHoldingInput;
      return AwaitIdleInput(status);
    case Phase::kHoldingInput:
      return ContinueHolding(status);
    case Phase::kAnsweringHeldInput:
      if (status.has_unparsed_input) return;
      phase_ = Phase::kAnswering;
      if (status.is_inside_command || status.is_inside_transaction) return;
      return EndInput(status, /*is_pipeline_end=*/true);
    case Phase::kFinishingTasks:
      if (status.has_tasks) return;
      if (has_aborted_reply_) connection_.GetOutput().Append(kAbortedReply);
      phase_ = Phase::kFlushing;
      [[fallthrough]];
    case Phase::kFlushing:
      if (connection_.GetUnsentBytes() > 0) return connection_.NotifyWhenDrained();
      connection_.ShutDownOutput();
      phase_ = Phase::kHalfClosed;
      [[fallthrough]];
    case Phase::kHalfClosed:
      if (status.is_repeatable || HasClientHadTimeToRead(status)) phase_ = Phase::kFinished;
      return;
    case Phase::kFinished:
      return;
  }
}

void CloseSequence::CloseAfterReplies(const SessionStatus& status) {
  if (status.has_tasks) return;
  if (!last_call_end_time_) last_call_end_time_ = GetTime();
  const Duration delay = timeout_ / 4;
  if (!status.is_inside_command &&
      detector_.HasPipelineEnded(*last_call_end_time_,
                                 {.idle_time = delay, .reading_time = delay})) {
    phase_ = Phase::kFlushing;
  }
}

void CloseSequence::ContinueHolding(const SessionStatus& status) {
  if (status.backlog_bytes == 0) return AwaitIdleInput(status);
  if (!held_input_time_) held_input_time_ = GetTime();
  if (IsInputIdle() || status.has_input_ended) {
    phase_ = Phase::kAnsweringHeldInput;
  } else if (GetTime() - *held_input_time_ >= timeout_ * 7 / 8 ||
             status.backlog_bytes > kMaxHeldBytes) {
    phase_ = Phase::kAnswering;
  }
}

void CloseSequence::AwaitIdleInput(const SessionStatus& status) {
  if (status.has_tasks && status.is_stopping) return;
  const bool is_overdue = GetTime() - start_time_ >= timeout_ * 7 / 4;
  // ioredis would send the rest of the transaction on a new connection, without its WATCH or MULTI.
  const bool is_client_idle = IsInputIdle() && GetTime() - reply_time_ >= timeout_ * 3 / 4;
  const bool is_abandoned =
      (is_overdue && is_client_idle) ||
      (stop_time_ && GetTime() - *stop_time_ >= timeout_ * kTransactionTimeoutFactor);
  if (status.is_inside_transaction && !(is_abandoned && status.may_abandon_transaction)) return;
  // The client has paused, and would not notice the end of the output.
  if (IsInputIdle() && status.is_inside_command) return;
  const bool is_pipeline_end = IsInputIdle();
  // Outside a stop the aborted reply prevents a resend, so a shorter pause suffices.
  const bool is_paused = !status.is_stopping && !status.is_inside_command && !status.has_tasks &&
                         detector_.GetIdleTime() >= timeout_ / 2;
  if ((is_pipeline_end && !status.may_be_inside_pipeline) || is_overdue || is_paused) {
    EndInput(status, is_pipeline_end);
  }
}

void CloseSequence::EndInput(const SessionStatus& status, bool is_pipeline_end) {
  // Idle input may also be a paused client, but a stop cannot wait for every idle connection.
  has_aborted_reply_ = !is_pipeline_end || status.may_be_inside_pipeline || !status.is_stopping;
  is_pipeline_end_ = is_pipeline_end;
  phase_ = Phase::kFinishingTasks;
}

bool CloseSequence::HasClientHadTimeToRead(const SessionStatus& status) const {
  // A client that was still sending may only have paused.
  const Duration idle_time = is_pipeline_end_ ? timeout_ / 4 : 2 * timeout_;
  return status.is_stopping &&
         std::min(detector_.GetIdleTime(), GetTime() - reply_time_) >= idle_time &&
         connection_.GetUnacknowledgedBytes() == 0;
}

bool CloseSequence::HasStopTimedOut(const SessionStatus& status) {
  if (!status.is_stopping || is_finished()) return false;
  const size_t byte_count = connection_.GetUnacknowledgedBytes();
  if (!stop_time_) {
    stop_time_ = acknowledgement_time_ = GetTime();
    // A stall inside a command counts from its start.
    if (!status.is_repeatable && status.is_inside_command && !status.has_unparsed_input &&
        byte_count == 0) {
      acknowledgement_time_ -= std::min(
          detector_.GetIdleTime(), timeout_ * (kStopTimeoutFactor - kRepeatableStopTimeoutFactor));
    }
  }
  if (byte_count < std::exchange(unacknowledged_bytes_, byte_count) && !status.is_repeatable) {
    acknowledgement_time_ = GetTime();
  }
  if (status.is_inside_transaction && !status.may_abandon_transaction) {
    acknowledgement_time_ = GetTime();
  }
  const Duration limit =
      timeout_ * (status.is_repeatable ? kRepeatableStopTimeoutFactor : kStopTimeoutFactor);
  if (GetTime() - acknowledgement_time_ < limit) return false;
  spdlog::warn("closing a RESP connection with {} undelivered reply bytes after {} ms", byte_count,
               ToMilliseconds(GetTime() - *stop_time_));
  return true;
}

}  // namespace pairkv::resp
