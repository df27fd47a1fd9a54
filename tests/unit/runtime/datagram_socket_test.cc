// Segments of several connections in one datagram, on a loopback socket that sends to itself.
#include "runtime/datagram_socket.h"

#include <cstring>
#include <random>

#include "runtime/udp_socket.h"
#include "tests/unit/runtime/loop_fixture.h"

namespace pairkv {
namespace {

struct RecordingReceiver : DatagramSocket::Receiver {
  void OnDatagram(const SocketAddress& /*source*/, std::string_view segment) override {
    payloads += segment.substr(sizeof(SegmentHeader));
    std::memcpy(&headers.emplace_back(), segment.data(), sizeof(SegmentHeader));
    if (on_datagram != nullptr) on_datagram();
  }
  Callback on_datagram;
  std::string payloads;
  std::vector<SegmentHeader> headers;
};

SocketAddress MakeAddress(uint32_t host, int port) {
  SocketAddress address;
  address.ipv4 = {.sin_family = AF_INET,
                  .sin_port = htons(static_cast<uint16_t>(port)),
                  .sin_addr = {htonl(host)}};
  return address;
}

class DatagramSocketTest : public LoopFixture {
 protected:
  void QueueSegment(uint64_t token, std::string_view payload, size_t max_shared_bytes) {
    socket_->QueueSegment(address_, token, {.payload_bytes = static_cast<uint32_t>(payload.size())},
                          payload, max_shared_bytes);
  }

  // Returns the number of datagrams that were sent.
  uint64_t DeliverDatagrams() {
    sockets_.SendQueuedDatagrams();
    EXPECT_TRUE(RunUntil([&] {
      poller_->WaitForEvents(Duration::zero());
      poller_->DispatchEvents();
      return counters_.Get("datagrams_received") == counters_.Get("datagrams_sent");
    }));
    return counters_.Get("datagrams_sent");
  }

  const SocketAddress address_ = MakeAddress(INADDR_LOOPBACK, std::stoi(ReservePort()));
  const std::unique_ptr<Poller> poller_ = Poller::Create().value();
  Counters counters_;
  DatagramSocketSet sockets_{
      [this](const SocketAddress& address) { return OpenUdpSocket(*poller_, counters_, address); },
      counters_, std::chrono::milliseconds(25)};
  DatagramSocket* const socket_ = sockets_.GetSocket(address_);
  RecordingReceiver first_;
  RecordingReceiver second_;
  const uint64_t first_token_ = socket_->RegisterReceiver(first_);
  const uint64_t second_token_ = socket_->RegisterReceiver(second_);
};

TEST_F(DatagramSocketTest, SegmentsShareADatagramAndAnUnknownTokenLosesOnlyItsOwn) {
  QueueSegment(first_token_, "a", 1400);
  QueueSegment(first_token_ + 1, "unknown", 1400);
  QueueSegment(second_token_, "b", 1400);
  QueueSegment(first_token_, "c", 1400);
  EXPECT_EQ(DeliverDatagrams(), 1);
  EXPECT_EQ(first_.payloads, "ac");
  EXPECT_EQ(second_.payloads, "b");
}

TEST_F(DatagramSocketTest, KeepsTheOrderAndTheSizeLimitAcrossBatches) {
  std::string expected;
  for (int index = 0; index < 100; ++index) {
    const std::string payload(10, static_cast<char>(index));
    QueueSegment(first_token_, payload, 2 * (DatagramSocket::kSegmentOverheadBytes + 10));
    expected += payload;
  }
  QueueSegment(second_token_, "", 0);
  QueueSegment(second_token_, "", 0);
  EXPECT_EQ(DeliverDatagrams(), 52);
  EXPECT_EQ(first_.payloads, expected);
}

TEST_F(DatagramSocketTest, RunsOfFullDatagramsArriveCompleteBeyondTheLimitsOfOneRun) {
  std::string expected;
  for (const size_t payload_bytes : {10, 1400}) {
    for (int index = 0; index < 70; ++index) {
      const std::string payload(payload_bytes - (index == 69 ? 1 : 0), static_cast<char>(index));
      QueueSegment(first_token_, payload, DatagramSocket::kSegmentOverheadBytes + payload_bytes);
      expected += payload;
    }
  }
  EXPECT_EQ(DeliverDatagrams(), 140);
  EXPECT_EQ(first_.payloads, expected);
}

TEST_F(DatagramSocketTest, ReceiverMayUnregisterALaterOneOfItsBatch) {
  first_.on_datagram = [this] { socket_->UnregisterReceiver(second_token_); };
  QueueSegment(first_token_, "a", 1400);
  QueueSegment(second_token_, "b", 1400);
  DeliverDatagrams();
  EXPECT_EQ(first_.payloads, "a");
  EXPECT_EQ(second_.payloads, "");
}

// Records the last byte of each segment, with one string for each datagram.
class RecordingSocket final : public DatagramSocket {
 public:
  explicit RecordingSocket(Counters& counters) : DatagramSocket(counters, {}) {}

