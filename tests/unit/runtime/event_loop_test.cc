#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/tcp.h>
#include <sys/resource.h>

#include <csignal>
#include <deque>
#include <random>
#include <thread>

#include "runtime/buffered_connection.h"
#include "runtime/timer_queue.h"
#include "tests/unit/runtime/loop_fixture.h"

namespace pairkv {
namespace {

using EventLoopTest = LoopFixture;
using std::chrono::milliseconds;

// Time advances by `step`, and a delay is below 500 steps.
void CheckRandomTimers(Duration step) {
  std::mt19937 random(1);
  TimerQueue queue;
  std::multimap<Time, size_t> pending;
  std::vector<TimerQueue::Id> ids;
  std::vector<size_t> expected;
  std::vector<size_t> actual;
  for (size_t index = 0; index < 5000; ++index) {
    const Time now = step * index;
    const Time deadline = now + step * (random() % 500);
    pending.emplace(deadline, index);
    ids.push_back(queue.Schedule(deadline, [&, index] { actual.push_back(index); }));
    const size_t cancelled_index = index - random() % std::min<size_t>(ids.size(), 600);
    queue.Cancel(ids[cancelled_index]);
    std::erase_if(pending, [&](const auto& timer) { return timer.second == cancelled_index; });
    queue.RunExpired(now, queue.next_sequence());
    while (!pending.empty() && pending.begin()->first <= now) {
      expected.push_back(pending.extract(pending.begin()).mapped());
    }
    ASSERT_EQ(actual.size(), expected.size());
    const std::optional<Time> next_deadline = queue.GetNextDeadline();
    ASSERT_EQ(next_deadline.has_value(), !pending.empty());
    ASSERT_TRUE(pending.empty() ||
                (now < next_deadline && next_deadline <= pending.begin()->first));
  }
  EXPECT_GT(expected.size(), 1000);
  EXPECT_EQ(actual, expected);
}

TEST(TimerQueueTest, RunsUncancelledTimersByDeadlineAndSequence) { CheckRandomTimers(Duration(1)); }

TEST(TimerQueueTest, OrdersNearAndDistantTimersTogether) { CheckRandomTimers(Duration(200)); }

TEST_F(EventLoopTest, DeferredCallbacksPrecedeTheNextIteration) {
  std::string order;
  loop_->Schedule(Duration(0), [&] {
    loop_->Schedule(Duration(0), [&] { order += "next"; });
    loop_->Defer([&] { loop_->Defer([&] { order += "deferred,"; }); });
    loop_->Cancel(loop_->Defer([&] { order += "cancelled,"; }));
  });
  ASSERT_TRUE(RunUntil([&] { return order.ends_with("next"); }));
  EXPECT_EQ(order, "deferred,next");
}

TEST_F(EventLoopTest, PostsFromAnotherThreadRunInOrderAndASignalStops) {
  loop_->StopOnSignals();
  int count = 0;
  std::jthread poster([&] {
    for (int index = 0; index < 10'000; ++index)
      loop_->Post([&, index] { EXPECT_EQ(count++, index); });
    loop_->Post([] { std::raise(SIGTERM); });
  });
  loop_->Run();
  std::signal(SIGINT, SIG_DFL);
  std::signal(SIGTERM, SIG_DFL);
  EXPECT_EQ(count, 10'000);
}

TEST_F(EventLoopTest, InputThatArrivedDuringAPausePrecedesTheTimeout) {
  const std::string port = ReservePort();
  RecordingPeer client;
  RecordingPeer server;
  const auto listener = loop_->Listen(
      "127.0.0.1:" + port, [&](auto connection) { server.Attach(std::move(connection)); });
  client.Attach(loop_->Connect("localhost:" + port));
  client.Send("a");
  ASSERT_TRUE(RunUntil([&] { return server.received == "a"; }));
  std::string received_at_timeout;
  loop_->Schedule(Duration(0), [&] {
    loop_->Schedule(milliseconds(1), [&] { received_at_timeout = server.received; });
    client.Send("b");
    client.connection.reset();
    std::this_thread::sleep_for(milliseconds(50));
  });
  ASSERT_TRUE(RunUntil([&] { return !received_at_timeout.empty(); }));
  EXPECT_EQ(received_at_timeout, "ab");
}

TEST_F(EventLoopTest, AcceptResumesAfterDescriptorsWereExhausted) {
  loop_ = EventLoop::Create({.use_in_process_connections = false}).value();
  const std::string address = "127.0.0.1:" + ReservePort();
  RecordingPeer client;
  RecordingPeer server;
  const auto listener =
      loop_->Listen(address, [&](auto connection) { server.Attach(std::move(connection)); });
  client.Attach(loop_->Connect(address));
  client.Send("a");
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the vptr check of UBSan needs free descriptors";
#endif
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted{0, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  EXPECT_TRUE(RunUntil([&] { return loop_->counters().Get("accept_failures") > 0; }));
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_TRUE(RunUntil([&] { return server.received == "a"; }));
}

TEST_F(EventLoopTest, LoopThatPollsAtAnIntervalGetsPostsAndSocketEvents) {
  Timer reply_timer(*loop_, [&] {
    for (int count = 0; count < 100; ++count) loop_->RecordReply(milliseconds(50));
    reply_timer.Start(Duration(100));
  });
  reply_timer.Start(Duration::zero());
  RunFor(milliseconds(50));
  RecordingPeer client;
  client.Attach(loop_->Connect("127.0.0.1:" + ReservePort()));
  bool has_run = false;
  std::thread([&] { loop_->Post([&] { has_run = true; }); }).join();
  EXPECT_TRUE(RunUntil([&] { return has_run && client.close_reason.has_value(); }));
}

class ManyConnectionsTest : public LoopFixture {
 protected:
  // Returns once the loop has accepted `count` connections.
  void AcceptConnections(size_t count) {
    loop_ = EventLoop::Create({.use_in_process_connections = false}).value();
    listener_ = loop_
                    ->Listen(address_,
                             [&](auto connection) {
                               servers_.emplace_back().Attach(std::move(connection));
                             })
                    .value();
    while (clients_.size() < count) {
      clients_.emplace_back().Attach(loop_->Connect(address_));
      ASSERT_TRUE(RunUntil([&] { return servers_.size() == clients_.size(); }));
    }
  }

  uint64_t GetIterationCount() { return loop_->counters().Get("event_loop_iterations"); }

  const std::string address_ = "127.0.0.1:" + ReservePort();
  std::unique_ptr<Listener> listener_;
  std::deque<RecordingPeer> clients_;
  std::deque<RecordingPeer> servers_;
};

TEST_F(ManyConnectionsTest, SlowHandlersShareIterationsAndAHighPriorityConnectionDoesNotWait) {
  AcceptConnections(41);
  std::map<uint64_t, int> call_counts;  // By iteration.
  std::string order;
  for (size_t index = 0; index < 40; ++index) {
    servers_[index].on_data = [&, index](std::string_view input) {
      ++call_counts[GetIterationCount()];
      order += input.front();
      std::this_thread::sleep_for(TransportTuning().input_budget / 2);
      if (input.size() > 1) servers_[index].connection->YieldInput();
      return 1;
    };
    clients_[index].Send("ab");
  }
  servers_.back().connection->SetHighPriority();
  servers_.back().on_data = [&](std::string_view input) {
    order += input;
    return input.size();
  };
  clients_.back().Send("!");
  ASSERT_TRUE(RunUntil([&] { return order.size() == 81; }));
  EXPECT_LE(order.find('!'), 4);
  EXPECT_GE(std::count(order.begin(), order.begin() + 41, 'a'), 38);
  for (const auto& [iteration, call_count] : call_counts) EXPECT_LE(call_count, 4);
}

TEST_F(ManyConnectionsTest, OneIterationSendsAllSmallOutputButFewLargeOnes) {
  AcceptConnections(41);
  const std::string value(kMaxFlushBytes, 'x');
  size_t started_count = 0;
  loop_->Schedule(Duration(0), [&] {
    for (size_t index = 0; index < 40; ++index) servers_[index].Send(value);
    servers_.back().Send("small");
    loop_->Schedule(Duration(0), [&] {
      EXPECT_EQ(servers_.back().connection->GetUnsentBytes(), 0);
      started_count = std::ranges::count_if(servers_, [&](const RecordingPeer& server) {
        return server.connection->GetUnsentBytes() < value.size();
      });
    });
  });
  ASSERT_TRUE(RunUntil(
      [&] { return std::ranges::count(clients_, value, &RecordingPeer::received) == 40; }));
  EXPECT_EQ(started_count, 5);
}

TEST_F(ManyConnectionsTest, SocketsLeaveDescriptorsForFiles) {
  AcceptConnections(1);
  EXPECT_FALSE(servers_.front().connection->IsNearDescriptorLimit());
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit lowered{128, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &lowered), 0);
  for (int count = 0; count < 100; ++count) {
    clients_.emplace_back().Attach(loop_->Connect(address_));
    RunFor(milliseconds(1));
  }
  std::vector<FileDescriptor> files(16);
  for (FileDescriptor& file : files) file = FileDescriptor(open(directory_.c_str(), O_RDONLY));
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_TRUE(files.back().is_open());
  EXPECT_TRUE(servers_.back().connection->IsNearDescriptorLimit());
}

TEST_F(EventLoopTest, AnUnansweredConnectTimesOut) {
  const std::string address = "127.0.0.1:" + ReservePort();
  const FileDescriptor& listener = reserved_ports_.back();
  ASSERT_EQ(listen(listener.get(), 0), 0);
  // Once the backlog is full, the kernel drops further connection requests.
  std::array<RecordingPeer, 4> peers;
  for (RecordingPeer& peer : peers) {
    peer.Attach(loop_->Connect(address));
    peer.connection->SetDeadPeerTimeout(milliseconds(20));
    RunFor(milliseconds(2));
  }
  ASSERT_TRUE(RunUntil([&] { return peers.back().close_reason.has_value(); }));
  EXPECT_THAT(peers.back().close_reason->ToString(), testing::HasSubstr("timed out"));
}

TEST_F(EventLoopTest, FirstMessageCarriesTheLastAcknowledgementOfTheTcpHandshake) {
  const std::string address = "127.0.0.1:" + ReservePort();
  const int listener = reserved_ports_.back().get();
  ASSERT_EQ(listen(listener, 1), 0);
  // An attempt fails if this thread stalls for longer than the kernel delays the acknowledgement.
  EXPECT_TRUE(RunUntil([&] {
    RecordingPeer peer;
    peer.Attach(loop_->Connect(address));
    peer.Send("a");
    RunFor(milliseconds(5));
    const FileDescriptor accepted(accept(listener, nullptr, nullptr));
    tcp_info info{};
    socklen_t length = sizeof(info);
    getsockopt(accepted.get(), IPPROTO_TCP, TCP_INFO, &info, &length);
    return info.tcpi_bytes_received == 1 && info.tcpi_segs_in == 2;
  }));
}

TEST_F(EventLoopTest, OutgoingConnectionsUseTheSourceHost) {
  EXPECT_TRUE(absl::IsInvalidArgument(EventLoop::Create({.source_host = "name"}).status()));
  loop_ = EventLoop::Create({.source_host = "127.0.0.9"}).value();
  const std::string address = "127.0.0.1:" + ReservePort();
  const FileDescriptor& listener = reserved_ports_.back();
  ASSERT_EQ(listen(listener.get(), 1), 0);
  RecordingPeer client;
  client.Attach(loop_->Connect(address));
  sockaddr_in source{};
  ASSERT_TRUE(RunUntil([&] {
    socklen_t length = sizeof(source);
    const FileDescriptor accepted(
        accept(listener.get(), reinterpret_cast<sockaddr*>(&source), &length));
    return source.sin_family == AF_INET;
  }));
  EXPECT_EQ(ntohl(source.sin_addr.s_addr), INADDR_LOOPBACK + 8);
}

}  // namespace
}  // namespace pairkv
