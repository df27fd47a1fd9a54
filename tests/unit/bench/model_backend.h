// An in-memory back end with selectable defects, to show that the benchmark detects them.
#ifndef PAIRKV_TESTS_UNIT_BENCH_MODEL_BACKEND_H_
#define PAIRKV_TESTS_UNIT_BENCH_MODEL_BACKEND_H_

#include <map>
#include <mutex>
#include <string>

#include "bench/backend.h"
#include "runtime/runtime.h"

namespace pairkv::bench {

enum class Defect : uint8_t {
  kNone,
  kPartialTrade,       // Skips the last write of one trade.
  kLostTrade,          // Acknowledges trades without applying them.
  kIgnoredCheck,       // Passes every version check.
  kStaleRead,          // Reads return the value before the latest write.
  kCorruptValue,       // Reads return a value with one bit flipped.
  kUnequalCopies,      // One partition's copies differ.
  kUnknownOutcomes,    // Legal: trades end as unknown, and every second one applies.
  kUnavailableTrades,  // Legal: every trade is refused.
};

// Shared by the back ends of all threads.
class ModelStore {
 public:
  explicit ModelStore(Defect defect) : defect_(defect) {}

  Defect defect() const { return defect_; }
  Result Execute(const std::vector<Operation>& operations);

 private:
  struct Entry {
    uint64_t version = 0;
    std::map<std::string, std::string> fields;  // A string is the field "".
  };

  OperationResult Read(const std::string& key, bool is_stale);
  OperationResult Write(const Operation& operation);

  Defect defect_;
  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
  std::map<std::string, Entry> previous_entries_;
  uint64_t last_version_ = 0;
  uint64_t trade_count_ = 0;
};

std::unique_ptr<Backend> CreateModelBackend(Runtime& runtime, ModelStore& store);

}  // namespace pairkv::bench

#endif  // PAIRKV_TESTS_UNIT_BENCH_MODEL_BACKEND_H_
