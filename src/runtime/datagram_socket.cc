#include "runtime/datagram_socket.h"

#include <sys/random.h>

#include <cstring>

namespace pairkv {
namespace {

// The kernel limits it to net.core.rmem_max and net.core.wmem_max.
constexpr int kSocketBufferBytes = 4 << 20;
// More than a paused process finds queued: a sender falls back to TCP after its first timeout.
constexpr size_t kMaxDatagramsPerIteration = 4096;
constexpr size_t kMaxSocketCount = 16;

}  // namespace

bool SocketAddress::HasSameHost(const SocketAddress& other) const {
  if (generic.sa_family != other.generic.sa_family) return false;
  if (generic.sa_family == AF_INET) return ipv4.sin_addr.s_addr == other.ipv4.sin_addr.s_addr;
  return std::memcmp(&ipv6.sin6_addr, &other.ipv6.sin6_addr, sizeof(in6_addr)) == 0 &&
         ipv6.sin6_scope_id == other.ipv6.sin6_scope_id;
}

bool SocketAddress::IsLoopback() const {
  if (generic.sa_family == AF_INET) return ntohl(ipv4.sin_addr.s_addr) >> 24U == IN_LOOPBACKNET;
  return IN6_IS_ADDR_LOOPBACK(&ipv6.sin6_addr);
}

DatagramSocket::Batch::Batch()
    : buffers(std::make_unique_for_overwrite<char[]>(kBatchSize * kMaxDatagramBytes)) {
  for (size_t index = 0; index < kBatchSize; ++index) {
    vectors[index] = {&buffers[index * kMaxDatagramBytes], kMaxDatagramBytes};
    messages[index].msg_hdr = {.msg_name = &addresses[index],
                               .msg_namelen = sizeof(SocketAddress),
                               .msg_iov = &vectors[index],
                               .msg_iovlen = 1};
  }
}

std::unique_ptr<DatagramSocket> DatagramSocket::Open(Poller& poller, Counters& counters,
                                                     const SocketAddress& address) {
  FileDescriptor descriptor(
      socket(address.generic.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open() || bind(descriptor.get(), &address.generic, address.GetLength()) != 0) {
    return nullptr;
  }
  SetSocketOption(descriptor, SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
  SetSocketOption(descriptor, SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
  // Unfragmented IPv4 packets need no ID, whose counter all CPUs share.
  SetSocketOption(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  auto result = std::make_unique<DatagramSocket>(poller, counters, std::move(descriptor), address);
  return result->watcher_.SetEnabled(true) == 0 ? std::move(result) : nullptr;
}

DatagramSocket::DatagramSocket(Poller& poller, Counters& counters, FileDescriptor socket,
                               const SocketAddress& address)
    : socket_(std::move(socket)),
      address_(address),
      watcher_(poller, socket_.get(), [this] { ReceiveDatagrams(); }),
      sent_count_(counters.Get("datagrams_sent")),
      received_count_(counters.Get("datagrams_received")),
      shared_segment_count_(counters.Get("datagram_segments_shared")) {}

uint64_t DatagramSocket::RegisterReceiver(Receiver& receiver) {
  uint64_t token = 0;
  // Not Runtime::GenerateRandom, whose later values can be computed from earlier ones.
  while (token == 0 || !receivers_.emplace(token, &receiver).second) {
    const ssize_t result = getrandom(&token, sizeof(token), 0);
    PAIRKV_CHECK(result == sizeof(token) || errno == EINTR, "getrandom: errno={}", errno);
  }
  return token;
}

void DatagramSocket::QueueSegment(const SocketAddress& destination, uint64_t token,
                                  const SegmentHeader& header, std::string_view payload,
                                  size_t max_shared_bytes) {
  const size_t byte_count = kSegmentOverheadBytes + payload.size();
  PAIRKV_CHECK(std::max(byte_count, max_shared_bytes) <= kMaxDatagramBytes,
               "byte_count={} max_shared_bytes={}", byte_count, max_shared_bytes);
  size_t end_index = queued_count_;
  while (end_index > 0 && send_batch_.addresses[end_index - 1] != destination) --end_index;
  if (end_index > 0 &&
      send_batch_.vectors[end_index - 1].iov_len + byte_count <= max_shared_bytes) {
    ++shared_segment_count_;
  } else {
    if (queued_count_ == kBatchSize) SendQueuedDatagrams();
    send_batch_.addresses[queued_count_] = destination;
    send_batch_.vectors[queued_count_].iov_len = 0;
    end_index = ++queued_count_;
  }
  iovec& datagram = send_batch_.vectors[end_index - 1];
  char* output = static_cast<char*>(datagram.iov_base) + datagram.iov_len;
  std::memcpy(output, &token, sizeof(token));
  std::memcpy(output + sizeof(token), &header, sizeof(header));
  payload.copy(output + kSegmentOverheadBytes, payload.size());
  datagram.iov_len += byte_count;
}

void DatagramSocket::SendQueuedDatagrams() {
  for (size_t index = 0; index < queued_count_;) {
    const int result = sendmmsg(socket_.get(), &send_batch_.messages[index],
                                static_cast<unsigned>(queued_count_ - index), 0);
    index += static_cast<size_t>(std::max(result, 1));
  }
  sent_count_ += std::exchange(queued_count_, 0);
}

void DatagramSocket::ReceiveDatagrams() {
  for (size_t total_count = 0; total_count < kMaxDatagramsPerIteration; total_count += kBatchSize) {
    const int result =
        recvmmsg(socket_.get(), receive_batch_.messages.data(), kBatchSize, 0, nullptr);
    const auto count = static_cast<size_t>(std::max(result, 0));
    received_count_ += count;
    for (size_t index = 0; index < count; ++index) {
      DispatchSegments(receive_batch_.addresses[index],
                       {&receive_batch_.buffers[index * kMaxDatagramBytes],
                        receive_batch_.messages[index].msg_len});
    }
    if (count < kBatchSize) return;
  }
}

void DatagramSocket::DispatchSegments(const SocketAddress& source, std::string_view datagram) {
  while (datagram.size() >= kSegmentOverheadBytes) {
    uint64_t token = 0;
    SegmentHeader header;
    std::memcpy(&token, datagram.data(), sizeof(token));
    std::memcpy(&header, datagram.data() + sizeof(token), sizeof(header));
    const std::string_view segment =
        datagram.substr(sizeof(token), sizeof(header) + header.payload_bytes);
    datagram.remove_prefix(sizeof(token) + segment.size());
    if (const auto receiver = receivers_.find(token); receiver != receivers_.end()) {
      receiver->second->OnDatagram(source, segment);
    }
  }
}

DatagramSocket* DatagramSocketSet::GetSocket(const SocketAddress& address) {
  for (const auto& socket : sockets_) {
    if (socket->address().HasSameHost(address) &&
        (address.GetPort() == 0 || address.GetPort() == socket->address().GetPort())) {
      return socket.get();
    }
  }
  auto socket = sockets_.size() < kMaxSocketCount
                    ? DatagramSocket::Open(poller_, counters_, address)
                    : nullptr;
  if (socket != nullptr) return sockets_.emplace_back(std::move(socket)).get();
  counters_.Increment("datagram_socket_failures");
  return nullptr;
}

class DatagramSocketSet::RegisteredPacer : public PacketPacer {
 public:
  RegisteredPacer(SpacingController& controller, DatagramSocketSet& owner,
                  const SocketAddress& remote)
      : PacketPacer(controller), owner_(owner), remote_(remote) {}
  ~RegisteredPacer() { owner_.pacers_.erase(remote_); }

 private:
  DatagramSocketSet& owner_;
  const SocketAddress remote_;
};

std::shared_ptr<PacketPacer> DatagramSocketSet::GetPacer(const SocketAddress& local,
                                                         const SocketAddress& remote) {
  std::weak_ptr<PacketPacer>& entry = pacers_[remote];
  std::shared_ptr<PacketPacer> pacer = entry.lock();
  if (pacer != nullptr) return pacer;
  const bool is_same_host = remote.IsLoopback() || remote.HasSameHost(local);
  pacer = std::make_shared<RegisteredPacer>(
      is_same_host ? loopback_controller_ : network_controller_, *this, remote);
  entry = pacer;
  return pacer;
}

void DatagramSocketSet::SendQueuedDatagrams() {
  for (const auto& socket : sockets_) socket->SendQueuedDatagrams();
}

}  // namespace pairkv
