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

// What a session takes from one server to another. It has no unanswered command then.
struct MovedSession {
  SessionState state;
  std::shared_ptr<void> ticket;  // See ServerGroup::IssueConnectionTicket.
  std::shared_ptr<DetachedConnection> connection;
  InputTimes input_times;
  bool is_repeatable = true;
  uint8_t unprompted_count = 0;
};

class Session final : private Connection::Handler {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void OnBufferedBytesChanged(size_t old_byte_count, size_t new_byte_count) = 0;
    // The owner destroys the session, but not before this returns.
    virtual void OnSessionEnded(uint64_t id) = 0;
  };

  struct Activity {
    uint64_t command_count = 0;
    bool has_waited_for_keys = false;
  };

  // `connection` takes the place of `origin.connection`.
  Session(ServerState& server, Owner& owner, MovedSession origin,
          std::unique_ptr<Connection> connection);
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

  uint64_t id() const { return state_.id; }
  // Of the time since the previous call.
  Activity TakeActivity();
  Time GetSocketTime() const { return input_times_.GetSocketTime(server_.runtime.GetTime()); }
  // False while the session has state that only this server or its client understands.
  bool CanMove();
  // Reads no further request. Once the earlier ones are answered, the session ends here and
  // continues in the member `member_index` of the ServerGroup.
  void BeginMove(size_t member_index);
  void CancelMove();

 private:
  enum class ParseEnd : uint8_t { kNeedsInput, kPipelineFull, kMoving, kOutputFull, kYield };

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
  void RecordBackPressure(bool has_back_pressure);
  void CheckForDeadlock();
  // True if every command that has arrived is complete, and has its reply.
  bool IsIdle() const;
  bool IsBetweenRequests() const { return !parser_.is_inside_command() && !state_.transaction; }
  bool IsStopping() const { return server_.is_stopping || state_.is_revoked; }
  bool ShouldFinishInput();
  void ContinueClose(bool is_output_full);
  void EndLinger();
  bool IsPausedForMove() const { return move_target_ && IsBetweenRequests() && backlog_.empty(); }
  // Returns true if the connection now belongs to another server.
  bool TryMove();
  void EndSession() { owner_.OnSessionEnded(state_.id); }

  ServerState& server_;
  Owner& owner_;
  std::unique_ptr<Connection> connection_;
  SessionState state_;
  std::shared_ptr<void> ticket_;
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
  uint64_t command_count_ = 0;  // Since TakeActivity.
  std::optional<size_t> move_target_;
  bool has_moved_ = false;
  bool is_reading_paused_ = false;
  bool has_back_pressure_ = false;  // Implies `is_reading_paused_`, as does a move.
  bool is_backlog_parsed_ = true;   // Apart from the start of a command.
  bool has_unparsed_input_ = false;
  bool was_output_full_ = false;
  bool has_input_ended_ = false;
  bool is_input_finished_ = false;  // Further input is ignored; the replies are still sent.
  bool has_output_ended_ = false;   // Implies `is_input_finished_`.
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_SESSION_H_
