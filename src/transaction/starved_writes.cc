#include "transaction/starved_writes.h"

namespace pairkv {
namespace {
constexpr size_t kMaxKeyCount = 16'384;
}  // namespace

StarvedWrites::Priority StarvedWrites::RecordConflict(const Bucket& bucket, std::string_view key) {
  if (keys_.size() >= kMaxKeyCount && !keys_.contains(key)) return nullptr;
  const Time now = context_.GetTime();
  const Conflicts first{bucket.state.table().Find(key).version, now};
  Conflicts& conflicts = keys_.try_emplace(std::string(key), first).first->second;
  if (conflicts.version != first.version) conflicts = first;
  conflicts.last_time = now;
  cleanup_timer_.Start(context_.tuning.max_wait);
  // Two writers that each check the other's key would wait for each other until a timeout.
  if (now - conflicts.first_time < context_.tuning.query_timeout) return nullptr;
  Priority priority = conflicts.priority.lock();
  if (priority == nullptr) {
    context_.node.CountEvent("starved_writes");
    conflicts.priority = priority = std::make_shared<bool>();
  }
  return priority;
}

std::optional<uint32_t> StarvedWrites::FindBlockedOperation(const Bucket& bucket,
                                                            OperationSpan operations) const {
  for (uint32_t index = 0; index < operations.size() && !keys_.empty(); ++index) {
    const auto entry = keys_.find(operations[index].key);
    if (entry != keys_.end() && !entry->second.priority.expired() &&
        bucket.state.FindLock(entry->first) != nullptr) {
      return index;
    }
  }
  return std::nullopt;
}

void StarvedWrites::EraseIdleKeys() {
  std::erase_if(keys_, [&](const auto& entry) {
    return context_.GetTime() - entry.second.last_time >= context_.tuning.max_wait;
  });
  if (!keys_.empty()) cleanup_timer_.Start(context_.tuning.max_wait);
}

}  // namespace pairkv
