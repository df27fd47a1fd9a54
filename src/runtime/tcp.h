// TCP connections and listeners. The address "unix:/path" gives a Unix stream socket instead.
#ifndef PAIRKV_RUNTIME_TCP_H_
#define PAIRKV_RUNTIME_TCP_H_

#include <memory>
#include <optional>
#include <string>

#include "runtime/buffered_connection.h"
#include "runtime/datagram_socket.h"
#include "runtime/poller.h"
#include "runtime/resolver.h"

namespace pairkv {

// The parts of the event loop that sockets use.
struct SocketContext {
  ConnectionContext& connections;
  Poller& poller;
  Resolver& resolver;
  DatagramSocketSet* datagram_sockets;  // Null if datagrams are disabled.
  std::optional<Endpoint> source;       // Of outgoing connections.
};

std::unique_ptr<Connection> ConnectTcp(const SocketContext& context, const std::string& address);
std::unique_ptr<Connection> AttachTcp(const SocketContext& context, DetachedConnection& detached);

// Blocks while it looks up a host name.
absl::StatusOr<std::unique_ptr<Listener>> ListenTcp(const SocketContext& context,
                                                    const std::string& address,
                                                    Runtime::AcceptCallback on_accept);

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_TCP_H_
