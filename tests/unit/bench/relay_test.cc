#include "bench/network_floor/relay.h"

#include <gtest/gtest.h>

#include "tests/simulation/environment/sim_process.h"

namespace pairkv::bench {
namespace {

using namespace std::chrono_literals;

TEST(RelayTest, EachCallTakesTheHopsOfItsCounterpartInTheProtocol) {
  constexpr Duration kHop = 10ms;
  Simulation simulation(1);
  SimNetwork network(simulation, {.min_latency = kHop, .max_latency = kHop});
  const std::vector<std::string> addresses = {"a:1", "b:1", "c:1"};
  std::vector<std::unique_ptr<SimProcess>> processes;
  std::vector<std::unique_ptr<RelayServer>> servers;
  for (const std::string& address : addresses) {
    processes.push_back(std::make_unique<SimProcess>(network, address.substr(0, 1)));
    servers.push_back(std::make_unique<RelayServer>(*processes.back(), addresses, servers.size()));
    ASSERT_TRUE(servers.back()->Listen(address).ok());
  }
  SimProcess client_process(network, "client");
  RelayClient client(client_process, addresses);
  const auto count_hops = [&](CallKind kind, size_t participant_count) {
    const Time start_time = simulation.now();
    Time end_time = start_time;
    client.Call(0, kind, participant_count, [&] { end_time = simulation.now(); });
    simulation.RunFor(1s);
    return (end_time - start_time) / kHop;
  };
  // Opens every connection.
  for (int round = 0; round < 10; ++round) count_hops(CallKind::kCommit, 20);

  EXPECT_EQ(count_hops(CallKind::kEcho, 0), 2);
  EXPECT_EQ(count_hops(CallKind::kReplicate, 0), 4);
  EXPECT_EQ(count_hops(CallKind::kCommit, 3), 8);
}

}  // namespace
}  // namespace pairkv::bench
