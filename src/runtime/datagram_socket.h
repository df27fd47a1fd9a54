// Datagram sockets that the connections of one event loop share. A datagram is a sequence of
// segments, each after the 8-byte token of its receiver.
#ifndef PAIRKV_RUNTIME_DATAGRAM_SOCKET_H_
#define PAIRKV_RUNTIME_DATAGRAM_SOCKET_H_

#include <netinet/in.h>
#include <sys/socket.h>

#include <deque>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/counters.h"
#include "runtime/packet_pacer.h"
#include "runtime/runtime.h"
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
  // The limits of a DatagramRun, which are within those of Linux.
  static constexpr size_t kMaxRunBytes = size_t{32} << 10U;
  static constexpr size_t kMaxRunDatagramCount = 64;
  static constexpr size_t kSegmentOverheadBytes = sizeof(uint64_t) + sizeof(SegmentHeader);
  // A loop sends this many datagrams between clients and nodes before it polls again. The others
  // collect further segments meanwhile, for up to kMaxBacklogDelay. See
  // journal/backlog-batching.md.
  static constexpr size_t kDatagramsPerIteration = 24;
  static constexpr Duration kMaxBacklogDelay = std::chrono::milliseconds(2);

  class Receiver {
   public:
    virtual ~Receiver() = default;
    // These two steps precede OnDatagram, and must not change any behavior. Each runs for all
    // segments of a batch before the next one, so that the cache misses overlap.
    virtual void PrefetchState() const {}
    virtual InputPreviewer* PreviewDatagram(std::string_view /*segment*/) { return nullptr; }
    // `segment` follows the token. May unregister any receiver.
    virtual void OnDatagram(const SocketAddress& source, std::string_view segment) = 0;
  };

  // A port of 0 in `address` stands for one that the system chooses.
  DatagramSocket(Counters& counters, const SocketAddress& address);
  virtual ~DatagramSocket() = default;

  const SocketAddress& address() const { return address_; }

  // Whether several full datagrams to one destination cost little more CPU time than one.
  virtual bool HasSegmentationOffload() const { return false; }

  // Returns an unpredictable token that is not 0. `prefetch_bytes` is the size of `receiver`.
  uint64_t RegisterReceiver(Receiver& receiver, size_t prefetch_bytes = 0);
  void UnregisterReceiver(uint64_t token) { receivers_.erase(token); }

  // Whether a datagram may wait for further segments while the loop is busy. All segments of one
  // stream must have the same value.
  enum class Priority : uint8_t { kHigh, kNormal };

  // Appends a segment to the last queued datagram to `destination` if that then has at most
  // `max_shared_bytes`, and otherwise starts a datagram. An error loses the datagram.
  void QueueSegment(const SocketAddress& destination, uint64_t token, const SegmentHeader& header,
                    std::string_view payload, size_t max_shared_bytes,
                    Priority priority = Priority::kNormal);
  void SendHighPriorityDatagrams();
  // Ends a loop iteration. Of the normal runs, sends the oldest `min_count` and those that are
  // overdue. Returns true if others remain.
  bool SendDueDatagrams(Time now, size_t min_count);
  void SendQueuedDatagrams();
  // The next SendDueDatagrams sends everything.
  void ExpireBacklog() { is_backlog_expired_ = true; }

 protected:
  static constexpr size_t kBatchSize = 32;

  // Datagrams to one destination, which pass the kernel as one buffer.
  struct DatagramRun {
    size_t CountDatagrams() const { return (bytes.size() + datagram_bytes - 1) / datagram_bytes; }
    std::string_view GetDatagram(size_t index) const {
      return std::string_view(bytes).substr(index * datagram_bytes, datagram_bytes);
    }

    SocketAddress remote;
    size_t datagram_bytes = 0;  // Not 0. Only the last datagram may be shorter.
    std::string bytes;
  };

  // Returns an unpredictable number.
  virtual uint64_t GenerateToken() = 0;
  // Sends at most kBatchSize `runs`. Each datagram may be lost, duplicated or delayed.
  virtual void TransmitDatagrams(std::span<DatagramRun> runs) = 0;
  // Adds the segments of a received `datagram` to a batch. Both arguments stay valid until
  // DispatchSegments, which passes each segment to its receiver.
  void AddReceivedDatagram(const SocketAddress& source, std::string_view datagram);
  void DispatchSegments();

 private:
  struct Registration {
    Receiver* receiver = nullptr;
    size_t prefetch_bytes = 0;
  };
  struct ReceivedSegment {
    const SocketAddress* source = nullptr;
    uint64_t token = 0;
    std::string_view bytes;
    Receiver* receiver = nullptr;  // Valid until the first OnDatagram of the batch.
  };
  struct QueuedRun {
    DatagramRun run;
    Time deadline = Time::max();  // Set at the end of the iteration that queued it.
  };
  struct SendQueue {
    std::deque<QueuedRun> runs;
    absl::flat_hash_map<SocketAddress, DatagramRun*> last_by_destination;  // Into `runs`.
  };

  void SendOldestRuns(SendQueue& queue, size_t count);

  const SocketAddress address_;
  absl::flat_hash_map<uint64_t, Registration> receivers_;
  std::vector<ReceivedSegment> received_segments_;
  uint64_t& sent_count_;
  uint64_t& received_count_;
  uint64_t& shared_segment_count_;
  uint64_t& postponed_count_;
  SendQueue high_priority_queue_;
  SendQueue backlog_;
  bool is_backlog_expired_ = false;
  std::vector<DatagramRun> batch_;  // Empty between calls.
  std::vector<std::string> spare_buffers_;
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
  // See DatagramSocket.
  void SendHighPriorityDatagrams();
  bool SendDueDatagrams(Time now, size_t min_count = DatagramSocket::kDatagramsPerIteration);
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
