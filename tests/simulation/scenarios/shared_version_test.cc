// RESP pipelines of several connections that read a version and write, and so may share a
// transaction.
#include <gtest/gtest.h>

#include <array>
#include <map>

#include "resp/reply_parser.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv {
namespace {

struct RespConnection : Connection::Handler {
  size_t OnData(std::string_view input) override {
    for (size_t consumed_bytes = 0;;) {
      resp::Value reply;
      const size_t size = resp::ParseReply(input.substr(consumed_bytes), reply).value();
      if (size == 0) return consumed_bytes;
      consumed_bytes += size;
      replies.push_back(std::move(reply));
    }
  }
  void OnClosed(const absl::Status& reason) override { ADD_FAILURE() << reason.ToString(); }

  std::unique_ptr<Connection> connection;
  std::vector<resp::Value> replies;
};

TEST(SharedVersionScenario, EachVersionOfAKeyHasOneValue) {
  constexpr std::string_view kPipeline = "INCR x\r\nGETV k\r\nINCR k\r\nGET y\r\nINCR z\r\n";
  constexpr size_t kCommandCount = 5;
  Scenario scenario;
  scenario.Write("k", "0");
  std::array<RespConnection, 4> clients;
  for (RespConnection& client : clients) {
    client.connection = scenario.cluster().driver().Connect(GetRespAddress(scenario.GetClient(0)));
    client.connection->SetHandler(&client);
  }
  std::map<int64_t, std::string> values_by_version;
  for (int round = 0; round < 5; ++round) {
    for (RespConnection& client : clients) client.connection->GetOutput().Append(kPipeline);
    for (RespConnection& client : clients) {
      ASSERT_TRUE(scenario.cluster().RunUntil(
          [&] { return client.replies.size() == kCommandCount; }, kFailoverTimeout));
      const std::vector<resp::Value> read = std::exchange(client.replies, {}).at(1).elements;
      const std::string& value = read.at(0).text;
      EXPECT_EQ(values_by_version.emplace(read.at(1).integer, value).first->second, value);
    }
  }
  EXPECT_EQ(scenario.Read("k"), "20");
}

}  // namespace
}  // namespace pairkv
