#include "transaction/committed_values.h"

namespace pairkv {
namespace {

// Copying a larger value for each write would cost more than its readers gain.
constexpr size_t kMaxKeptValueBytes = 4096;

}  // namespace

void CommittedValues::KeepValueDuringWrite(Bucket& bucket, std::string_view key,
                                           absl::FunctionRef<void()> append_write) {
  auto* entry = &*writes_.try_emplace(key).first;
  std::deque<Write>& writes = entry->second;
  const RecordView record = bucket.state.table().Find(key);
  const bool follows_kept_write = !writes.empty() && writes.back().epoch == bucket.primary_epoch &&
                                  writes.back().version == record.version;
  Write& write = writes.emplace_back(Write{bucket.primary_epoch});
  if ((follows_kept_write || replicator_.IsCommitted(bucket)) &&
      record.type == ValueType::kString && record.expiry_ms == 0 &&
      record.value.size() <= kMaxKeptValueBytes) {
    write.replaced_value = Value{record.version, std::string(record.value)};
  }
  append_write();
  write.version = bucket.state.table().Find(key).version;
  replicator_.WhenEntriesCommitted(
      bucket, {}, [this, entry](CommitStatus /*status*/, std::string_view /*payload*/) {
        entry->second.pop_front();
        if (entry->second.empty()) writes_.erase(writes_.find(entry->first));
      });
}

const CommittedValues::Value* CommittedValues::FindValue(const Bucket& bucket,
                                                         std::string_view key) const {
  const auto entry = writes_.find(key);
  if (entry == writes_.end()) return nullptr;
  const Write& oldest = entry->second.front();
  return oldest.epoch == bucket.primary_epoch && oldest.replaced_value ? &*oldest.replaced_value
                                                                       : nullptr;
}

}  // namespace pairkv
