#include "bench/resp_pipeline.h"

#include <fmt/core.h>

namespace pairkv::bench {
namespace {

constexpr Duration kStallTimeout = std::chrono::seconds(10);

}  // namespace

RespPipeline::RespPipeline(Runtime& runtime, std::string_view server_name,
                           const std::string& address, bool is_synced)
    : runtime_(runtime),
      address_(address),
      description_(fmt::format("{} at {}", server_name, address)),
      is_synced_(is_synced),
      batch_timer_(runtime, [this] { connection_ ? SendBatch() : FailCommands(); }),
      progress_timer_(runtime, [this] { CheckProgress(); }) {
  Reconnect();
}

bool RespPipeline::Reconnect() {
  if (connection_ != nullptr || !IsIdle()) return false;
  connection_ = runtime_.Connect(address_);
  connection_->SetHandler(this);
  batch_.Clear();
  sent_count_ = 0;
  has_progressed_ = true;
  progress_timer_.Start(kStallTimeout);
  return true;
}

void RespPipeline::Send(absl::Span<const std::string_view> command, bool is_write,
                        ReplyCallback done) {
  commands_.push_back({std::move(done), is_write});
  if (!connection_) {
    batch_timer_.Start(Duration(0));
  } else if (is_synced_) {
    resp::EncodeCommand(command, batch_);
    has_batch_write_ = has_batch_write_ || is_write;
    batch_timer_.Defer();
  } else {
    resp::EncodeCommand(command, connection_->GetOutput());
    ++sent_count_;
  }
}

void RespPipeline::SendBatch() {
  if (sent_count_ > 0 || is_waiting_for_sync_ || batch_.empty()) return;
  is_waiting_for_sync_ = std::exchange(has_batch_write_, false);
  connection_->GetOutput().Append(batch_.view());
  batch_.Clear();
  sent_count_ = commands_.size();
  if (is_waiting_for_sync_) SendWait();
}

// Redis before 7.2 lacks WAITAOF. With `appendfsync always`, a server syncs before it sends any
// output, a replica's acknowledgement included, so WAIT is the closest equivalent.
void RespPipeline::SendWait() {
  if (has_waitaof_) {
    resp::EncodeCommand({"WAITAOF", "1", "1", "0"}, connection_->GetOutput());
  } else {
    resp::EncodeCommand({"WAIT", "1", "0"}, connection_->GetOutput());
  }
}

size_t RespPipeline::OnData(std::string_view input) {
  has_progressed_ = true;
  size_t offset = 0;
  while (offset < input.size()) {
    resp::Value reply;
    const absl::StatusOr<size_t> byte_count = resp::ParseReply(input.substr(offset), reply);
    if (!byte_count.ok() || (sent_count_ == 0 && !is_waiting_for_sync_)) {
      OnClosed(absl::DataLossError("malformed or unexpected reply"));
      return input.size();
    }
    if (*byte_count == 0) break;
    offset += *byte_count;
    HandleReply(reply);
  }
  if (!batch_.empty()) batch_timer_.Defer();
  return offset;
}

void RespPipeline::HandleReply(resp::Value& reply) {
  if (sent_count_ == 0) {
    if (has_waitaof_ && reply.text.starts_with("ERR unknown command")) {
      has_waitaof_ = false;
      SendWait();
    } else {
      ConfirmWrites(reply);
    }
    return;
  }
  --sent_count_;
  Command command = std::move(commands_.front());
  commands_.pop_front();
  if (is_synced_ && command.is_write) {
    command.reply = std::move(reply);
    unconfirmed_writes_.push_back(std::move(command));
  } else {
    command.done(reply);
  }
}

void RespPipeline::ConfirmWrites(const resp::Value& reply) {
  is_waiting_for_sync_ = false;
  const bool is_confirmed = !has_waitaof_
                                ? reply.integer > 0
                                : reply.elements.size() == 2 && reply.elements[0].integer > 0 &&
                                      reply.elements[1].integer > 0;
  for (Command& command : unconfirmed_writes_) {
    if (!is_confirmed) {
      command.reply = {.type = resp::Value::Type::kError,
                       .text = "the write is not confirmed: " + reply.text};
    }
    command.done(command.reply);
  }
  unconfirmed_writes_.clear();
}

void RespPipeline::CheckProgress() {
  const bool is_idle = sent_count_ == 0 && !is_waiting_for_sync_;
  if (!std::exchange(has_progressed_, is_idle) && !is_idle) {
    OnClosed(absl::DeadlineExceededError("no reply for 10 s"));
  } else {
    progress_timer_.Start(kStallTimeout);
  }
}

void RespPipeline::OnClosed(const absl::Status& reason) {
  error_ =
      fmt::format("{} from {}: {}", kConnectionError, description_, std::string(reason.message()));
  connection_.reset();
  progress_timer_.Stop();
  FailCommands();
}

void RespPipeline::FailCommands() {
  resp::Value reply{.type = resp::Value::Type::kError, .text = error_};
  ConfirmWrites(reply);
  for (Command& command : std::exchange(commands_, {})) command.done(reply);
}

}  // namespace pairkv::bench
