#include "runtime/datagram_socket.h"

#include <cstring>

#include "common/check.h"
#include "common/prefetch.h"

namespace pairkv {
namespace {

constexpr size_t kMaxSocketCount = 16;
constexpr size_t kMaxSpareBufferCount = 256;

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
      shared_segment_count_(counters.Get("datagram_segments_shared")),
      postponed_count_(counters.Get("datagrams_postponed")) {}

uint64_t DatagramSocket::RegisterReceiver(Receiver& receiver, size_t prefetch_bytes) {
  uint64_t token = 0;
  while (token == 0 || !receivers_.emplace(token, Registration{&receiver, prefetch_bytes}).second)
    token = GenerateToken();
  return token;
}

void DatagramSocket::QueueSegment(const SocketAddress& destination, uint64_t token,
                                  const SegmentHeader& header, std::string_view payload,
                                  size_t max_shared_bytes, Priority priority) {
  const size_t byte_count = kSegmentOverheadBytes + payload.size();
  PAIRKV_CHECK(std::max(byte_count, max_shared_bytes) <= kMaxDatagramBytes,
               "byte_count={} max_shared_bytes={}", byte_count, max_shared_bytes);
  SendQueue& queue = priority == Priority::kHigh ? high_priority_queue_ : backlog_;
  const size_t datagram_bytes = std::max(byte_count, max_shared_bytes);
  DatagramRun*& run = queue.last_by_destination[destination];
  const bool may_append = run != nullptr && run->datagram_bytes == datagram_bytes;
  // Of the last datagram, or 0 if that is full.
  const size_t used_bytes = may_append ? run->bytes.size() % datagram_bytes : 0;
  if (used_bytes > 0 && used_bytes + byte_count <= datagram_bytes) {
    ++shared_segment_count_;
  } else if (!may_append || used_bytes > 0 || !HasSegmentationOffload() ||
             run->bytes.size() + datagram_bytes >
                 std::min(kMaxRunBytes, kMaxRunDatagramCount * datagram_bytes)) {
    run = &queue.runs.emplace_back().run;
    run->remote = destination;
    run->datagram_bytes = datagram_bytes;
    if (!spare_buffers_.empty()) {
      run->bytes = std::move(spare_buffers_.back());
      spare_buffers_.pop_back();
    }
  }
  run->bytes.append(reinterpret_cast<const char*>(&token), sizeof(token))
      .append(reinterpret_cast<const char*>(&header), sizeof(header))
      .append(payload);
}

void DatagramSocket::SendHighPriorityDatagrams() {
  SendOldestRuns(high_priority_queue_, high_priority_queue_.runs.size());
}

bool DatagramSocket::SendDueDatagrams(Time now, size_t min_count) {
  if (std::exchange(is_backlog_expired_, false)) SendQueuedDatagrams();
  SendHighPriorityDatagrams();
  std::deque<QueuedRun>& runs = backlog_.runs;
  size_t count = std::min(runs.size(), min_count);
  while (count < runs.size() && runs[count].deadline <= now) ++count;
  SendOldestRuns(backlog_, count);
  for (auto queued = runs.rbegin(); queued != runs.rend() && queued->deadline == Time::max();
       ++queued) {
    queued->deadline = now + kMaxBacklogDelay;
    ++postponed_count_;
  }
  return !runs.empty();
}

void DatagramSocket::SendQueuedDatagrams() {
  SendHighPriorityDatagrams();
  SendOldestRuns(backlog_, backlog_.runs.size());
}

void DatagramSocket::SendOldestRuns(SendQueue& queue, size_t count) {
  while (count > 0) {
    for (; count > 0 && batch_.size() < kBatchSize; --count, queue.runs.pop_front()) {
      DatagramRun& run = queue.runs.front().run;
      const auto last = queue.last_by_destination.find(run.remote);
      if (last->second == &run) queue.last_by_destination.erase(last);
      sent_count_ += run.CountDatagrams();
      batch_.push_back(std::move(run));
    }
    TransmitDatagrams(batch_);
    for (DatagramRun& run : batch_) {
      if (spare_buffers_.size() == kMaxSpareBufferCount) break;
      // Every buffer would otherwise grow to the size of the longest run.
      if (spare_buffers_.size() >= kBatchSize && run.bytes.capacity() > kMaxDatagramBytes) continue;
      spare_buffers_.emplace_back(std::move(run.bytes)).clear();
    }
    batch_.clear();
  }
}

void DatagramSocket::AddReceivedDatagram(const SocketAddress& source, std::string_view datagram) {
  ++received_count_;
  while (datagram.size() >= kSegmentOverheadBytes) {
    uint64_t token = 0;
    SegmentHeader header;
    std::memcpy(&token, datagram.data(), sizeof(token));
    std::memcpy(&header, datagram.data() + sizeof(token), sizeof(header));
    const std::string_view segment =
        datagram.substr(sizeof(token), sizeof(header) + header.payload_bytes);
    datagram.remove_prefix(sizeof(token) + segment.size());
    receivers_.prefetch(token);
    received_segments_.push_back({&source, token, segment});
  }
}

void DatagramSocket::DispatchSegments() {
  for (ReceivedSegment& segment : received_segments_) {
    const auto entry = receivers_.find(segment.token);
    if (entry == receivers_.end()) continue;
    segment.receiver = entry->second.receiver;
    PrefetchBytes(segment.receiver, entry->second.prefetch_bytes);
  }
  for (const ReceivedSegment& segment : received_segments_) {
    if (segment.receiver != nullptr) segment.receiver->PrefetchState();
  }
  // All connections of a node have the same previewer.
  InputPreviewer* last_previewer = nullptr;
  for (const ReceivedSegment& segment : received_segments_) {
    if (segment.receiver == nullptr) continue;
    InputPreviewer* previewer = segment.receiver->PreviewDatagram(segment.bytes);
    if (previewer == nullptr || previewer == last_previewer) continue;
    if (last_previewer != nullptr) last_previewer->Finish();
    last_previewer = previewer;
  }
  if (last_previewer != nullptr) last_previewer->Finish();
  for (const ReceivedSegment& segment : received_segments_) {
    if (const auto entry = receivers_.find(segment.token); entry != receivers_.end()) {
      entry->second.receiver->OnDatagram(*segment.source, segment.bytes);
    }
  }
  received_segments_.clear();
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

void DatagramSocketSet::SendHighPriorityDatagrams() {
  for (const auto& socket : sockets_) socket->SendHighPriorityDatagrams();
}

bool DatagramSocketSet::SendDueDatagrams(Time now, size_t min_count) {
  bool has_backlog = false;
  for (const auto& socket : sockets_) has_backlog |= socket->SendDueDatagrams(now, min_count);
  return has_backlog;
}

void DatagramSocketSet::SendQueuedDatagrams() {
  for (const auto& socket : sockets_) socket->SendQueuedDatagrams();
}

}  // namespace pairkv
