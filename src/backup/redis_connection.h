// A blocking connection to a Redis or Valkey server.
#ifndef PAIRKV_BACKUP_REDIS_CONNECTION_H_
#define PAIRKV_BACKUP_REDIS_CONNECTION_H_

#include <deque>
#include <memory>
#include <string>

#include "resp/reply_parser.h"
#include "runtime/event_loop.h"

namespace pairkv {

class RedisConnection final : private Connection::Handler {
 public:
  // Runs `loop` inside ReadReply. `address` is "host:port".
  RedisConnection(EventLoop& loop, std::string address);

  // The command is sent by the next ReadReply.
  void AddCommand(absl::Span<const std::string_view> arguments);
  // Returns the reply to the oldest command, which may be an error reply.
  absl::StatusOr<resp::Value> ReadReply();
  // As ReadReply, but fails unless the reply has `type`. `command` is for the message.
  absl::StatusOr<resp::Value> ReadReply(resp::Value::Type type, std::string_view command);

 private:
  size_t OnData(std::string_view input) override;
  void OnClosed(const absl::Status& reason) override;

  EventLoop& loop_;
  std::string address_;
  std::unique_ptr<Connection> connection_;
  ByteBuffer unsent_commands_;
  std::deque<resp::Value> replies_;
  absl::Status status_;
  Timer timeout_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_REDIS_CONNECTION_H_
