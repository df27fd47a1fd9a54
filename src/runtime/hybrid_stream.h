// One end of an ordered byte stream that sends small writes as datagrams, and everything else,
// including what resent datagrams fail to repair, as records of a TCP connection. It performs no
// I/O. journal/datagrams.md describes the protocol.
#ifndef PAIRKV_RUNTIME_HYBRID_STREAM_H_
#define PAIRKV_RUNTIME_HYBRID_STREAM_H_

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

#include "common/byte_buffer.h"
#include "runtime/packet_pacer.h"
#include "runtime/resend_timer.h"
#include "runtime/segment_header.h"

namespace pairkv {

class HybridStream {
 public:
  static constexpr Duration kAckDelay = std::chrono::milliseconds(40);
  static constexpr Duration kMaxProbeRoundTrip = std::chrono::milliseconds(50);
  static constexpr Duration kAckTimeout = 2 * kAckDelay + kMaxProbeRoundTrip;
  // Under congestion, kAckDelay and kMaxProbeRoundTrip grow by this multiple of the spacing.
  // Otherwise late replies would cause bare acknowledgements and needless retransmissions.
  static constexpr int kSpacingAllowanceFactor = 6;
  static constexpr Duration kLateAckRequestDelay = std::chrono::seconds(4);
  // Streams resend early for this long after their process, or the remote one, missed a datagram.
  // Otherwise they do not, because a write without a reply then takes four packets instead of two.
  static constexpr Duration kLossLifetime = std::chrono::seconds(10);
  static constexpr Duration kMinProbeInterval = std::chrono::milliseconds(500);
  static constexpr Duration kMaxProbeInterval = std::chrono::seconds(16);
  // The next write after this time without a record is a record. That keeps the state in a NAT, and
  // takes fewer packets than TCP keepalives.
  static constexpr std::chrono::seconds kTcpRefreshInterval{30};
  // About the initial congestion window of TCP.
  static constexpr size_t kMaxUnacknowledgedBytes = size_t{16} << 10U;
  // The limit between nodes, with segmentation offload and without congestion or recent loss. A
  // busy link exceeds the first, and a record costs twice as much CPU time as datagrams.
  static constexpr size_t kMaxPeerUnacknowledgedBytes = size_t{64} << 10U;
  // Without segmentation offload, a record is cheaper than more datagrams.
  static constexpr size_t kMaxDatagramsPerFlush = 2;

  class Delegate {
   public:
    virtual ~Delegate() = default;
    virtual void SendDatagram(const SegmentHeader& header, std::string_view payload) = 0;
    // Whether SendDatagram has a destination.
    virtual bool CanReachRemote() const = 0;
    // Called for each probe, because the path's MTU may change.
    virtual size_t GetMaxPayloadBytes() const = 0;
    // See DatagramSocket.
    virtual bool HasSegmentationOffload() const = 0;
    // A timeout or a gap at this end started a repair over TCP.
    virtual void OnLoss() = 0;
    // A datagram to this end was lost or overtaken. Unlike a timeout, a stall does not cause that.
    virtual void RecordMissedDatagram(Time now) = 0;
    // The last argument of RecordMissedDatagram for any stream of this process, or Time::min().
    virtual Time GetLastMissTime() const = 0;
    // Only called after a datagram has arrived.
    virtual PacketPacer& GetPacer() = 0;
    // The number of streams, including this one, that have the same pacer.
    virtual int64_t GetSharingStreamCount() const = 0;
  };

  // `is_between_nodes` selects kMaxPeerUnacknowledgedBytes.
  explicit HybridStream(Delegate& delegate, bool is_between_nodes = false)
      : delegate_(delegate), is_between_nodes_(is_between_nodes) {}

  // Sends a prefix of `bytes` and any due control segment, as datagrams or by appending one record
  // to `tcp_output`. Returns the size of the prefix, which is 0 while the pacer holds the output.
  // Unless `is_urgent`, an acknowledgement is only requested after kLateAckRequestDelay.
  size_t Flush(std::string_view bytes, bool is_urgent, Time now, ByteBuffer& tcp_output);
  // Whether Flush has something to send even without new bytes.
  bool is_flush_due() const {
    return is_record_due_ || is_resend_due_ || is_hold_expired_ ||
           (is_ack_due_ && hold_deadline_ == Time::max());
  }
  // The next Flush does not wait for the pacer.
  void ExpireHold();
  // Whether the stream measures round trips and obeys the pacer.
  bool is_paced() const { return is_paced_; }
  size_t max_payload_bytes() const { return max_payload_bytes_; }

  // Returns the part of the payload that continues the stream. Ignores a malformed `segment`.
  std::string_view ReceiveDatagram(std::string_view segment, Time now);
  // Returns the payload of `segment` if it starts where the received bytes end.
  std::string_view PeekDatagram(std::string_view segment) const;
  // Removes at most one record from `input`, and returns the part of it that continues the stream,
  // or nullopt if the record is malformed.
  std::optional<std::string_view> ReceiveRecord(std::string_view& input, Time now);
  // Of the record that ReceiveRecord last read.
  const SegmentHeader& record_header() const { return record_; }

