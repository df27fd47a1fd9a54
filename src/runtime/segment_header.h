// The header of the segments that a HybridStream sends. See docs/formats.md.
#ifndef PAIRKV_RUNTIME_SEGMENT_HEADER_H_
#define PAIRKV_RUNTIME_SEGMENT_HEADER_H_

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "common/types.h"

namespace pairkv {

// Precedes the payload of a datagram or of a TCP record. Little-endian.
struct SegmentHeader {
  enum Flag : uint8_t {
    // The sender runs its acknowledgement timer until this segment is acknowledged.
    kAckRequest = 1,
    // The receiver must answer at once, with its unacknowledged datagram bytes. The answer to a
    // record is a record.
    kRepairRequest = 2,
    // Datagrams only; see ProbeHeader.
    kProbe = 4,
    kProbeReply = 8,
    // Datagrams only. The payload, if any, has been sent before.
    kResent = 16,
    // Datagrams only. The sender's process has recently missed a datagram.
    kLossSeen = 32,
  };
  static constexpr uint8_t kDataDatagramFlags = kAckRequest | kRepairRequest | kResent | kLossSeen;

  static constexpr Duration kTimeUnit = std::chrono::microseconds(250);

  uint64_t offset = 0;      // Of the payload in the sender's stream.
  uint64_t ack_offset = 0;  // The number of bytes that the sender has received.
  uint32_t payload_bytes = 0;
  uint8_t flags = 0;
  // These three count kTimeUnit.
  uint8_t process_spacing = 0;  // What the sender's SpacingController asks of all its peers.
  uint8_t path_spacing = 0;     // What the sender applies, and bases its acknowledgement timer on.
  uint8_t ack_age = 0;          // 1 + the time since the last byte arrived, or 0 if out of range.

  bool operator==(const SegmentHeader&) const = default;
};

// A segment without a payload that tests whether datagrams arrive, or answers such a test.
struct ProbeHeader {
  // Release 0.1.3 shares datagrams and spaces packets only toward a process that announces this.
  static constexpr uint64_t kCoalescingFeature = 1;
  // The sender accepts datagrams with kRepairRequest, kResent and kLossSeen.
  static constexpr uint64_t kResendFeature = 2;

  uint64_t features = kCoalescingFeature | kResendFeature;
  std::array<uint8_t, 12> padding{};
  uint8_t flags = 0;  // SegmentHeader::kProbe or SegmentHeader::kProbeReply.
  std::array<uint8_t, 3> trailing_padding{};
};

static_assert(offsetof(ProbeHeader, flags) == offsetof(SegmentHeader, flags));
static_assert(std::endian::native == std::endian::little && sizeof(SegmentHeader) == 24);

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_SEGMENT_HEADER_H_
