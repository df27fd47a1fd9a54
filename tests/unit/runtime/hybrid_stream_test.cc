#include "runtime/hybrid_stream.h"

#include "tests/unit/runtime/stream_pair.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// With `is_congested`, one end in each burst asks for the maximum spacing.
void CheckDeliveryUnderFaults(bool is_congested, bool has_segmentation_offload = false) {
  size_t datagram_bytes = 0;
  size_t loss_count = 0;
  for (uint64_t seed = 0; seed < (is_congested ? 1000 : 2000); ++seed) {
    StreamPair pair(seed);
    pair.has_segmentation_offload = has_segmentation_offload;
    const auto choose = [&](std::array<size_t, 4> values) { return values[pair.DrawBelow(4)]; };
    for (int burst = 0; burst < 30; ++burst) {
      pair.loss_percent = {choose({0, 0, 20, 100}), choose({0, 0, 20, 100})};
      pair.duplicate_percent = choose({0, 0, 10, 50});
      pair.max_datagram_delay_ms = choose({1, 3, 30, 5000});
      pair.max_tcp_delay_ms = choose({1, 3, 30, 100});
      if (is_congested) pair.ends[pair.DrawBelow(2)].RecordCongestion();
      for (size_t count = 1 + pair.DrawBelow(8); count > 0; --count) {
        pair.Write(pair.DrawBelow(2), 1 + pair.DrawBelow(choose({10, 10, 200, 300})),
                   pair.DrawBelow(8) != 0);
        if (pair.DrawBelow(50) == 0) pair.ends[pair.DrawBelow(2)].stream.FallBackToTcp(pair.now);
        pair.RunFor(milliseconds(pair.DrawBelow(choose({1, 4, 10, 150}))));
      }
      // No further write helps to detect a loss. Each delayed acknowledgement may restart a timer.
      if (!pair.ends[0].is_urgent || !pair.ends[1].is_urgent)
        pair.RunFor(HybridStream::kLateAckRequestDelay);
      pair.RunFor(seconds(is_congested ? 3 : 1));
      ASSERT_TRUE(pair.IsEverythingDelivered()) << "seed=" << seed << " burst=" << burst;
      pair.loss_percent = {};
      pair.max_datagram_delay_ms = pair.max_tcp_delay_ms = 1;
      pair.RunFor(HybridStream::kMaxProbeInterval);
      for (const StreamPair::End& end : pair.ends) {
        ASSERT_EQ(end.stream.GetDeadline(), Time::max()) << "seed=" << seed << " burst=" << burst;
      }
      if (pair.DrawBelow(4) != 0) pair.ExchangeRequestAndReply();
    }
    datagram_bytes += pair.ends[0].datagram_bytes;
    loss_count += pair.ends[0].loss_count;
  }
  EXPECT_GT(datagram_bytes, 1'000'000);
  EXPECT_GT(loss_count, 5000);
}

TEST(HybridStreamTest, DeliversInOrderWithinABoundUnderLossDuplicationAndReordering) {
  CheckDeliveryUnderFaults(/*is_congested=*/false);
}

TEST(HybridStreamTest, DeliversInOrderWithinABoundWhileThePacerHoldsOutput) {
  CheckDeliveryUnderFaults(/*is_congested=*/true);
}

TEST(HybridStreamTest, DeliversInOrderWithinABoundWithSegmentationOffload) {
  CheckDeliveryUnderFaults(/*is_congested=*/false, /*has_segmentation_offload=*/true);
}

TEST(HybridStreamTest, RequestAndReplyTakeOneDatagramEachOnAnIdleConnection) {
  StreamPair pair;
  pair.ValidatePath();
  for (int count = 0; count < 10; ++count) {
    pair.ExchangeRequestAndReply();
    pair.RunFor(seconds(2));
  }
  EXPECT_TRUE(pair.IsEverythingDelivered());
  for (const StreamPair::End& end : pair.ends) {
    EXPECT_EQ(end.datagram_count, 10);
    EXPECT_EQ(end.record_count, 0);
  }
}

