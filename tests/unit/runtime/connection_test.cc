#include <random>
#include <set>

#include "tests/unit/runtime/loop_fixture.h"
#include "tests/unit/runtime/test_certificate.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;

class ConnectionTest : public LoopFixture, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    EventLoopOptions options{.use_in_process_connections = GetParam() == "in_process"};
    if (GetParam().starts_with("tls"))
      options.tls = WriteCertificate(directory_ + "/a", "IP:127.0.0.1,DNS:localhost");
    loop_ = EventLoop::Create(options).value();
    listener_ = loop_
                    ->Listen("127.0.0.1:" + port_,
                             [this](auto connection) { server_.Attach(std::move(connection)); })
                    .value();
    client_.Attach(loop_->Connect("127.0.0.1:" + port_));
    ASSERT_TRUE(RunUntil([&] { return server_.connection != nullptr; }));
    client_.Send("hello");
    ASSERT_TRUE(RunUntil([&] { return server_.received == "hello"; }));
    server_.received.clear();
    if (GetParam().ends_with("datagrams")) StartDatagrams();
  }

  void StartDatagrams() {
    const uint64_t client_token = client_.connection->ReserveDatagramToken();
    const uint64_t server_token = server_.connection->ReserveDatagramToken();
    ASSERT_NE(server_token, 0);
    client_.connection->UpgradeOutput();
    server_.connection->UpgradeOutput();
    client_.connection->UpgradeInput(server_token, {});
    server_.connection->UpgradeInput(client_token, {});
    const Time deadline = loop_->GetTime() + std::chrono::seconds(30);
    while (loop_->counters().Get("datagrams_received") < 20) {
      ASSERT_LT(loop_->GetTime(), deadline);
      for (auto [sender, receiver] : {std::pair(&client_, &server_), {&server_, &client_}}) {
        sender->Send("x");
        ASSERT_TRUE(RunUntil([peer = receiver] { return peer->received == "x"; }));
        receiver->received.clear();
      }
    }
  }

  const std::string port_ = ReservePort();
  std::unique_ptr<Listener> listener_;
  RecordingPeer client_;
  RecordingPeer server_;
};

TEST_P(ConnectionTest, AccumulatesALargeFrameAndReportsTheDrainOnce) {
  std::string frame(size_t{24} << 20U, '\0');
  std::minstd_rand random(1);
  for (size_t index = 0; index < frame.size(); index += 97) frame[index] = char(random());
  server_.on_data = [&](std::string_view input) {
    return input.size() < frame.size() ? 0 : frame.size();
  };
  client_.Send(frame);
  client_.connection->NotifyWhenDrained();
  ASSERT_TRUE(RunUntil([&] { return !server_.received.empty() && client_.drain_count > 0; }));
  EXPECT_TRUE(server_.received == frame);
  EXPECT_EQ(client_.drain_count, 1);
  EXPECT_EQ(client_.connection->GetUnsentBytes(), 0);
}

TEST_P(ConnectionTest, PauseAppliesBackpressure) {
  server_.connection->SetReadingPaused(true);
  const std::string chunk(size_t{1} << 20U, 'x');
  constexpr size_t kChunkCount = 48;
  for (size_t index = 0; index < kChunkCount; ++index) {
    client_.Send(chunk);
    RunFor(milliseconds(1));
  }
  EXPECT_EQ(server_.received.size(), 0);
  EXPECT_GT(client_.connection->GetUnsentBytes(), 0);
  client_.connection->NotifyWhenDrained();
  server_.connection->SetReadingPaused(false);
  EXPECT_TRUE(RunUntil([&] {
    return server_.received.size() == kChunkCount * chunk.size() && client_.drain_count == 1;
  }));
}

TEST_P(ConnectionTest, ResumePassesUnconsumedInputBeforeTheEndOfInput) {
  server_.on_data = [&](std::string_view) {
    server_.connection->SetReadingPaused(true);
    return 1;
  };
  client_.Send("abc");
  client_.connection.reset();
  for (const char* expected : {"a", "ab", "abc"}) {
    ASSERT_TRUE(RunUntil([&] { return server_.received == expected; }));
    RunFor(milliseconds(2));
    EXPECT_FALSE(server_.close_reason.has_value());
    server_.connection->SetReadingPaused(false);
  }
  ASSERT_TRUE(RunUntil([&] { return server_.close_reason.has_value(); }));
  EXPECT_TRUE(absl::IsOutOfRange(*server_.close_reason)) << *server_.close_reason;
}

