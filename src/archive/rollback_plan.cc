#include "archive/rollback_plan.h"

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

ImportedKey ConvertToImportedKey(const EncodedRecord& record) {
  ImportedKey key{std::string(UnescapeKey(record.key)), record.expiry_ms};
  if (record.type == ValueType::kString) {
    key.value = record.value;
  } else {
    record.VisitFields([&](std::string_view name, std::string_view value) {
      key.fields.push_back({std::string(name), std::string(value)});
    });
    std::ranges::sort(key.fields, {}, &ImportedKey::Field::name);
  }
  return key;
}

bool HaveEqualContent(const EncodedRecord& left, const EncodedRecord& right) {
  if (left.type != right.type || left.expiry_ms != right.expiry_ms) return false;
  // The fields of a hash may be in another order.
  return left.value == right.value ||
         (left.type == ValueType::kHash && left.value.size() == right.value.size() &&
          EncodeToString(ConvertToImportedKey(left)) ==
              EncodeToString(ConvertToImportedKey(right)));
}

absl::Status VisitDifferences(const std::vector<EncodedRecord>& earlier_records,
                              const std::vector<EncodedRecord>& later_records, uint64_t now_ms,
                              RollbackVisitor visit) {
  const auto is_live = [&](const EncodedRecord& record) {
    return record.expiry_ms == 0 || record.expiry_ms > now_ms;
  };
  absl::flat_hash_map<std::string_view, const EncodedRecord*> unmatched;
  unmatched.reserve(later_records.size());
  for (const EncodedRecord& record : later_records) {
    if (is_live(record)) unmatched.emplace(record.key, &record);
  }
  for (const EncodedRecord& record : earlier_records) {
    if (!is_live(record)) continue;
    const auto later = unmatched.extract(record.key);
    if (later && HaveEqualContent(record, *later.mapped())) continue;
    const bool shrinks = later && later.mapped()->value.size() > record.value.size();
    PAIRKV_TRY(visit(ConvertToImportedKey(record), !later.empty(), shrinks));
  }
  for (const EncodedRecord& record : later_records) {
    if (!unmatched.contains(record.key)) continue;
    PAIRKV_TRY(visit({.key = std::string(UnescapeKey(record.key)), .is_absent = true},
                     /*exists=*/true, /*shrinks=*/true));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status PlanRollback(const BackupReader& backup, const FeedReplay& replay,
                          FeedTimestamp target, uint64_t now_ms, RollbackVisitor visit) {
  for (BucketId bucket = 0; bucket < backup.manifest().bucket_count; ++bucket) {
    if (replay.GetLastChange(bucket) <= target) continue;
    PAIRKV_TRY_VALUE(content, backup.ReadBucket(bucket));
    std::erase_if(content.records, [&](const EncodedRecord& record) {
      return !replay.selection().Contains(record.key);
    });
    std::vector<EncodedRecord> backup_records = content.records;
    PAIRKV_TRY(replay.ApplyChanges(bucket, target, content));
    const auto earlier_records = std::exchange(content.records, std::move(backup_records));
    PAIRKV_TRY(replay.ApplyChanges(bucket, replay.position(), content));
    PAIRKV_TRY(VisitDifferences(earlier_records, content.records, now_ms, visit));
  }
  return absl::OkStatus();
}

}  // namespace pairkv
