#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include <deque>
#include <thread>

#include "runtime/dead_peer_detector.h"
#include "tests/unit/runtime/loop_fixture.h"
#include "tests/unit/runtime/test_certificate.h"

namespace pairkv {
namespace {

// The clients are blocking sockets, whose input is in the kernel before the loop runs. With these
// time limits, the work of a loop iteration does not depend on the speed of the machine.
class TlsAdmissionTest : public LoopFixture {
 protected:
  void SetUp() override {
    loop_ = EventLoop::Create({.tls = WriteCertificate(directory_ + "/a", "IP:127.0.0.1"),
                               .tuning = {.input_budget = std::chrono::hours(1),
                                          .input_slice = Duration::zero()}})
                .value();
    const auto on_accept = [this](std::unique_ptr<Connection> connection) {
      connection->SetAwaitingAuthentication(true);
      peers_.emplace_back().Attach(std::move(connection));
    };
    listener_ = loop_->Listen("127.0.0.1:" + port_, on_accept).value();
  }

  // Returns once the server's kernel has acknowledged the ClientHello, and the FIN if any.
  void SendClientHello(bool should_close) {
    const FileDescriptor& client = clients_.emplace_back(socket(AF_INET, SOCK_STREAM, 0));
    const sockaddr_in address{.sin_family = AF_INET,
                              .sin_port = htons(static_cast<uint16_t>(std::stoi(port_))),
                              .sin_addr = {htonl(INADDR_LOOPBACK)}};
    ASSERT_EQ(connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
              0);
    const std::shared_ptr<SSL> session(SSL_new(context_.get()), &SSL_free);
    SSL_set_bio(session.get(), BIO_new(BIO_s_mem()), BIO_new_socket(client.get(), BIO_NOCLOSE));
    ASSERT_EQ(SSL_get_error(session.get(), SSL_connect(session.get())), SSL_ERROR_WANT_READ);
    if (should_close) shutdown(client.get(), SHUT_WR);
    while (GetSendQueueBytes(client) > 0) std::this_thread::yield();
  }

  // Runs one loop iteration, and returns the indexes of the peers that produced output in it.
  std::vector<size_t> RunIteration() {
    std::vector<size_t> indexes;
    loop_->Schedule(Duration::zero(), [&] {
      loop_->Defer([&] {
        for (size_t index = 0; index < peers_.size(); ++index) {
          if (peers_[index].connection->GetUnsentBytes() > 0) indexes.push_back(index);
        }
        loop_->Stop();
      });
    });
    loop_->Run();
    return indexes;
  }

  // Returns the nonempty results of RunIteration, for more iterations than the handshakes need.
  std::vector<std::vector<size_t>> ListHandshakesByIteration() {
    std::vector<std::vector<size_t>> iterations;
    for (int count = 0; count < 100; ++count) {
      if (auto indexes = RunIteration(); !indexes.empty()) iterations.push_back(std::move(indexes));
    }
    return iterations;
  }

  const std::string port_ = ReservePort();
  std::shared_ptr<SSL_CTX> context_{SSL_CTX_new(TLS_method()), &SSL_CTX_free};
  std::vector<FileDescriptor> clients_;
  std::deque<RecordingPeer> peers_;
  std::unique_ptr<Listener> listener_;
};

TEST_F(TlsAdmissionTest, StartsOneSliceOfHandshakesInEachIteration) {
  for (int count = 0; count < 5; ++count) SendClientHello(/*should_close=*/false);
  EXPECT_THAT(ListHandshakesByIteration(),
              testing::AllOf(testing::SizeIs(5), testing::Each(testing::SizeIs(1))));
}

TEST_F(TlsAdmissionTest, StartsOneSliceOfOutgoingHandshakesInEachIteration) {
  // The kernel completes the connections to this socket, and nothing answers them.
  const std::string port = ReservePort();
  ASSERT_EQ(listen(reserved_ports_.back().get(), 16), 0);
  for (int count = 0; count < 5; ++count) {
    peers_.emplace_back().Attach(loop_->Connect("127.0.0.1:" + port));
  }
  // An earlier ClientHello may still wait for its TCP connection.
  for (size_t index = 0; index < peers_.size(); ++index) {
    EXPECT_THAT(RunIteration(),
                testing::AllOf(testing::Contains(index), testing::Each(testing::Le(index))));
  }
}

// NodeLink::IsHandshakeQueued depends on this.
TEST_F(TlsAdmissionTest, OutputThatWaitsForTheHandshakeIsNotUnacknowledged) {
  const std::string port = ReservePort();
  ASSERT_EQ(listen(reserved_ports_.back().get(), 16), 0);
  RecordingPeer& dialer = peers_.emplace_back();
  dialer.Attach(loop_->Connect("127.0.0.1:" + port));
  dialer.Send("hello");
  RunIteration();
  EXPECT_TRUE(RunUntil([&] { return dialer.connection->GetUnacknowledgedBytes() == 0; }));
  EXPECT_EQ(dialer.connection->GetUnsentBytes(), 5);
}

TEST_F(TlsAdmissionTest, StartsNoHandshakeForAPeerThatHasClosed) {
  for (const bool should_close : {true, false, true}) SendClientHello(should_close);
  EXPECT_THAT(ListHandshakesByIteration(), testing::ElementsAre(testing::ElementsAre(1)));
  ASSERT_EQ(peers_.size(), 3);
  EXPECT_TRUE(peers_[0].close_reason.has_value());
  EXPECT_FALSE(peers_[1].close_reason.has_value());
  EXPECT_TRUE(peers_[2].close_reason.has_value());
}

}  // namespace
}  // namespace pairkv
