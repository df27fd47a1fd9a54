// Checks each answer against what earlier answers on the same thread have proved.
#ifndef PAIRKV_BENCH_ANSWER_CHECKER_H_
#define PAIRKV_BENCH_ANSWER_CHECKER_H_

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "bench/results.h"
#include "bench/value_format.h"
#include "common/prefetch.h"

namespace pairkv::bench {

// Returns format.ParseRead(key, result), and adds to `violations` if that fails.
std::optional<Holding> ParseOrReport(const ValueFormat& format, KeyId key,
                                     const OperationResult& result, Violations& violations);

// Remembers the latest version of recently used keys in a direct-mapped table of constant size.
// Busy keys, where stale answers are likeliest, stay in it.
class AnswerChecker {
 public:
  AnswerChecker(const ValueFormat& format, bool has_ordered_versions, Violations& violations);

  void PrefetchEntry(KeyId key) const {
    PrefetchBytes(&entries_[key % kEntryCount], sizeof(Entry));
  }
  // Returns the lowest version that an operation which starts now may observe; 0 if not known.
  uint64_t GetMinVersion(KeyId key) const;

  // `min_version` is the result of GetMinVersion when the operation was sent. Returns nullopt if
  // the value is invalid.
  std::optional<Holding> CheckRead(KeyId key, uint64_t min_version, const OperationResult& result);
  void CheckWrite(KeyId key, uint64_t min_version, uint64_t version, const Holding& holding);
  void ReportViolation(KeyId key, std::string_view description);

 private:
  struct Entry {
    KeyId key = 0;
    uint64_t version = 0;
    uint64_t fingerprint = 0;
  };
  static constexpr size_t kEntryCount = 16'384;

  void CheckVersion(KeyId key, uint64_t min_version, uint64_t version, const Holding& holding);

  const ValueFormat& format_;
  bool has_ordered_versions_;
  Violations& violations_;
  std::vector<Entry> entries_;
};

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_ANSWER_CHECKER_H_
