#include "runtime/datagram_socket.h"

#include <cstring>

#include "common/check.h"
#include "common/prefetch.h"
#include "runtime/preview_run.h"

namespace pairkv {
namespace {

constexpr size_t kMaxSocketCount = 16;
constexpr size_t kMaxSpareRunBytes = size_t{8} << 20U;  // Of all runs of a socket.
// The segments that are prefetched together. With more, the first lines would leave the cache
// before they are used.
constexpr size_t kMaxGroupSegmentCount = 8;
constexpr size_t kMaxGroupBytes = size_t{8} << 10U;

void AppendSegment(std::string& bytes, uint64_t token, const SegmentHeader& header,
                   std::string_view payload) {
  bytes.append(reinterpret_cast<const char*>(&token), sizeof(token))
      .append(reinterpret_cast<const char*>(&header), sizeof(header))
      .append(payload);
}

SegmentHeader ReadSegmentHeader(const char* bytes) {
  SegmentHeader header;
  std::memcpy(&header, bytes, sizeof(header));
  return header;
}

// Returns the header of the first `payload_bytes` of a segment. An acknowledgement would stop the
// remote timer, which also covers the rest.
SegmentHeader GetPrefixHeader(SegmentHeader header, size_t payload_bytes) {
  header.ack_offset = 0;
  header.payload_bytes = static_cast<uint32_t>(payload_bytes);
  header.flags &= ~(SegmentHeader::kAckRequest | SegmentHeader::kRepairRequest);
  return header;
}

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
      sent_run_count_(counters.Get("datagram_runs_sent")),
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
  const size_t datagram_bytes = std::max(byte_count, max_shared_bytes);
  QueuedRun*& queued = last_runs_[destination];
  if (queued != nullptr) {
    if (queued->run.datagram_bytes == datagram_bytes &&
        TryAppendSegment(queued->run, token, header, payload)) {
      return RaisePriority(*queued, priority);
    }
    RaisePriority(*queued, Priority::kHigh);  // It can collect nothing more.
  }
  queued = spare_runs_.empty() ? &runs_.emplace_back() : spare_runs_.back();
  queued->run.remote = destination;
  queued->run.datagram_bytes = datagram_bytes;
  queued->priority = priority;
  queued->deadline = Time::max();
  GetQueue(priority).PushBack(queued->hook);
  AppendSegment(queued->run.bytes, token, header, payload);
}

void DatagramSocket::RaisePriority(QueuedRun& queued, Priority priority) {
  if (priority >= queued.priority) return;
  queued.priority = priority;
  queued.deadline = Time::max();
  GetQueue(priority).PushBack(queued.hook);
}

bool DatagramSocket::TryAppendSegment(DatagramRun& run, uint64_t token, SegmentHeader header,
                                      std::string_view payload) {
  const size_t datagram_count = run.CountDatagrams();
  const size_t free_bytes = datagram_count * run.datagram_bytes - run.bytes.size();
  if (kSegmentOverheadBytes + payload.size() <= free_bytes) {
    ++shared_segment_count_;
  } else if (!HasSegmentationOffload() || datagram_count == kMaxRunDatagramCount ||
             (datagram_count + 1) * run.datagram_bytes > kMaxRunBytes) {
    return false;
  } else if (free_bytes <= kSegmentOverheadBytes) {
    run.bytes.append(free_bytes, 0);  // No receiver has the token 0.
  } else {
    const size_t prefix_bytes = free_bytes - kSegmentOverheadBytes;
    AppendSegment(run.bytes, token, GetPrefixHeader(header, prefix_bytes),
                  payload.substr(0, prefix_bytes));
    payload.remove_prefix(prefix_bytes);
    header.offset += prefix_bytes;
    header.payload_bytes = static_cast<uint32_t>(payload.size());
  }
  AppendSegment(run.bytes, token, header, payload);
  return true;
}

void DatagramSocket::SendHighPriorityDatagrams() {
  TakeDueRuns(Priority::kHigh, {}, SIZE_MAX);
  SendBatch();
}

bool DatagramSocket::SendDueDatagrams(Time now, SendPolicy policy) {
  TakeDueRuns(Priority::kHigh, now, SIZE_MAX);
  TakeDueRuns(Priority::kNormal, now, policy.min_count);
  TakeDueRuns(Priority::kLow, now, policy.holds_low_priority ? 0 : SIZE_MAX);
  SendBatch();
  return !GetQueue(Priority::kNormal).empty();
}

void DatagramSocket::TakeDueRuns(Priority priority, Time now, size_t min_count) {
  IntrusiveList<QueuedRun>& queue = GetQueue(priority);
  for (size_t count = 0; !queue.empty() && (count < min_count || queue.front()->deadline <= now);
       ++count) {
    QueuedRun& queued = *queue.front();
    const auto last = last_runs_.find(queued.run.remote);
    if (last->second == &queued) last_runs_.erase(last);
    spare_runs_.PushBack(queued.hook);
    batch_.push_back(&queued.run);
    if (batch_.size() == kBatchSize) SendBatch();
  }
  if (queue.empty() || queue.back()->deadline != Time::max()) return;
  queue.ForEach([&](QueuedRun& queued) {
    if (queued.deadline != Time::max()) return;
    queued.deadline = now + kMaxBacklogDelay;
    postponed_count_ += priority == Priority::kNormal ? 1 : 0;
  });
}

void DatagramSocket::SendBatch() {
  if (batch_.empty()) return;
  TransmitDatagrams(batch_);
  sent_run_count_ += batch_.size();
  for (DatagramRun* run : batch_) {
    sent_count_ += run->CountDatagrams();
    run->bytes.clear();
    // Every buffer would otherwise grow to the size of the longest run.
    if (run->bytes.capacity() > kMaxSpareRunBytes / runs_.size()) {
      run->bytes.shrink_to_fit();
    }
  }
  batch_.clear();
}

void DatagramSocket::AddReceivedDatagram(const SocketAddress& source, std::span<char> datagram) {
  ++received_count_;
  while (datagram.size() >= kSegmentOverheadBytes) {
    uint64_t token = 0;
    std::memcpy(&token, datagram.data(), sizeof(token));
    const size_t byte_count =
        kSegmentOverheadBytes + ReadSegmentHeader(&datagram[sizeof(token)]).payload_bytes;
    if (byte_count > datagram.size()) return;
    const std::span<char> segment = datagram.subspan(sizeof(token), byte_count - sizeof(token));
    if (datagram.data() != received_end_ || !TryJoinSegment(source, token, segment)) {
      receivers_.prefetch(token);
      received_segments_.push_back({&source, token, segment});
    }
    datagram = datagram.subspan(byte_count);
    received_end_ = datagram.data();
  }
}

bool DatagramSocket::TryJoinSegment(const SocketAddress& source, uint64_t token,
                                    std::span<char> segment) {
  ReceivedSegment& last = received_segments_.back();
  if (last.token != token || *last.source != source) return false;
  const SegmentHeader last_header = ReadSegmentHeader(last.bytes.data());
  SegmentHeader header = ReadSegmentHeader(segment.data());
  const size_t payload_bytes = header.payload_bytes;
  header.offset -= last_header.payload_bytes;
  header.payload_bytes += last_header.payload_bytes;
  // The fields of a probe, which has no payload, have other meanings.
  if (last_header.payload_bytes == 0 ||
      last_header != GetPrefixHeader(header, last_header.payload_bytes)) {
    return false;
  }
  std::memcpy(last.bytes.data(), &header, sizeof(header));
  std::memmove(last.bytes.data() + last.bytes.size(), segment.data() + sizeof(header),
               payload_bytes);
  last.bytes = {last.bytes.data(), last.bytes.size() + payload_bytes};
  return true;
}

void DatagramSocket::DispatchSegments() {
  for (std::span<ReceivedSegment> rest = received_segments_; !rest.empty();) {
    size_t count = 0;
    for (size_t byte_count = 0;
         count < std::min(rest.size(), kMaxGroupSegmentCount) && byte_count < kMaxGroupBytes;
         ++count) {
      byte_count += rest[count].bytes.size();
    }
    DispatchGroup(rest.first(count));
    rest = rest.subspan(count);
  }
  received_segments_.clear();
  received_end_ = nullptr;
}

void DatagramSocket::DispatchGroup(std::span<ReceivedSegment> segments) {
  for (ReceivedSegment& segment : segments) {
    const auto entry = receivers_.find(segment.token);
    if (entry == receivers_.end()) continue;
    segment.receiver = entry->second.receiver;
    PrefetchBytes(segment.receiver, entry->second.prefetch_bytes);
  }
  for (const ReceivedSegment& segment : segments) {
    if (segment.receiver != nullptr) segment.receiver->PrefetchState();
  }
  PreviewRun run;
  for (const ReceivedSegment& segment : segments) {
    if (segment.receiver == nullptr) continue;
    run.AddPreviewer(segment.receiver->PreviewDatagram(*segment.source, segment.view()));
  }
  run.Finish();
  for (const ReceivedSegment& segment : segments) {
    if (const auto entry = receivers_.find(segment.token); entry != receivers_.end()) {
      entry->second.receiver->OnDatagram(*segment.source, segment.view());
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

void DatagramSocketSet::SendHighPriorityDatagrams() {
  for (const auto& socket : sockets_) socket->SendHighPriorityDatagrams();
}

bool DatagramSocketSet::SendDueDatagrams(Time now, DatagramSocket::SendPolicy policy) {
  bool has_backlog = false;
  for (const auto& socket : sockets_) has_backlog |= socket->SendDueDatagrams(now, policy);
  return has_backlog;
}

void DatagramSocketSet::SendQueuedDatagrams() {
  for (const auto& socket : sockets_) socket->SendQueuedDatagrams();
}

}  // namespace pairkv
