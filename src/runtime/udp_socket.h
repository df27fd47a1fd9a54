// The DatagramSocket of the real runtime.
#ifndef PAIRKV_RUNTIME_UDP_SOCKET_H_
#define PAIRKV_RUNTIME_UDP_SOCKET_H_

#include <memory>

#include "runtime/datagram_socket.h"
#include "runtime/poller.h"

namespace pairkv {

// Returns null if `address` cannot be bound.
std::unique_ptr<DatagramSocket> OpenUdpSocket(Poller& poller, Counters& counters,
                                              const SocketAddress& address);

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_UDP_SOCKET_H_