TEST(HybridStreamTest, BusyConnectionSendsOneRecordInEachRefreshInterval) {
  StreamPair pair;
  pair.ValidatePath();
  while (pair.now < 10 * HybridStream::kTcpRefreshInterval + seconds(20)) {
    pair.ExchangeRequestAndReply();
    pair.RunFor(seconds(1));
  }
  EXPECT_TRUE(pair.IsEverythingDelivered());
  EXPECT_EQ(pair.ends[0].record_count + pair.ends[1].record_count, 10);
}

TEST(HybridStreamTest, OneWayMessageGetsADelayedAcknowledgement) {
  StreamPair pair;
  pair.ValidatePath();
  pair.Write(0, 10);
  pair.RunFor(seconds(30));
  EXPECT_EQ(pair.ends[1].datagram_count, 1);
  EXPECT_EQ(pair.ends[0].record_count + pair.ends[1].record_count, 0);
  EXPECT_EQ(pair.ends[0].stream.GetUnacknowledgedBytes(), 0);
}

TEST(HybridStreamTest, NextRequestAcknowledgesANonUrgentWrite) {
  StreamPair pair;
  pair.ValidatePath();
  pair.Write(0, 10, /*is_urgent=*/false);
  pair.RunFor(HybridStream::kLateAckRequestDelay / 2);
  EXPECT_TRUE(pair.IsEverythingDelivered());
  pair.ExchangeRequestAndReply();
  pair.RunFor(seconds(30));
  EXPECT_EQ(pair.ends[0].datagram_count, 2);
  EXPECT_EQ(pair.ends[1].datagram_count, 1);
}

TEST(HybridStreamTest, LostReplyIsRepairedByTheTimerOfItsRequest) {
  StreamPair pair;
  pair.ValidatePath();
  pair.loss_percent[0] = 100;
  pair.ExchangeRequestAndReply();
  EXPECT_FALSE(pair.IsEverythingDelivered());
  pair.RunFor(HybridStream::kAckTimeout);
  EXPECT_TRUE(pair.IsEverythingDelivered());
}

void LoseDatagramBeforeAnother(StreamPair& pair) {
  for (const size_t loss_percent : {100, 0}) {
    pair.loss_percent[1] = loss_percent;
    pair.Write(0, 10);
    pair.RunFor(milliseconds(5));
  }
}

TEST(HybridStreamTest, GapIsRepairedByDatagramsWithoutATimeout) {
  StreamPair pair;
  pair.ValidatePath();
  LoseDatagramBeforeAnother(pair);
  EXPECT_TRUE(pair.IsEverythingDelivered());
  pair.RunFor(seconds(1));
  EXPECT_EQ(pair.ends[0].record_count + pair.ends[1].record_count, 0);
}

TEST(HybridStreamTest, GapAtAPeerThatCannotResendIsRepairedByTcpAndDatagramsResumeLater) {
  StreamPair pair;
  pair.probe_features = ProbeHeader::kCoalescingFeature;
  pair.ValidatePath();
  LoseDatagramBeforeAnother(pair);
  EXPECT_TRUE(pair.IsEverythingDelivered());
  const size_t datagram_bytes = pair.ends[0].datagram_bytes;
  pair.ExchangeRequestAndReply();
  EXPECT_EQ(pair.ends[0].datagram_bytes, datagram_bytes);
  pair.RunFor(HybridStream::kMaxProbeInterval);
  pair.ValidatePath();
  pair.ExchangeRequestAndReply();
  EXPECT_EQ(pair.ends[0].datagram_bytes, 10);
}

TEST(HybridStreamTest, LostRequestOrReplyIsResentEarlyIfEitherProcessHasMissedADatagram) {
  for (const size_t missing_end : {0, 1}) {
    for (const size_t sender : {0, 1}) {
      StreamPair pair;
      pair.ValidatePath();
      pair.ends[missing_end].RecordMissedDatagram(pair.now);
      pair.ExchangeRequestAndReply();
      for (const size_t end_index : {0, 1}) {
        pair.loss_percent[1 - end_index] = end_index == sender ? 100 : 0;
        pair.Write(end_index, 2 * kMaxPayloadBytes);
        pair.RunFor(milliseconds(2));
        pair.loss_percent = {};
        if (end_index != sender) continue;
        pair.RunFor(milliseconds(10));
        EXPECT_TRUE(pair.IsEverythingDelivered()) << missing_end << " " << sender;
      }
      pair.RunFor(seconds(1));
      EXPECT_EQ(pair.ends[0].record_count + pair.ends[1].record_count, 0);
    }
  }
}

