// The back end of a game server that uses a Redis library and a gateway. See docs/benchmark.md.
#ifndef PAIRKV_BENCH_GATEWAY_BACKEND_H_
#define PAIRKV_BENCH_GATEWAY_BACKEND_H_

#include <memory>
#include <string>
#include <vector>

#include "bench/backend.h"
#include "runtime/runtime.h"

namespace pairkv::bench {

struct GatewayPoolOptions {
  size_t max_connection_count = 64;  // Further calls are pipelined behind others.
  // Sent on each new connection, such as "CLIENT ORDERING KEY". Their replies are ignored.
  std::vector<std::string> setup_commands;
};

// Sends the calls of a run (ExecuteWithOptions) to the RESP port at `address`, through a pool of
// connections. Every write has a token. `native` loads and audits the data, and may be shared by
// the back ends of one event loop.
std::unique_ptr<Backend> CreateGatewayBackend(Runtime& runtime, std::string address,
                                              std::string password, GatewayPoolOptions pool_options,
                                              std::shared_ptr<Backend> native);

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_GATEWAY_BACKEND_H_
