// RESP pipelines of several connections that read a version and write, and so may share a
// transaction.
#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "tests/simulation/scenarios/resp_client.h"

namespace pairkv {
namespace {

TEST(SharedVersionScenario, EachVersionOfAKeyHasOneValue) {
  const std::vector<std::string> pipeline = {"INCR x", "GETV k", "INCR k", "GET y", "INCR z"};
  Scenario scenario;
  scenario.Write("k", "0");
  std::deque<RespClient> clients;
  while (clients.size() < 4) clients.emplace_back(scenario, 0);
  std::map<int64_t, std::string> values_by_version;
  for (int round = 0; round < 5; ++round) {
    for (RespClient& client : clients) client.SendCommands(pipeline);
    for (RespClient& client : clients) {
      const std::vector<resp::Value> read = client.WaitForReplies().at(1).elements;
      const std::string& value = read.at(0).text;
      EXPECT_EQ(values_by_version.emplace(read.at(1).integer, value).first->second, value);
    }
  }
  EXPECT_EQ(scenario.Read("k"), "20");
}

}  // namespace
}  // namespace pairkv