TEST(HybridStreamTest, ResendsBackOffAndThenFallBackToTcp) {
  StreamPair pair;
  pair.ValidatePath();
  pair.ends[0].RecordMissedDatagram(pair.now);
  pair.loss_percent = {100, 100};
  pair.Write(0, 10);
  pair.RunFor(HybridStream::kAckTimeout + milliseconds(2));
  EXPECT_TRUE(pair.IsEverythingDelivered());
  EXPECT_EQ(pair.ends[0].datagram_count, 5);
}

TEST(HybridStreamTest, SlowRepliesStopCausingResends) {
  StreamPair pair;
  pair.ValidatePath();
  pair.min_datagram_delay_ms = 20;
  for (int count = 0; count < 40; ++count) {
    if (count == 20) pair.ends[0].datagram_count = 0;
    pair.ends[0].RecordMissedDatagram(pair.now);
    for (const size_t end_index : {0, 1}) {
      pair.Write(end_index, 10);
      pair.RunFor(milliseconds(21));
    }
    pair.RunFor(milliseconds(200));
  }
  EXPECT_EQ(pair.ends[0].datagram_count, 20);
}

TEST(HybridStreamTest, EarlyResendsEndAfterTheLastMiss) {
  StreamPair pair;
  pair.ValidatePath();
  pair.ends[0].RecordMissedDatagram(pair.now);
  pair.RunFor(HybridStream::kLossLifetime);
  pair.Write(0, 10);
  pair.RunFor(seconds(1));
  EXPECT_EQ(pair.ends[0].datagram_count, 1);
}

TEST(HybridStreamTest, SendsOnlyRareProbesWhileOneDirectionIsBlocked) {
  StreamPair pair;
  pair.loss_percent[0] = 100;
  while (pair.now < seconds(60)) {
    pair.ExchangeRequestAndReply();
    ASSERT_TRUE(pair.IsEverythingDelivered());
  }
  for (const StreamPair::End& end : pair.ends) {
    EXPECT_EQ(end.datagram_bytes, 0);
    EXPECT_LE(end.datagram_count, 16);  // 8 probes, and at most as many replies.
  }
}

TEST(HybridStreamTest, UsesTcpBeyondTheLimitOfUnacknowledgedBytes) {
  StreamPair pair;
  pair.ValidatePath();
  for (int count = 0; count < 1000; ++count) {
    pair.Write(0, kMaxPayloadBytes);
    pair.RunFor(Duration(1));
  }
  EXPECT_EQ(pair.ends[0].datagram_count, HybridStream::kMaxUnacknowledgedBytes / kMaxPayloadBytes);
  pair.RunFor(milliseconds(5));
  EXPECT_TRUE(pair.IsEverythingDelivered());
}

// End 1 asks for the maximum spacing, and end 0 knows that.
void StartCongestion(StreamPair& pair) {
  pair.ValidatePath();
  pair.ends[1].RecordCongestion();
  pair.ExchangeRequestAndReply();
  pair.RunFor(kMaxSpacing);
  for (StreamPair::End& end : pair.ends) end.datagram_count = 0;
}

TEST(HybridStreamTest, NodesHaveAHigherLimitOnlyWithOffloadAndWithoutLoss) {
  for (const bool has_offload : {false, true}) {
    for (const bool has_seen_loss : {false, true}) {
      StreamPair pair(/*seed=*/1, /*are_nodes=*/true);
      pair.has_segmentation_offload = has_offload;
      pair.ValidatePath();
      if (has_seen_loss) pair.ends[0].RecordMissedDatagram(pair.now);
      for (int count = 0; count < 1000; ++count) {
        pair.Write(0, kMaxPayloadBytes);
        pair.RunFor(Duration(1));
      }
      const size_t max_bytes = has_offload && !has_seen_loss
                                   ? HybridStream::kMaxPeerUnacknowledgedBytes
                                   : HybridStream::kMaxUnacknowledgedBytes;
      EXPECT_EQ(pair.ends[0].datagram_count, max_bytes / kMaxPayloadBytes);
      pair.RunFor(milliseconds(5));
      EXPECT_TRUE(pair.IsEverythingDelivered());
    }
  }
}