TEST_P(ConnectionTest, YieldPassesUnconsumedInputInLaterIterationsBeforeTheEndOfInput) {
  std::set<uint64_t> iterations;
  server_.on_data = [&](std::string_view input) {
    iterations.insert(loop_->counters().Get("event_loop_iterations"));
    if (input.size() > 1) server_.connection->YieldInput();
    return 1;
  };
  client_.Send("abcde");
  client_.connection.reset();
  ASSERT_TRUE(RunUntil([&] { return server_.close_reason.has_value(); }));
  EXPECT_EQ(server_.received, "abcde");
  EXPECT_EQ(iterations.size(), 5);
}

TEST_P(ConnectionTest, YieldAppliesBackpressure) {
  bool is_slow = true;
  server_.on_data = [&](std::string_view input) {
    if (!is_slow) return input.size();
    server_.connection->YieldInput();
    return size_t{1};
  };
  const std::string chunk(size_t{1} << 20U, 'x');
  constexpr size_t kChunkCount = 48;
  for (size_t index = 0; index < kChunkCount; ++index) {
    client_.Send(chunk);
    RunFor(milliseconds(1));
  }
  RunFor(milliseconds(50));
  EXPECT_GT(client_.connection->GetUnsentBytes(), 0);
  is_slow = false;
  EXPECT_TRUE(RunUntil([&] { return server_.received.size() == kChunkCount * chunk.size(); }));
}

TEST_P(ConnectionTest, HandlerMayReplyAndDestroyTheConnection) {
  server_.on_data = [&](std::string_view input) {
    server_.Send(input);
    server_.connection.reset();
    return input.size();
  };
  client_.Send("last");
  ASSERT_TRUE(RunUntil([&] { return client_.close_reason.has_value(); }));
  EXPECT_EQ(client_.received, "last");
  EXPECT_FALSE(server_.close_reason.has_value());
}

TEST_P(ConnectionTest, SmallWritesDuringAPauseArriveAfterIt) {
  server_.connection->SetReadingPaused(true);
  for (const char* bytes : {"a", "b", "c"}) {
    client_.Send(bytes);
    RunFor(milliseconds(1));
  }
  EXPECT_EQ(server_.received, "");
  server_.connection->SetReadingPaused(false);
  EXPECT_TRUE(RunUntil([&] { return server_.received == "abc"; }));
}

TEST_P(ConnectionTest, DrainIsReportedWhenThePeerIsGoneAfterTheEndOfInput) {
  client_.connection.reset();
  ASSERT_TRUE(RunUntil([&] { return server_.close_reason.has_value(); }));
  server_.Send(std::string(size_t{16} << 20U, 'x'));
  server_.connection->NotifyWhenDrained();
  EXPECT_TRUE(RunUntil([&] { return server_.drain_count == 1; }));
}

TEST_P(ConnectionTest, ResolvesHostNames) {
  RecordingPeer named;
  loop_->Connect("localhost:" + port_);  // Destroyed during its lookup.
  named.Attach(loop_->Connect("localhost:" + port_));
  named.connection->SetDeadPeerTimeout(std::chrono::seconds(30));
  named.Send("named");
  EXPECT_TRUE(RunUntil([&] { return server_.received == "named"; }));
}

TEST_P(ConnectionTest, ReportsFailedConnects) {
  RecordingPeer orphan;
  orphan.Attach(loop_->Connect("127.0.0.1:" + port_));
  listener_.reset();
  EXPECT_TRUE(RunUntil([&] { return orphan.close_reason.has_value(); }));
  for (const std::string& address : {"127.0.0.1:" + port_, std::string("no port")}) {
    RecordingPeer peer;
    peer.Attach(loop_->Connect(address));
    peer.Send("discarded");
    ASSERT_TRUE(RunUntil([&] { return peer.close_reason.has_value(); }));
    EXPECT_FALSE(peer.close_reason->ok() || absl::IsOutOfRange(*peer.close_reason));
  }
}

TEST_P(ConnectionTest, ListenRefusesAnAddressInUse) {
  EXPECT_FALSE(loop_->Listen("127.0.0.1:" + port_, [](auto) {}).ok());
}

INSTANTIATE_TEST_SUITE_P(Transports, ConnectionTest,
                         testing::Values("tcp", "in_process", "tls", "datagrams", "tls_datagrams"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace pairkv
