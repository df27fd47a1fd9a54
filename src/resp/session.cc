#include "resp/session.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "resp/interpreter.h"

namespace pairkv::resp {
namespace {

constexpr size_t kMaxUnsentBytes = size_t{16} << 20U;
// Instead, while the buffers of all connections exceed a quarter of their limit.
constexpr size_t kMaxUnsentBytesUnderPressure = size_t{64} << 10U;
constexpr size_t kMaxBacklogBytes = size_t{64} << 20U;
// A client with a full backlog is disconnected if it reads nothing for this many reply timeouts.
constexpr int kDeadlockTimeoutFactor = 4;
// Asking the runtime whether to yield reads the clock.
constexpr size_t kCommandCountPerYieldCheck = 32;
constexpr size_t kMaxUnauthenticatedUnsentBytes = size_t{16} << 10U;
// Closing a socket with unread input resets it, and the client may then lose the error reply.
constexpr Duration kLingerTime = std::chrono::milliseconds(100);
constexpr Duration kDeadPeerTimeout = std::chrono::minutes(5);

}  // namespace

Session::Session(ServerState& server, Owner& owner, uint64_t id,
                 std::unique_ptr<Connection> connection)
    : server_(server),
      owner_(owner),
      connection_(std::move(connection)),
      state_(CreateSessionState(server, id)),
      pipeline_(server, *connection_, [this] { progress_timer_.Defer(); }),
      authentication_timer_(server.runtime, [this] {
        server_.runtime.counters().Increment("resp_authentication_timeouts");
        EndSession();
      }) {
  server_.sessions[id] = &state_;
  connection_->SetHandler(this);
  connection_->SetDeadPeerTimeout(kDeadPeerTimeout);
  ContinueWork();
}

Session::~Session() {
  server_.sessions.erase(state_.id);
  owner_.OnBufferedBytesChanged(buffered_bytes_, 0);
}

size_t Session::UpdateBufferedBytes() {
  size_t byte_count = backlog_.size() + parser_.GetBufferedBytes() + pipeline_.GetBufferedBytes() +
                      connection_->GetUnsentBytes();
  if (state_.transaction) {
    byte_count +=
        state_.transaction->byte_count + state_.transaction->operations.size() * sizeof(Operation);
  }
  if (state_.watch_list) byte_count += state_.watch_list->key_bytes;
  owner_.OnBufferedBytesChanged(std::exchange(buffered_bytes_, byte_count), byte_count);
  return byte_count;
}

bool Session::IsOutputFull() const {
  const size_t unsent_bytes = connection_->GetUnsentBytes();
  if (state_.role == Role::kNone) return unsent_bytes >= kMaxUnauthenticatedUnsentBytes;
  const bool is_under_pressure = server_.buffered_bytes > server_.options.max_buffer_bytes / 4;
  return unsent_bytes >= (is_under_pressure ? kMaxUnsentBytesUnderPressure : kMaxUnsentBytes);
}

bool Session::HasPipelineEnded(Time since,
                               const PipelineEndDetector::Thresholds& thresholds) const {
  return pipeline_.empty() && !is_reading_paused_ && !has_unparsed_input_ &&
         !parser_.is_inside_command() && end_detector_.HasPipelineEnded(since, thresholds);
}

size_t Session::OnData(std::string_view input) {
  const Duration timeout = server_.options.reply_timeout;
  if (const std::optional<Time> since = pipeline_.unknown_writes().open_pipeline_time();
      since && !state_.transaction &&
      HasPipelineEnded(*since, {.idle_time = timeout / 2, .reading_time = 2 * timeout})) {
    pipeline_.unknown_writes().EndPipeline();
  }
  end_detector_.RecordInput();
  progress_timer_.Defer();
  const size_t input_bytes = input.size();
  const ParseEnd end = backlog_.empty() ? ParseCommands(input) : ParseEnd::kOutputFull;
  if (end == ParseEnd::kOutputFull && state_.role != Role::kNone) {
    backlog_.Append(input);
    is_backlog_parsed_ = false;
    has_unparsed_input_ = true;
    return input_bytes;
  }
  if (end == ParseEnd::kYield) {
    connection_->YieldInput();
  } else if (end != ParseEnd::kNeedsInput) {
    is_reading_paused_ = true;
    connection_->SetReadingPaused(true);
  }
  return input_bytes - input.size();
}

Session::ParseEnd Session::ParseCommands(std::string_view& input) {
  has_unparsed_input_ = true;
  for (size_t count = 1; !is_input_finished_ && !input.empty(); ++count) {
    if (IsOutputFull()) return ParseEnd::kOutputFull;
    if (pipeline_.IsFull()) return ParseEnd::kPipelineFull;
    if (count % kCommandCountPerYieldCheck == 0 && server_.runtime.ShouldYield()) {
      return ParseEnd::kYield;
    }
    const CommandParser::Event event = parser_.Parse(input, state_.role != Role::kNone);
    if (event == CommandParser::Event::kIncomplete) break;
    pipeline_.AddTask(event == CommandParser::Event::kCommand
                          ? InterpretCommand(server_, state_, parser_.arguments())
                          : RejectCommand(server_, state_, parser_.error()));
    has_protocol_error_ = event == CommandParser::Event::kMalformed;
    if (has_protocol_error_) server_.runtime.counters().Increment("resp_protocol_errors");
    is_input_finished_ = has_protocol_error_ || state_.is_quitting;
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

void Session::OnClosed(const absl::Status& reason) {
  has_input_ended_ = true;
  if (!absl::IsOutOfRange(reason)) return EndSession();
  progress_timer_.Defer();
}

void Session::ContinueWork() {
  pipeline_.FlushReplies();
  if (!is_backlog_parsed_) ParseBacklog();
  const bool is_output_full = IsOutputFull();
  if (!is_output_full) {
    if (was_output_full_) pipeline_.RestartDeadlines();
    pipeline_.StartTasks();
  }
  was_output_full_ = is_output_full;
  UpdateReading(is_output_full);
  if (state_.role == Role::kNone) {
    authentication_timer_.Start(server_.options.authentication_timeout);
  } else {
    authentication_timer_.Stop();
  }
  UpdateBufferedBytes();
  if (server_.is_stopping || pipeline_.unknown_writes().blocks_other_keys()) {
    ContinueShutdown();
  } else {
    last_call_end_time_.reset();
  }

  const size_t unsent_bytes = connection_->GetUnsentBytes();
  const bool is_done =
      (is_input_finished_ || (has_input_ended_ && is_backlog_parsed_)) && pipeline_.empty();
  if (is_done && unsent_bytes == 0) {
    linger_timer_.Start(has_protocol_error_ ? kLingerTime : Duration());
  } else if (is_done || is_output_full || unsent_bytes >= kMaxUnsentBytesUnderPressure) {
    connection_->NotifyWhenDrained();
  }
}

void Session::UpdateReading(bool is_output_full) {
  const bool is_backlog_full = backlog_.size() >= kMaxBacklogBytes;
  const bool should_pause = is_output_full ? is_backlog_full || state_.role == Role::kNone
                                           : pipeline_.IsFull() || !is_backlog_parsed_;
  if (std::exchange(is_reading_paused_, should_pause) != should_pause) {
    connection_->SetReadingPaused(should_pause);
    end_detector_.RecordInput();
  }
  if (!is_output_full || !is_backlog_full) return deadlock_timer_.Stop();
  if (!deadlock_timer_.is_running()) deadlock_unsent_bytes_ = connection_->GetUnsentBytes();
  deadlock_timer_.Start(kDeadlockTimeoutFactor * server_.options.reply_timeout);
}

void Session::CheckForDeadlock() {
  if (connection_->GetUnsentBytes() != deadlock_unsent_bytes_) return ContinueWork();
  spdlog::warn("closing RESP connection {}: it has sent {} bytes of commands, and reads no reply",
               state_.id, backlog_.size());
  server_.runtime.counters().Increment("resp_backlog_limit_closes");
  EndSession();
}

// A client resends its whole pipeline if the connection closes before the last reply.
void Session::ContinueShutdown() {
  const Duration delay = server_.options.reply_timeout / 4;
  shutdown_timer_.Start(delay / 16);
  if (!last_call_end_time_) {
    // The client needs time to read the last reply before a write of its own can fail.
    if (!pipeline_.empty()) return end_detector_.RecordInput();
    last_call_end_time_ = server_.runtime.GetTime();
  }
  is_input_finished_ |=
      HasPipelineEnded(*last_call_end_time_, {.idle_time = delay, .reading_time = delay});
}

}  // namespace pairkv::resp
