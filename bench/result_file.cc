#include "bench/result_file.h"

#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "absl/strings/str_cat.h"
#include "cluster/status_macros.h"
#include "protocol/keys.h"

namespace pairkv::bench {
namespace {

// It is followed by a checksum and the encoded BenchResult, as a string.
constexpr std::string_view kFileHeader = "pairkv-bench-result-3\n";

absl::StatusOr<BenchResult> ReadResultFile(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return absl::ErrnoToStatus(errno, "cannot read " + path);
  std::ostringstream content;
  content << file.rdbuf();
  const std::string_view bytes = content.view();
  uint64_t checksum = 0;
  std::string_view payload;
  BenchResult result;
  if (!bytes.starts_with(kFileHeader) ||
      !Decode(bytes.substr(kFileHeader.size()), checksum, payload) ||
      checksum != HashBytes(payload) || !Decode(payload, result) ||
      result.run.value.kinds.size() != kOperationKindCount ||
      result.run.value.attribution.late_counts.size() != Attribution().late_counts.size() ||
      result.run.value.outcome_counts.size() != kOutcomeCount) {
    return absl::InvalidArgumentError(
        fmt::format("{} is not a benchmark result file of this version, or is corrupt", path));
  }
  return result;
}

template <typename T>
absl::Status CheckComplete(std::string_view name, const PhaseResult<T>& phase,
                           const BenchResult& result) {
  if (!phase.has_run() || result.IsComplete(phase)) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("the {} phase has results from {} of {} processes",
                                                name, phase.process_indexes.size(),
                                                result.process_count));
}

}  // namespace

absl::Status WriteResultFile(const BenchResult& result, const std::string& path) {
  const std::string payload = EncodeToString(result);
  std::ofstream file(path, std::ios::binary);
  file << kFileHeader << EncodeToString(HashBytes(payload), payload);
  file.close();
  return file ? absl::OkStatus() : absl::ErrnoToStatus(errno, "cannot write " + path);
}

absl::StatusOr<BenchResult> MergeResultFiles(const std::vector<std::string>& paths) {
  PAIRKV_TRY_VALUE(merged, ReadResultFile(paths.at(0)));
  for (size_t index = 1; index < paths.size(); ++index) {
    PAIRKV_TRY_VALUE(result, ReadResultFile(paths[index]));
    if (const absl::Status status = merged.Merge(result); !status.ok()) {
      return absl::InvalidArgumentError(absl::StrCat(paths[index], ": ", status.message()));
    }
  }
  PAIRKV_TRY(CheckComplete("load", merged.load, merged));
  PAIRKV_TRY(CheckComplete("run", merged.run, merged));
  PAIRKV_TRY(CheckComplete("audit", merged.audit, merged));
  return merged;
}

}  // namespace pairkv::bench
