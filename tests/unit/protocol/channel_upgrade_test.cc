// The upgrade of a Channel to datagrams, on real sockets.
#include "protocol/channel.h"
#include "runtime/hybrid_stream.h"
#include "tests/unit/runtime/loop_fixture.h"
#include "tests/unit/runtime/test_certificate.h"

namespace pairkv {
namespace {

struct ChannelEnd : Channel::Handler {
  void Send(const std::string& payload) {
    channel->SendPayload(MessageType::kRequest, payload);
    sent += payload;
  }
  bool OnMessage(Channel& /*channel*/, MessageType type, std::string_view payload) override {
    received += payload;
    return type == MessageType::kRequest;
  }
  void OnClose(Channel& /*channel*/, const absl::Status& reason) override { close_reason = reason; }

  std::unique_ptr<Channel> channel;
  std::string sent;
  std::string received;
  absl::Status close_reason;
};

class ChannelUpgradeTest : public LoopFixture {
 protected:
  void Connect(ChannelKind kind = ChannelKind::kPeer, bool use_datagrams = true) {
    loop_ = EventLoop::Create(
                {.tls = tls_, .use_datagrams = use_datagrams, .use_in_process_connections = false})
                .value();
    listener_ = loop_
                    ->Listen(address_,
                             [this](auto connection) {
                               acceptor_.channel = std::make_unique<Channel>(
                                   *loop_, std::move(connection), Hello(), credentials_, acceptor_);
                             })
                    .value();
    dialer_.channel = std::make_unique<Channel>(*loop_, address_, Hello{.kind = kind}, dialer_);
    ASSERT_TRUE(RunUntil([&] { return dialer_.channel->is_open(); }));
  }

