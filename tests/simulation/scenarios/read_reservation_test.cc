// The reservation that a GETV takes for a hot key.
#include <gtest/gtest.h>

#include <array>

#include "tests/simulation/scenarios/resp_connection.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::read_reservation_test {
namespace {

using namespace std::chrono_literals;

TEST(ReadReservationScenario, TradeWithAFailedPairDelaysNoReadOfItsHotKey) {
  Scenario scenario;
  SimCluster& cluster = scenario.cluster();
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  std::array<RespConnection, 2> clients;
  for (RespConnection& client : clients) {
    client.connection = cluster.driver().Connect(GetRespAddress(scenario.GetClient(0)));
    client.connection->SetHandler(&client);
  }
  const auto run_commands = [&](RespConnection& client, const std::string& commands) {
    client.replies.clear();
    client.connection->GetOutput().Append(commands);
    return cluster.RunUntil(
        [&] { return std::ssize(client.replies) == std::ranges::count(commands, '\n'); }, 30ms);
  };
  const auto build_trade = [&](const std::string& written_key) {
    return fmt::format("MULTI\r\nCHECK {} VERSION 999999\r\nINCR {}\r\nEXEC\r\n", keys[0],
                       written_key);
  };
  const std::string read = fmt::format("GETV {}\r\n", keys[0]);
  for (SimProgram* node : {&scenario.GetPrimary(keys[1]), &scenario.GetBackup(keys[1])}) {
    cluster.KillProgram(*node);
  }
  cluster.RunFor(kFailoverTimeout);
  for (int round = 0; round < 50; ++round) {
    for (RespConnection& client : clients) {
      ASSERT_TRUE(run_commands(client, fmt::format("INCR {}\r\n", keys[0])));
      ASSERT_TRUE(run_commands(client, read));
      ASSERT_TRUE(run_commands(client, build_trade(keys[0])));
    }
  }

  ASSERT_TRUE(run_commands(clients[0], read));
  EXPECT_FALSE(run_commands(clients[0], build_trade(keys[1])));
  EXPECT_TRUE(run_commands(clients[1], read));
}

}  // namespace
}  // namespace pairkv::read_reservation_test
