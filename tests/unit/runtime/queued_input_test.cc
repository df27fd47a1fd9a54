// The input that connections hold while their handlers take none.
#include <deque>

#include "tests/unit/runtime/loop_fixture.h"

namespace pairkv {
namespace {

using QueuedInputTest = LoopFixture;

TEST_F(QueuedInputTest, ManyPausedConnectionsLeaveTheirInputInTheKernel) {
  constexpr size_t kConnectionCount = 400;
  const std::string message(size_t{256} << 10U, 'x');
  const std::string address = "127.0.0.1:" + ReservePort();
  loop_ = EventLoop::Create({.use_in_process_connections = false}).value();
  std::deque<RecordingPeer> servers;
  size_t queued_bytes = 0;
  size_t paused_count = 0;
  const auto listener = loop_->Listen(address, [&](std::unique_ptr<Connection> connection) {
    RecordingPeer& server = servers.emplace_back();
    server.Attach(std::move(connection));
    server.on_data = [&](std::string_view input) -> size_t {
      if (paused_count == kConnectionCount) return input.size();
      server.connection->SetReadingPaused(true);
      queued_bytes += input.size();
      ++paused_count;
      return 0;
    };
  });
  std::deque<RecordingPeer> clients(kConnectionCount);
  for (RecordingPeer& client : clients) {
    client.Attach(loop_->Connect(address));
    client.Send(message);
  }
  ASSERT_TRUE(RunUntil([&] { return paused_count == kConnectionCount; }));
  EXPECT_LT(queued_bytes, size_t{11} << 20U);

  for (RecordingPeer& server : servers) server.connection->SetReadingPaused(false);
  for (const RecordingPeer& server : servers) {
    ASSERT_TRUE(RunUntil([&] { return server.received == message; }));
  }
}

}  // namespace
}  // namespace pairkv
