// The back end of a game server that uses a Redis library and a gateway. See docs/benchmark.md.
#ifndef PAIRKV_BENCH_GATEWAY_BACKEND_H_
#define PAIRKV_BENCH_GATEWAY_BACKEND_H_

#include <memory>
#include <string>

#include "bench/backend.h"
#include "runtime/runtime.h"

namespace pairkv::bench {

// Sends the calls of a run (ExecuteWithOptions) to the RESP port at `address`, through a pool of
// connections, or if `is_multiplexed` through one with CLIENT ORDERING KEY, as the Node package
// does. Every write is a MULTI block with a token. `native` loads and audits the data, and
// may be shared by the back ends of one event loop.
std::unique_ptr<Backend> CreateGatewayBackend(Runtime& runtime, std::string address,
                                              std::string password, bool is_multiplexed,
                                              std::shared_ptr<Backend> native);

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_GATEWAY_BACKEND_H_