TEST(HybridStreamTest, NodesRepairALossWithinALargeWindow) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    StreamPair pair(seed, /*are_nodes=*/true);
    pair.has_segmentation_offload = true;
    pair.ValidatePath();
    pair.loss_percent = {1, 1};
    for (int count = 0; count < 20; ++count) {
      pair.Write(pair.DrawBelow(2), pair.DrawBelow(HybridStream::kMaxPeerUnacknowledgedBytes / 2));
      pair.RunFor(Duration(pair.DrawBelow(2000)));
    }
    pair.RunFor(2 * HybridStream::kAckTimeout);
    ASSERT_TRUE(pair.IsEverythingDelivered()) << "seed=" << seed;
  }
}

TEST(HybridStreamTest, LongWriteUsesDatagramsOnlyWithSegmentationOffloadAndWithoutCongestion) {
  for (const bool has_offload : {false, true}) {
    for (const bool is_congested : {false, true}) {
      StreamPair pair;
      pair.has_segmentation_offload = has_offload;
      is_congested ? StartCongestion(pair) : pair.ValidatePath();
      pair.Write(0, 10 * kMaxPayloadBytes);
      pair.RunFor(milliseconds(5));
      EXPECT_TRUE(pair.IsEverythingDelivered());
      EXPECT_EQ(pair.ends[0].datagram_count, has_offload && !is_congested ? 10 : 0);
    }
  }
}

TEST(HybridStreamTest, RemoteCongestionCoalescesWritesButDoesNotDelayTheFirst) {
  StreamPair pair;
  StartCongestion(pair);
  for (int count = 0; count < 9; ++count) {
    pair.Write(0, 5);
    pair.RunFor(milliseconds(2));
    EXPECT_EQ(pair.ends[1].received.size(), pair.ends[0].written.size() - 5 * count);
  }
  pair.RunFor(milliseconds(4));
  EXPECT_TRUE(pair.IsEverythingDelivered());
  EXPECT_EQ(pair.ends[0].datagram_count, 2);
}

TEST(HybridStreamTest, FullPacketAndExpiredHoldDoNotWait) {
  StreamPair pair;
  StartCongestion(pair);
  for (const size_t byte_count : {size_t{5}, kMaxPayloadBytes}) {
    pair.Write(0, byte_count);
    pair.RunFor(milliseconds(2));
    EXPECT_TRUE(pair.IsEverythingDelivered());
  }
  pair.Write(0, 5);
  pair.RunFor(milliseconds(2));
  EXPECT_FALSE(pair.IsEverythingDelivered());
  pair.ends[0].stream.ExpireHold();
  pair.RunFor(milliseconds(2));
  EXPECT_TRUE(pair.IsEverythingDelivered());
}

TEST(HybridStreamTest, LateReplyUnderCongestionCausesNoAcknowledgementAndNoFallback) {
  StreamPair pair;
  StartCongestion(pair);
  pair.min_datagram_delay_ms = 60;
  for (const size_t end_index : {0, 1}) {
    pair.Write(end_index, 10);
    pair.RunFor(milliseconds(200));
  }
  pair.RunFor(seconds(10));
  EXPECT_TRUE(pair.IsEverythingDelivered());
  for (const StreamPair::End& end : pair.ends) {
    EXPECT_EQ(end.datagram_count, 1);
    EXPECT_EQ(end.record_count, 0);
  }
}