  void QueueByte(int port, char byte, Priority priority = Priority::kNormal) {
    QueueSegment(MakeAddress(INADDR_LOOPBACK, port), 1, {.payload_bytes = 1}, {&byte, 1}, 1400,
                 priority);
  }
  std::vector<std::string> TakePayloads() { return std::exchange(payloads_, {}); }

 private:
  uint64_t GenerateToken() override { return 1; }
  void TransmitDatagrams(std::span<DatagramRun* const> runs) override {
    for (const DatagramRun* datagram : runs) {
      std::string& payload = payloads_.emplace_back();
      for (size_t index = kSegmentOverheadBytes; index < datagram->bytes.size();
           index += kSegmentOverheadBytes + 1) {
        payload += datagram->bytes[index];
      }
    }
  }

  std::vector<std::string> payloads_;
};

class DatagramBacklogTest : public testing::Test {
 protected:
  using Payloads = std::vector<std::string>;

  Counters counters_;
  RecordingSocket socket_{counters_};
};

TEST_F(DatagramBacklogTest, SegmentsToOneDestinationShareADatagramHoweverManyLieBetween) {
  for (const char byte : {'a', 'b'}) {
    for (int port = 1; port <= 100; ++port) socket_.QueueByte(port, byte);
  }
  socket_.SendQueuedDatagrams();
  EXPECT_EQ(socket_.TakePayloads(), Payloads(100, "ab"));
}

TEST_F(DatagramBacklogTest, HighPriorityGoesFirstAndAWaitingDatagramCollectsLaterSegments) {
  socket_.QueueByte(1, 'a');
  socket_.QueueByte(2, 'b');
  for (const int port : {3, 4}) socket_.QueueByte(port, 'h', DatagramSocket::Priority::kHigh);
  EXPECT_TRUE(socket_.SendDueDatagrams({}, {.min_count = 1}));
  EXPECT_EQ(socket_.TakePayloads(), (Payloads{"h", "h", "a"}));
  socket_.QueueByte(1, 'c');
  socket_.QueueByte(2, 'd');
  EXPECT_TRUE(socket_.SendDueDatagrams({}, {.min_count = 1}));
  EXPECT_FALSE(socket_.SendDueDatagrams({}, {.min_count = 1}));
  EXPECT_EQ(socket_.TakePayloads(), (Payloads{"bd", "c"}));
}

TEST_F(DatagramBacklogTest, OverdueBacklogIsSentAtOnce) {
  for (int port = 1; port <= 50; ++port) socket_.QueueByte(port, 'a');
  EXPECT_TRUE(socket_.SendDueDatagrams({}, {.min_count = 1}));
  for (int port = 51; port <= 60; ++port) socket_.QueueByte(port, 'b');
  EXPECT_TRUE(socket_.SendDueDatagrams(DatagramSocket::kMaxBacklogDelay, {.min_count = 1}));
  EXPECT_EQ(socket_.TakePayloads(), Payloads(50, "a"));
  socket_.SendQueuedDatagrams();
  EXPECT_EQ(socket_.TakePayloads(), Payloads(10, "b"));
}

TEST_F(DatagramBacklogTest, HighPrioritySegmentTakesOnlyItsOwnDestinationOutOfTheBacklog) {
  socket_.QueueByte(1, 'a');
  socket_.QueueByte(2, 'b');
  socket_.QueueByte(2, 'h', DatagramSocket::Priority::kHigh);
  EXPECT_TRUE(socket_.SendDueDatagrams({}, {.min_count = 0}));
  EXPECT_EQ(socket_.TakePayloads(), Payloads{"bh"});
}

TEST_F(DatagramBacklogTest, LowPrioritySegmentWaitsForAnotherOneOrItsDeadlineIfAllowed) {
  const DatagramSocket::SendPolicy holding{.holds_low_priority = true};
  for (const int port : {1, 2}) socket_.QueueByte(port, 'l', DatagramSocket::Priority::kLow);
  EXPECT_FALSE(socket_.SendDueDatagrams({}, holding));
  EXPECT_EQ(socket_.TakePayloads(), Payloads{});
  socket_.QueueByte(2, 'a');
  socket_.SendDueDatagrams(DatagramSocket::kMaxBacklogDelay / 2, holding);
  EXPECT_EQ(socket_.TakePayloads(), Payloads{"la"});
  socket_.QueueByte(3, 'm', DatagramSocket::Priority::kLow);
  socket_.SendDueDatagrams(DatagramSocket::kMaxBacklogDelay, holding);
  EXPECT_EQ(socket_.TakePayloads(), Payloads{"l"});
  socket_.SendDueDatagrams(DatagramSocket::kMaxBacklogDelay, {});
  EXPECT_EQ(socket_.TakePayloads(), Payloads{"m"});
}

// Receives its own runs, each either in one buffer, as with receive offload, or as separate ones.
class EchoingSocket final : public DatagramSocket {
 public:
  EchoingSocket(Counters& counters, bool coalesces)
      : DatagramSocket(counters, {}), coalesces_(coalesces) {}

