// Compares the checker with a search over every serial order, on seeded random histories.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

#include "checker/checker.h"
#include "tests/unit/checker/history_builder.h"

namespace pairkv::checker {
namespace {

struct Cell {
  std::string value;
  uint64_t version = 0;
};
using Store = std::map<std::string, Cell>;

struct Call {
  std::vector<Step> steps;
  uint64_t version = 0;  // Of its writes.
  int64_t start_us = 0;
  int64_t end_us = 0;
  Outcome outcome = Outcome::kCommitted;
};

// Executes `call` on `store` and fills in its results. Returns false if a version would decrease.
bool ExecuteCall(Call& call, Store& store, std::map<std::string, uint64_t>& last_versions) {
  bool is_ordered = true;
  for (auto& [operation, result] : call.steps) {
    const bool found = store.contains(operation.key);
    Cell cell = found ? store[operation.key] : Cell{};
    result = {.found = found};
    if (operation.code == OpCode::kGet) {
      result = {.found = found, .version = cell.version, .value = cell.value};
    } else if (operation.code == OpCode::kDelete) {
      store.erase(operation.key);
    } else {
      if (operation.code == OpCode::kIncrement) {
        result.number = (found ? std::stoll(cell.value) : 0) + operation.number;
        cell.value = std::to_string(result.number);
      } else {
        cell.value = (operation.code == OpCode::kAppend ? cell.value : "") + operation.value;
      }
      is_ordered &= last_versions[operation.key] <= call.version;
      result.version = last_versions[operation.key] = call.version;
      store[operation.key] = {cell.value, call.version};
    }
  }
  return is_ordered;
}

bool HaveSameResults(const Call& left, const Call& right) {
  return std::equal(left.steps.begin(), left.steps.end(), right.steps.begin(),
                    [](const Step& first, const Step& second) {
                      const auto tie = [](const Step& step) {
                        const bool is_read = step.operation.code == OpCode::kGet ||
                                             step.operation.code == OpCode::kDelete;
                        return std::tuple(is_read && step.result.found, step.result.version,
                                          step.result.number, step.result.value);
                      };
                      return tie(first) == tie(second);
                    });
}

bool HasSerialOrder(const std::vector<Call>& calls, const Store& store,
                    const std::map<std::string, uint64_t>& last_versions) {
  const auto is_committed = [](const Call& call) { return call.outcome == Outcome::kCommitted; };
  if (std::none_of(calls.begin(), calls.end(), is_committed)) return true;
  for (size_t index = 0; index < calls.size(); ++index) {
    Call next = calls[index];
    const auto must_precede = [&](const Call& other) {
      return is_committed(other) && other.end_us < next.start_us;
    };
    if (std::any_of(calls.begin(), calls.end(), must_precede)) continue;
    Store next_store = store;
    auto next_versions = last_versions;
    if (!ExecuteCall(next, next_store, next_versions)) continue;
    if (is_committed(next) && !HaveSameResults(next, calls[index])) continue;
    std::vector<Call> rest = calls;
    rest.erase(rest.begin() + static_cast<ptrdiff_t>(index));
    if (HasSerialOrder(rest, next_store, next_versions)) return true;
  }
  return false;
}

// Without `is_ambiguous`, every outcome is known and nothing is deleted.
std::vector<Step> GenerateSteps(std::mt19937_64& random, bool is_ambiguous, uint64_t version) {
  std::vector<Step> steps;
  std::vector<std::string> keys = {"x", "y", "counter", "list:l"};
  if (random() % 4 == 0) keys.insert(keys.end(), 3, keys[random() % keys.size()]);
  for (const std::string& key : keys) {
    if (random() % 2 == 0) steps.push_back(GetAbsent(key));
    if (random() % 3 != 0) continue;
    const std::string value = std::to_string(version) + "." + std::to_string(steps.size()) + " ";
    if (key == "counter") {
      steps.push_back(Increment(key, static_cast<int64_t>(random() % 7) - 3));
    } else if (key == "list:l") {
      steps.push_back(Append(key, value));
    } else {
      steps.push_back(is_ambiguous && random() % 3 == 0 ? Delete(key) : Set(key, value));
    }
  }
  if (steps.empty()) steps.push_back(GetAbsent("x"));
  return steps;
}

// Executes calls serially, but with `has_bugs` some see an old store or have a shifted interval.
std::vector<Call> GenerateCalls(std::mt19937_64& random, size_t call_count, bool is_ambiguous,
                                bool has_bugs) {
  std::vector<Call> calls;
  std::vector<Store> stores(1);
  std::map<std::string, uint64_t> last_versions;
  for (uint64_t version = 1; version <= call_count; ++version) {
    const auto time_us = static_cast<int64_t>(
        10 * (has_bugs && random() % 12 == 0 ? random() % call_count : version));
    Call call{GenerateSteps(random, is_ambiguous, version), version,
              time_us - static_cast<int64_t>(random() % 25),
              time_us + static_cast<int64_t>(random() % 25)};
    Store store = has_bugs && random() % 8 == 0 ? stores[random() % stores.size()] : stores.back();
    if (is_ambiguous && random() % 4 == 0) call.outcome = Outcome::kUnknown;
    if (call.outcome == Outcome::kCommitted || random() % 2 == 0) {
      ExecuteCall(call, store, last_versions);
    }
    stores.push_back(store);
    calls.push_back(call);
  }
  // The final read fixes the order of the appends.
  const auto end_us = static_cast<int64_t>(10 * call_count + 100);
  Call& final_read = calls.emplace_back(Call{{GetAbsent("list:l")}, 0, end_us, end_us});
  ExecuteCall(final_read, stores.back(), last_versions);
  return calls;
}

CheckReport CheckCalls(const std::vector<Call>& calls, std::string& text) {
  History history;
  for (const Call& call : calls) {
    text +=
        FormatTransaction(AddCall(history, call.start_us, call.end_us, call.steps, call.outcome)) +
        "\n";
  }
  return CheckHistory(history);
}

// Returns the number of invalid histories, and how many of them the checker accepts.
std::pair<int, int> CompareWithBruteForce(bool is_ambiguous) {
  int invalid_count = 0;
  int missed_count = 0;
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    std::mt19937_64 random(seed);
    const std::vector<Call> calls = GenerateCalls(random, 6, is_ambiguous, /*has_bugs=*/true);
    std::string text;
    const CheckReport report = CheckCalls(calls, text);
    if (HasSerialOrder(calls, {}, {})) {
      EXPECT_TRUE(report.ok()) << "seed " << seed << "\n" << text << report.ToString();
    } else {
      ++invalid_count;
      missed_count += report.ok() ? 1 : 0;
    }
  }
  testing::Test::RecordProperty("invalid_count", invalid_count);
  testing::Test::RecordProperty("missed_count", missed_count);
  return {invalid_count, missed_count};
}

TEST(BruteForceTest, AgreesOnUnambiguousHistories) {
  const auto [invalid_count, missed_count] = CompareWithBruteForce(/*is_ambiguous=*/false);
  EXPECT_GT(invalid_count, 1000);
  EXPECT_EQ(missed_count, 0);
}

TEST(BruteForceTest, NeverRejectsAValidAmbiguousHistory) {
  const auto [invalid_count, missed_count] = CompareWithBruteForce(/*is_ambiguous=*/true);
  EXPECT_GT(invalid_count, 1000);
  EXPECT_LT(missed_count, invalid_count / 5);
}

TEST(BruteForceTest, AcceptsLongSerialExecutions) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    std::string text;
    const CheckReport report =
        CheckCalls(GenerateCalls(random, 200, /*is_ambiguous=*/true, /*has_bugs=*/false), text);
    ASSERT_TRUE(report.ok()) << "seed " << seed << "\n" << report.ToString();
  }
}

}  // namespace
}  // namespace pairkv::checker
