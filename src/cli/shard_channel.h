// The socket between the supervisor and one shard. It carries the shard's HTTP requests and
// responses, and its end tells the shard to stop.
#ifndef PAIRKV_CLI_SHARD_CHANNEL_H_
#define PAIRKV_CLI_SHARD_CHANNEL_H_

#include <csignal>
#include <optional>
#include <string>
#include <thread>

#include "monitoring/http_server.h"
#include "runtime/event_loop.h"

namespace pairkv {

// The descriptor under which a shard inherits its socket.
inline constexpr int kShardDescriptor = 3;
// How the supervisor passes on its own second stop signal.
inline constexpr int kShardSecondStopSignal = SIGUSR1;
// Below the one second for which an orchestrator waits for a probe by default.
inline constexpr Duration kShardResponseTimeout = std::chrono::milliseconds(800);

struct ShardMessage {
  uint64_t request_id = 0;  // 0 in the message with which a shard reports its start.
  int status_code = 0;
  std::string text;  // The path of a request, or the body of a response.
};

// Never blocks in the supervisor, whose messages are single writes: it then drops `message`.
void SendShardMessage(int descriptor, const ShardMessage& message, bool may_block);
// Blocks. Returns nullopt at the end of the input.
std::optional<ShardMessage> ReceiveShardMessage(int descriptor);

// The shard's end. It stops `loop` when the supervisor closes the socket or dies.
class ShardChannel {
 public:
  // `http` outlives this object.
  ShardChannel(EventLoop& loop, HttpServer& http);
  ~ShardChannel();

 private:
  void ServeRequests();

  EventLoop& loop_;
  // Null once this object is destroyed. Only the loop uses the pointer.
  const std::shared_ptr<HttpServer*> http_;
  std::jthread thread_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLI_SHARD_CHANNEL_H_
