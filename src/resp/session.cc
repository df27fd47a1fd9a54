#include "resp/session.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "resp/interpreter.h"

namespace pairkv::resp {
namespace {

constexpr size_t kMaxBacklogBytes = size_t{64} << 20U;
// A full backlog is dropped if its client reads nothing for this many reply timeouts.
constexpr int kDeadlockTimeoutFactor = 4;
// Asking the runtime whether to yield reads the clock.
constexpr size_t kCommandCountPerYieldCheck = 32;
constexpr size_t kMaxUnauthenticatedUnsentBytes = size_t{16} << 10U;
// Closing a socket with unread input resets it, and the client may then lose its last replies.
constexpr Duration kLingerTime = std::chrono::milliseconds(100);
constexpr Duration kDeadPeerTimeout = std::chrono::minutes(5);

}  // namespace

Session::Session(ServerState& server, Owner& owner, MovedSession origin,
                 std::unique_ptr<Connection> connection)
    : server_(server),
      owner_(owner),
      connection_(std::move(connection)),
      state_(std::move(origin.state)),
      ticket_(std::move(origin.ticket)),
      pipeline_(
          server, state_, *connection_, [this] { progress_timer_.Defer(); },
          [this] { UpdateBufferedBytes(); }),
      input_times_(std::move(origin.input_times)),
      authentication_timer_(server.runtime, [this] {
        server_.runtime.counters().Increment("resp_authentication_timeouts");
        EndSession();
      }) {
  server_.sessions[state_.id] = &state_;
  pipeline_.set_repeatable(origin.is_repeatable);
  pipeline_.shedder().set_unprompted_count(origin.unprompted_count);
  connection_->SetHandler(this);
  connection_->SetAwaitingAuthentication(true);
  connection_->SetDeadPeerTimeout(kDeadPeerTimeout);
  RecheckPassword();
  ContinueWork();
}

Session::~Session() {
  server_.sessions.erase(state_.id);
  owner_.OnBufferedBytesChanged(buffered_bytes_, 0);
}

size_t Session::UpdateBufferedBytes() {
  size_t byte_count = backlog_.size() + parser_.GetBufferedBytes() + pipeline_.GetBufferedBytes() +
                      output_monitor_.UpdateHeldBytes();
  if (state_.transaction) {
    byte_count +=
        state_.transaction->byte_count + state_.transaction->operations.size() * sizeof(Operation);
  }
  if (refused_commands_) byte_count += refused_commands_->GetBufferedBytes();
  if (state_.watch_list) byte_count += state_.watch_list->key_bytes;
  owner_.OnBufferedBytesChanged(std::exchange(buffered_bytes_, byte_count), byte_count);
  return byte_count;
}

bool Session::IsOutputFull() const {
  if (state_.role != Role::kNone) return output_monitor_.IsFull();
  return connection_->GetUnsentBytes() >= kMaxUnauthenticatedUnsentBytes;
}

bool Session::IsIdle() const {
  return pipeline_.empty() && !is_reading_paused_ && !has_unparsed_input_ &&
         !parser_.is_inside_command();
}

size_t Session::OnData(std::string_view input) {
  if (const std::optional<Time> since = pipeline_.unknown_writes().open_pipeline_time();
      since && !state_.transaction && IsIdle() && end_detector_.HasPipelineEnded(*since)) {
    pipeline_.unknown_writes().EndPipeline();
  }
  end_detector_.RecordInput();
  progress_timer_.Defer();
  const size_t input_bytes = input.size();
  if (is_input_finished_) return input_bytes;
  // A client that has read the last refusal may send again before `progress_timer_` ends the
  // refusal.
  if (refused_commands_ && refused_commands_->empty()) AnswerRefusedCommands();
  ConnectionShedder& shedder = pipeline_.shedder();
  const bool is_unprompted = !pipeline_.empty() && IsBetweenRequests();
  shedder.BeginInput(state_);
  const ParseEnd end = backlog_.empty() ? ParseCommands(input) : ParseEnd::kOutputFull;
  shedder.EndInput(is_unprompted && IsBetweenRequests(), input_bytes);
  if (end == ParseEnd::kOutputFull && state_.role != Role::kNone) {
    backlog_.Append(input);
    input_times_.RecordBacklog(input.size(), server_.runtime.GetTime());
    is_backlog_parsed_ = false;
    has_unparsed_input_ = true;
    return input_bytes;
  }
  if (end == ParseEnd::kYield) {
    connection_->YieldInput();
  } else if (end != ParseEnd::kNeedsInput) {
    is_reading_paused_ = true;
    connection_->SetReadingPaused(true);
    if (end == ParseEnd::kPipelineFull || end == ParseEnd::kOutputFull) RecordBackPressure(true);
  }
  return input_bytes - input.size();
}

Session::ParseEnd Session::ParseCommands(std::string_view& input) {
  const Time arrival_time = server_.runtime.GetTime();
  has_unparsed_input_ = true;
  for (size_t count = 1; !is_input_finished_ && !input.empty(); ++count) {
    if (!refused_commands_ && IsOutputFull()) return ParseEnd::kOutputFull;
    if (!refused_commands_ && pipeline_.IsFull()) return ParseEnd::kPipelineFull;
    if (IsPausedForMove()) return ParseEnd::kMoving;
    const bool follows_long_command =
        count > 1 && parser_.arguments().size() > kCommandCountPerYieldCheck;
    if ((count % kCommandCountPerYieldCheck == 0 || follows_long_command) &&
        server_.runtime.ShouldYield()) {
      return ParseEnd::kYield;
    }
    const CommandParser::Event event = parser_.Parse(input, state_.role != Role::kNone);
    if (event == CommandParser::Event::kIncomplete) break;
    if (refused_commands_) {
      event == CommandParser::Event::kMalformed ? refused_commands_->AddMalformedInput()
                                                : refused_commands_->AddCommand(parser_.has_name());
    } else if (event == CommandParser::Event::kCommand) {
      ++command_count_;
      Task task = InterpretCommand(server_, state_, parser_.arguments());
      task.receive_time =
          backlog_.empty() ? server_.runtime.GetTime() : input_times_.TakeReceiveTime(input.size());
      task.socket_time = input_times_.GetSocketTime(server_.runtime.GetTime());
      pipeline_.AddTask(std::move(task), arrival_time);
    } else {
      pipeline_.AddTask(RejectCommand(server_, state_, parser_.error()), arrival_time);
    }
    const bool is_malformed = event == CommandParser::Event::kMalformed;
    if (is_malformed) server_.runtime.counters().Increment("resp_protocol_errors");
    is_input_finished_ = is_malformed || state_.is_quitting;
  }
  if (is_input_finished_) input = {};
  has_unparsed_input_ = !input.empty();
  return ParseEnd::kNeedsInput;
}

void Session::ParseBacklog() {
  std::string_view input = backlog_.view();
  const ParseEnd end = ParseCommands(input);
  backlog_.Consume(backlog_.size() - input.size());
  if (backlog_.empty()) backlog_.Reset(0);
  is_backlog_parsed_ = end == ParseEnd::kNeedsInput;
  if (end == ParseEnd::kYield) progress_timer_.Start(Duration::zero());
}

void Session::RefuseInput() {
  if (refused_commands_ || is_input_finished_) return pipeline_.RefuseTasks();
  spdlog::warn("refusing the commands of RESP connection {}, which has {} buffered bytes",
               state_.id, buffered_bytes_);
  server_.runtime.counters().Increment("resp_buffer_limit_refusals");
  if (is_repeatable()) {
    is_input_finished_ = true;
    state_.EndTransaction();
    parser_.DiscardIncompleteCommand();
    backlog_.Reset(0);
  } else {
    refused_commands_.emplace();
    if (state_.transaction) {
      if (!state_.transaction->token.empty()) refused_commands_->RecordToken();
      SkipCommand(state_, "");
    }
    parser_.set_discards_all(true);
    if (parser_.DiscardIncompleteCommand()) refused_commands_->AddCommand(parser_.has_name());
  }
  pipeline_.RefuseTasks();
  UpdateBufferedBytes();
  progress_timer_.Defer();
}

// -NOAUTH or an abrupt close would make redis-py resend the applied part of a pipeline.
void Session::RecheckPassword() {
  if (state_.role == Role::kNone) return;
  const Role role = server_.options.credentials.Authenticate(state_.password);
  state_.is_revoked = role == Role::kNone;
  state_.role = std::max(role, Role::kApplication);
  if (state_.is_revoked) progress_timer_.Defer();
}

void Session::HandleDiscardedCommand(std::string_view command_name) {
  if (refused_commands_)
    refused_commands_->RecordName(command_name, state_.transaction.has_value());
  SkipCommand(state_, command_name);
}

void Session::AnswerRefusedCommands() {
  if (!refused_commands_ || !pipeline_.empty() || IsOutputFull()) return;
  if (!refused_commands_->empty()) {
    refused_commands_->WriteNextReplies(connection_->GetOutput());
    progress_timer_.Start(Duration::zero());
  } else if (is_backlog_parsed_ && !parser_.is_inside_command() && !state_.transaction) {
    refused_commands_.reset();
    parser_.set_discards_all(false);
  }
}

void Session::OnClosed(const absl::Status& reason) {
  has_input_ended_ = true;
  if (!absl::IsOutOfRange(reason)) return EndSession();
  progress_timer_.Defer();
}

void Session::ContinueWork() {
  if (has_moved_) return;
  pipeline_.FlushReplies();
  output_monitor_.UpdateState();
  if (!is_backlog_parsed_) ParseBacklog();
  AnswerRefusedCommands();
  const bool is_output_full = IsOutputFull();
  if (!is_output_full || refused_commands_) {
    if (was_output_full_) pipeline_.RestartDeadlines();
    if (state_.is_revoked) pipeline_.RefuseTasks();
    // The client may have given up on them, and sent them again or later ones on a new connection.
    if (has_input_ended_ || connection_->HasPeerClosed()) pipeline_.RefuseWrites();
    pipeline_.StartTasks(IsStopping());
  }
  was_output_full_ = is_output_full;
  UpdateReading(is_output_full);
  if (state_.role == Role::kNone) {
    authentication_timer_.Start(server_.options.authentication_timeout);
  } else {
    authentication_timer_.Stop();
    connection_->SetAwaitingAuthentication(false);
  }
  UpdateBufferedBytes();
  if (!TryMove()) ContinueClose(is_output_full);
}

Session::Activity Session::TakeActivity() {
  return {std::exchange(command_count_, 0), pipeline_.planner().TakeHasWaited()};
}

bool Session::CanMove() {
  return state_.role != Role::kNone && !IsStopping() && !state_.watch_list && !refused_commands_ &&
         backlog_.empty() && !is_input_finished_ && !has_input_ended_ && !has_moved_ &&
         pipeline_.unknown_writes().IsClear();
}

void Session::BeginMove(size_t member_index) {
  move_target_ = member_index;
  progress_timer_.Defer();
}

void Session::CancelMove() {
  move_target_.reset();
  progress_timer_.Defer();
}

bool Session::TryMove() {
  if (!IsPausedForMove()) return false;
  if (!CanMove()) CancelMove();
  if (!move_target_ || !pipeline_.empty()) return false;
  std::shared_ptr<DetachedConnection> connection = connection_->Detach();
  if (connection == nullptr) {
    if (connection_->GetUnsentBytes() > 0) connection_->NotifyWhenDrained();
    return false;
  }
  has_moved_ = true;
  server_.runtime.counters().Increment("resp_moved_connections");
  MovedSession moved{state_,       std::move(ticket_), std::move(connection),
                     input_times_, is_repeatable(),    pipeline_.shedder().unprompted_count()};
  server_.group.PostJob(*move_target_,
                        [moved = std::move(moved)](ServerGroup::Member& member) mutable {
                          member.AdoptSession(moved);
                        });
  EndSession();
  return true;
}

void Session::RecordBackPressure(bool has_back_pressure) {
  if (std::exchange(has_back_pressure_, has_back_pressure) == has_back_pressure) return;
  input_times_.RecordReadingPaused(has_back_pressure, server_.runtime.GetTime());
}

void Session::UpdateReading(bool is_output_full) {
  const bool is_backlog_full = backlog_.size() >= kMaxBacklogBytes;
  const bool fills_backlog = is_output_full && !refused_commands_;
  RecordBackPressure(fills_backlog ? is_backlog_full || state_.role == Role::kNone
                                   : pipeline_.IsFull() || !is_backlog_parsed_);
  const bool should_pause = has_back_pressure_ || IsPausedForMove();
  if (std::exchange(is_reading_paused_, should_pause) != should_pause) {
    connection_->SetReadingPaused(should_pause);
    end_detector_.RecordInput();
  }
  if (!is_output_full || !is_backlog_full) return deadlock_timer_.Stop();
  if (!deadlock_timer_.is_running()) deadlock_unsent_bytes_ = connection_->GetUnacknowledgedBytes();
  deadlock_timer_.Start(kDeadlockTimeoutFactor * server_.options.reply_timeout);
}

void Session::CheckForDeadlock() {
  if (connection_->GetUnacknowledgedBytes() != deadlock_unsent_bytes_) return ContinueWork();
  if (!is_repeatable()) return RefuseInput();
  spdlog::warn("closing RESP connection {}: it has sent {} bytes of commands, and reads no reply",
               state_.id, backlog_.size());
  server_.runtime.counters().Increment("resp_backlog_limit_closes");
  EndSession();
}

bool Session::ShouldFinishInput() {
  if (!IsStopping() && !pipeline_.unknown_writes().IsConnectionBlocked()) {
    close_time_.reset();
    return false;
  }
  const Time now = server_.runtime.GetTime();
  if (!close_time_) close_time_ = now;
  close_timer_.Start(server_.options.reply_timeout / 16);
  if (server_.is_stopping && now - *close_time_ >= server_.options.reply_timeout) return true;
  // A new connection would have neither the start of the block nor the WATCH.
  if (state_.transaction || (state_.watch_list && state_.watch_list->is_acknowledged)) return false;
  if (!IsIdle()) return false;
  if (!IsStopping()) return end_detector_.HasPipelineEnded(*close_time_);
  // Input that is still arriving gets its refusals, unless sending all of it again is harmless.
  return is_repeatable() || end_detector_.GetIdleTime() >= kLingerTime ||
         now - *close_time_ >= server_.options.reply_timeout;
}

void Session::ContinueClose(bool is_output_full) {
  is_input_finished_ = is_input_finished_ || ShouldFinishInput();
  const size_t unsent_bytes = connection_->GetUnsentBytes();
  const bool is_done = (is_input_finished_ || (has_input_ended_ && is_backlog_parsed_)) &&
                       pipeline_.empty() && (!refused_commands_ || refused_commands_->empty());
  if (is_done && unsent_bytes == 0) {
    if (has_input_ended_ || state_.is_quitting) return EndSession();
    if (!std::exchange(has_output_ended_, true)) connection_->ShutDownOutput();
    linger_timer_.Start(kLingerTime);
  } else if (is_done || (is_output_full && unsent_bytes > 0) ||
             unsent_bytes >= kMaxSmallReplyBytes) {
    connection_->NotifyWhenDrained();
  }
}

void Session::EndLinger() {
  connection_->GetUnacknowledgedBytes() == 0 ? EndSession() : linger_timer_.Start(kLingerTime);
}

}  // namespace pairkv::resp
