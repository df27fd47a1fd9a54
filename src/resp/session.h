// One client connection: reading commands, back-pressure, and closing.
#ifndef PAIRKV_RESP_SESSION_H_
#define PAIRKV_RESP_SESSION_H_

#include <memory>

#include "resp/close_sequence.h"
#include "resp/command.h"
#include "resp/input_times.h"
#include "resp/output_monitor.h"
#include "resp/pipeline.h"
#include "resp/pipeline_end_detector.h"
#include "resp/refused_commands.h"

namespace pairkv::resp {

class Session final : private Connection::Handler {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void OnBufferedBytesChanged(size_t old_byte_count, size_t new_byte_count) = 0;
    // The owner destroys the session, but not before this returns.
    virtual void OnSessionEnded(uint64_t id) = 0;
  };

  Session(ServerState& server, Owner& owner, uint64_t id, std::unique_ptr<Connection> connection);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() override;

  // Reports any change to the owner, and returns the bytes that this connection holds.
  size_t UpdateBufferedBytes();
  // Ends the session once its client has no reason to resend a command that has applied.
  void BeginShutdown() { progress_timer_.Defer(); }
  // If its password has been removed, the session ends as in a shutdown.
  void RecheckPassword();
  // If false, an abrupt close could make the client apply a write twice, or without its WATCH.
  bool is_repeatable() const { return pipeline_.is_repeatable(); }
  // A close does not free the operations of a running call.
  bool has_running_call() const { return pipeline_.has_running_call(); }
  Duration GetOutputHoldTime() const { return output_monitor_.GetHoldTime(); }
  // Frees the commands that have not started. They get an error, and so do the following ones until
  // the client reads its replies again.
  void RefuseInput();

 private:
  enum class ParseEnd : uint8_t { kNeedsInput, kPipelineFull, kOutputFull, kYield };

  size_t OnData(std::string_view input) override;
  void OnClosed(const absl::Status& reason) override;
  void OnDrained() override { progress_timer_.Defer(); }

  // Interprets the commands in `input`, and removes them from it.
  ParseEnd ParseCommands(std::string_view& input);
  void ParseBacklog();
  void HandleDiscardedCommand(std::string_view command_name);
  void AnswerRefusedCommands();
  void ContinueWork();
  bool IsOutputFull() const;
  bool IsInputHeld() const;
  // False while the client needs replies to end its WATCH, which a close would drop.
  bool ShouldStopTasks() const;
  void UpdateReading(bool is_output_full);
  void CheckForDeadlock();
  bool HasPipelineEnded(Time since, const PipelineEndDetector::Thresholds& thresholds) const;
  void ContinueClose();
  void EndSession() { owner_.OnSessionEnded(state_.id); }

  ServerState& server_;
  Owner& owner_;
  std::unique_ptr<Connection> connection_;
  SessionState state_;
  CommandParser parser_{[this](std::string_view name) { HandleDiscardedCommand(name); }};
  Pipeline pipeline_;
  std::optional<RefusedCommands> refused_commands_;  // They follow those of `pipeline_`.
  PipelineEndDetector end_detector_{server_.runtime, *connection_};
  OutputMonitor output_monitor_{server_, *connection_, [this] { progress_timer_.Defer(); }};
  // Some clients read no reply before they have sent a whole pipeline. So input is still accepted
  // while the output is full, and waits here.
  ByteBuffer backlog_;
  InputTimes input_times_;
  std::optional<Time> held_input_time_;  // When input first entered it for `close_sequence_`.
  Timer progress_timer_{server_.runtime, [this] { ContinueWork(); }};
  Timer authentication_timer_;
  Timer linger_timer_{server_.runtime, [this] { EndSession(); }};
  Timer deadlock_timer_{server_.runtime, [this] { CheckForDeadlock(); }};
  Timer close_timer_{server_.runtime, [this] { ContinueWork(); }};
  std::optional<CloseSequence> close_sequence_;  // Only while the session is about to end.
  size_t deadlock_unsent_bytes_ = 0;             // When `deadlock_timer_` started.
  size_t buffered_bytes_ = 0;
  size_t burst_bytes_ = 0;  // The input since every earlier command had its reply.
  bool is_reading_paused_ = false;
  bool is_backlog_parsed_ = true;  // Apart from the start of a command.
  bool has_unparsed_input_ = false;
  bool has_yielded_ = false;  // The connection will pass the rest of its input again.
  bool was_output_full_ = false;
  bool has_input_ended_ = false;
  bool is_input_finished_ = false;  // Further input is ignored; the replies are still sent.
  bool has_protocol_error_ = false;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_SESSION_H_
