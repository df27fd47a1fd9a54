// Runs the workload on a small serial store, with and without defects.
#include "chaos/workload.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "checker/checker.h"
#include "tests/simulation/environment/sim_process.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;

enum class Defect { kNone, kStaleRead, kPartialWrite, kIgnoredToken, kFalseConflict };

class SerialStore {
 public:
  SerialStore(Runtime& runtime, Defect defect) : runtime_(runtime), defect_(defect) {}

  // Applies the call after a delay and answers after another. Some answers are lost.
  void Execute(std::vector<Operation> operations, CallOptions options,
               ClientCore::ResultCallback done) {
    runtime_.Schedule(DrawDelay(), [this, operations = std::move(operations),
                                    options = std::move(options),
                                    done = std::move(done)]() mutable {
      Result result = ApplyOnce(operations, options);
      if (random_() % 50 == 0) result = {.outcome = Outcome::kUnknown};
      runtime_.Schedule(DrawDelay(), [result, done = std::move(done)]() mutable { done(result); });
    });
  }

 private:
  using Cells = std::map<std::string, OperationResult>;

  Duration DrawDelay() { return Duration(1 + random_() % 5000); }
  bool ShouldInject(Defect defect) { return defect == defect_ && random_() % 10 == 0; }

  Result ApplyOnce(const std::vector<Operation>& operations, const CallOptions& options) {
    if (token_results_.contains(options.token) && !ShouldInject(Defect::kIgnoredToken)) {
      return token_results_[options.token];
    }
    Result result = {.outcome = Outcome::kConflict};
    if (options.retry_conflicts || !ShouldInject(Defect::kFalseConflict))
      result = Apply(operations);
    if (!options.token.empty()) token_results_[options.token] = result;
    return result;
  }

  Result Apply(const std::vector<Operation>& operations) {
    Result result{.outcome = Outcome::kCommitted};
    Cells writes;
    ++version_;
    for (const Operation& operation : operations) {
      const std::string name = operation.key + "/" + operation.field;
      OperationResult cell = writes.contains(name) ? writes[name] : cells_[name];
      if (operations.size() == 1 && ShouldInject(Defect::kStaleRead)) cell = previous_cells_[name];
      if (IsCheck(operation.code) && !IsSatisfied(operation, cell)) {
        return {Outcome::kCheckFailed, {}, result.results.size(), cell};
      }
      result.results.push_back(IsWrite(operation.code) ? Write(operation, cell) : cell);
      if (IsWrite(operation.code)) writes[name] = cell;
    }
    if (writes.size() > 1 && ShouldInject(Defect::kPartialWrite)) writes.erase(writes.begin());
    for (const auto& [name, cell] : writes)
      previous_cells_[name] = std::exchange(cells_[name], cell);
    return result;
  }

  static int64_t GetInteger(const OperationResult& cell) {
    return cell.found ? std::stoll(cell.value) : 0;
  }

  static bool IsSatisfied(const Operation& check, const OperationResult& cell) {
    return check.code == OpCode::kCheckMin ? GetInteger(cell) >= check.number
                                           : cell.version == static_cast<uint64_t>(check.number);
  }

  OperationResult Write(const Operation& operation, OperationResult& cell) const {
    OperationResult result{.found = cell.found};
    if (operation.code == OpCode::kDelete || operation.code == OpCode::kHashDelete) {
      cell = {};
      return result;
    }
    std::string value = (operation.code == OpCode::kAppend ? cell.value : "") + operation.value;
    if (operation.code == OpCode::kIncrement) {
      result.number = GetInteger(cell) + operation.number;
      value = std::to_string(result.number);
    }
    cell = {.found = true, .version = version_, .value = value};
    result.version = version_;
    return result;
  }

  Runtime& runtime_;
  const Defect defect_;
  std::mt19937_64 random_{1};
  uint64_t version_ = 0;
  Cells cells_;
  Cells previous_cells_;
  std::map<std::string, Result> token_results_;
};

checker::History RecordHistory(uint64_t seed, Defect defect) {
  Simulation simulation(seed);
  SimNetwork network(simulation);
  SimProcess process(network, "client");
  SerialStore store(process, defect);
  const auto workload = Workload::Create(process, {std::bind_front(&SerialStore::Execute, &store)},
                                         {.seed = seed, .generation_period = milliseconds(500)});
  bool is_done = false;
  workload->Start();
  simulation.RunFor(milliseconds(3000));
  workload->Stop([&] { workload->RunFinalReads([&] { is_done = true; }); });
  simulation.RunFor(milliseconds(3000));
  EXPECT_TRUE(is_done);
  return std::move(workload->GetHistory());
}

TEST(WorkloadTest, CorrectStorePasses) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    const checker::CheckReport report = checker::CheckHistory(RecordHistory(seed, Defect::kNone));
    EXPECT_TRUE(report.ok()) << "seed " << seed << ": " << report.ToString();
    EXPECT_GT(report.committed_count, 1000);
    EXPECT_GT(report.unknown_count, 0);
  }
}

TEST(WorkloadTest, SeedDeterminesTheHistory) {
  const auto encode = [](uint64_t seed) {
    return checker::EncodeHistory(RecordHistory(seed, Defect::kNone));
  };
  EXPECT_TRUE(encode(1) == encode(1));
  EXPECT_FALSE(encode(1) == encode(2));
}

TEST(WorkloadTest, EachDefectIsCaught) {
  using enum checker::Anomaly;
  for (const auto& [defect, anomaly] : {std::pair(Defect::kStaleRead, kDependencyCycle),
                                        std::pair(Defect::kPartialWrite, kNotConserved),
                                        std::pair(Defect::kIgnoredToken, kReplayMismatch),
                                        std::pair(Defect::kFalseConflict, kFalseConflict)}) {
    EXPECT_THAT(checker::CheckHistory(RecordHistory(1, defect)).violations,
                testing::Contains(testing::Field(&checker::Violation::anomaly, anomaly)))
        << checker::GetAnomalyName(anomaly);
  }
}

}  // namespace
}  // namespace pairkv
