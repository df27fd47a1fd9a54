#include "backup/redis_connection.h"

#include <fmt/core.h>

#include <utility>

#include "cluster/status_macros.h"

namespace pairkv {
namespace {
constexpr Duration kReplyTimeout = std::chrono::seconds(30);
}  // namespace

RedisConnection::RedisConnection(EventLoop& loop, std::string address)
    : loop_(loop), address_(std::move(address)), timeout_timer_(loop, [this] {
        OnClosed(absl::DeadlineExceededError("no reply within 30 s"));
      }) {}

void RedisConnection::AddCommand(absl::Span<const std::string_view> arguments) {
  resp::EncodeCommand(arguments, unsent_commands_);
}

absl::StatusOr<resp::Value> RedisConnection::ReadReply() {
  if (replies_.empty() && status_.ok()) {
    loop_.Post([this] {
      if (connection_ == nullptr) {
        connection_ = loop_.Connect(address_);
        connection_->SetHandler(this);
      }
      connection_->GetOutput().Append(unsent_commands_.view());
      unsent_commands_.Clear();
      timeout_timer_.Start(kReplyTimeout);
    });
    while (replies_.empty() && status_.ok()) loop_.Run();
    timeout_timer_.Stop();
  }
  if (replies_.empty()) return status_;
  resp::Value reply = std::move(replies_.front());
  replies_.pop_front();
  return reply;
}

absl::StatusOr<resp::Value> RedisConnection::ReadReply(resp::Value::Type type,
                                                       std::string_view command) {
  PAIRKV_TRY_VALUE(reply, ReadReply());
  if (reply.type == type) return std::move(reply);
  return absl::FailedPreconditionError(fmt::format(
      "{} answered {} with {}", address_, command,
      reply.type == resp::Value::Type::kError ? reply.text : "a reply of an unexpected type"));
}

size_t RedisConnection::OnData(std::string_view input) {
  if (timeout_timer_.is_running()) {
    timeout_timer_.Stop();
    timeout_timer_.Start(kReplyTimeout);
  }
  size_t offset = 0;
  while (true) {
    resp::Value reply;
    const absl::StatusOr<size_t> reply_bytes = resp::ParseReply(input.substr(offset), reply);
    if (!reply_bytes.ok()) OnClosed(reply_bytes.status());
    if (reply_bytes.value_or(0) == 0) return offset;
    offset += *reply_bytes;
    replies_.push_back(std::move(reply));
    loop_.Stop();
  }
}

void RedisConnection::OnClosed(const absl::Status& reason) {
  status_.Update(absl::UnavailableError(
      fmt::format("the source {}: {}", address_, std::string(reason.message()))));
  loop_.Stop();
}

}  // namespace pairkv
