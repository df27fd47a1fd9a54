// Closes one connection in such a way that its client resends no write that has applied.
#ifndef PAIRKV_RESP_CLOSE_SEQUENCE_H_
#define PAIRKV_RESP_CLOSE_SEQUENCE_H_

#include <optional>

#include "resp/command.h"
#include "resp/pipeline_end_detector.h"

namespace pairkv::resp {

// After a failed send, libraries drop their unread replies and resend those commands. So the output
// ends first, and the input is discarded until the client has noticed that. Some libraries also
// resend a whole pipeline if one reply is missing. So the output ends either at the end of a
// pipeline, or with kAbortedReply. See journal/bugs/bug-w4-close-repeats-writes.md.
class CloseSequence {
 public:
  struct SessionStatus {
    bool is_stopping = false;    // The server stops, or the session's password is revoked.
    bool is_repeatable = false;  // See Pipeline::is_repeatable.
    bool has_tasks = false;      // A parsed command has no reply yet.
    bool has_unparsed_input = false;
    bool is_inside_command = false;
    bool is_inside_transaction = false;    // From WATCH or MULTI to EXEC.
    bool may_abandon_transaction = false;  // The server cannot wait for its end.
    bool may_be_inside_pipeline = false;   // The latest input has the size of a chunk of one.
    bool has_input_ended = false;
    size_t backlog_bytes = 0;
  };

  CloseSequence(const ServerState& server, Connection& connection, PipelineEndDetector& detector)
      : server_(server), connection_(connection), detector_(detector) {}

  // To be called after each change of `status`, and periodically.
  void Advance(SessionStatus status);

  // The session buffers its input without parsing it. A client that waits for replies then stops
  // sending, which shows the end of its pipeline.
  bool holds_input() const { return phase_ == Phase::kHoldingInput; }
  // The session discards its input. From then on the sequence must not be abandoned.
  bool ignores_input() const { return phase_ >= Phase::kFinishingTasks; }
  bool is_finished() const { return phase_ == Phase::kFinished; }
  // True if a call that starts now ends before a stop abandons the open transaction.
  bool HasTimeForCall() const;

 private:
  enum class Phase : uint8_t {
    kAnswering,
    kHoldingInput,  // At most once.
    kAnsweringHeldInput,
    kFinishingTasks,
    kFlushing,
    kHalfClosed,  // The session also ends when the client closes.
    kFinished,
  };

  void RunPhase(const SessionStatus& status);
  // For a repeatable connection, on which a wrong guess only causes a harmless resend.
  void CloseAfterReplies(const SessionStatus& status);
  void ContinueHolding(const SessionStatus& status);
  // Calls EndInput if the client has stopped sending, or has had enough time for that.
  void AwaitIdleInput(const SessionStatus& status);
  void EndInput(const SessionStatus& status, bool is_pipeline_end);
  bool HasClientHadTimeToRead(const SessionStatus& status) const;
  bool HasStopTimedOut(const SessionStatus& status);
  bool IsInputIdle() const { return detector_.GetIdleTime() >= timeout_ * 3 / 4; }
  Time GetTime() const { return server_.runtime.GetTime(); }

  const ServerState& server_;
  Connection& connection_;
  PipelineEndDetector& detector_;
  const Duration timeout_ = server_.options.reply_timeout;
  const Time start_time_ = GetTime();
  Phase phase_ = Phase::kAnswering;
  Time reply_time_ = start_time_ - timeout_;  // When a command was last seen without its reply.
  std::optional<Time> last_call_end_time_;
  std::optional<Time> held_input_time_;  // Of the oldest held input.
  std::optional<Time> stop_time_;
  Time acknowledgement_time_ = start_time_;  // When `unacknowledged_bytes_` last fell.
  size_t unacknowledged_bytes_ = 0;
  bool is_pipeline_end_ = false;  // The input was idle before EndInput.
  bool has_aborted_reply_ = false;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_CLOSE_SEQUENCE_H_
