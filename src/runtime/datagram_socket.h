// Datagram sockets that the connections of one event loop share. A datagram is a sequence of
// segments, each after the 8-byte token of its receiver.
#ifndef PAIRKV_RUNTIME_DATAGRAM_SOCKET_H_
#define PAIRKV_RUNTIME_DATAGRAM_SOCKET_H_

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <deque>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/counters.h"
#include "common/intrusive_list.h"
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
    // segments of a group before the next one, so that the cache misses overlap.
    virtual void PrefetchState() const {}
    virtual InputPreviewer* PreviewDatagram(const SocketAddress& /*source*/,
                                            std::string_view /*segment*/) {
      return nullptr;
    }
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

  // How long a segment may wait for further ones to its destination. It leaves with the most urgent
  // of them.
  enum class Priority : uint8_t {
    kHigh,    // Not at all.
    kNormal,  // While the loop has a backlog.
    kLow,     // Whenever SendPolicy allows it.
  };
  struct SendPolicy {
    size_t min_count = kDatagramsPerIteration;  // Of the runs with Priority::kNormal.
    bool holds_low_priority = false;
  };

  // Appends a segment to the queued datagrams to `destination`, each of at most `max_shared_bytes`
  // unless the segment is larger. It may be split between two. An error loses the datagram.
  void QueueSegment(const SocketAddress& destination, uint64_t token, const SegmentHeader& header,
                    std::string_view payload, size_t max_shared_bytes,
                    Priority priority = Priority::kNormal);
  void SendHighPriorityDatagrams();
  // Ends a loop iteration. Sends the runs that `policy` selects, and those that are overdue.
  // Returns true if some with Priority::kNormal remain.
  bool SendDueDatagrams(Time now, SendPolicy policy);
  void SendQueuedDatagrams() { SendDueDatagrams({}, {.min_count = SIZE_MAX}); }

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
  virtual void TransmitDatagrams(std::span<DatagramRun* const> runs) = 0;
  // Adds the segments of a received `datagram` to a batch. Both arguments stay valid until
  // DispatchSegments, which passes each segment to its receiver. If `datagram` directly follows the
  // previous one in memory, the parts of a split segment are joined in place.
  void AddReceivedDatagram(const SocketAddress& source, std::span<char> datagram);
  void DispatchSegments();

 private:
  struct Registration {
    Receiver* receiver = nullptr;
    size_t prefetch_bytes = 0;
  };
  struct ReceivedSegment {
    std::string_view view() const { return {bytes.data(), bytes.size()}; }

    const SocketAddress* source = nullptr;
    uint64_t token = 0;
    std::span<char> bytes;
    Receiver* receiver = nullptr;  // Valid until the first OnDatagram of its group.
  };
  struct QueuedRun {
    DatagramRun run;
    Priority priority = Priority::kHigh;
    Time deadline = Time::max();     // Set at the end of the iteration that queued it.
    ListHook<QueuedRun> hook{this};  // In the queue of `priority`, or in `spare_runs_`.
  };

  IntrusiveList<QueuedRun>& GetQueue(Priority priority) {
    return queues_[static_cast<size_t>(priority)];
  }
  void RaisePriority(QueuedRun& queued, Priority priority);
  // Returns false if `run` has no room for the segment.
  bool TryAppendSegment(DatagramRun& run, uint64_t token, SegmentHeader header,
                        std::string_view payload);
  // Adds the oldest `min_count` runs of `priority`, and the overdue ones, to the batch.
  void TakeDueRuns(Priority priority, Time now, size_t min_count);
  void SendBatch();
  void DispatchGroup(std::span<ReceivedSegment> segments);
  // Returns true after appending the payload of `segment` to the last received one.
  bool TryJoinSegment(const SocketAddress& source, uint64_t token, std::span<char> segment);

  const SocketAddress address_;
  absl::flat_hash_map<uint64_t, Registration> receivers_;
  std::vector<ReceivedSegment> received_segments_;
  uint64_t& sent_count_;
  uint64_t& sent_run_count_;
  uint64_t& received_count_;
  uint64_t& shared_segment_count_;
  uint64_t& postponed_count_;
  const char* received_end_ = nullptr;  // Of the last received segment, before any joining.
  std::deque<QueuedRun> runs_;          // Queued and spare ones.
  std::array<IntrusiveList<QueuedRun>, 3> queues_;
  IntrusiveList<QueuedRun> spare_runs_;
  // The last queued run to each destination. Any earlier one has Priority::kHigh.
  absl::flat_hash_map<SocketAddress, QueuedRun*> last_runs_;
  std::vector<DatagramRun*> batch_;  // Empty between calls.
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
  bool SendDueDatagrams(Time now, DatagramSocket::SendPolicy policy);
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
