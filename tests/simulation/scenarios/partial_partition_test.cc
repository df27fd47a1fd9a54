// Partitions in which the controller and the nodes disagree on who is reachable. Every duration is
// simulated time.
#include <algorithm>

#include "tests/simulation/scenarios/scenario.h"
#include "tests/unit/known_issue.h"

namespace pairkv::partial_partition_test {
namespace {

using namespace std::chrono_literals;

std::vector<SimProgram*> ListOtherNodes(Scenario& scenario,
                                        const std::vector<SimProgram*>& omitted_nodes) {
  std::vector<SimProgram*> nodes = scenario.cluster().nodes();
  for (SimProgram* node : omitted_nodes) std::erase(nodes, node);
  return nodes;
}

std::vector<std::string> WriteEveryBucket(Scenario& scenario) {
  std::vector<std::string> keys;
  for (BucketId bucket = 0; bucket < scenario.cluster().options().bucket_count; ++bucket) {
    keys.push_back(scenario.FindKey([&](const Route& route) { return route.bucket == bucket; }));
    scenario.Write(keys.back(), "before");
  }
  return keys;
}

void ExpectServed(Scenario& scenario, const std::vector<std::string>& keys) {
  for (const std::string& key : keys) ASSERT_EQ(scenario.Read(key), "before") << key;
}

TEST(PartialPartitionScenario, SourceThatLosesItsOtherPeersIsReplaced) {
  for (const Duration gap : {100ms, 200ms, 300ms, 400ms, 500ms}) {
    SCOPED_TRACE(ToMilliseconds(gap));
    Scenario scenario;
    const std::vector<std::string> keys = WriteEveryBucket(scenario);
    SimProgram& primary = scenario.GetPrimary(keys[0]);
    SimProgram& backup = scenario.GetBackup(keys[0]);
    ASSERT_LT(primary.index, backup.index) << "the primary must not be the demoted end";
    scenario.StartWorkload();
    scenario.CutLinks(primary, {&backup});
    scenario.cluster().RunFor(gap);
    scenario.CutLinks(primary, ListOtherNodes(scenario, {&primary, &backup}));
    scenario.cluster().RunFor(2s);
    ExpectServed(scenario, keys);
    scenario.FinishAndCheck();
  }
}

// Only the isolated primary and its log-only backup have the second write.
TEST(PartialPartitionScenario, BaseReplacesAnIsolatedPrimaryAndKeepsTheWritesOfTheSuffix) {
  Scenario scenario(/*bucket_count=*/1);
  scenario.Write("first", "in the base");
  SimProgram& primary = scenario.GetPrimary("first");
  SimProgram& base = scenario.GetBackup("first");
  scenario.CutLinks(primary, {&base});
  ASSERT_TRUE(scenario.cluster().RunUntil(
      [&] { return scenario.GetRoute("first").has_log_only_holder(); }, 2s));
  scenario.Write("second", "in the suffix");
  ASSERT_TRUE(scenario.GetRoute("first").has_log_only_holder());
  ASSERT_EQ(&scenario.GetPrimary("first"), &primary);
  scenario.CutLinks(primary, ListOtherNodes(scenario, {&primary, &base}));
  scenario.cluster().RunFor(2s);
  EXPECT_EQ(scenario.Read("first"), "in the base");
  EXPECT_EQ(scenario.Read("second"), "in the suffix");
  scenario.FinishAndCheck();
}

TEST(PartialPartitionScenario, TwoNodesThatReachOnlyEachOtherStopNoBucket) {
  for (size_t first_index = 0; first_index < 6; ++first_index) {
    SCOPED_TRACE(first_index);
    Scenario scenario;
    const std::vector<std::string> keys = WriteEveryBucket(scenario);
    const std::vector<SimProgram*> group = {scenario.cluster().nodes()[first_index],
                                            scenario.cluster().nodes()[first_index + 1]};
    scenario.StartWorkload();
    for (SimProgram* other : ListOtherNodes(scenario, group)) scenario.CutLinks(*other, group);
    scenario.cluster().RunFor(3s);
    ExpectServed(scenario, keys);
    scenario.FinishAndCheck();
  }
}

// Returns true if `key` can trade with each of `other_keys`.
bool CommitsTrades(Scenario& scenario, const std::string& key,
                   const std::vector<std::string>& other_keys) {
  return std::ranges::all_of(other_keys, [&](const std::string& other_key) {
    return scenario.Execute(1, {MakeSet(key, "after"), MakeSet(other_key, "after")}).is_committed();
  });
}

TEST(PartialPartitionScenario, PairOfTwoDemotedNodesGetsAnotherPrimary) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = WriteEveryBucket(scenario);
  const std::string key = scenario.FindKey(
      [](const Route& route) { return std::min(route.primary.node, route.backup.node) >= 2; });
  const Route old_route = scenario.GetRoute(key);
  scenario.CutLinks(scenario.GetPrimary(key), {scenario.cluster().nodes()[0]});
  scenario.CutLinks(scenario.GetBackup(key), {scenario.cluster().nodes()[1]});
  // Only traffic reveals a cut link between two nodes that are no partners.
  for (int count = 0; count < 2; ++count) CommitsTrades(scenario, key, keys);
  EXPECT_TRUE(CommitsTrades(scenario, key, keys));
  EXPECT_FALSE(old_route.IsHolder(scenario.GetRoute(key).primary.node));
  scenario.FinishAndCheck();
}

TEST(PartialPartitionScenario, PairThatReachesNoOtherNodeCommitsTrades) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = WriteEveryBucket(scenario);
  const std::vector<SimProgram*> group = {&scenario.GetPrimary("key"), &scenario.GetBackup("key")};
  for (SimProgram* other : ListOtherNodes(scenario, group)) scenario.CutLinks(*other, group);
  scenario.cluster().RunFor(5s);
  const bool commits_trades = CommitsTrades(scenario, "key", keys);
  scenario.FinishAndCheck();
  ExpectKnownIssue(!commits_trades, "no copy or prepare crosses the partition");
}

TEST(PartialPartitionScenario, DemotedEndOfACutLinkIsNotTheSource) {
  Scenario scenario;
  const std::string key =
      scenario.FindKey([](const Route& route) { return route.primary.node > route.backup.node; });
  const Route old_route = scenario.GetRoute(key);
  scenario.CutLinks(scenario.GetPrimary(key), {&scenario.GetBackup(key)});
  ASSERT_TRUE(scenario.cluster().RunUntil(
      [&] { return scenario.GetRoute(key).epoch > old_route.epoch; }, 2s));
  EXPECT_EQ(scenario.GetRoute(key).primary.node, old_route.backup.node);
  scenario.FinishAndCheck();
}

TEST(PartialPartitionScenario, PairThatLosesOnlyTheActiveControllerKeepsServing) {
  Scenario scenario;
  const std::vector<std::string> keys = WriteEveryBucket(scenario);
  SimProgram* controller = scenario.cluster().FindActiveController();
  scenario.CutLinks(scenario.GetPrimary(keys[0]), {controller});
  scenario.cluster().RunFor(200ms);
  scenario.CutLinks(scenario.GetBackup(keys[0]), {controller});
  scenario.cluster().RunFor(6s);
  // A new client fetches the latest map.
  scenario.cluster().KillProgram(scenario.GetClient(1));
  scenario.cluster().StartProgram(scenario.GetClient(1));
  EXPECT_TRUE(scenario.GetRoute(keys[0]).is_active);
  ExpectServed(scenario, keys);
  scenario.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::partial_partition_test
