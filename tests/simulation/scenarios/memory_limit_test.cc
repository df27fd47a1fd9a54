// Nodes at their memory limit.
#include <gtest/gtest.h>

#include "policy/memory_budget.h"
#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/script_calls.h"

namespace pairkv::memory_limit_test {
namespace {

using std::chrono::seconds;

constexpr size_t kLimitBytes = size_t{2} << 20U;
constexpr size_t kValueBytes = 1000;

uint64_t ReadMetric(SimProgram& node, std::string_view name) {
  const NodeStatus status = node.node->GetStatus();
  for (const auto* metrics : {&status.gauges, &status.counters}) {
    for (const NodeStatus::Metric& metric : *metrics) {
      if (metric.name == name) return metric.value;
    }
  }
  return 0;
}

class MemoryLimitScenario : public testing::Test {
 protected:
  void RestartWithLimit(const std::vector<SimProgram*>& nodes, size_t limit_bytes) {
    for (SimProgram* node : nodes) {
      node->memory_limit_bytes = limit_bytes;
      cluster_.KillProgram(*node);
      cluster_.StartProgram(*node);
    }
    cluster_.RunFor(seconds(20));
    ASSERT_TRUE(CheckServing(cluster_).ok()) << CheckServing(cluster_);
  }

  // Adds keys that start with `prefix`, until `max_count` exist or 50 in a row are refused.
  void AddKeys(const std::string& prefix, size_t max_count = 10'000) {
    for (size_t index = 0, refused_count = 0; refused_count < 50 && keys_.size() < max_count;
         ++index) {
      const std::string key = prefix + std::to_string(index);
      const Result result = Execute({MakeSet(key, std::string(kValueBytes, 'x'))});
      if (result.is_committed()) {
        keys_.push_back(key);
        refused_count = 0;
      } else {
        ASSERT_EQ(result.error, ErrorCode::kBucketFull);
        ++refused_count;
      }
    }
  }

  // The history checker has no model of a refused write, so these calls are not recorded.
  Result Execute(std::vector<Operation> operations, CallOptions options = {}) {
    std::optional<Result> result;
    scenario_.GetClient(0).client->Execute(std::move(operations), std::move(options),
                                           [&](Result value) { result = std::move(value); });
    return scenario_.WaitForResult(result);
  }

  void ExpectAllKeys() {
    for (const std::string& key : keys_) {
      ASSERT_EQ(Execute({MakeGet(key)}).results.at(0).value.size(), kValueBytes) << key;
    }
  }

  void ExpectWithinCapacity(SimProgram& node) {
    EXPECT_LE(ReadMetric(node, "memory_used_bytes"), ReadMetric(node, "memory_capacity_bytes"))
        << node.name;
  }

