// A compact notation for histories in tests.
#ifndef PAIRKV_TESTS_UNIT_CHECKER_HISTORY_BUILDER_H_
#define PAIRKV_TESTS_UNIT_CHECKER_HISTORY_BUILDER_H_

#include <string>
#include <vector>

#include "checker/history.h"

namespace pairkv::checker {

struct Step {
  Operation operation;
  OperationResult result;
};

inline Step Get(const std::string& key, const std::string& value, uint64_t version = 0) {
  return {{.code = OpCode::kGet, .key = key}, {.found = true, .version = version, .value = value}};
}
inline Step GetAbsent(const std::string& key) { return {{.code = OpCode::kGet, .key = key}}; }
inline Step Set(const std::string& key, const std::string& value, uint64_t version = 0,
                int64_t ttl_ms = 0) {
  return {{.code = OpCode::kSet, .key = key, .value = value, .number = ttl_ms},
          {.version = version, .number = 1}};
}
inline Step Delete(const std::string& key, bool found = true) {
  return {{.code = OpCode::kDelete, .key = key}, {.found = found}};
}
inline Step Increment(const std::string& key, int64_t amount, int64_t sum = 0,
                      uint64_t version = 0) {
  return {{.code = OpCode::kIncrement, .key = key, .number = amount},
          {.version = version, .number = sum}};
}
inline Step Append(const std::string& key, const std::string& element) {
  return {{.code = OpCode::kAppend, .key = key, .value = element}};
}
inline Step Check(OpCode code, const std::string& key, int64_t number,
                  const OperationResult& current = {}) {
  return {{.code = code, .key = key, .number = number}, current};
}
inline Step OnField(Step step, const std::string& field) {
  step.operation.code = step.operation.code == OpCode::kGet ? OpCode::kHashGet : OpCode::kHashSet;
  step.operation.field = field;
  return step;
}

// With Outcome::kCheckFailed, the first step is the failed check.
inline Transaction& AddCall(History& history, int64_t start_us, int64_t end_us,
                            const std::vector<Step>& steps, Outcome outcome = Outcome::kCommitted) {
  std::vector<Operation> operations;
  Result result{.outcome = outcome, .current = steps.front().result};
  for (const Step& step : steps) {
    operations.push_back(step.operation);
    result.results.push_back(step.result);
  }
  Transaction& call = history.transactions.emplace_back(DescribeCall(operations, 0, start_us));
  RecordResult(result, end_us, call);
  return call;
}

}  // namespace pairkv::checker

#endif  // PAIRKV_TESTS_UNIT_CHECKER_HISTORY_BUILDER_H_
