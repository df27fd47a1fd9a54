// Two HybridStreams over a simulated TCP connection and an unreliable datagram network.
#ifndef PAIRKV_TESTS_UNIT_RUNTIME_STREAM_PAIR_H_
#define PAIRKV_TESTS_UNIT_RUNTIME_STREAM_PAIR_H_

#include <gtest/gtest.h>

#include <array>
#include <functional>
#include <map>
#include <random>

#include "runtime/hybrid_stream.h"

namespace pairkv {

inline constexpr size_t kMaxPayloadBytes = 100;
inline constexpr Duration kMaxSpacing = std::chrono::milliseconds(20);  // Without losses.

inline std::string EncodeSegment(const SegmentHeader& header, std::string_view payload = {}) {
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header)).append(payload);
}

class StreamPair {
 public:
  struct End final : HybridStream::Delegate {
    End(StreamPair& owner, size_t end_index) : pair(owner), index(end_index) {}

    void SendDatagram(const SegmentHeader& header, std::string_view payload) override {
      EXPECT_LE(payload.size(), kMaxPayloadBytes);
      ++datagram_count;
      datagram_bytes += payload.size();
      SegmentHeader sent_header = header;
      if (header.flags == SegmentHeader::kProbe || header.flags == SegmentHeader::kProbeReply) {
        sent_header = std::bit_cast<SegmentHeader>(
            ProbeHeader{.features = pair.probe_features, .flags = header.flags});
      }
      pair.TransmitDatagram(pair.ends[1 - index], EncodeSegment(sent_header, payload));
    }
    bool CanReachRemote() const override { return true; }
    size_t GetMaxPayloadBytes() const override { return kMaxPayloadBytes; }
    bool HasSegmentationOffload() const override { return pair.has_segmentation_offload; }
    void OnLoss() override { ++loss_count; }
    void RecordMissedDatagram(Time time) override { last_miss_time = time; }
    Time GetLastMissTime() const override { return last_miss_time; }
    PacketPacer& GetPacer() override { return pacer; }
    int64_t GetSharingStreamCount() const override { return pair.sharing_stream_count; }

    // Raises the spacing to its maximum, as sustained congestion before `pair.now` would.
    void RecordCongestion() {
      for (Time time = pair.now - std::chrono::seconds(1); time < pair.now; time += Duration(100)) {
        controller.RecordQueueingDelay(std::chrono::seconds(1));
        controller.RecordPacket(time);
      }
    }

    StreamPair& pair;
    size_t index;
    Counters counters;
    SpacingController controller{2 * kMaxSpacing, counters};
    PacketPacer pacer{controller};
    HybridStream stream{*this, pair.is_between_nodes};
    std::string written;
    size_t flushed_bytes = 0;
    bool is_urgent = true;  // Of the last write.
    std::string received;
    Time last_tcp_arrival_time{};
    size_t datagram_count = 0;
    size_t datagram_bytes = 0;
    size_t record_count = 0;
    size_t loss_count = 0;
    Time last_miss_time = Time::min();
  };

  explicit StreamPair(uint64_t seed = 1, bool are_nodes = false)
      : is_between_nodes(are_nodes), random_(seed) {}

  size_t DrawBelow(size_t limit) { return random_() % limit; }

  // The bytes are sent by the next RunFor.
  void Write(size_t end_index, size_t byte_count, bool is_urgent = true) {
    ends[end_index].is_urgent = is_urgent;
    for (size_t count = 0; count < byte_count; ++count) {
      ends[end_index].written.push_back(static_cast<char>(random_()));
    }
  }

  void RunFor(Duration duration) {
    const Time end_time = now + duration;
    while (true) {
      for (End& end : ends) Flush(end);
      const Time event_time = events_.empty() ? Time::max() : events_.begin()->first;
      now = std::min(
          {end_time, event_time, ends[0].stream.GetDeadline(), ends[1].stream.GetDeadline()});
      if (now == end_time) return;
      // Several events may precede one flush, as in one loop iteration.
      while (!events_.empty() && events_.begin()->first == now) {
        events_.extract(events_.begin()).mapped()();
      }
      for (End& end : ends) end.stream.HandleDeadline(now);
    }
  }

  void ExchangeRequestAndReply() {
    for (const size_t end_index : {0, 1}) {
      Write(end_index, 10);
      RunFor(std::chrono::milliseconds(5));
    }
  }

  // Completes the probes of both ends, and resets the counts.
  void ValidatePath() {
    ExchangeRequestAndReply();
    ExchangeRequestAndReply();
    RunFor(std::chrono::seconds(1));
    for (End& end : ends) end.datagram_count = end.datagram_bytes = end.record_count = 0;
  }

  bool IsEverythingDelivered() const {
    return ends[0].received == ends[1].written && ends[1].received == ends[0].written;
  }

  const bool is_between_nodes;
  std::array<End, 2> ends{End(*this, 0), End(*this, 1)};
  Time now{};
  std::array<size_t, 2> loss_percent{};  // By the index of the receiver.
  int64_t sharing_stream_count = 4;
  uint64_t probe_features = ProbeHeader().features;
  bool has_segmentation_offload = false;
  size_t duplicate_percent = 0;
  size_t min_datagram_delay_ms = 1;
  size_t max_datagram_delay_ms = 1;
  size_t min_tcp_delay_ms = 1;
  size_t max_tcp_delay_ms = 1;

 private:
  void TransmitDatagram(End& receiver, const std::string& segment) {
    do {
      if (DrawBelow(100) < loss_percent[receiver.index]) continue;
      events_.emplace(
          now + std::chrono::milliseconds(min_datagram_delay_ms + DrawBelow(max_datagram_delay_ms)),
          [this, &receiver, segment] {
            receiver.received += receiver.stream.ReceiveDatagram(segment, now);
          });
    } while (DrawBelow(100) < duplicate_percent);
  }

  void Flush(End& end) {
    ByteBuffer records;
    end.flushed_bytes += end.stream.Flush(std::string_view(end.written).substr(end.flushed_bytes),
                                          end.is_urgent, now, records);
    EXPECT_LE(end.stream.GetUnacknowledgedBytes(), is_between_nodes
                                                       ? HybridStream::kMaxPeerUnacknowledgedBytes
                                                       : HybridStream::kMaxUnacknowledgedBytes);
    if (!records.empty()) ++end.record_count;
    End& receiver = ends[1 - end.index];
    while (!records.empty()) {
      const std::string part(records.view().substr(0, 1 + DrawBelow(2 * records.size())));
      records.Consume(part.size());
      receiver.last_tcp_arrival_time =
          std::max(receiver.last_tcp_arrival_time,
                   now + std::chrono::milliseconds(min_tcp_delay_ms + DrawBelow(max_tcp_delay_ms)));
      events_.emplace(receiver.last_tcp_arrival_time, [this, &receiver, part] {
        for (std::string_view input = part; !input.empty();) {
          receiver.received += receiver.stream.ReceiveRecord(input, now).value();
        }
      });
    }
  }

  std::mt19937_64 random_;
  std::multimap<Time, std::function<void()>> events_;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_UNIT_RUNTIME_STREAM_PAIR_H_
