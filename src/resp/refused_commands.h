// The commands that a connection has dropped for lack of buffer space, and not yet answered.
#ifndef PAIRKV_RESP_REFUSED_COMMANDS_H_
#define PAIRKV_RESP_REFUSED_COMMANDS_H_

#include "resp/errors.h"
#include "resp/reply_writer.h"

namespace pairkv::resp {

// Only counts them, so that a client can finish a pipeline of any length before it reads.
class RefusedCommands {
 public:
  bool empty() const { return try_again_count_ == 0 && unknown_count_ == 0; }

  void AddCommand() { ++(has_token_ ? unknown_count_ : try_again_count_); }
  // An earlier send of the token may have applied, so the later commands get -UNKNOWN.
  void RecordToken() { has_token_ = true; }

  // Answers a bounded number of the oldest commands.
  void WriteNextReplies(ByteBuffer& output) {
    constexpr size_t kMaxReplyCount = 4096;
    ReplyWriter writer(output, Protocol::kResp2);  // An error is the same in RESP3.
    for (size_t count = 0; count < kMaxReplyCount && !empty(); ++count) {
      writer.WriteError(try_again_count_ > 0 ? kTryAgainError : kUnknownError);
      --(try_again_count_ > 0 ? try_again_count_ : unknown_count_);
    }
  }

 private:
  size_t try_again_count_ = 0;
  size_t unknown_count_ = 0;
  bool has_token_ = false;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_REFUSED_COMMANDS_H_
