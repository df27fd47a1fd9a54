#include "runtime/datagram_path.h"

#include <fmt/core.h>

namespace pairkv {

std::unique_ptr<DatagramPath> DatagramPath::Create(Runtime& runtime, DatagramSocketSet& sockets,
                                                   const Addresses& addresses, Owner& owner) {
  DatagramSocket* socket = sockets.GetSocket(addresses.local);
  if (socket == nullptr) return nullptr;
  return std::make_unique<DatagramPath>(runtime, sockets, *socket, addresses.remote, owner);
}

DatagramPath::DatagramPath(Runtime& runtime, DatagramSocketSet& sockets, DatagramSocket& socket,
                           const SocketAddress& remote, Owner& owner)
    : runtime_(runtime),
      sockets_(sockets),
      socket_(socket),
      owner_(owner),
      priority_(owner.GetDatagramPriority()),
      remote_(remote),
      held_flush_count_(runtime.counters().Get("held_flushes")),
      local_token_(socket.RegisterReceiver(*this, sizeof(*this))),
      timer_(runtime,
             [this] {
               timer_deadline_ = Time::max();
               stream_.HandleDeadline(runtime_.GetTime());
               ScheduleWork();
             }),
      stream_(*this, /*is_between_nodes=*/priority_ == DatagramSocket::Priority::kHigh) {}

void DatagramPath::SetReceiveEnabled(bool enabled) {
  if (std::exchange(is_receive_enabled_, enabled) == enabled || enabled) return;
  stream_.FallBackToTcp(runtime_.GetTime());
  ScheduleWork();
}

size_t DatagramPath::Flush(std::string_view bytes, ByteBuffer& tcp_output) {
  const bool is_urgent = non_urgent_bytes_ != bytes.size();
  const DatagramSocket::Priority usual_priority = priority_;
  if (!bytes.empty() && std::exchange(skips_packet_spacing_, false)) {
    stream_.ExpireHold();
    priority_ = DatagramSocket::Priority::kHigh;
  } else if (!is_urgent && !stream_.is_flush_due()) {
    priority_ = DatagramSocket::Priority::kLow;
  }
  const size_t sent_bytes = stream_.Flush(bytes, is_urgent, runtime_.GetTime(), tcp_output);
  priority_ = usual_priority;
  if (sent_bytes > 0) {
    non_urgent_bytes_ = 0;
  } else if (!bytes.empty()) {
    ++held_flush_count_;
  }
  ScheduleWork();
  return sent_bytes;
}

absl::StatusOr<std::string_view> DatagramPath::ReceiveRecords(std::string_view input,
                                                              ByteBuffer& storage) {
  std::string_view last_part;
  while (!input.empty()) {
    storage.Append(last_part);
    const std::optional<std::string_view> part = stream_.ReceiveRecord(input, GetReceiveTime());
    if (!part) {
      const SegmentHeader& header = stream_.record_header();
      return absl::InvalidArgumentError(
          fmt::format("invalid TCP record with offset={} ack_offset={} flags={}", header.offset,
                      header.ack_offset, header.flags));
    }
    last_part = *part;
  }
  ScheduleWork();
  if (storage.empty()) return last_part;
  storage.Append(last_part);
  return storage.view();
}

void DatagramPath::PrefetchState() const {
  for (const auto& [address, byte_count] : prefetch_ranges_) PrefetchBytes(address, byte_count);
}

InputPreviewer* DatagramPath::PreviewDatagram(const SocketAddress& source,
                                              std::string_view segment) {
  const std::string_view bytes = stream_.PeekDatagram(segment);
  return bytes.empty() || !AcceptsSource(source) ? nullptr : owner_.PreviewDatagramInput(bytes);
}

void DatagramPath::OnDatagram(const SocketAddress& source, std::string_view segment) {
  if (!AcceptsSource(source)) return;
  if (pacer_ == nullptr || source.GetPort() != remote_.GetPort()) {
    remote_.SetPort(source.GetPort());  // A NAT may change it at any time.
    pacer_ = sockets_.GetPacer(socket_.address(), remote_);
  }
  const std::string_view bytes = stream_.ReceiveDatagram(segment, GetReceiveTime());
  ScheduleWork();
  if (!bytes.empty()) owner_.OnDatagramInput(bytes);
}

void DatagramPath::SendDatagram(const SegmentHeader& header, std::string_view payload) {
  if ((header.flags & SegmentHeader::kResent) != 0) [[unlikely]] {
    runtime_.counters().Increment("datagrams_resent");
  } else if (payload.empty() && (header.flags & ~SegmentHeader::kLossSeen) == 0) {
    runtime_.counters().Increment("datagram_acks_sent");
  }
  socket_.QueueSegment(remote_, remote_token_, header, payload,
                       DatagramSocket::kSegmentOverheadBytes + stream_.max_payload_bytes(),
                       priority_);
}

// A datagram of the size of a TCP segment fits the path's MTU.
size_t DatagramPath::GetMaxPayloadBytes() const {
  constexpr size_t kHeaderBytes = DatagramSocket::kSegmentOverheadBytes;
  return std::clamp(owner_.GetMaxSegmentBytes(), kHeaderBytes, DatagramSocket::kMaxDatagramBytes) -
         kHeaderBytes;
}

// Runtime::GetTime is cached, so input can arrive after it. That would shorten a measured round
// trip, and the least one is the base of all queueing delays.
Time DatagramPath::GetReceiveTime() const {
  return stream_.is_paced() ? runtime_.ReadPreciseTime() : runtime_.GetTime();
}

void DatagramPath::ScheduleWork() {
  if (stream_.is_flush_due()) owner_.OnFlushDue();
  const Time deadline = stream_.GetDeadline();
  if (std::exchange(timer_deadline_, deadline) == deadline) return;
  timer_.Stop();
  if (deadline != Time::max()) timer_.Start(deadline - runtime_.GetTime());
}

}  // namespace pairkv
