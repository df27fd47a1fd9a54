#include "runtime/datagram_socket.h"

#include <cstring>

#include "common/check.h"

namespace pairkv {
namespace {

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

DatagramSocket::DatagramSocket(Counters& counters, const SocketAddress& address)
    : address_(address),
      sent_count_(counters.Get("datagrams_sent")),
      received_count_(counters.Get("datagrams_received")),
      shared_segment_count_(counters.Get("datagram_segments_shared")) {}

uint64_t DatagramSocket::RegisterReceiver(Receiver& receiver) {
  uint64_t token = 0;
  while (token == 0 || !receivers_.emplace(token, &receiver).second) token = GenerateToken();
  return token;
}

void DatagramSocket::QueueSegment(const SocketAddress& destination, uint64_t token,
                                  const SegmentHeader& header, std::string_view payload,
                                  size_t max_shared_bytes) {
  const size_t byte_count = kSegmentOverheadBytes + payload.size();
  PAIRKV_CHECK(std::max(byte_count, max_shared_bytes) <= kMaxDatagramBytes,
               "byte_count={} max_shared_bytes={}", byte_count, max_shared_bytes);
  size_t end_index = queued_count_;
  while (end_index > 0 && queued_[end_index - 1].remote != destination) --end_index;
  if (end_index > 0 && queued_[end_index - 1].byte_count + byte_count <= max_shared_bytes) {
    ++shared_segment_count_;
  } else {
    if (queued_count_ == kBatchSize) SendQueuedDatagrams();
    queued_[queued_count_].remote = destination;
    queued_[queued_count_].byte_count = 0;
    end_index = ++queued_count_;
  }
  Datagram& datagram = queued_[end_index - 1];
  char* output = &datagram.bytes[datagram.byte_count];
  std::memcpy(output, &token, sizeof(token));
  std::memcpy(output + sizeof(token), &header, sizeof(header));
  payload.copy(output + kSegmentOverheadBytes, payload.size());
  datagram.byte_count += byte_count;
}

void DatagramSocket::SendQueuedDatagrams() {
  if (queued_count_ > 0) TransmitDatagrams({queued_.get(), queued_count_});
  sent_count_ += std::exchange(queued_count_, 0);
}

void DatagramSocket::DispatchDatagram(const SocketAddress& source, std::string_view datagram) {
  ++received_count_;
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
  auto socket = sockets_.size() < kMaxSocketCount ? open_socket_(address) : nullptr;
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
