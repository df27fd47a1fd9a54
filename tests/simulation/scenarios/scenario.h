// A simulated cluster with the steps that scripted failure scenarios share.
#ifndef PAIRKV_TESTS_SIMULATION_SCENARIOS_SCENARIO_H_
#define PAIRKV_TESTS_SIMULATION_SCENARIOS_SCENARIO_H_

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "tests/simulation/cluster/checked_workload.h"
#include "tests/simulation/cluster/trace.h"

namespace pairkv {

// From a fault of one node until its buckets serve and its stranded locks are free.
inline constexpr Duration kFailoverTimeout = std::chrono::seconds(3);

// For scenarios of the commit that the home coordinates.
inline constexpr OneRoundOptions kTwoRounds{.max_load = 0};

Operation MakeGet(const std::string& key);
Operation MakeSet(const std::string& key, const std::string& value);
Operation MakeIncrement(const std::string& key, int64_t amount = 1);
// Increments each of `keys`.
std::vector<Operation> MakeTrade(const std::vector<std::string>& keys);

// Set PAIRKV_TRACE in the environment to print the trace of a scenario.
class Scenario {
 public:
  static constexpr uint32_t kDefaultBucketCount = 28;

  using PendingResult = std::optional<Result>;
  using FramePredicate = std::function<bool(const SimFrame&)>;
  struct MatchedFrame {
    SimProgram* sender = nullptr;
    SimProgram* receiver = nullptr;
  };

  // Returns once every bucket of a cluster of seven nodes serves.
  // Unless `one_round` is kTwoRounds, the clients are connected to every primary.
  explicit Scenario(uint32_t bucket_count = kDefaultBucketCount, OneRoundOptions one_round = {},
                    uint32_t max_format_version = kMaxFormatVersion);
  explicit Scenario(const SimClusterOptions& options);
  explicit Scenario(OneRoundOptions one_round) : Scenario(kDefaultBucketCount, one_round) {}

  SimCluster& cluster() { return cluster_; }
  SimNetwork& network() { return cluster_.network(); }
  CheckedWorkload& workload() { return workload_; }
  Time now() const { return simulation_.now(); }
  SimProgram& GetClient(size_t index) { return *cluster_.clients()[index]; }

  Route GetRoute(const std::string& key);
  SimProgram& GetPrimary(const std::string& key);
  SimProgram& GetBackup(const std::string& key);
  // Returns a key that has not been returned before, and whose route satisfies `predicate`.
  std::string FindKey(const std::function<bool(const Route&)>& predicate);
  // Returns keys whose pairs have no node in common, as far as the placement allows.
  std::vector<std::string> FindKeysOnSeparateNodes(size_t key_count);

  // Every call is recorded in the history. The reference stays valid.
  PendingResult& StartCall(size_t client_index, std::vector<Operation> operations,
                           CallOptions options = {});
  // Runs `operations` through MakeScriptExecutor.
  PendingResult& StartCallAsScript(size_t client_index, std::vector<Operation> operations,
                                   CallOptions options = {});
  Result WaitForResult(const PendingResult& result);
  Result Execute(size_t client_index, std::vector<Operation> operations, CallOptions options = {});
  // These two expect the call to commit. An absent key reads as "".
  void Write(const std::string& key, const std::string& value, size_t client_index = 1);
  std::string Read(const std::string& key, size_t client_index = 1);

  // Runs until a frame satisfies `predicate`, and applies `action` to that frame.
  MatchedFrame RunUntilFrame(FramePredicate predicate, FrameAction action);
  MatchedFrame RunUntilFrame(MessageType type, FrameAction action);
  // Blocks both directions until HealCluster.
  void CutLinks(const SimProgram& program, const std::vector<SimProgram*>& others);
  void BlockPath(HostIndex sender, HostIndex receiver);
  // Expects every bucket to serve without `node` within kFailoverTimeout. Images may be pending.
  void WaitForFailover(const SimProgram& node);
  // Runs until no backup is log-only.
  void WaitForImages();
  // Of the running nodes that are not paused.
  size_t CountLocks();

  // Undoes every fault.
  void HealCluster();
  // Heals, runs load, and expects convergence and a strictly serializable history.
  void FinishAndCheck();
  void StartWorkload();

 private:
  struct Call {
    PendingResult result;
    checker::Transaction record;
  };

  void ConnectClients();
  PendingResult& StartRecordedCall(const TransactionExecutor& executor,
                                   std::vector<Operation> operations, CallOptions options);

  Simulation simulation_;
  ScopedLogCapture log_capture_;
  SimCluster cluster_;
  CheckedWorkload workload_;
  std::deque<Call> calls_;
  std::vector<std::pair<HostIndex, HostIndex>> blocked_paths_;
  size_t next_key_number_ = 0;
  bool is_workload_running_ = false;
};

// Expects that the trade of MakeTrade was applied to all `keys` once, or to none.
void ExpectAllOrNothing(Scenario& scenario, const std::vector<std::string>& keys, Outcome outcome);

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_SCENARIOS_SCENARIO_H_
