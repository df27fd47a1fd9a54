// A loopback connection whose remote end loses packets, by a socket filter.
#include "runtime/dead_peer_detector.h"

#include <linux/filter.h>
#include <linux/tcp.h>

#include "tests/unit/runtime/loop_fixture.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class DeadPeerDetectorTest : public LoopFixture {
 protected:
  void SetUp() override {
    ReservePort();
    const int listener = reserved_ports_.back().get();
    sockaddr address{};
    socklen_t length = sizeof(address);
    ASSERT_EQ(getsockname(listener, &address, &length), 0);
    ASSERT_EQ(listen(listener, 1), 0);
    ASSERT_EQ(connect(local_.get(), &address, length), 0);
    ASSERT_TRUE(RunUntil([&] {
      if (!remote_.is_open()) remote_ = FileDescriptor(accept(listener, nullptr, nullptr));
      return remote_.is_open();
    }));
    sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
    const sock_fprog program{1, &drop_all};
    ASSERT_EQ(setsockopt(remote_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)),
              0);
    detector_.Configure(milliseconds(300), /*idle_time=*/seconds(2));
  }

  tcp_info GetTcpInfo() const {
    tcp_info info{};
    socklen_t length = sizeof(info);
    getsockopt(local_.get(), IPPROTO_TCP, TCP_INFO, &info, &length);
    return info;
  }

  bool HasTimedOut() {
    char byte = 0;
    has_timed_out_ |= recv(local_.get(), &byte, 1, MSG_DONTWAIT) < 0 && errno == ETIMEDOUT;
    return has_timed_out_;
  }

  const FileDescriptor local_{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  FileDescriptor remote_;
  DeadPeerDetector detector_{*loop_, local_};
  bool has_timed_out_ = false;
};

TEST_F(DeadPeerDetectorTest, SurvivesOneLostKeepalive) {
  ASSERT_TRUE(RunUntil([&] { return GetTcpInfo().tcpi_probes > 0; }));
  SetSocketOption(remote_, SOL_SOCKET, SO_DETACH_FILTER, 0);
  ASSERT_TRUE(RunUntil([&] { return HasTimedOut() || GetTcpInfo().tcpi_probes == 0; }));
  EXPECT_FALSE(HasTimedOut());
}

TEST_F(DeadPeerDetectorTest, FailsAnIdleConnectionWhoseKeepalivesAreAllLost) {
  EXPECT_TRUE(RunUntil([&] { return HasTimedOut(); }));
}

// Keepalives stop while data is unacknowledged, and retransmissions alone go on for 15 minutes.
TEST_F(DeadPeerDetectorTest, FailsUnacknowledgedDataAfterAnIdlePeriod) {
  RunFor(seconds(1));
  detector_.RecordSend();
  ASSERT_EQ(send(local_.get(), "x", 1, MSG_NOSIGNAL), 1);
  EXPECT_TRUE(RunUntil([&] { return HasTimedOut(); }));
}

}  // namespace
}  // namespace pairkv
