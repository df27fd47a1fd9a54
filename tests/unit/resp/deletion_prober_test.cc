#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

// The connection's last two deletions have found no key.
class DeletionProberTest : public ServerTest {
 protected:
  void SetUp() override {
    ServerTest::SetUp();
    for (int count = 0; count < 2; ++count) {
      Send("DEL a b\r\n");
      ASSERT_EQ(GetOpCode(), OpCode::kDelete);
      ASSERT_EQ(CommitCall(), ":0\r\n");
    }
  }

  OpCode GetOpCode() const { return core_.calls.at(0).operations.back().code; }
};

TEST_F(DeletionProberTest, AbsentKeysNeedOnlyARead) {
  Send("DEL a b\r\n");
  EXPECT_EQ(GetOpCode(), OpCode::kGetType);
  EXPECT_EQ(CommitCall(), ":0\r\n");
  EXPECT_TRUE(core_.calls.empty());
}

TEST_F(DeletionProberTest, AnExistingKeyIsDeletedAndEndsTheProbing) {
  Send("DEL a b\r\n");
  EXPECT_EQ(CommitCall({{}, {.found = true}}), "");
  EXPECT_EQ(GetOpCode(), OpCode::kDelete);
  EXPECT_EQ(CommitCall({{.found = true}, {.found = true}}), ":2\r\n");
  Send("DEL a b\r\n");
  EXPECT_EQ(GetOpCode(), OpCode::kDelete);
}

TEST_F(DeletionProberTest, AFailedProbeLeavesTheRemainingTimeToTheWrite) {
  Send("DEL a b\r\n");
  EXPECT_EQ(CompleteCall({.outcome = Outcome::kUnavailable}), "");
  EXPECT_EQ(GetOpCode(), OpCode::kDelete);
  EXPECT_LT(core_.calls[0].options.timeout, RespOptions().reply_timeout);
}

TEST_F(DeletionProberTest, NeverProbesATokenANoRetryBlockOrAnotherWrite) {
  for (const std::string command : {"TXN.ID t", "TXN.NORETRY", "INCR c"}) {
    Send("MULTI\r\n" + command + "\r\nDEL a b\r\nEXEC\r\n");
    EXPECT_EQ(GetOpCode(), OpCode::kDelete) << command;
    CommitCall();
  }
}

}  // namespace
}  // namespace pairkv::resp
