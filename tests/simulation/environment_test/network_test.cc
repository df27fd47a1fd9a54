#include <gtest/gtest.h>

#include <optional>

#include "protocol/channel.h"
#include "tests/simulation/environment/sim_process.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

struct Endpoint : Connection::Handler {
  void Attach(std::unique_ptr<Connection> new_connection) {
    connection = std::move(new_connection);
    connection->SetHandler(this);
  }
  size_t OnData(std::string_view input) override {
    received += input;
    ++read_count;
    return input.size();
  }
  void OnClosed(const absl::Status& reason) override { close_code = reason.code(); }
  void OnDrained() override { ++drain_count; }

  std::unique_ptr<Connection> connection;
  std::string received;
  size_t read_count = 0;
  size_t drain_count = 0;
  std::optional<absl::StatusCode> close_code;
};

class SimNetworkTest : public testing::Test {
 protected:
  void SetUp() override {
    listener_ = *server_process_.Listen(
        "server:1", [this](auto connection) { server_.Attach(std::move(connection)); });
    client_.Attach(client_process_.Connect("server:1"));
    simulation_.RunFor(milliseconds(10));
  }
  void SendFrame(MessageType type) {
    ByteBuffer& output = client_.connection->GetOutput();
    EndFrame(output, BeginFrame(output, type));
  }

  Simulation simulation_{1};
  SimNetwork network_{simulation_, {.split_probability = 0.5, .window_bytes = 100}};
  SimProcess server_process_{network_, "server"};
  SimProcess client_process_{network_, "client"};
  std::unique_ptr<Listener> listener_;
  Endpoint server_;
  Endpoint client_;
};

TEST_F(SimNetworkTest, SplitsAStreamButKeepsItsOrder) {
  std::string expected;
  for (int number = 0; number < 1000; ++number) expected += std::to_string(number);
  client_.connection->GetOutput().Append(expected);
  client_.connection->NotifyWhenDrained();
  simulation_.RunFor(seconds(1));
  client_.connection.reset();
  simulation_.RunFor(seconds(1));
  EXPECT_EQ(server_.received, expected);
  EXPECT_GE(server_.read_count, expected.size() / 100);
  EXPECT_EQ(client_.drain_count, 1);
  EXPECT_EQ(server_.close_code, absl::StatusCode::kOutOfRange);
}

TEST_F(SimNetworkTest, PausedProcessAppliesBackpressureWithoutATimeout) {
  client_.connection->SetDeadPeerTimeout(seconds(1));
  server_process_.Pause();
  client_.connection->GetOutput().Append(std::string(250, 'x'));
  simulation_.RunFor(seconds(5));
  EXPECT_EQ(client_.connection->GetUnsentBytes(), 150);
  EXPECT_EQ(client_.close_code, std::nullopt);
  server_process_.Resume();
  simulation_.RunFor(seconds(1));
  EXPECT_EQ(server_.received.size(), 250);
}

TEST_F(SimNetworkTest, OneWayPartitionDelaysOneDirectionUntilItHeals) {
  network_.BlockPath(client_process_.host(), server_process_.host());
  client_.connection->GetOutput().Append("request");
  server_.connection->GetOutput().Append("push");
  simulation_.RunFor(seconds(1));
  EXPECT_EQ(server_.received, "");
  EXPECT_EQ(client_.received, "push");
  network_.UnblockPath(client_process_.host(), server_process_.host());
  simulation_.RunFor(seconds(1));
  EXPECT_EQ(server_.received, "request");
}

TEST_F(SimNetworkTest, KillIsNoticedAtOnce) {
  server_process_.Crash();
  simulation_.RunFor(milliseconds(10));
  EXPECT_NE(client_.close_code, std::nullopt);
  client_.close_code.reset();
  client_.Attach(client_process_.Connect("server:1"));
  simulation_.RunFor(milliseconds(10));
  EXPECT_EQ(client_.close_code, absl::StatusCode::kUnavailable);
}

TEST_F(SimNetworkTest, PowerLossIsOnlyNoticedByTheDeadPeerTimeout) {
  client_.connection->SetDeadPeerTimeout(seconds(3));
  network_.SetPower(server_process_.host(), false);
  server_process_.Crash();
  simulation_.RunFor(seconds(2));
  EXPECT_EQ(client_.close_code, std::nullopt);
  simulation_.RunFor(seconds(3));
  EXPECT_EQ(client_.close_code, absl::StatusCode::kDeadlineExceeded);
}

TEST_F(SimNetworkTest, HookHoldsAndDropsFramesAndEverythingBehindThem) {
  network_.set_frame_hook([](const SimFrame& frame) {
    if (frame.type == MessageType::kVote) return FrameAction::kHold;
    return frame.type == MessageType::kDecision ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  for (const MessageType type :
       {MessageType::kPrepare, MessageType::kVote, MessageType::kDecision, MessageType::kPrepare}) {
    SendFrame(type);
  }
  simulation_.RunFor(seconds(1));
  EXPECT_EQ(server_.received.size(), kFrameHeaderBytes);
  network_.ReleaseHeldFrames();
  simulation_.RunFor(seconds(1));
  EXPECT_EQ(server_.received.size(), 2 * kFrameHeaderBytes);
  EXPECT_EQ(server_.close_code, absl::StatusCode::kUnavailable);
  EXPECT_EQ(client_.close_code, absl::StatusCode::kUnavailable);
}

TEST_F(SimNetworkTest, FrozenClockPostponesTimers) {
  bool has_fired = false;
  server_process_.Schedule(seconds(1), [&] { has_fired = true; });
  server_process_.Pause(/*freeze_clock=*/true);
  simulation_.RunFor(seconds(5));
  server_process_.Resume();
  simulation_.RunFor(milliseconds(900));
  EXPECT_FALSE(has_fired);
  simulation_.RunFor(milliseconds(200));
  EXPECT_TRUE(has_fired);
}

}  // namespace
}  // namespace pairkv
