// What happens to a reply for which the buffers have no space.
#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

using namespace std::chrono_literals;

constexpr size_t kLimitBytes = size_t{40} << 20U;
constexpr size_t kLargeBytes = size_t{24} << 20U;

std::vector<OperationResult> MakeValueResults(size_t byte_count) {
  return {{.found = true, .value = std::string(byte_count, 'x')}};
}

class ReplySpaceTest : public ServerTest {
 protected:
  // Leaves a reply of kLargeBytes to `command` unread, and continues on a new connection.
  void StallReader(std::string_view command) {
    StartServer({.max_buffer_bytes = kLimitBytes});
    client_->connection->SetReadingPaused(true);
    Send(command);
    CommitCall(MakeValueResults(kLargeBytes));
    stalled_client_ = std::exchange(client_, Connect());
  }

  std::unique_ptr<TestConnection> stalled_client_;
};

TEST_F(ReplySpaceTest, AReadRunsAgainOnceItsReplyFits) {
  StallReader("GETDEL a\r\n");
  Send("GET b\r\n");
  EXPECT_EQ(CommitCall(MakeValueResults(kLargeBytes)).size(), 0);
  simulation_.RunFor(200ms);
  EXPECT_TRUE(core_.calls.empty());
  stalled_client_->connection->SetReadingPaused(false);
  simulation_.RunFor(1s);
  ASSERT_EQ(DescribeCalls(), "b");
  EXPECT_EQ(CommitCall(MakeValueResults(1)), "$1\r\nx\r\n");
}

TEST_F(ReplySpaceTest, AStalledReaderIsClosedOnlyIfItHasNotWritten) {
  for (const bool has_written : {true, false}) {
    StallReader(has_written ? "GETDEL a\r\n" : "GET a\r\n");
    Send("GET b\r\n");
    CommitCall(MakeValueResults(kLargeBytes));
    simulation_.RunFor(2s);
    EXPECT_EQ(server_->GetConnectionCount(), has_written ? 2 : 1);
    EXPECT_EQ(Receive().substr(0, 20), has_written ? "-TRYAGAIN\r\n" : "");
    EXPECT_EQ(DescribeCalls(), has_written ? "" : "b");
  }
}

TEST_F(ReplySpaceTest, AWriteWhoseReplyDoesNotFitIsUnknownAndTheNextDoesNotStart) {
  StallReader("GETDEL a\r\n");
  Send("GETDEL b\r\n");
  EXPECT_EQ(CommitCall(MakeValueResults(kLargeBytes)).substr(0, 8), "-UNKNOWN");
  Send("GETDEL c\r\n");
  simulation_.RunFor(2s);
  EXPECT_EQ(Receive().substr(0, 20), "-TRYAGAIN\r\n");
  Send("GETDEL small\r\n");
  EXPECT_EQ(DescribeCalls(), "small");
}

}  // namespace
}  // namespace pairkv::resp