  void ExchangeMessages(int round_count) {
    for (int round = 0; round < round_count; ++round) {
      for (ChannelEnd* end : {&dialer_, &acceptor_}) {
        end->Send(std::string(round % 50 == 49 ? 700'000 : 20, static_cast<char>(round)));
        RunFor(Duration::zero());
      }
    }
    ASSERT_TRUE(RunUntil(
        [&] { return dialer_.received == acceptor_.sent && acceptor_.received == dialer_.sent; }));
  }

  void ExchangeMessagesUntilUpgraded() {
    ASSERT_TRUE(RunUntil([&] {
      ExchangeMessages(1);
      RunFor(std::chrono::milliseconds(20));  // Keeps the stream short if a probe must be repeated.
      return GetDatagramCount() >= 20;
    }));
  }

  // Sends `datagram` from the loopback address `host` to the acceptor.
  void SendDatagram(uint32_t host, std::string_view datagram) {
    const FileDescriptor sender(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    const sockaddr_in source{.sin_family = AF_INET, .sin_addr = {htonl(host)}};
    ASSERT_EQ(bind(sender.get(), reinterpret_cast<const sockaddr*>(&source), sizeof(source)), 0);
    const sockaddr_in destination = GetAcceptorAddress();
    const uint64_t previous_count = GetDatagramCount();
    sendto(sender.get(), datagram.data(), datagram.size(), 0,
           reinterpret_cast<const sockaddr*>(&destination), sizeof(destination));
    ASSERT_TRUE(RunUntil([&] { return GetDatagramCount() > previous_count; }));
  }

  sockaddr_in GetAcceptorAddress() const {
    return {.sin_family = AF_INET,
            .sin_port = htons(static_cast<uint16_t>(std::stoi(port_))),
            .sin_addr = {htonl(INADDR_LOOPBACK)}};
  }

  uint64_t GetDatagramCount() { return loop_->counters().Get("datagrams_received"); }

  const std::string port_ = ReservePort();
  const std::string address_ = "127.0.0.1:" + port_;
  TlsOptions tls_;
  Credentials credentials_;
  std::unique_ptr<Listener> listener_;
  ChannelEnd dialer_;
  ChannelEnd acceptor_;
};

TEST_F(ChannelUpgradeTest, KeepsTheOrderWhileBothEndsSendDuringTheUpgrade) {
  Connect();
  ExchangeMessages(200);
  ExchangeMessagesUntilUpgraded();
}

TEST_F(ChannelUpgradeTest, KeepsTheOrderDuringTheUpgradeOfATlsConnection) {
  tls_ = WriteCertificate(directory_ + "/a", "IP:127.0.0.1");
  Connect();
  ExchangeMessages(200);
  ExchangeMessagesUntilUpgraded();
}

TEST_F(ChannelUpgradeTest, TlsInputThatFollowsTheUpgradeWaitsForAPausedHandler) {
  tls_ = WriteCertificate(directory_ + "/a", "IP:127.0.0.1");
  Connect();
  for (int count = 0; count < 8; ++count) acceptor_.Send("a");
  acceptor_.channel->connection().SetReadingPaused(true);
  ASSERT_TRUE(RunUntil([&] { return dialer_.received == acceptor_.sent; }));
  dialer_.Send("after the upgrade");
  RunFor(std::chrono::milliseconds(5));
  acceptor_.channel->connection().SetReadingPaused(false);
  ExchangeMessagesUntilUpgraded();
}

TEST_F(ChannelUpgradeTest, DatagramNeedsTheTokenAndTheHostOfTheConnection) {
  Connect();
  ExchangeMessagesUntilUpgraded();
  const uint64_t token = acceptor_.channel->connection().ReserveDatagramToken();
  // Its payload starts at offset 0 and ends after the stream, so accepting it breaks the framing.
  const auto encode_datagram = [](uint64_t datagram_token) {
    constexpr uint32_t kPayloadBytes = 8000;
    ByteBuffer buffer;
    buffer.AppendObject(datagram_token);
    buffer.AppendObject(SegmentHeader{.payload_bytes = kPayloadBytes});
    return std::string(buffer.view()) + std::string(kPayloadBytes, '\xff');
  };
  SendDatagram(INADDR_LOOPBACK, "");
  SendDatagram(INADDR_LOOPBACK, encode_datagram(token + 1));
  SendDatagram(INADDR_LOOPBACK + 1, encode_datagram(token));
  ExchangeMessages(1);
  EXPECT_TRUE(acceptor_.close_reason.ok()) << acceptor_.close_reason;
  SendDatagram(INADDR_LOOPBACK, encode_datagram(token));
  EXPECT_TRUE(RunUntil([&] { return !acceptor_.close_reason.ok(); }));
}

TEST_F(ChannelUpgradeTest, BulkChannelStaysOnTcp) {
  Connect(ChannelKind::kBulk);
  ExchangeMessages(30);
  EXPECT_EQ(GetDatagramCount(), 0);
}

TEST_F(ChannelUpgradeTest, OptionDisablesDatagrams) {
  Connect(ChannelKind::kPeer, /*use_datagrams=*/false);
  ExchangeMessages(30);
  EXPECT_EQ(GetDatagramCount(), 0);
}

TEST_F(ChannelUpgradeTest, StaysOnTcpIfTheUdpPortIsInUse) {
  const FileDescriptor occupant(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address = GetAcceptorAddress();
  ASSERT_EQ(bind(occupant.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  Connect();
  ExchangeMessages(30);
  EXPECT_EQ(GetDatagramCount(), 0);
  EXPECT_EQ(loop_->counters().Get("datagram_socket_failures"), 1);
}

TEST_F(ChannelUpgradeTest, RefusesAnUpgradeThatWasNotOffered) {
  Connect(ChannelKind::kControl);
  dialer_.channel->SendPayload(MessageType::kDatagramUpgrade, "\x01");
  ASSERT_TRUE(RunUntil([&] { return !dialer_.close_reason.ok(); }));
  EXPECT_TRUE(absl::IsInvalidArgument(dialer_.close_reason)) << dialer_.close_reason;
}

}  // namespace
}  // namespace pairkv
