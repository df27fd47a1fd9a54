// One client connection: reading commands, back-pressure, and closing.
#ifndef PAIRKV_RESP_SESSION_H_
#define PAIRKV_RESP_SESSION_H_

#include <memory>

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
  // Ends the session once its client has the replies of the commands that have been read.
  void BeginShutdown() { progress_timer_.Defer(); }
  // If its password has been removed, the session ends as in a shutdown.
  void RecheckPassword();
  // If false, an abrupt close could make the client apply a write twice, or without its WATCH.
  bool is_repeatable() const { return pipeline_.is_repeatable(); }
  // A close does not free the operations of a running call.
  bool has_running_call() const { return pipeline_.has_running_call(); }
  Duration GetOutputHoldTime() const { return output_monitor_.GetHoldTime(); }
  // Frees the commands that have not started. They get an error, and so do the following ones until
  // the client reads its replies again, unless the session is repeatable. Then it ends.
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
  void UpdateReading(bool is_output_full);
  void CheckForDeadlock();
  // True if every command that has arrived is complete, and has its reply.
  bool IsIdle() const;
  bool IsBetweenRequests() const { return !parser_.is_inside_command() && !state_.transaction; }
  bool IsStopping() const { return server_.is_stopping || state_.is_revoked; }
  bool ShouldFinishInput();
  void ContinueClose(bool is_output_full);
  void EndLinger();
  void EndSession() { owner_.OnSessionEnded(state_.id); }

  ServerState& server_;
  Owner& owner_;
  std::unique_ptr<Connection> connection_;
  SessionState state_;
  CommandParser parser_{[this](std::string_view name) { HandleDiscardedCommand(name); }};
  Pipeline pipeline_;
  std::optional<RefusedCommands> refused_commands_;  // They follow those of `pipeline_`.
  PipelineEndDetector end_detector_{server_.runtime, *connection_, server_.options.reply_timeout};
  OutputMonitor output_monitor_{server_, *connection_, [this] { progress_timer_.Defer(); }};
  // Some clients read no reply before they have sent a whole pipeline. So input is still accepted
  // while the output is full, and waits here.
  ByteBuffer backlog_;
  InputTimes input_times_;
  Timer progress_timer_{server_.runtime, [this] { ContinueWork(); }};
  Timer authentication_timer_;
  Timer linger_timer_{server_.runtime, [this] { EndLinger(); }};
  Timer deadlock_timer_{server_.runtime, [this] { CheckForDeadlock(); }};
  Timer close_timer_{server_.runtime, [this] { ContinueWork(); }};
  std::optional<Time> close_time_;    // Since when the server has a reason to end the session.
  size_t deadlock_unsent_bytes_ = 0;  // When `deadlock_timer_` started.
  size_t buffered_bytes_ = 0;
  bool is_reading_paused_ = false;
  bool is_backlog_parsed_ = true;  // Apart from the start of a command.
  bool has_unparsed_input_ = false;
  bool was_output_full_ = false;
  bool has_input_ended_ = false;
  bool is_input_finished_ = false;  // Further input is ignored; the replies are still sent.
  bool has_output_ended_ = false;   // Implies `is_input_finished_`.
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_SESSION_H_
