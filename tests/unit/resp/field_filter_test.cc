#include "tests/unit/resp/server_fixture.h"

namespace pairkv::resp {
namespace {

using FieldFilterTest = ServerTest;

TEST_F(FieldFilterTest, OtherWorkRunsWhileALargeHashIsMatched) {
  Send("WATCH a\r\n");
  CommitCall();
  Send("MULTI\r\nHSCAN h 0 MATCH 1?345\r\nHSCAN h 0 MATCH 7\r\nEXEC\r\nINCR next\r\n");
  Result result{.outcome = Outcome::kCommitted, .results = std::vector<OperationResult>(3)};
  for (int index = 0; index < 12'000; ++index) {
    result.results[1].items.insert(result.results[1].items.end(), {std::to_string(index), "v"});
  }
  result.results[2] = result.results[1];
  network_.options().yield_probability = 0.1;
  server_process_.Schedule({}, [&] {
    core_.calls.at(0).done(result);
    core_.calls.pop_front();
    server_process_.Schedule({}, [&] { EXPECT_EQ(DescribeCalls(), ""); });
  });
  EXPECT_EQ(SkipBlockReplies(Receive(), 2),
            "*2\r\n*2\r\n$1\r\n0\r\n*4\r\n$5\r\n10345\r\n$1\r\nv\r\n$5\r\n11345\r\n$1\r\nv\r\n"
            "*2\r\n$1\r\n0\r\n*2\r\n$1\r\n7\r\n$1\r\nv\r\n");
  EXPECT_EQ(DescribeCalls(), "next");
}

}  // namespace
}  // namespace pairkv::resp
