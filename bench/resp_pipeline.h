// One pipelined connection to a Valkey server or a gateway.
#ifndef PAIRKV_BENCH_RESP_PIPELINE_H_
#define PAIRKV_BENCH_RESP_PIPELINE_H_

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "resp/reply_parser.h"
#include "runtime/runtime.h"

namespace pairkv::bench {

class RespPipeline final : private Connection::Handler {
 public:
  // Receives an error reply if the connection fails, or if WAITAOF does not confirm both copies.
  using ReplyCallback = absl::AnyInvocable<void(resp::Value&)>;

  // The first word of the error reply after a failure of the connection.
  static constexpr std::string_view kConnectionError = "DISCONNECTED";

  // `server_name` is for error messages.
  // With `is_synced`, commands accumulate while a batch is in flight. WAITAOF blocks a connection,
  // so sending them earlier would only split them into more batches, each with its own sync.
  RespPipeline(Runtime& runtime, std::string_view server_name, const std::string& address,
               bool is_synced);

  void Send(absl::Span<const std::string_view> command, bool is_write, ReplyCallback done);
  bool IsIdle() const { return commands_.empty(); }
  // Returns false, and does nothing, unless the connection has failed and all commands have ended.
  bool Reconnect();

 private:
  struct Command {
    ReplyCallback done;
    bool is_write = false;
    resp::Value reply;  // Of a write that waits for WAITAOF.
  };

  size_t OnData(std::string_view input) override;
  void OnClosed(const absl::Status& reason) override;

  void SendBatch();
  void SendWait();
  void HandleReply(resp::Value& reply);
  void ConfirmWrites(const resp::Value& reply);
  void CheckProgress();
  void FailCommands();

  Runtime& runtime_;
  const std::string address_;
  std::string description_;
  bool is_synced_;
  std::unique_ptr<Connection> connection_;  // Null after a failure.
  std::string error_;
  std::deque<Command> commands_;  // Those sent, then those in `batch_`.
  std::vector<Command> unconfirmed_writes_;
  ByteBuffer batch_;
  bool has_batch_write_ = false;
  size_t sent_count_ = 0;  // Commands that await a reply, without WAITAOF.
  bool is_waiting_for_sync_ = false;
  bool has_waitaof_ = true;
  bool has_progressed_ = true;
  Timer batch_timer_;
  Timer progress_timer_;
};

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_RESP_PIPELINE_H_
