#include "resp/session.h"

#include <utility>

#include "resp/interpreter.h"

namespace pairkv::resp {
namespace {

// Large, because some clients send a whole pipeline before they read any reply.
constexpr size_t kMaxUnsentBytes = size_t{128} << 20U;
constexpr size_t kMaxUnauthenticatedUnsentBytes = size_t{16} << 10U;
// Closing a socket with unread input resets it, and the client may then lose the error reply.
constexpr Duration kLingerTime = std::chrono::milliseconds(100);
constexpr Duration kDeadPeerTimeout = std::chrono::minutes(5);
constexpr Duration kShutdownPollInterval = std::chrono::milliseconds(20);

}  // namespace

Session::Session(ServerState& server, Owner& owner, uint64_t id,
                 std::unique_ptr<Connection> connection)
    : server_(server),
      owner_(owner),
      connection_(std::move(connection)),
      state_(CreateSessionState(server, id)),
      pipeline_(server, *connection_, [this] { progress_timer_.Defer(); }),
      progress_timer_(server.runtime, [this] { Advance(); }),
      authentication_timer_(server.runtime,
                            [this] {
                              server_.runtime.counters().Increment("resp_authentication_timeouts");
                              owner_.OnSessionEnded(state_.id);
                            }),
      linger_timer_(server.runtime, [this] { owner_.OnSessionEnded(state_.id); }) {
  server_.sessions[id] = &state_;
  connection_->SetHandler(this);
  connection_->SetDeadPeerTimeout(kDeadPeerTimeout);
  Advance();
}

Session::~Session() {
  server_.sessions.erase(state_.id);
  owner_.OnBufferedBytesChanged(buffered_bytes_, 0);
}

size_t Session::UpdateBufferedBytes() {
  size_t byte_count =
      parser_.GetBufferedBytes() + pipeline_.buffered_bytes() + connection_->GetUnsentBytes();
  if (state_.transaction) {
    byte_count +=
        state_.transaction->byte_count + state_.transaction->operations.size() * sizeof(Operation);
  }
  if (state_.watch_list) byte_count += state_.watch_list->key_bytes;
  owner_.OnBufferedBytesChanged(std::exchange(buffered_bytes_, byte_count), byte_count);
  return byte_count;
}

bool Session::IsOutputFull() const {
  return connection_->GetUnsentBytes() >=
         (state_.role == Role::kNone ? kMaxUnauthenticatedUnsentBytes : kMaxUnsentBytes);
}

bool Session::HasPipelineEnded(Time since,
                               const PipelineEndDetector::Thresholds& thresholds) const {
  return pipeline_.empty() && !is_reading_paused_ && !parser_.is_inside_command() &&
         end_detector_.HasPipelineEnded(since, thresholds);
}

size_t Session::OnData(std::string_view input) {
  const Duration timeout = server_.options.reply_timeout;
  if (const std::optional<Time> since = pipeline_.unknown_write_time();
      since && HasPipelineEnded(*since, {.idle_time = timeout / 2, .reading_time = 2 * timeout})) {
    pipeline_.ForgetUnknownWrites();
  }
  end_detector_.RecordInput();
  const size_t input_bytes = input.size();
  while (!is_input_finished_) {
    if (pipeline_.IsFull() || IsOutputFull()) {
      is_reading_paused_ = true;
      connection_->SetReadingPaused(true);
      break;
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
  progress_timer_.Defer();
  return is_input_finished_ ? input_bytes : input_bytes - input.size();
}

void Session::OnClosed(const absl::Status& reason) {
  is_input_finished_ = true;
  if (!absl::IsOutOfRange(reason)) return owner_.OnSessionEnded(state_.id);
  progress_timer_.Defer();
}

void Session::Advance() {
  pipeline_.FlushReplies();
  if (IsOutputFull()) {
    connection_->NotifyWhenDrained();
  } else {
    pipeline_.Dispatch();
    if (is_reading_paused_ && !pipeline_.IsFull()) {
      is_reading_paused_ = false;
      connection_->SetReadingPaused(false);
      end_detector_.RecordInput();
    }
  }
  if (state_.role == Role::kNone) {
    authentication_timer_.Start(server_.options.authentication_timeout);
  } else {
    authentication_timer_.Stop();
  }
  UpdateBufferedBytes();
  if (server_.is_stopping) ContinueShutdown();

  if (!is_input_finished_ || !pipeline_.empty()) return;
  if (connection_->GetUnsentBytes() > 0) return connection_->NotifyWhenDrained();
  linger_timer_.Start(has_protocol_error_ ? kLingerTime : Duration());
}

// A client resends its whole pipeline if the connection closes before the last reply.
void Session::ContinueShutdown() {
  shutdown_timer_.Start(kShutdownPollInterval);
  if (!last_call_end_time_) {
    // The client needs time to read the last reply before a write of its own can fail.
    if (!pipeline_.empty()) return end_detector_.RecordInput();
    last_call_end_time_ = server_.runtime.GetTime();
  }
  const Duration delay = server_.options.reply_timeout / 4;
  is_input_finished_ |=
      HasPipelineEnded(*last_call_end_time_, {.idle_time = delay, .reading_time = delay});
}

}  // namespace pairkv::resp
