// Removes the fields that the MATCH patterns of a plan's HSCAN commands exclude from its result.
#ifndef PAIRKV_RESP_FIELD_FILTER_H_
#define PAIRKV_RESP_FIELD_FILTER_H_

#include <optional>

#include "commands/glob.h"
#include "resp/task.h"
#include "runtime/runtime.h"

namespace pairkv::resp {

// It works in time slices, because long patterns take a second for the largest result.
class FieldFilter {
 public:
  using ResultCallback = absl::AnyInvocable<void(const Result& result)>;

  // `plan` outlives the filter. `done` must not destroy the filter.
  FieldFilter(Runtime& runtime, const Plan& plan, Result result, ResultCallback done);

 private:
  void RunSlice();
  // Continues with the current pattern. Returns false if the time slice ends first.
  bool FilterItems(std::vector<std::string>& items, const commands::GlobPattern& glob);

  Runtime& runtime_;
  const Plan& plan_;
  Result result_;
  ResultCallback done_;
  size_t pattern_index_ = 0;
  std::optional<commands::GlobPattern> glob_;  // Of that pattern.
  size_t item_index_ = 0;
  size_t kept_item_count_ = 0;
  Timer slice_timer_{runtime_, [this] { RunSlice(); }};
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_FIELD_FILTER_H_
