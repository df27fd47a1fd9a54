// The fuzz targets, which libFuzzer and the regression test both run. See docs/testing.md.
#ifndef PAIRKV_TESTS_FUZZ_TARGETS_FUZZ_TARGET_H_
#define PAIRKV_TESTS_FUZZ_TARGETS_FUZZ_TARGET_H_

#include <string>
#include <string_view>
#include <vector>

#include "pairkv/operation.h"

namespace pairkv::fuzz {

using Inputs = std::vector<std::string>;

struct FuzzTarget {
  std::string_view name;
  // Deterministic. Aborts if `input` breaks a property.
  void (*run_input)(std::string_view input);
  Inputs (*generate_seeds)();
};

std::vector<FuzzTarget> ListTargets();

std::vector<FuzzTarget> ListRespTargets();
std::vector<FuzzTarget> ListFrameTargets();
std::vector<FuzzTarget> ListStoreTargets();
std::vector<FuzzTarget> ListFileTargets();
std::vector<FuzzTarget> ListScriptTargets();
std::vector<FuzzTarget> ListArchiveTargets();

// An input with several parts separates them by a marker, because length prefixes would not
// survive the insertions and deletions of a mutation.
std::vector<std::string_view> SplitParts(std::string_view input);
std::string JoinParts(const Inputs& parts);

// Returns transactions that together use every OpCode.
std::vector<std::vector<Operation>> ListSampleTransactions();
// Returns the body of a RequestKind::kExecute.
std::string EncodeRequestBody(const std::vector<Operation>& operations);
// Returns a valid bucket log with every EntryType.
Inputs ListSampleEntries();

}  // namespace pairkv::fuzz

#endif  // PAIRKV_TESTS_FUZZ_TARGETS_FUZZ_TARGET_H_
