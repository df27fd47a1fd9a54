// The commands that a connection has dropped for lack of buffer space, and not yet answered.
#ifndef PAIRKV_RESP_REFUSED_COMMANDS_H_
#define PAIRKV_RESP_REFUSED_COMMANDS_H_

#include <cstdint>
#include <deque>
#include <string_view>

#include "common/byte_buffer.h"

namespace pairkv::resp {

// Only counts them, so that a client can finish a pipeline of any length before it reads. A block
// gets its error from EXEC alone: libraries report a block's first error, and only the end of the
// block shows whether it has a token, whose earlier send may have applied.
class RefusedCommands {
 public:
  bool empty() const { return runs_.empty(); }
  size_t GetBufferedBytes() const { return runs_.size() * sizeof(Run); }

  // RecordName has preceded it if `has_name`, and otherwise follows.
  void AddCommand(bool has_name);
  void RecordName(std::string_view command_name, bool is_inside_block);
  void AddMalformedInput();
  // For a block that was open before the first refusal.
  void RecordToken() { has_token_ = true; }

  // Answers a bounded number of the oldest commands.
  void WriteNextReplies(ByteBuffer& output);

 private:
  enum class Reply : uint8_t { kOk, kQueued, kTryAgain, kUnknown };
  struct Run {
    Reply reply{};
    size_t count = 0;
  };

  void AddReply(Reply reply);

  std::deque<Run> runs_;
  Reply named_reply_ = Reply::kTryAgain;  // From the latest RecordName.
  bool awaits_name_ = false;
  bool has_token_ = false;  // The open block has one.
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_REFUSED_COMMANDS_H_
