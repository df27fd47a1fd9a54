// The upgrade of a Channel to datagrams, on real sockets.
#include "protocol/channel.h"
#include "tests/unit/runtime/loop_fixture.h"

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
    loop_ = EventLoop::Create({.use_datagrams = use_datagrams, .use_in_process_connections = false})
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

  uint64_t GetDatagramCount() { return loop_->counters().Get("datagrams_received"); }

  const std::string port_ = ReservePort();
  const std::string address_ = "127.0.0.1:" + port_;
  const Credentials credentials_;
  std::unique_ptr<Listener> listener_;
  ChannelEnd dialer_;
  ChannelEnd acceptor_;
};

TEST_F(ChannelUpgradeTest, KeepsTheOrderWhileBothEndsSendDuringTheUpgrade) {
  Connect();
  ExchangeMessages(200);
  EXPECT_TRUE(RunUntil([&] {
    ExchangeMessages(1);
    return GetDatagramCount() > 100;
  }));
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
  const sockaddr_in address{.sin_family = AF_INET,
                            .sin_port = htons(static_cast<uint16_t>(std::stoi(port_))),
                            .sin_addr = {htonl(INADDR_LOOPBACK)}};
  // If this fails, another process occupies the port.
  std::ignore = bind(occupant.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address));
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
