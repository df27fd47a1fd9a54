#include "transaction/key_count_monitor.h"

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {
constexpr size_t kMaxExpiryTimeCount = 4096;
}  // namespace

bool MayChangeKeyCount(const KeyTable& table, std::string_view mutations, uint64_t now_ms) {
  absl::flat_hash_map<std::string_view, size_t> deleted_field_counts;
  Decoder decoder(mutations);
  for (Mutation mutation; !decoder.empty() && decoder.Read(mutation);) {
    if (mutation.type == MutationType::kUseUpload || IsTokenKey(mutation.key)) continue;
    const RecordView stored = table.Find(mutation.key);
    if (stored.type == ValueType::kNone || mutation.type == MutationType::kDelete ||
        mutation.type == MutationType::kLock ||
        (mutation.expiry_ms != 0 && mutation.expiry_ms <= now_ms) ||  // Or it is relative.
        (mutation.type == MutationType::kHashDelete &&
         ++deleted_field_counts[mutation.key] >= stored.GetFieldCount())) {
      return true;
    }
  }
  return false;
}

bool KeyCountMonitor::AdmitMutations(const KeyTable& table, std::string_view mutations) {
  if (!is_observed_ || mutations.empty() ||
      !MayChangeKeyCount(table, mutations, node_.GetUnixTimeMs())) {
    return true;
  }
  if (lock_.IsLocked(node_.runtime.GetTime())) {
    node_.CountEvent("writes_delayed_by_key_count");
    return false;
  }
  RecordChange();
  return true;
}

void KeyCountMonitor::RecordChange() {
  ++change_count_;
  is_observed_ = false;
  expiry_counts_.clear();
  forgotten_expiry_ms_ = 0;
}

uint64_t KeyCountMonitor::ObserveChanges() {
  is_observed_ = true;
  return change_count_;
}

void KeyCountMonitor::RecordExpiries(const KeyTable& table, std::string_view deletions) {
  if (!is_observed_) return;
  absl::flat_hash_set<std::string_view> keys;
  Decoder decoder(deletions);
  for (Mutation deletion; !decoder.empty() && decoder.Read(deletion);) {
    if (keys.insert(deletion.key).second) ++expiry_counts_[table.Find(deletion.key).expiry_ms];
  }
  while (expiry_counts_.size() > kMaxExpiryTimeCount) {
    forgotten_expiry_ms_ = std::max(forgotten_expiry_ms_, expiry_counts_.begin()->first);
    expiry_counts_.erase(expiry_counts_.begin());
  }
}

std::optional<uint64_t> KeyCountMonitor::CountExpiriesAfter(uint64_t time_ms) const {
  if (time_ms < forgotten_expiry_ms_) return std::nullopt;
  uint64_t key_count = 0;
  for (auto entry = expiry_counts_.upper_bound(time_ms); entry != expiry_counts_.end(); ++entry) {
    key_count += entry->second;
  }
  return key_count;
}

uint64_t KeyCountMonitor::GetLastExpiryMs() const {
  return expiry_counts_.empty() ? 0 : expiry_counts_.rbegin()->first;
}

}  // namespace pairkv