TEST(HybridStreamTest, BusyStreamReturnsToDatagramsAtOnceAfterALossUnderCongestion) {
  StreamPair pair;
  StartCongestion(pair);
  // The round trip exceeds the spacing, so a record is unacknowledged at the next write.
  pair.min_datagram_delay_ms = pair.min_tcp_delay_ms = 15;
  for (int count = 0; count < 100; ++count) {
    pair.loss_percent[1] = count < 5 ? 100 : 0;
    for (const size_t end_index : {0, 1}) pair.Write(end_index, 1);
    pair.RunFor(milliseconds(5));
  }
  pair.RunFor(milliseconds(50));
  EXPECT_TRUE(pair.IsEverythingDelivered());
  for (const StreamPair::End& end : pair.ends) {
    EXPECT_GE(end.record_count, 1);
    EXPECT_LE(end.record_count, 3);
  }
}

TEST(HybridStreamTest, FallsBackToTcpIfUdpIsBlockedDuringCongestion) {
  using LossPercent = std::array<size_t, 2>;
  for (const auto loss_percent :
       {LossPercent{100, 100}, LossPercent{100, 0}, LossPercent{0, 100}}) {
    StreamPair pair;
    StartCongestion(pair);
    pair.loss_percent = loss_percent;
    for (int count = 0; count < 20; ++count) {
      pair.ends[1].RecordCongestion();
      if (count == 10) pair.ends[0].datagram_bytes = pair.ends[1].datagram_bytes = 0;
      pair.ExchangeRequestAndReply();
      pair.RunFor(seconds(2));
    }
    EXPECT_TRUE(pair.IsEverythingDelivered());
    for (const StreamPair::End& end : pair.ends) {
      EXPECT_TRUE(end.datagram_bytes == 0 || loss_percent[1 - end.index] == 0) << end.index;
    }
  }
}

TEST(HybridStreamTest, BusyStreamFallsBackToTcpAlthoughItsRecordsPreventEveryTimeout) {
  StreamPair pair;
  pair.ValidatePath();
  pair.loss_percent = {100, 100};
  pair.ends[1].stream.FallBackToTcp(pair.now);
  for (int count = 0; count < 2000; ++count) {
    if (count == 1000) pair.ends[0].datagram_bytes = 0;
    pair.Write(0, 2 * kMaxPayloadBytes);
    pair.RunFor(milliseconds(1));
    if (pair.IsEverythingDelivered()) pair.Write(1, 1);
    pair.RunFor(Duration(1));
    // End 0 pauses for the acknowledgement of its record, after which it may send datagrams.
    if (pair.ends[0].stream.GetUnacknowledgedBytes() == 0) pair.RunFor(milliseconds(2));
  }
  EXPECT_EQ(pair.ends[0].datagram_bytes, 0);
}

TEST(HybridStreamTest, QueueingDelayExcludesTheTimeThatAReplyTook) {
  for (const bool has_queue : {false, true}) {
    StreamPair pair;
    pair.ValidatePath();
    pair.min_datagram_delay_ms = has_queue ? 15 : 1;
    pair.Write(0, 10);
    pair.RunFor(milliseconds(35));
    pair.Write(1, 10);
    pair.RunFor(milliseconds(20));
    SpacingController& controller = pair.ends[0].controller;
    for (int count = 0; count < 1000; ++count) controller.RecordPacket(pair.now - milliseconds(36));
    controller.RecordPacket(pair.now);
    EXPECT_EQ(controller.spacing() > Duration::zero(), has_queue);
  }
}

TEST(HybridStreamTest, IgnoresMalformedDatagramsAndRejectsMalformedRecords) {
  for (const SegmentHeader& header : {SegmentHeader{.offset = UINT64_MAX, .payload_bytes = 1},
                                      SegmentHeader{.ack_offset = 1, .payload_bytes = 1},
                                      SegmentHeader{.payload_bytes = 1, .flags = 64}}) {
    StreamPair pair;
    HybridStream& stream = pair.ends[0].stream;
    const std::string segment = EncodeSegment(header, "x");
    EXPECT_EQ(stream.ReceiveDatagram(segment, pair.now), "");
    EXPECT_EQ(stream.ReceiveDatagram("short", pair.now), "");
    EXPECT_EQ(stream.ReceiveDatagram(EncodeSegment({.payload_bytes = 2}, "x"), pair.now), "");
    std::string_view input = segment;
    EXPECT_EQ(stream.ReceiveRecord(input, pair.now), std::nullopt);
  }
}

}  // namespace
}  // namespace pairkv
