// Segments of several connections in one datagram, on a loopback socket that sends to itself.
#include "runtime/datagram_socket.h"

#include "runtime/udp_socket.h"
#include "tests/unit/runtime/loop_fixture.h"

namespace pairkv {
namespace {

struct RecordingReceiver : DatagramSocket::Receiver {
  void OnDatagram(const SocketAddress& /*source*/, std::string_view segment) override {
    payloads += segment.substr(sizeof(SegmentHeader));
    if (on_datagram != nullptr) on_datagram();
  }
  Callback on_datagram;
  std::string payloads;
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
  void TransmitDatagrams(std::span<DatagramRun> runs) override {
    for (const DatagramRun& datagram : runs) {
      std::string& payload = payloads_.emplace_back();
      for (size_t index = kSegmentOverheadBytes; index < datagram.bytes.size();
           index += kSegmentOverheadBytes + 1) {
        payload += datagram.bytes[index];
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
  EXPECT_TRUE(socket_.SendDueDatagrams({}, 1));
  EXPECT_EQ(socket_.TakePayloads(), (Payloads{"h", "h", "a"}));
  socket_.QueueByte(1, 'c');
  socket_.QueueByte(2, 'd');
  EXPECT_TRUE(socket_.SendDueDatagrams({}, 1));
  EXPECT_FALSE(socket_.SendDueDatagrams({}, 1));
  EXPECT_EQ(socket_.TakePayloads(), (Payloads{"bd", "c"}));
}

TEST_F(DatagramBacklogTest, OverdueOrExpiredBacklogIsSentAtOnce) {
  for (int port = 1; port <= 50; ++port) socket_.QueueByte(port, 'a');
  EXPECT_TRUE(socket_.SendDueDatagrams({}, 1));
  for (int port = 51; port <= 60; ++port) socket_.QueueByte(port, 'b');
  EXPECT_TRUE(socket_.SendDueDatagrams(DatagramSocket::kMaxBacklogDelay, 1));
  EXPECT_EQ(socket_.TakePayloads(), Payloads(50, "a"));
  socket_.ExpireBacklog();
  EXPECT_FALSE(socket_.SendDueDatagrams(DatagramSocket::kMaxBacklogDelay, 1));
  EXPECT_EQ(socket_.TakePayloads(), Payloads(10, "b"));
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