  // Time::max() if no timer is running.
  Time GetDeadline() const {
    return std::min(
        {ack_send_deadline_, ack_receive_deadline_, hold_deadline_, resend_timer_.deadline()});
  }
  void HandleDeadline(Time now);
  // Sends only records until a later probe succeeds, starting with the unacknowledged bytes.
  void FallBackToTcp(Time now);

  size_t GetUnacknowledgedBytes() const { return unacknowledged_.size(); }
  // Starts to load the memory in which Flush keeps `byte_count` bytes.
  void PrefetchSpace(size_t byte_count) const { unacknowledged_.PrefetchSpace(byte_count); }

 private:
  struct TimedSend {
    uint64_t end_offset = 0;  // 0 if there is none.
    Time time{};
  };

  // Returns true if the output must wait until hold_deadline_.
  bool HoldOutput(size_t byte_count, Time now);
  // Returns a header with only the spacings and `ack_age`.
  SegmentHeader CreateHeader(Time now);
  void ReportTiming(const SegmentHeader& header, Time now);
  Duration GetPathSpacing() const;
  bool CanSendDatagrams(size_t byte_count, Time now) const;
  bool IsWithinUnacknowledgedLimit(size_t byte_count, Time now) const;
  void SendDatagrams(std::string_view bytes, bool is_urgent, Time now);
  void ResendDatagrams(Time now);
  // Sends `bytes`, which end at `sent_offset_`. Only the last datagram has `last_flags` and the new
  // acknowledgement.
  void TransmitBytes(std::string_view bytes, uint8_t flags, uint8_t last_flags, Time now);
  // Whether a loss is repaired with datagrams first. Under congestion they would lengthen the
  // queue.
  bool CanResend() const;
  bool HasSeenLoss(Time now) const { return now < delegate_.GetLastMissTime() + kLossLifetime; }
  bool IsLossy(Time now) const {
    return (has_remote_seen_loss_ || HasSeenLoss(now)) && CanResend();
  }
  void HandleGap(Time now);
  // Follows a segment with kAckRequest.
  void AwaitAck(Time now);
  void SendProbeIfDue(Time now);
  void AppendRecord(std::string_view bytes, Time now, ByteBuffer& tcp_output);
  // Returns the ack_offset of a segment that is about to be sent.
  uint64_t TakeAckOffset();
  void RequestRepair(Time now);
  void HandleLoss(Time now);
  // Returns the new part of `payload`, whose `offset` is at most received_offset_.
  std::string_view AcceptPayload(uint64_t offset, std::string_view payload, Time now);
  // Applies the acknowledgement and the flags of a segment whose payload has been received.
  void CompleteSegment(const SegmentHeader& header, Time now);
  void DiscardUnacknowledged(size_t byte_count);

  Delegate& delegate_;

  uint64_t sent_offset_ = 0;
  uint64_t acked_offset_ = 0;
  uint64_t record_end_offset_ = 0;   // Of the last record.
  uint64_t awaited_ack_offset_ = 0;  // Valid while ack_receive_deadline_ is set.
  ByteBuffer unacknowledged_;        // The last bytes before sent_offset_ that no record carried.
  Time ack_receive_deadline_ = Time::max();
  Duration ack_timeout_ = kAckTimeout;    // For the last request.
  std::array<TimedSend, 2> timed_sends_;  // An older unacknowledged one, and the last.
  Time hold_deadline_ = Time::max();
  bool is_hold_expired_ = false;
  ResendTimer resend_timer_;  // Runs only while ack_receive_deadline_ is set.

  uint64_t received_offset_ = 0;
  Time last_receive_time_{};  // When received_offset_ last grew.
  uint64_t sent_ack_offset_ = 0;
  Time ack_send_deadline_ = Time::max();  // Of an acknowledgement or of a late request for one.
  bool is_ack_requested_ = false;  // The remote acknowledgement timer covers the next segment.
  bool is_ack_due_ = false;
  bool is_record_due_ = false;
  bool is_repair_request_due_ = false;
  bool is_resend_due_ = false;
  bool is_resend_request_due_ = false;  // Implies is_resend_due_.
  bool has_remote_seen_loss_ = false;
  bool remote_accepts_resends_ = false;
  Time next_gap_request_time_ = Time::min();  // Earlier gaps are those that a request has covered.

  const bool is_between_nodes_;
  bool is_path_validated_ = false;
  bool is_paced_ = false;
  int64_t consecutive_loss_count_ = 0;  // Since the remote end last got a datagram.
  size_t max_payload_bytes_ = 0;
  Time last_record_send_time_ = Time::min();
  Time last_record_time_ = Time::min();  // In either direction.
  Time last_probe_time_ = Time::min();
  Time next_probe_time_ = Time::min();
  Duration probe_interval_ = kMinProbeInterval;

  SegmentHeader record_;              // Of the record that is being received.
  size_t record_received_bytes_ = 0;  // Including its header.
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_HYBRID_STREAM_H_
