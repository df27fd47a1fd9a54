#include "runtime/hybrid_stream.h"

#include <cstring>
#include <utility>

namespace pairkv {
namespace {

// Bounds the copy that one flush makes of a backlog.
constexpr size_t kMaxRecordBytes = size_t{512} << 10U;
constexpr size_t kMaxIdleCapacityBytes = 2048;
constexpr size_t kMaxPeerIdleCapacityBytes = size_t{16} << 10U;
// After more losses without a delivered datagram, the path is blocked. One lost datagram can count
// twice: by the timer, and by the remote repair request.
constexpr int kMaxConsecutiveLossCount = 2;

uint8_t EncodeDuration(Duration duration) {
  const int64_t unit_count = duration / SegmentHeader::kTimeUnit;
  return unit_count < 0 || unit_count > UINT8_MAX ? 0 : static_cast<uint8_t>(unit_count);
}

SegmentHeader CreateProbeHeader(SegmentHeader::Flag flag) {
  return std::bit_cast<SegmentHeader>(ProbeHeader{.flags = flag});
}

ResendTimer::AckKind GetAckKind(const SegmentHeader& header) {
  if ((header.flags & SegmentHeader::kResent) != 0) return ResendTimer::AckKind::kAnswerToResend;
  return header.payload_bytes > 0 ? ResendTimer::AckKind::kWithPayload
                                  : ResendTimer::AckKind::kDelayed;
}

}  // namespace

size_t HybridStream::Flush(std::string_view bytes, bool is_urgent, Time now,
                           ByteBuffer& tcp_output) {
  if ((bytes.empty() && !is_flush_due()) || HoldOutput(bytes.size(), now)) return 0;
  if (CanSendDatagrams(bytes.size(), now)) {
    const bool is_only_resend = is_resend_due_ && bytes.empty();
    if (is_resend_due_) ResendDatagrams(now);
    if (!is_only_resend) SendDatagrams(bytes, is_urgent || is_ack_due_ || IsLossy(now), now);
  } else {
    // A busy stream reaches the limit before its timeout, and this record then repairs any loss.
    if (!is_record_due_ && bytes.size() < unacknowledged_.size() &&
        !IsWithinUnacknowledgedLimit(bytes.size(), now) &&
        ++consecutive_loss_count_ > kMaxConsecutiveLossCount) {
      FallBackToTcp(now);
    }
    SendProbeIfDue(now);
    last_record_time_ = last_record_send_time_ = now;
    bytes = bytes.substr(0, kMaxRecordBytes);
    AppendRecord(bytes, now, tcp_output);
  }
  if (!bytes.empty()) timed_sends_[timed_sends_[0].end_offset == 0 ? 0 : 1] = {sent_offset_, now};
  return bytes.size();
}

void HybridStream::ExpireHold() {
  is_hold_expired_ = true;
  hold_deadline_ = Time::max();
}

std::string_view HybridStream::ReceiveDatagram(std::string_view segment, Time now) {
  SegmentHeader header;
  if (segment.size() < sizeof(header)) return {};
  std::memcpy(&header, segment.data(), sizeof(header));
  std::string_view payload = segment.substr(sizeof(header));
  if (header.payload_bytes != payload.size() || header.ack_offset > sent_offset_) return {};
  if (header.flags == SegmentHeader::kProbe || header.flags == SegmentHeader::kProbeReply) {
    is_paced_ = delegate_.GetPacer().is_enabled();
    remote_accepts_resends_ =
        (std::bit_cast<ProbeHeader>(header).features & ProbeHeader::kResendFeature) != 0;
  }
  if (header.flags == SegmentHeader::kProbe) {
    delegate_.SendDatagram(CreateProbeHeader(SegmentHeader::kProbeReply), {});
  } else if (header.flags == SegmentHeader::kProbeReply) {
    const Duration allowance = kSpacingAllowanceFactor * GetPathSpacing();
    if (now <= last_probe_time_ + kMaxProbeRoundTrip + allowance) {
      is_path_validated_ = true;
      consecutive_loss_count_ = 0;
    }
  } else if (header.offset > received_offset_) {
    HandleGap(now);
  } else if ((header.flags & ~SegmentHeader::kDataDatagramFlags) == 0) {
    has_remote_seen_loss_ = (header.flags & SegmentHeader::kLossSeen) != 0;
    payload = AcceptPayload(header.offset, payload, now);
    if ((header.flags & SegmentHeader::kResent) != 0 && !payload.empty()) {
      delegate_.RecordMissedDatagram(now);
      next_gap_request_time_ = Time::min();
    }
    if ((header.flags & SegmentHeader::kRepairRequest) != 0) is_resend_due_ = true;
    CompleteSegment(header, now);
    return payload;
  }
  return {};
}

std::string_view HybridStream::PeekDatagram(std::string_view segment) const {
  SegmentHeader header;
  if (segment.size() < sizeof(header)) return {};
  std::memcpy(&header, segment.data(), sizeof(header));
  return header.offset == received_offset_ ? segment.substr(sizeof(header)) : std::string_view();
}

std::optional<std::string_view> HybridStream::ReceiveRecord(std::string_view& input, Time now) {
  if (record_received_bytes_ < sizeof(record_)) {
    const size_t copied_bytes =
        input.copy(reinterpret_cast<char*>(&record_) + record_received_bytes_,
                   sizeof(record_) - record_received_bytes_);
    input.remove_prefix(copied_bytes);
    record_received_bytes_ += copied_bytes;
    if (record_received_bytes_ < sizeof(record_)) return std::string_view();
    if (record_.offset > received_offset_ || record_.ack_offset > sent_offset_ ||
        record_.flags >= SegmentHeader::kProbe) {
      return std::nullopt;
    }
  }
  const size_t payload_index = record_received_bytes_ - sizeof(record_);
  std::string_view payload = input.substr(0, record_.payload_bytes - payload_index);
  input.remove_prefix(payload.size());
  record_received_bytes_ += payload.size();
  payload = AcceptPayload(record_.offset + payload_index, payload, now);
  if (record_received_bytes_ == sizeof(record_) + record_.payload_bytes) {
    record_received_bytes_ = 0;
    last_record_time_ = now;
    CompleteSegment(record_, now);
    if ((record_.flags & SegmentHeader::kRepairRequest) != 0) HandleLoss(now);
  }
  return payload;
}

void HybridStream::HandleDeadline(Time now) {
  if (now >= ack_send_deadline_) {
    ack_send_deadline_ = Time::max();
    is_ack_due_ = true;
  }
  if (now >= ack_receive_deadline_) RequestRepair(now);
  if (now >= resend_timer_.deadline()) {
    resend_timer_.BackOff(now);
    if (CanResend()) is_resend_due_ = is_resend_request_due_ = true;
  }
  if (now >= hold_deadline_) ExpireHold();
}

void HybridStream::FallBackToTcp(Time now) {
  if (!unacknowledged_.empty()) is_record_due_ = true;
  if (!std::exchange(is_path_validated_, false)) return;
  if (now > last_probe_time_ + kMaxProbeInterval) probe_interval_ = kMinProbeInterval;
  next_probe_time_ = now + probe_interval_;
  last_probe_time_ = Time::min();
}

bool HybridStream::HoldOutput(size_t byte_count, Time now) {
  const bool is_hold_expired = std::exchange(is_hold_expired_, false);
  if (!is_paced_) return false;
  PacketPacer& pacer = delegate_.GetPacer();
  // Neither a repair nor a full packet waits.
  if (!is_hold_expired && !is_record_due_ && !is_resend_due_ && byte_count < max_payload_bytes_) {
    Time send_time = pacer.GetSendTime(now);
    // A record shares no packet, so each stream gets only its part of the packet rate. That also
    // lets the last record be acknowledged, which ends the records.
    if (!is_ack_due_ && !CanSendDatagrams(byte_count, now)) {
      const int64_t factor =
          std::min<int64_t>(delegate_.GetSharingStreamCount(), kSpacingAllowanceFactor);
      send_time = std::max(send_time, last_record_send_time_ + factor * pacer.GetPathSpacing());
    }
    if (send_time > now) {
      hold_deadline_ = std::min(hold_deadline_, send_time);
      return true;
    }
  }
  hold_deadline_ = Time::max();
  pacer.RecordSend(now);
  return false;
}

SegmentHeader HybridStream::CreateHeader(Time now) {
  if (!is_paced_) return {};
  return {.process_spacing = EncodeDuration(delegate_.GetPacer().GetProcessSpacing()),
          .path_spacing = EncodeDuration(GetPathSpacing()),
          .ack_age = EncodeDuration(now - last_receive_time_ + SegmentHeader::kTimeUnit)};
}

void HybridStream::ReportTiming(const SegmentHeader& header, Time now) {
  PacketPacer& pacer = delegate_.GetPacer();
  pacer.set_remote_spacing(header.process_spacing * SegmentHeader::kTimeUnit);
  for (TimedSend& send : timed_sends_) {
    if (send.end_offset == 0 || send.end_offset > header.ack_offset) continue;
    if (std::exchange(send.end_offset, 0) == header.ack_offset && header.ack_age != 0) {
      pacer.RecordRoundTrip(now - send.time - (header.ack_age - 1) * SegmentHeader::kTimeUnit, now);
    }
  }
}

Duration HybridStream::GetPathSpacing() const {
  return is_paced_ ? delegate_.GetPacer().GetPathSpacing() : Duration::zero();
}

// No datagram follows an unacknowledged record, so a gap at the receiver always means a fault.
bool HybridStream::CanSendDatagrams(size_t byte_count, Time now) const {
  return is_path_validated_ && !is_record_due_ && acked_offset_ >= record_end_offset_ &&
         now < last_record_time_ + kTcpRefreshInterval &&
         (byte_count <= kMaxDatagramsPerFlush * max_payload_bytes_ || IsLossy(now) ||
          (delegate_.HasSegmentationOffload() && CanResend())) &&
         IsWithinUnacknowledgedLimit(byte_count, now);
}

bool HybridStream::IsWithinUnacknowledgedLimit(size_t byte_count, Time now) const {
  const size_t total_bytes = unacknowledged_.size() + byte_count;
  return total_bytes <= kMaxUnacknowledgedBytes ||
         (total_bytes <= kMaxPeerUnacknowledgedBytes && is_between_nodes_ &&
          delegate_.HasSegmentationOffload() && CanResend() && !IsLossy(now));
}

void HybridStream::SendDatagrams(std::string_view bytes, bool is_urgent, Time now) {
  unacknowledged_.Append(bytes);
  sent_offset_ += bytes.size();
  // A datagram that first carries a requested acknowledgement needs none itself: if it is lost, the
  // remote timer expires, or a later datagram shows the gap.
  if (is_ack_requested_ || unacknowledged_.empty()) return TransmitBytes(bytes, 0, 0, now);
  if (!is_urgent) {
    const Time request_deadline = std::min(ack_send_deadline_, now + kLateAckRequestDelay);
    TransmitBytes(bytes, 0, 0, now);
    ack_send_deadline_ = request_deadline;
    return;
  }
  TransmitBytes(bytes, 0, SegmentHeader::kAckRequest, now);
  resend_timer_.RecordAckRequest(sent_offset_, now);
  AwaitAck(now);
}

void HybridStream::ResendDatagrams(Time now) {
  is_resend_due_ = false;
  timed_sends_ = {};  // Their acknowledgements would measure the repair.
  uint8_t last_flags =
      std::exchange(is_resend_request_due_, false) ? SegmentHeader::kRepairRequest : 0;
  // The remote timer may not cover these bytes, and a late request may be pending for them.
  const bool requests_ack = !unacknowledged_.empty();
  if (requests_ack) last_flags |= SegmentHeader::kAckRequest;
  TransmitBytes(unacknowledged_.view(), SegmentHeader::kResent, last_flags, now);
  if (requests_ack) AwaitAck(now);
}

void HybridStream::TransmitBytes(std::string_view bytes, uint8_t flags, uint8_t last_flags,
                                 Time now) {
  SegmentHeader header = CreateHeader(now);
  header.offset = sent_offset_ - bytes.size();
  header.flags = flags;
  if (remote_accepts_resends_ && HasSeenLoss(now)) header.flags |= SegmentHeader::kLossSeen;
  // An acknowledgement would stop the remote timer, which also covers the later datagrams.
  header.payload_bytes = static_cast<uint32_t>(max_payload_bytes_);
  for (; bytes.size() > max_payload_bytes_; bytes.remove_prefix(max_payload_bytes_)) {
    delegate_.SendDatagram(header, bytes.substr(0, max_payload_bytes_));
    header.offset += max_payload_bytes_;
  }
  header.ack_offset = TakeAckOffset();
  header.payload_bytes = static_cast<uint32_t>(bytes.size());
  header.flags |= last_flags;
  delegate_.SendDatagram(header, bytes);
}

bool HybridStream::CanResend() const {
  return is_path_validated_ && remote_accepts_resends_ && GetPathSpacing() == Duration::zero();
}

// A timer at one of the ends covers the missing bytes, and so also the loss of this request.
void HybridStream::HandleGap(Time now) {
  delegate_.RecordMissedDatagram(now);
  if (!CanResend() || !CanSendDatagrams(0, now)) return RequestRepair(now);
  if (now < next_gap_request_time_) return;
  next_gap_request_time_ = now + resend_timer_.GetTimeout();
  is_resend_due_ = is_resend_request_due_ = true;
}

void HybridStream::AwaitAck(Time now) {
  awaited_ack_offset_ = sent_offset_;
  // The remote delay and the round trip each get the allowance.
  ack_timeout_ = kAckTimeout + 2 * kSpacingAllowanceFactor * GetPathSpacing();
  ack_receive_deadline_ = std::min(ack_receive_deadline_, now + ack_timeout_);
  if (IsLossy(now)) resend_timer_.Start(now);
}

void HybridStream::SendProbeIfDue(Time now) {
  if (is_path_validated_ || now < next_probe_time_ || !delegate_.CanReachRemote()) return;
  delegate_.SendDatagram(CreateProbeHeader(SegmentHeader::kProbe), {});
  max_payload_bytes_ = delegate_.GetMaxPayloadBytes();
  last_probe_time_ = now;
  next_probe_time_ = now + probe_interval_;
  probe_interval_ = std::min(2 * probe_interval_, kMaxProbeInterval);
}

void HybridStream::AppendRecord(std::string_view bytes, Time now, ByteBuffer& tcp_output) {
  SegmentHeader header = CreateHeader(now);
  header.offset = sent_offset_ - unacknowledged_.size();
  header.ack_offset = TakeAckOffset();
  header.payload_bytes = static_cast<uint32_t>(unacknowledged_.size() + bytes.size());
  sent_offset_ += bytes.size();
  if (header.payload_bytes > 0) record_end_offset_ = sent_offset_;
  if (std::exchange(is_repair_request_due_, false)) {
    header.flags = SegmentHeader::kRepairRequest;
  } else if (ack_receive_deadline_ != Time::max()) {
    // The record may overtake the datagram that carried the request.
    header.flags = SegmentHeader::kAckRequest;
    AwaitAck(now);
  }
  is_record_due_ = is_resend_due_ = is_resend_request_due_ = false;
  tcp_output.Reserve(sizeof(header) + header.payload_bytes);
  tcp_output.AppendObject(header);
  tcp_output.Append(unacknowledged_.view());
  tcp_output.Append(bytes);
  DiscardUnacknowledged(unacknowledged_.size());
}

uint64_t HybridStream::TakeAckOffset() {
  is_ack_requested_ = is_ack_due_ = false;
  ack_send_deadline_ = Time::max();
  return sent_ack_offset_ = received_offset_;
}

void HybridStream::RequestRepair(Time now) {
  if (is_path_validated_) delegate_.OnLoss();
  HandleLoss(now);
  is_repair_request_due_ = true;
  ack_receive_deadline_ = Time::max();
  resend_timer_.Stop();
}

// Under congestion a full queue explains the loss, and records would only add packets to it.
void HybridStream::HandleLoss(Time now) {
  timed_sends_ = {};  // Their acknowledgements would measure the repair.
  if (GetPathSpacing() == Duration::zero() ||
      ++consecutive_loss_count_ > kMaxConsecutiveLossCount) {
    FallBackToTcp(now);
  } else {
    delegate_.GetPacer().RecordLoss(now);
  }
  is_record_due_ = true;
}

std::string_view HybridStream::AcceptPayload(uint64_t offset, std::string_view payload, Time now) {
  payload.remove_prefix(std::min<uint64_t>(received_offset_ - offset, payload.size()));
  received_offset_ += payload.size();
  if (!payload.empty()) last_receive_time_ = now;
  return payload;
}

void HybridStream::CompleteSegment(const SegmentHeader& header, Time now) {
  if (is_paced_) ReportTiming(header, now);
  if (header.ack_offset > acked_offset_) {
    // Output that was held for a record may now be a datagram, which waits less.
    if (hold_deadline_ != Time::max() && acked_offset_ < record_end_offset_ &&
        header.ack_offset >= record_end_offset_) {
      hold_deadline_ = std::min(hold_deadline_, delegate_.GetPacer().GetSendTime(now));
    }
    acked_offset_ = header.ack_offset;
    const uint64_t remaining_bytes = sent_offset_ - acked_offset_;
    if (remaining_bytes < unacknowledged_.size()) {
      DiscardUnacknowledged(unacknowledged_.size() - remaining_bytes);
      consecutive_loss_count_ = 0;
    }
    resend_timer_.RecordAck(acked_offset_, GetAckKind(header), now);
    resend_timer_.Stop();
    if (std::exchange(ack_receive_deadline_, Time::max()) != Time::max() &&
        acked_offset_ < awaited_ack_offset_) {
      ack_receive_deadline_ = now + ack_timeout_;
      if (IsLossy(now)) resend_timer_.Start(now);
    }
  }
  if ((header.flags & SegmentHeader::kAckRequest) != 0 &&
      header.offset + header.payload_bytes > sent_ack_offset_ &&
      !std::exchange(is_ack_requested_, true)) {
    const Duration allowance =
        kSpacingAllowanceFactor * header.path_spacing * SegmentHeader::kTimeUnit;
    ack_send_deadline_ = std::min(ack_send_deadline_, now + kAckDelay + allowance);
  }
}

void HybridStream::DiscardUnacknowledged(size_t byte_count) {
  unacknowledged_.Consume(byte_count);
  if (!unacknowledged_.empty()) return;
  unacknowledged_.Reset(is_between_nodes_ ? kMaxPeerIdleCapacityBytes : kMaxIdleCapacityBytes);
}

}  // namespace pairkv
