// UDP sockets that the connections of one event loop share. A datagram starts with the 8-byte
// token of its receiver.
#ifndef PAIRKV_RUNTIME_DATAGRAM_SOCKET_H_
#define PAIRKV_RUNTIME_DATAGRAM_SOCKET_H_

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <memory>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/byte_buffer.h"
#include "common/counters.h"
#include "runtime/file_descriptor.h"
#include "runtime/poller.h"

namespace pairkv {

// An IPv4 or IPv6 address and port, in under a quarter of the size of an Endpoint.
union SocketAddress {
  sockaddr_in6 ipv6{};
  sockaddr_in ipv4;
  sockaddr generic;

  socklen_t GetLength() const { return generic.sa_family == AF_INET ? sizeof(ipv4) : sizeof(ipv6); }
  // In network byte order. Both families have the port at the same offset.
  in_port_t GetPort() const { return ipv6.sin6_port; }
  void SetPort(in_port_t port) { ipv6.sin6_port = port; }
  bool HasSameHost(const SocketAddress& other) const;
};

class DatagramSocket {
 public:
  static constexpr size_t kMaxDatagramBytes = 8192;
  static constexpr std::string_view kReceivedCounterName = "datagrams_received";

  class Receiver {
   public:
    virtual ~Receiver() = default;
    // `segment` follows the token. May unregister any receiver.
    virtual void OnDatagram(const SocketAddress& source, std::string_view segment) = 0;
  };

  // Returns null if `address` cannot be bound.
  static std::unique_ptr<DatagramSocket> Open(Poller& poller, Counters& counters,
                                              const SocketAddress& address);
  DatagramSocket(Poller& poller, Counters& counters, FileDescriptor socket,
                 const SocketAddress& address);

  // As passed to Open.
  const SocketAddress& address() const { return address_; }

  // Returns an unpredictable token that is not 0.
  uint64_t RegisterReceiver(Receiver& receiver);
  void UnregisterReceiver(uint64_t token) { receivers_.erase(token); }

  // Queues the concatenation of `token`, `header` and `payload`. An error loses the datagram.
  void QueueDatagram(const SocketAddress& destination, uint64_t token, std::string_view header,
                     std::string_view payload);
  void SendQueuedDatagrams();

 private:
  static constexpr size_t kBatchSize = 32;

  // The arguments of sendmmsg or recvmmsg.
  struct Batch {
    Batch();

    std::array<mmsghdr, kBatchSize> messages{};
    std::array<iovec, kBatchSize> vectors{};
    std::array<SocketAddress, kBatchSize> addresses;
  };

  void ReceiveDatagrams();

  const FileDescriptor socket_;
  const SocketAddress address_;
  ReadWatcher watcher_;
  absl::flat_hash_map<uint64_t, Receiver*> receivers_;
  uint64_t& sent_count_;
  uint64_t& received_count_;
  size_t queued_count_ = 0;
  ByteBuffer queued_bytes_;
  Batch send_batch_;
  Batch receive_batch_;
  std::unique_ptr<char[]> receive_buffer_;
};

// At most one socket for each local address, opened on demand and kept until the loop ends.
class DatagramSocketSet {
 public:
  DatagramSocketSet(Poller& poller, Counters& counters) : poller_(poller), counters_(counters) {}

  // A port of 0 in `address` matches any port. Returns null if there can be no such socket.
  DatagramSocket* GetSocket(const SocketAddress& address);
  void SendQueuedDatagrams();

 private:
  Poller& poller_;
  Counters& counters_;
  std::vector<std::unique_ptr<DatagramSocket>> sockets_;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_DATAGRAM_SOCKET_H_
