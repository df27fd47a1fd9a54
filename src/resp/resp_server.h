// The RESP2 and RESP3 front end, a user of ClientCore. See docs/commands.md.
#ifndef PAIRKV_RESP_RESP_SERVER_H_
#define PAIRKV_RESP_RESP_SERVER_H_

#include <memory>
#include <string>

#include "client/client_core.h"
#include "protocol/credentials.h"
#include "runtime/runtime.h"

namespace pairkv {

struct RespOptions {
  std::string listen_address;
  // The roles that AUTH grants. If empty, no AUTH is needed.
  Credentials credentials;
  size_t max_connection_count = 10'000;
  // Of all connections together: incomplete input, queued commands and unsent replies. Beyond it
  // the connection that holds the most is closed.
  size_t max_buffer_bytes = size_t{1} << 30U;
  // From the arrival of a command to its reply, at most.
  Duration reply_timeout = std::chrono::milliseconds(2500);
  // A connection that has not authenticated within this time is closed.
  Duration authentication_timeout = std::chrono::seconds(10);
};

class RespServer {
 public:
  // Listens at once. `runtime` and `client` outlive the server.
  static absl::StatusOr<std::unique_ptr<RespServer>> Start(Runtime& runtime, ClientCore& client,
                                                           RespOptions options);
  virtual ~RespServer() = default;

  virtual size_t GetConnectionCount() const = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_RESP_RESP_SERVER_H_
