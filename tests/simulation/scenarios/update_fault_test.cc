// Updates with tokens under random faults, each sent by two clients at once until it is final.
#include <gtest/gtest.h>

#include <deque>

#include "absl/strings/str_split.h"
#include "client/optimistic_update.h"
#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/cluster/fault_injector.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::update_fault_test {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr uint64_t kSeedCount = 20;
constexpr size_t kKeyCount = 4;
constexpr size_t kTokenCount = 150;

// Appends its token to two of the keys.
class Sender {
 public:
  Sender(SimCluster& cluster, size_t token) : cluster_(cluster), token_(token) {}

  static std::string FormatKey(size_t number) {
    return fmt::format("ledger:{}", number % kKeyCount);
  }
  const std::optional<Result>& result() const { return result_; }

  void StartUpdate() {
    client_index_ = cluster_.simulation().random().DrawIndex(cluster_.clients().size());
    loop_.emplace(std::vector{FormatKey(token_), FormatKey(token_ + 1)}, std::to_string(token_),
                  cluster_.simulation().now(), milliseconds(500));
    StartCalls();
  }

 private:
  void StartCalls() {
    const auto append_token = [this](const std::vector<OperationResult>& values,
                                     Transaction& changes) {
      for (size_t index = 0; index < values.size(); ++index) {
        changes.Set(FormatKey(token_ + index), fmt::format("{}{};", values[index].value, token_));
      }
    };
    UpdateLoop::Calls calls = loop_->BuildCalls(append_token, cluster_.simulation().now());
    pending_count_ = calls.size();
    for (size_t index = 0; index < calls.size(); ++index) {
      cluster_.MakeExecutor(client_index_)(std::move(calls[index].operations),
                                           std::move(calls[index].options),
                                           [this, index](Result result) {
                                             loop_->RecordResult(index, std::move(result));
                                             if (--pending_count_ == 0) StartCalls();
                                           });
    }
    if (!calls.empty()) return;
    Result result = loop_->TakeResult();
    if (result.is_unknown()) return StartUpdate();
    result_ = std::move(result);
  }

  SimCluster& cluster_;
  const size_t token_;
  size_t client_index_ = 0;
  size_t pending_count_ = 0;
  std::optional<UpdateLoop> loop_;
  std::optional<Result> result_;
};

std::vector<std::string> ReadLedger(SimCluster& cluster, size_t number) {
  std::optional<Result> result;
  cluster.MakeExecutor(0)({MakeGet(Sender::FormatKey(number))}, {.timeout = kRecoveryTimeout},
                          [&](Result read) { result = std::move(read); });
  EXPECT_TRUE(cluster.RunUntil([&] { return result.has_value(); }, 2 * kRecoveryTimeout));
  return absl::StrSplit(result.value_or(Result{}).results.at(0).value, ';');
}

void RunUpdates(uint64_t seed, size_t& commit_count) {
  Simulation simulation(seed);
  const ScopedLogCapture log_capture(simulation);
  std::deque<Sender> senders;
  SimCluster cluster(simulation, {});
  ASSERT_TRUE(WaitForCheck(cluster, CheckServing, kRecoveryTimeout).ok());
  FaultInjector injector(cluster, FaultProfile::kOverlapping);
  injector.Start();
  for (size_t token = 0; token < kTokenCount; ++token) {
    for (int count = 0; count < 2; ++count) senders.emplace_back(cluster, token).StartUpdate();
    cluster.RunFor(simulation.random().DrawElement<Duration>({{}, {}, milliseconds(100)}));
  }
  injector.HealCluster();
  const auto is_final = [](const Sender& sender) { return sender.result().has_value(); };
  ASSERT_TRUE(
      cluster.PollUntil([&] { return std::ranges::all_of(senders, is_final); }, seconds(60)));
  std::vector<std::vector<std::string>> ledgers;
  for (size_t number = 0; number < kKeyCount; ++number)
    ledgers.push_back(ReadLedger(cluster, number));
  for (size_t token = 0; token < kTokenCount; ++token) {
    const Result first = senders[2 * token].result().value_or(Result{});
    const Result second = senders[2 * token + 1].result().value_or(Result{});
    ASSERT_EQ(first.outcome, second.outcome) << token;
    ASSERT_TRUE(first.is_committed() || first.outcome == Outcome::kConflict) << token;
    commit_count += first.is_committed() ? 1 : 0;
    for (size_t index = 0; index < 2; ++index) {
      EXPECT_EQ(std::ranges::count(ledgers[(token + index) % kKeyCount], std::to_string(token)),
                first.is_committed() ? 1 : 0)
          << token;
      if (first.is_committed()) {
        EXPECT_EQ(first.results.at(index).version, second.results.at(index).version) << token;
      }
    }
  }
}

TEST(UpdateFaultScenario, EachTokenAppliesOnceAndItsSendersAgree) {
  size_t commit_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RunUpdates(seed, commit_count);
  }
  EXPECT_GT(commit_count, kSeedCount * kTokenCount / 2);
}

}  // namespace
}  // namespace pairkv::update_fault_test
