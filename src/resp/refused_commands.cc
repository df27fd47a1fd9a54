#include "resp/refused_commands.h"

#include "resp/command.h"
#include "resp/errors.h"

namespace pairkv::resp {

void RefusedCommands::AddCommand(bool has_name) {
  awaits_name_ = !has_name;
  if (has_name) AddReply(named_reply_);
}

void RefusedCommands::RecordName(std::string_view command_name, bool is_inside_block) {
  const auto is_command = [&](std::string_view name) {
    return EqualsIgnoreCase(command_name, name);
  };
  if (!is_inside_block) {
    has_token_ = false;
    named_reply_ = is_command("multi") ? Reply::kOk : Reply::kTryAgain;
    if (is_command("txn.run") || is_command("exec")) named_reply_ = Reply::kUnknown;
  } else if (is_command("exec")) {
    named_reply_ = has_token_ ? Reply::kUnknown : Reply::kTryAgain;
  } else {
    has_token_ |= is_command("txn.id");
    named_reply_ = is_command("discard") ? Reply::kOk : Reply::kQueued;
  }
  if (std::exchange(awaits_name_, false)) AddReply(named_reply_);
}

void RefusedCommands::AddMalformedInput() {
  awaits_name_ = false;
  AddReply(Reply::kTryAgain);
}

void RefusedCommands::AddReply(Reply reply) {
  // Beyond it, every command gets the error that is true of any.
  constexpr size_t kMaxRunCount = 16'384;
  if (runs_.size() >= kMaxRunCount) reply = Reply::kUnknown;
  if (runs_.empty() || runs_.back().reply != reply) runs_.push_back({reply});
  ++runs_.back().count;
}

void RefusedCommands::WriteNextReplies(ByteBuffer& output) {
  constexpr size_t kMaxReplyCount = 4096;
  ReplyWriter writer(output, Protocol::kResp2);  // These replies are the same in RESP3.
  for (size_t count = 0; count < kMaxReplyCount && !empty(); ++count) {
    const Reply reply = runs_.front().reply;
    if (reply == Reply::kOk || reply == Reply::kQueued) {
      writer.WriteStatus(reply == Reply::kOk ? "OK" : "QUEUED");
    } else {
      writer.WriteError(reply == Reply::kTryAgain ? kTryAgainError : kUnknownError);
    }
    if (--runs_.front().count == 0) runs_.pop_front();
  }
}

}  // namespace pairkv::resp
