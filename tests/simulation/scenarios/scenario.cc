#include "tests/simulation/scenarios/scenario.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <set>

#include "chaos/script_executor.h"
#include "common/check.h"
#include "protocol/keys.h"
#include "tests/simulation/cluster/convergence.h"

namespace pairkv {
namespace {

constexpr size_t kNodeCount = 7;
constexpr size_t kMaxKeySearchCount = 10'000;
constexpr size_t kConnectionKeyCount = 200;
constexpr Duration kStepTimeout = std::chrono::seconds(30);

Simulation MakeSimulation() {
  Simulation simulation(/*seed=*/1);
  simulation.set_tracing(std::getenv("PAIRKV_TRACE") != nullptr);
  return simulation;
}

}  // namespace

Operation MakeGet(const std::string& key) { return {.code = OpCode::kGet, .key = key}; }

Operation MakeSet(const std::string& key, const std::string& value) {
  return {.code = OpCode::kSet, .key = key, .value = value};
}

Operation MakeIncrement(const std::string& key, int64_t amount) {
  return {.code = OpCode::kIncrement, .key = key, .number = amount};
}

std::vector<Operation> MakeTrade(const std::vector<std::string>& keys) {
  std::vector<Operation> operations;
  operations.reserve(keys.size());
  for (const std::string& key : keys) operations.push_back(MakeIncrement(key));
  return operations;
}

Scenario::Scenario(uint32_t bucket_count, OneRoundOptions one_round, uint32_t max_format_version)
    : Scenario(SimClusterOptions{.node_count = kNodeCount,
                                 .host_count = kNodeCount,
                                 .bucket_count = bucket_count,
                                 .one_round = one_round,
                                 .max_format_version = max_format_version}) {}

Scenario::Scenario(const SimClusterOptions& options)
    : simulation_(MakeSimulation()),
      log_capture_(simulation_),
      cluster_(simulation_, options),
      workload_(cluster_, {}) {
  const absl::Status status = WaitForCheck(cluster_, CheckConverged, kRecoveryTimeout);
  PAIRKV_CHECK(status.ok(), "{}", status.ToString());
  if (options.one_round.max_load > 0) ConnectClients();
  // Lets the clients fetch the map, and the controller leave its start-up phase.
  cluster_.RunFor(std::chrono::seconds(2));
}

// A client only commits in one round through connections that are already open.
void Scenario::ConnectClients() {
  std::map<NodeId, std::string> keys;
  for (size_t index = 0; index < kConnectionKeyCount; ++index) {
    const std::string key = fmt::format("connection:{}", index);
    keys.emplace(GetRoute(key).primary.node, key);
  }
  for (size_t index = 0; index < cluster_.clients().size(); ++index) {
    for (const auto& [node, key] : keys) {
      cluster_.MakeExecutor(index)({MakeGet(key)}, {}, [](const Result& /*result*/) {});
    }
  }
}

Route Scenario::GetRoute(const std::string& key) {
  return cluster_.GetMap().GetRoute(ComputeBucket(key, cluster_.options().bucket_count));
}

SimProgram& Scenario::GetPrimary(const std::string& key) {
  return *cluster_.nodes()[GetRoute(key).primary.node];
}

SimProgram& Scenario::GetBackup(const std::string& key) {
  return *cluster_.nodes()[GetRoute(key).backup.node];
}

std::string Scenario::FindKey(const std::function<bool(const Route&)>& predicate) {
  for (size_t count = 0;; ++count) {
    PAIRKV_CHECK(count < kMaxKeySearchCount, "no route satisfies the predicate");
    std::string key = fmt::format("scenario:{}", next_key_number_++);
    if (predicate(GetRoute(key))) return key;
  }
}

std::vector<std::string> Scenario::FindKeysOnSeparateNodes(size_t key_count) {
  std::vector<std::string> keys;
  std::set<NodeId> used_nodes;
  const auto count_overlap = [&](const Route& route) {
    return 2 * used_nodes.count(route.primary.node) + used_nodes.count(route.backup.node);
  };
  while (keys.size() < key_count) {
    size_t min_overlap = 3;
    for (const Route& route : cluster_.GetMap().routes()) {
      min_overlap = std::min(min_overlap, count_overlap(route));
    }
    keys.push_back(
        FindKey([&](const Route& route) { return count_overlap(route) == min_overlap; }));
    used_nodes.insert({GetPrimary(keys.back()).index, GetBackup(keys.back()).index});
  }
  return keys;
}

Scenario::PendingResult& Scenario::StartCall(size_t client_index, std::vector<Operation> operations,
                                             CallOptions options) {
  return StartRecordedCall(cluster_.MakeExecutor(client_index), std::move(operations),
                           std::move(options));
}

Scenario::PendingResult& Scenario::StartCallAsScript(size_t client_index,
                                                     std::vector<Operation> operations,
                                                     CallOptions options) {
  return StartRecordedCall(MakeScriptExecutor(cluster_.MakeExecutor(client_index)),
                           std::move(operations), std::move(options));
}

Scenario::PendingResult& Scenario::StartRecordedCall(const TransactionExecutor& executor,
                                                     std::vector<Operation> operations,
                                                     CallOptions options) {
  Call& call = calls_.emplace_back();
  call.record = checker::DescribeCall(operations, /*clock_id=*/0, now().count());
  call.record.token = options.token;
  call.record.may_be_stale = options.is_checked_later;
  executor(std::move(operations), std::move(options), [this, &call](Result result) {
    checker::RecordResult(result, now().count(), call.record);
    call.result = std::move(result);
  });
  return call.result;
}

Result Scenario::WaitForResult(const PendingResult& result) {
  EXPECT_TRUE(cluster_.RunUntil([&] { return result.has_value(); }, kStepTimeout));
  // Orders the next call strictly after this one.
  cluster_.RunFor(Duration(1));
  return result.value_or(Result{.outcome = Outcome::kUnknown});
}

Result Scenario::Execute(size_t client_index, std::vector<Operation> operations,
                         CallOptions options) {
  return WaitForResult(StartCall(client_index, std::move(operations), std::move(options)));
}

void Scenario::Write(const std::string& key, const std::string& value, size_t client_index) {
  EXPECT_EQ(Execute(client_index, {MakeSet(key, value)}).outcome, Outcome::kCommitted) << key;
}

std::string Scenario::Read(const std::string& key, size_t client_index) {
  const Result result = Execute(client_index, {MakeGet(key)});
  EXPECT_EQ(result.outcome, Outcome::kCommitted) << key;
  return result.results.empty() ? "(failed)" : result.results[0].value;
}

Scenario::MatchedFrame Scenario::RunUntilFrame(FramePredicate predicate, FrameAction action) {
  MatchedFrame matched;
  bool has_matched = false;
  cluster_.set_frame_hook([&](const SimFrame& frame) {
    if (has_matched || !predicate(frame)) return FrameAction::kDeliver;
    has_matched = true;
    matched = {cluster_.FindProgram(frame.sender), cluster_.FindProgram(frame.receiver)};
    return action;
  });
  cluster_.RunUntil([&] { return has_matched; }, kStepTimeout);
  PAIRKV_CHECK(has_matched, "the scenario's frame was never sent");
  cluster_.set_frame_hook(nullptr);
  return matched;
}

Scenario::MatchedFrame Scenario::RunUntilFrame(MessageType type, FrameAction action) {
  return RunUntilFrame([type](const SimFrame& frame) { return frame.type == type; }, action);
}

void Scenario::CutLinks(const SimProgram& program, const std::vector<SimProgram*>& others) {
  for (const SimProgram* other : others) {
    BlockPath(program.host, other->host);
    BlockPath(other->host, program.host);
  }
}

void Scenario::BlockPath(HostIndex sender, HostIndex receiver) {
  network().BlockPath(sender, receiver);
  blocked_paths_.emplace_back(sender, receiver);
}

void Scenario::WaitForFailover(const SimProgram& node) {
  const auto check_failover = [&](SimCluster& cluster) {
    for (const Route& route : cluster.GetMap().routes()) {
      if (route.IsHolder(node.index)) return absl::InternalError(FormatRoute(route));
    }
    return CheckServing(cluster);
  };
  EXPECT_EQ(WaitForCheck(cluster_, check_failover, kFailoverTimeout), absl::OkStatus())
      << "failover from " << node.name;
}

void Scenario::WaitForImages() {
  const auto check_images = [](SimCluster& cluster) {
    for (const Route& route : cluster.GetMap().routes()) {
      if (route.has_log_only_holder()) return absl::InternalError(FormatRoute(route));
    }
    return absl::OkStatus();
  };
  EXPECT_EQ(WaitForCheck(cluster_, check_images, kFailoverTimeout), absl::OkStatus());
}

size_t Scenario::CountLocks() {
  size_t lock_count = 0;
  for (const SimProgram* program : cluster_.nodes()) {
    if (!program->is_running() || program->process->is_paused()) continue;
    for (const CopySummary& copy : program->node->SummarizeCopies()) {
      lock_count += copy.prepared_count;
    }
  }
  return lock_count;
}

void Scenario::HealCluster() {
  for (const auto& [sender, receiver] : std::exchange(blocked_paths_, {})) {
    network().UnblockPath(sender, receiver);
  }
  network().ReleaseHeldFrames();
  cluster_.config().SetAvailable(true);
  cluster_.config().options() = cluster_.options().config;
  for (const auto* group : {&cluster_.controllers(), &cluster_.nodes(), &cluster_.clients()}) {
    for (SimProgram* program : *group) {
      cluster_.RestorePower(program->host);
      if (program->is_running()) program->process->Resume();
    }
  }
}

void Scenario::StartWorkload() {
  if (!std::exchange(is_workload_running_, true)) workload_.Start();
}

void Scenario::FinishAndCheck() {
  HealCluster();
  StartWorkload();
  std::set<std::string> keys;
  for (size_t index = 0; index < calls_.size(); ++index) {
    if (!calls_[index].result) WaitForResult(calls_[index].result);
    for (const checker::Access& access : calls_[index].record.accesses) keys.insert(access.key);
  }
  EXPECT_EQ(WaitForCheck(cluster_, CheckServing, kRecoveryTimeout), absl::OkStatus());
  for (const std::string& key : keys) Read(key);
  checker::History history;
  for (const Call& call : calls_) history.transactions.push_back(call.record);
  const checker::CheckReport report = checker::CheckHistory(history);
  EXPECT_TRUE(report.ok()) << report.ToString();
  EXPECT_EQ(workload_.FinishAndCheck(), absl::OkStatus());
}

void ExpectAllOrNothing(Scenario& scenario, const std::vector<std::string>& keys, Outcome outcome) {
  const std::string first_value = scenario.Read(keys[0]);
  if (outcome == Outcome::kUnknown) {
    EXPECT_THAT(first_value, testing::AnyOf("", "1"));
  } else {
    EXPECT_EQ(first_value, outcome == Outcome::kCommitted ? "1" : "");
  }
  for (const std::string& key : keys) EXPECT_EQ(scenario.Read(key), first_value) << key;
}

}  // namespace pairkv
