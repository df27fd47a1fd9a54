// The frame types of the native protocol. The numeric values are part of the wire format.
#ifndef PAIRKV_PROTOCOL_MESSAGE_TYPE_H_
#define PAIRKV_PROTOCOL_MESSAGE_TYPE_H_

#include <cstdint>

namespace pairkv {

enum class MessageType : uint8_t {
  // channel.h
  kHello = 1,
  kRefusal = 2,
  kDatagramUpgrade = 3,
  kDialerFeatures = 4,
  kFragment = 5,         // The next part of one background frame, which starts with its header.
  kPasswordRequest = 6,  // No payload.
  kPasswordReply = 7,    // The payload is the password.
  // Releases before 0.2.1 used 10, 11 and 16.
  // client_messages.h
  kMapRequest = 12,
  kMapReply = 13,
  kStatusRequest = 14,
  kStatusReply = 15,
  kRequest = 17,
  kReply = 18,
  // key_statistics.h
  kKeyStatisticsRequest = 110,
  kKeyStatisticsReply = 111,
  // request_deadline.h
  kRequestDeadline = 19,
  // replication/messages.h
  kBatch = 20,
  kBatchAck = 21,
  kImageChunk = 22,
  kCopyEnd = 23,
  kCopyResult = 24,
  kLogOnlyCopy = 25,
  kBackupRestarted = 26,
  kSuffixChunk = 27,
  kReceipt = 51,
  kCopyPause = 58,
  // replication/peer_network.cc
  kMergeRequest = 28,
  kMergeReply = 29,
  // transaction/messages.h
  kPrepare = 30,
  kVote = 31,
  kDecision = 32,
  kDecisionAck = 33,
  kDecisionQuery = 34,
  kVoteQuery = 35,
  kPartialVote = 36,
  // liveness_messages.h
  kPeerPing = 70,
  kPeerPong = 71,
  kUnreachableReport = 72,
  // credit.h
  kCredit = 80,
  kLoadReport = 81,
  // agent/: the payload is a Protobuf message.
  kControl = 40,
  // snapshot/messages.h
  kCutRequest = 60,
  kCutReply = 61,
  kPageRequest = 62,
  kSnapshotPage = 63,
  // snapshot/feed_messages.h
  kFeedRequest = 64,
  kFeedReply = 65,
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_MESSAGE_TYPE_H_
