// Connections from an event loop to its own listeners, which need no system call.
#ifndef PAIRKV_RUNTIME_IN_PROCESS_CONNECTION_H_
#define PAIRKV_RUNTIME_IN_PROCESS_CONNECTION_H_

#include <memory>

#include "runtime/buffered_connection.h"

namespace pairkv {

// Passes the other end to `on_accept` in the next iteration, or fails if that has expired.
std::unique_ptr<Connection> ConnectInProcess(ConnectionContext& context,
                                             std::weak_ptr<Runtime::AcceptCallback> on_accept);

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_IN_PROCESS_CONNECTION_H_
