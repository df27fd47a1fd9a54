#include "resp/field_filter.h"

#include <utility>

namespace pairkv::resp {
namespace {

constexpr size_t kItemCountPerYieldCheck = 32;

}  // namespace

FieldFilter::FieldFilter(Runtime& runtime, const Plan& plan, Result result, ResultCallback done)
    : runtime_(runtime), plan_(plan), result_(std::move(result)), done_(std::move(done)) {
  slice_timer_.Defer();
}

void FieldFilter::RunSlice() {
  do {
    const auto& [operation_index, pattern] = plan_.field_patterns[pattern_index_];
    OperationResult& hash = result_.results[plan_.GetWatchCheckCount() + operation_index];
    if (!FilterItems(hash.items, glob_ ? *glob_ : glob_.emplace(pattern))) break;
    glob_.reset();
    if (++pattern_index_ == plan_.field_patterns.size()) return done_(std::exchange(result_, {}));
  } while (!runtime_.ShouldYield());
  slice_timer_.Start(Duration::zero());
}

bool FieldFilter::FilterItems(std::vector<std::string>& items, const commands::GlobPattern& glob) {
  while (item_index_ + 1 < items.size()) {
    if (glob.Matches(items[item_index_])) {
      items[kept_item_count_++].swap(items[item_index_]);
      items[kept_item_count_++].swap(items[item_index_ + 1]);
    }
    item_index_ += 2;
    if (item_index_ % kItemCountPerYieldCheck == 0 && runtime_.ShouldYield()) return false;
  }
  items.resize(std::exchange(kept_item_count_, 0));
  item_index_ = 0;
  return true;
}

}  // namespace pairkv::resp
