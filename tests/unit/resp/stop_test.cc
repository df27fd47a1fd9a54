#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

using StopTest = ServerTest;

TEST_F(StopTest, AStopAnswersABlockThatIsSentCommandByCommand) {
  Send("MULTI\r\nTXN.ID t\r\n");
  server_process_.Schedule({}, [this] { server_->BeginShutdown([] {}); });
  simulation_.RunFor(std::chrono::seconds(1));
  std::string replies;
  for (const char* command : {"INCR a\r\n", "EXEC\r\n"}) {
    std::string reply = Send(command);
    while (reply.empty() && !client_->is_closed) reply = Receive();
    replies += reply;
  }
  EXPECT_THAT(replies, testing::StartsWith("+QUEUED\r\n-UNKNOWN"));
}

TEST_F(StopTest, HeldInputKeepsTheDeadlineOfItsArrival) {
  const Duration reply_timeout = RespOptions().reply_timeout;
  Send("INCR a\r\n");
  const auto pending_count = core_.calls.at(0).options.pending_write_counts.at(0).lock();
  ++*pending_count;
  CompleteCall({.outcome = Outcome::kUnknown});
  simulation_.RunFor(reply_timeout);
  ASSERT_EQ(Send("INCR b\r\n"), "-TRYAGAIN\r\n");
  const Time arrival_time = simulation_.now();
  Send("GET c\r\n");
  while (core_.calls.empty() && !client_->is_closed) Receive();
  EXPECT_LT(simulation_.now() + core_.calls.at(0).options.timeout - arrival_time,
            reply_timeout + RespTuning().late_call_timeout);
}

}  // namespace
}  // namespace pairkv::resp