 private:
  bool HasSegmentationOffload() const override { return true; }
  uint64_t GenerateToken() override { return ++last_token_; }
  void TransmitDatagrams(std::span<DatagramRun* const> runs) override {
    for (DatagramRun* run : runs) {
      for (size_t index = 0; index < run->CountDatagrams(); ++index) {
        AddReceivedDatagram(run->remote, {&run->bytes[index * run->datagram_bytes],
                                          run->GetDatagram(index).size()});
        if (!coalesces_) DispatchSegments();
      }
      DispatchSegments();
    }
  }

  const bool coalesces_;
  uint64_t last_token_ = 0;
};

TEST(DatagramRunTest, SplitSegmentsFillOneRunAndOnlyTheirLastPartsAcknowledge) {
  constexpr size_t kDatagramBytes = 200;
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    const bool coalesces = round % 2 == 0;
    Counters counters;
    EchoingSocket socket(counters, coalesces);
    RecordingReceiver receiver;
    const uint64_t token = socket.RegisterReceiver(receiver);
    std::string stream;
    std::vector<SegmentHeader> sent_headers;
    for (uint64_t ack_offset = 1; ack_offset <= 30; ++ack_offset) {
      std::string payload(random() % (kDatagramBytes - DatagramSocket::kSegmentOverheadBytes), 0);
      for (char& byte : payload) byte = static_cast<char>(random());
      sent_headers.push_back({stream.size(), ack_offset, static_cast<uint32_t>(payload.size()),
                              SegmentHeader::kAckRequest});
      socket.QueueSegment({}, token, sent_headers.back(), payload, kDatagramBytes);
      stream += payload;
    }
    socket.SendQueuedDatagrams();
    ASSERT_EQ(counters.Get("datagram_runs_sent"), 1);
    ASSERT_EQ(receiver.payloads, stream);
    if (coalesces) {
      ASSERT_EQ(receiver.headers, sent_headers);
    }
    uint64_t offset = 0;
    size_t complete_count = 0;
    for (const SegmentHeader& header : receiver.headers) {
      ASSERT_EQ(header.offset, offset);
      offset += header.payload_bytes;
      const SegmentHeader& sent = sent_headers.at(complete_count);
      const bool is_last_part = offset == sent.offset + sent.payload_bytes;
      ASSERT_EQ(header.ack_offset, is_last_part ? sent.ack_offset : 0);
      ASSERT_EQ(header.flags, is_last_part ? sent.flags : 0);
      complete_count += is_last_part ? 1 : 0;
    }
    ASSERT_EQ(complete_count, sent_headers.size());
  }
}

TEST_F(DatagramSocketTest, OneRemoteSocketHasOnePacerAndTheOwnHostIsNeverSpaced) {
  const SocketAddress local = MakeAddress(0xC0000201, 1);
  const SocketAddress remote = MakeAddress(0xC0000202, 1);
  const auto get_spacing = [&](const SocketAddress& address) {
    const std::shared_ptr<PacketPacer> pacer = sockets_.GetPacer(local, address);
    EXPECT_EQ(pacer, sockets_.GetPacer(local, address));
    EXPECT_EQ(pacer->GetPathSpacing(), Duration::zero());
    pacer->set_remote_spacing(Duration(5000));
    return pacer->GetPathSpacing();
  };
  EXPECT_EQ(get_spacing(remote), Duration(5000));
  EXPECT_EQ(get_spacing(remote), Duration(5000));
  EXPECT_EQ(get_spacing(local), Duration::zero());
  EXPECT_EQ(get_spacing(address_), Duration::zero());
}

}  // namespace
}  // namespace pairkv
