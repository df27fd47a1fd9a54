// RESP pipelines of several connections that read a version and write, and so may share a
// transaction.
#include <gtest/gtest.h>

#include <array>
#include <map>

#include "tests/simulation/scenarios/resp_connection.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::shared_version_test {
namespace {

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
}  // namespace pairkv::shared_version_test
