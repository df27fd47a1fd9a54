// Datagram sockets that the connections of one event loop share. A datagram is a sequence of
// segments, each after the 8-byte token of its receiver.
#ifndef PAIRKV_RUNTIME_DATAGRAM_SOCKET_H_
#define PAIRKV_RUNTIME_DATAGRAM_SOCKET_H_

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/counters.h"
#include "runtime/packet_pacer.h"
#include "runtime/segment_header.h"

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
  bool IsLoopback() const;

  bool operator==(const SocketAddress& other) const {
    return GetPort() == other.GetPort() && HasSameHost(other);
  }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const SocketAddress& address) {
    const in_addr_t host = address.generic.sa_family == AF_INET
                               ? address.ipv4.sin_addr.s_addr
                               : address.ipv6.sin6_addr.s6_addr32[3];
    return Hash::combine(std::move(hash), host, address.GetPort());
  }
};

// A subclass performs the I/O.
class DatagramSocket {
 public:
  static constexpr size_t kMaxDatagramBytes = 8192;
  static constexpr size_t kSegmentOverheadBytes = sizeof(uint64_t) + sizeof(SegmentHeader);

  class Receiver {
   public:
    virtual ~Receiver() = default;
    // `segment` follows the token. May unregister any receiver.
    virtual void OnDatagram(const SocketAddress& source, std::string_view segment) = 0;
  };

  // A port of 0 in `address` stands for one that the system chooses.
  DatagramSocket(Counters& counters, const SocketAddress& address);
  virtual ~DatagramSocket() = default;

  const SocketAddress& address() const { return address_; }

  // Returns an unpredictable token that is not 0.
  uint64_t RegisterReceiver(Receiver& receiver);
  void UnregisterReceiver(uint64_t token) { receivers_.erase(token); }

  // Appends a segment to the last queued datagram to `destination` if that then has at most
  // `max_shared_bytes`, and otherwise starts a datagram. An error loses the datagram.
  void QueueSegment(const SocketAddress& destination, uint64_t token, const SegmentHeader& header,
                    std::string_view payload, size_t max_shared_bytes);
  void SendQueuedDatagrams();

 protected:
  static constexpr size_t kBatchSize = 32;

  struct Datagram {
    SocketAddress remote;
    size_t byte_count = 0;
    std::array<char, kMaxDatagramBytes> bytes;
  };

  // Returns an unpredictable number.
  virtual uint64_t GenerateToken() = 0;
  // Sends at most kBatchSize `datagrams`, each of which may be lost, duplicated or delayed.
  virtual void TransmitDatagrams(std::span<Datagram> datagrams) = 0;
  // Passes each segment of a received `datagram` to its receiver.
  void DispatchDatagram(const SocketAddress& source, std::string_view datagram);

 private:
  const SocketAddress address_;
  absl::flat_hash_map<uint64_t, Receiver*> receivers_;
  uint64_t& sent_count_;
  uint64_t& received_count_;
  uint64_t& shared_segment_count_;
  size_t queued_count_ = 0;
  const std::unique_ptr<Datagram[]> queued_ =
      std::make_unique_for_overwrite<Datagram[]>(kBatchSize);
};

// At most one socket for each local address, opened on demand and kept until the loop ends.
class DatagramSocketSet {
 public:
  // Returns null if the address cannot be bound.
  using SocketFactory = absl::AnyInvocable<std::unique_ptr<DatagramSocket>(const SocketAddress&)>;

  DatagramSocketSet(SocketFactory open_socket, Counters& counters, Duration max_spacing,
                    const TransportTuning& tuning = {})
      : open_socket_(std::move(open_socket)),
        counters_(counters),
        network_controller_(max_spacing, counters, tuning),
        loopback_controller_(Duration::zero(), counters) {}

  // A port of 0 in `address` matches any port. Returns null if there can be no such socket.
  DatagramSocket* GetSocket(const SocketAddress& address);
  // Packets within one host are never spaced, because they pass no network queue.
  std::shared_ptr<PacketPacer> GetPacer(const SocketAddress& local, const SocketAddress& remote);
  void SendQueuedDatagrams();

  // See HybridStream::Delegate.
  void RecordMissedDatagram(Time now) {
    counters_.Increment("datagrams_missed");
    last_miss_time_ = now;
  }
  Time last_miss_time() const { return last_miss_time_; }

 private:
  class RegisteredPacer;  // Removes itself from pacers_.

  SocketFactory open_socket_;
  Counters& counters_;
  std::vector<std::unique_ptr<DatagramSocket>> sockets_;
  Time last_miss_time_ = Time::min();
  SpacingController network_controller_;
  SpacingController loopback_controller_;
  absl::flat_hash_map<SocketAddress, std::weak_ptr<PacketPacer>> pacers_;  // By remote address.
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_DATAGRAM_SOCKET_H_
