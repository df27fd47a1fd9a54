// The RESP2 and RESP3 front end, a user of ClientCore. See docs/commands.md.
#ifndef PAIRKV_RESP_RESP_SERVER_H_
#define PAIRKV_RESP_RESP_SERVER_H_

#include <algorithm>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/client_core.h"
#include "policy/load_shedder.h"
#include "protocol/credentials.h"
#include "resp/script_cache.h"
#include "resp/server_group.h"
#include "runtime/runtime.h"

namespace pairkv {

struct RespOptions {
  std::string listen_address;
  std::string socket_path;  // If not empty, the absolute path of a Unix socket to listen on too.
  // The roles that AUTH grants. If empty, no AUTH is needed.
  Credentials credentials;
  size_t max_connection_count = 10'000;
  // Of all connections together: incomplete input, queued commands and unsent replies. Beyond it
  // the connections that hold the most are closed, or their commands are refused.
  size_t max_buffer_bytes = size_t{1} << 30U;
  // From the arrival of a command to its reply during an outage. It is below the shortest default
  // timeout of a common client, Jedis's 2 s. See TaskDeadlines for the 450 ms that may follow.
  Duration reply_timeout = std::chrono::milliseconds(1700);
  // Refuses a write without a token, which applies twice if its library resends it, and WATCH,
  // which a reconnect drops. See journal/tokens-by-default.md.
  bool requires_tokens = true;
  // Keys with one of these prefixes are exempt, and behave as in Redis.
  std::vector<std::string> tokenless_prefixes;
  // A connection that has not authenticated within this time is closed.
  Duration authentication_timeout = std::chrono::seconds(10);
  // Starts every connection as if it had sent CLIENT ORDERING KEY, so that commands on different
  // keys run concurrently. Off because Redis clients expect a pipeline to take effect in order;
  // turn it on if every client multiplexes unrelated requests. See journal/resp-front-end.md.
  bool order_by_key = false;
  // The most pipelined commands that run as one transaction; 1 disables merging.
  size_t max_merged_command_count = 1024;
  // Locks the keys that a merged mix of reads and writes reads, instead of validating them, which
  // saves a round trip, and lets pipelines on hot keys share transactions. Off because a
  // TXN.NORETRY writer can then conflict with a mere reader; turn it on if all writers retry. See
  // journal/unlocked-reads.md.
  bool merge_reads_with_writes = false;
  // SLOWLOG lists the requests that take at least this long.
  Duration slow_threshold = std::chrono::milliseconds(20);
  RespTuning tuning;
  SheddingTuning shedding;
  // Shared by the copies of these options.
  std::shared_ptr<resp::ScriptCache> script_cache = std::make_shared<resp::ScriptCache>();

  bool HasTokenlessKeys() const { return !requires_tokens || !tokenless_prefixes.empty(); }
  bool IsTokenlessKey(std::string_view key) const {
    return !requires_tokens || std::ranges::any_of(tokenless_prefixes, [key](const auto& prefix) {
      return key.starts_with(prefix);
    });
  }
};

// For one of several servers in a process.
struct RespMembership {
  std::shared_ptr<resp::ServerGroup> group = std::make_shared<resp::ServerGroup>();
  resp::ServerGroup::PostFunction post;  // To the thread of the server's runtime.
};

class RespServer {
 public:
  // The first server of a group listens at once. `runtime` and `client` outlive the server.
  static absl::StatusOr<std::unique_ptr<RespServer>> Start(Runtime& runtime, ClientCore& client,
                                                           RespOptions options,
                                                           RespMembership membership = {});
  virtual ~RespServer() = default;

  // The next two are for the first server, and cover its whole group.
  // Stops listening, and starts no further command. Calls `on_stopped` once every client has the
  // replies of its started commands and is disconnected, which one that reads nothing prevents.
  virtual void BeginShutdown(Callback on_stopped) = 0;
  virtual size_t GetConnectionCount() const = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_RESP_RESP_SERVER_H_