  Scenario scenario_{/*bucket_count=*/280};
  SimCluster& cluster_ = scenario_.cluster();
  std::vector<std::string> keys_;
};

TEST_F(MemoryLimitScenario, FullBucketRefusesOnlyTheGrowthOfAScript) {
  RestartWithLimit(cluster_.nodes(), kLimitBytes);
  AddKeys("key");
  const std::vector<std::string> keys = {keys_[0], keys_[1]};
  ASSERT_NE(scenario_.GetRoute(keys[0]).bucket, scenario_.GetRoute(keys[1]).bucket);
  constexpr std::string_view kSource =
      "for i = 1, 2 do redis.call('SET', KEYS[i], string.rep('y', ARGV[i])) end";
  for (const auto& sizes : {std::vector<std::string>{"1001", "1000"}, {"1000", "1001"}}) {
    EXPECT_TRUE(
        ParseScriptReply(RunScript(scenario_, 0, kSource, keys, sizes)).text.starts_with("OOM"));
  }
  ExpectAllKeys();
  EXPECT_TRUE(RunScript(scenario_, 0, kSource, keys, {"1000", "999"}).is_committed());
}

TEST_F(MemoryLimitScenario, FullClusterRefusesOnlyGrowthAndSurvivesAFailure) {
  RestartWithLimit(cluster_.nodes(), kLimitBytes);
  ASSERT_TRUE(Execute({MakeSet("alice", "100"), MakeSet("bob", "0")}).is_committed());
  AddKeys("key");
  ASSERT_LT(keys_.size(), 10'000);

  cluster_.KillProgram(*cluster_.nodes()[3]);
  scenario_.WaitForFailover(*cluster_.nodes()[3]);
  for (SimProgram* node : cluster_.nodes()) {
    if (node->is_running()) ExpectWithinCapacity(*node);
  }
  ExpectAllKeys();
  const Result trade =
      Execute({MakeIncrement("alice", -30), MakeIncrement("bob", 30)}, {.token = "trade"});
  ASSERT_TRUE(trade.is_committed());
  EXPECT_EQ(trade.results.at(0).number, 70);

  for (const std::string& key : std::exchange(keys_, {})) {
    ASSERT_TRUE(Execute({{.code = OpCode::kDelete, .key = key}}).is_committed());
  }
  AddKeys("later", /*max_count=*/200);
  EXPECT_EQ(keys_.back(), "later199");
}

TEST_F(MemoryLimitScenario, PrimaryRefusesGrowthThatItsBackupCannotHold) {
  SimProgram& small_node = *cluster_.nodes()[2];
  RestartWithLimit({&small_node}, kLimitBytes);
  const std::string tag =
      scenario_.FindKey([](const Route& route) { return route.backup.node == 2; });
  AddKeys("{" + tag + "}");
  ExpectWithinCapacity(small_node);
  EXPECT_GT(keys_.size(), 100);

  // The primary has no other traffic to its backup, yet it notices that there is room again.
  const std::string other_tag = scenario_.FindKey([&](const Route& route) {
    return route.backup.node == 2 && route.primary != scenario_.GetRoute(tag).primary;
  });
  Execute({MakeGet(other_tag)});
  EXPECT_EQ(Execute({MakeSet(other_tag, "value")}).error, ErrorCode::kBucketFull);
  for (const std::string& key : keys_) Execute({{.code = OpCode::kDelete, .key = key}});
  Execute({MakeSet(other_tag, "value")});
  EXPECT_TRUE(Execute({MakeSet(other_tag, "value")}).is_committed());
}

TEST_F(MemoryLimitScenario, SmallNodeGetsNoCopyThatDoesNotFit) {
  AddKeys("key", /*max_count=*/5000);
  cluster_.RunFor(seconds(3));
  SimProgram& small_node = cluster_.AddNode();
  RestartWithLimit({&small_node}, kLimitBytes);
  EXPECT_GT(ReadMetric(small_node, "memory_used_bytes"),
            MemoryBudget(kLimitBytes).GetCapacityBytes() / 2);
  ExpectWithinCapacity(small_node);

  // It has the fewest copies, so a failover would otherwise choose it.
  cluster_.KillProgram(*cluster_.nodes()[3]);
  scenario_.WaitForFailover(*cluster_.nodes()[3]);
  ExpectWithinCapacity(small_node);
  EXPECT_EQ(ReadMetric(small_node, "images_refused_for_memory"), 0);
  ExpectAllKeys();
}

TEST_F(MemoryLimitScenario, NodesRestartWithLessMemoryThanTheirData) {
  AddKeys("key", /*max_count=*/8000);
  RestartWithLimit(cluster_.nodes(), kLimitBytes);
  ExpectAllKeys();
  EXPECT_EQ(Execute({MakeSet("new", "value")}).error, ErrorCode::kBucketFull);
  EXPECT_TRUE(Execute({{.code = OpCode::kDelete, .key = keys_[0]}}).is_committed());
}

}  // namespace
}  // namespace pairkv::memory_limit_test
