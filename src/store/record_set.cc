#include "store/record_set.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <span>
#include <utility>

#include "absl/hash/hash.h"

namespace pairkv {
namespace {

// On average; a shard that is about to be split has twice as many.
constexpr size_t kRecordsPerShard = 4096;
// Bounds the memory that the record count of a malformed image can claim.
constexpr size_t kMaxReservedRecordCount = size_t{1} << 21U;
constexpr size_t kMinSlotCount = 8;
// Records are scattered over the heap, so a scan loads them this many slots ahead.
constexpr size_t kPrefetchDistance = 12;

// The slots after the last home take the overflow of the probes before them.
size_t GetHomeCount(size_t slot_count) { return slot_count - 2 - slot_count / 64; }
size_t GetMaxRecordCount(size_t home_count) { return home_count * 7 / 8; }
// Four sizes for each power of two, all of which are size classes of the allocator.
size_t GetNextSlotCount(size_t slot_count) {
  return std::max(kMinSlotCount, slot_count + std::bit_floor(slot_count) / 4);
}

void PrefetchAhead(std::span<const Record> slots, size_t index) {
  index += kPrefetchDistance;
  if (index < slots.size() && !slots[index].empty()) slots[index].Prefetch();
}

}  // namespace

void RecordSet::Shard::Insert(Record record) {
  if (record_count >= GetMaxRecordCount(home_count)) Resize(record_count + 1);
  const uint32_t tag = record.GetTag();
  while (true) {
    Record* first = &slots[GetHomeIndex(tag)];
    while (first->HasTagBelow(tag)) ++first;
    Record* last = first;
    while (!last->empty()) ++last;
    if (last != &slots.back()) {
      std::move_backward(first, last, last + 1);
      *first = std::move(record);
      ++record_count;
      return;
    }
    Resize(0);
  }
}

// Always grows. No record moves closer to the end, so the last slot stays empty.
void RecordSet::Shard::Resize(size_t min_record_count) {
  size_t slot_count = GetNextSlotCount(slots.size());
  while (GetMaxRecordCount(GetHomeCount(slot_count)) < min_record_count) {
    slot_count = GetNextSlotCount(slot_count);
  }
  home_count = static_cast<uint32_t>(GetHomeCount(slot_count));
  size_t index = 0;
  for (Record& record : std::exchange(slots, Slots(slot_count))) {
    if (record.empty()) continue;
    index = std::max(index, GetHomeIndex(record.GetTag()));
    slots[index++] = std::move(record);
  }
}

size_t RecordSet::GetSlotCount() const {
  size_t slot_count = 0;
  for (const Shard& shard : shards_) slot_count += shard.slots.size();
  return slot_count;
}

uint64_t RecordSet::HashKey(std::string_view key) const {
  return XXH3_64bits_withSeed(key.data(), key.size(), hash_seed_);
}

// Never 0, the seed of the hash that selects the bucket. absl::Hash differs between processes.
uint32_t RecordSet::ChooseHashSeed() {
  return uses_fixed_seed ? 1 : static_cast<uint32_t>(absl::Hash<int>()(0)) | 1U;
}

void RecordSet::PrefetchSlot(uint64_t hash) const {
  const Location location = Locate(hash);
  const Shard& shard = shards_[location.shard_index];
  constexpr size_t kProbeBytes = 4 * sizeof(Record);
  PrefetchBytes(shard.slots.data() + shard.GetHomeIndex(location.tag), kProbeBytes);
}

const Record* RecordSet::PrefetchRecord(uint64_t hash) const {
  const Location location = Locate(hash);
  if (shards_[location.shard_index].slots.empty()) return nullptr;
  const Record* slot = FindFirstSlot(location);
  if (!slot->HasTag(location.tag)) return nullptr;
  slot->Prefetch();
  return slot;
}

void RecordSet::Insert(Record record, uint64_t hash) {
  if (++record_count_ > shards_.size() * kRecordsPerShard) SplitNextShard();
  const Location location = Locate(hash);
  Shard& shard = shards_[location.shard_index];
  if (shard.slots.empty()) shard.Resize(std::exchange(shard.record_count, 0));
  record.SetTag(location.tag);
  shard.Insert(std::move(record));
}

void RecordSet::Erase(const Record& record, uint64_t hash) {
  Shard& shard = shards_[Locate(hash).shard_index];
  Slots& slots = shard.slots;
  auto index = static_cast<size_t>(&record - slots.data());
  slots[index] = Record();
  for (; !slots[index + 1].empty() && shard.GetHomeIndex(slots[index + 1].GetTag()) <= index;
       ++index) {
    slots[index] = std::move(slots[index + 1]);
  }
  --shard.record_count;
  --record_count_;
}

void RecordSet::Reserve(size_t record_count) {
  record_count = std::min(record_count, kMaxReservedRecordCount);
  // A power of two gives shards of equal size.
  shards_.resize(std::bit_ceil((record_count + kRecordsPerShard - 1) / kRecordsPerShard));
  for (Shard& shard : shards_) shard.record_count = record_count / shards_.size();
}

void RecordSet::SplitNextShard() {
  const size_t shard_index = 2 * GetSplitCount();
  Shard source = std::exchange(shards_[shard_index], {});
  shards_.emplace(shards_.begin() + shard_index);
  shards_[shard_index].Resize(source.record_count / 2);
  shards_[shard_index + 1].Resize(source.record_count / 2);
  for (size_t index = 0; index < source.slots.size(); ++index) {
    PrefetchAhead(source.slots, index);
    Record& record = source.slots[index];
    if (record.empty()) continue;
    const Location location = Locate(HashKey(record.GetKey()));
    record.SetTag(location.tag);
    shards_[location.shard_index].Insert(std::move(record));
  }
}

void RecordSet::Scan(ScanCursor& cursor, absl::FunctionRef<bool(const Record&)> visit) const {
  if (cursor.is_at_end) return;
  const Location location = Locate(cursor.next_hash);
  const Slots& slots = shards_[location.shard_index].slots;
  uint64_t next_tag = uint64_t{1} << Record::kTagBitCount;
  bool should_stop = false;
  for (size_t index = slots.empty() ? 0 : FindFirstSlot(location) - slots.data();
       index < slots.size(); ++index) {
    PrefetchAhead(slots, index);
    const Record& record = slots[index];
    if (record.empty()) continue;
    should_stop |= !visit(record);
    // The cursor cannot point between two records with equal tags.
    if (should_stop && !slots[index + 1].HasTag(record.GetTag())) {
      next_tag = record.GetTag() + 1;
      break;
    }
  }
  cursor.next_hash += (next_tag - location.tag)
                      << (64 - Record::kTagBitCount - location.prefix_bit_count);
  cursor.is_at_end = cursor.next_hash == 0;
}

void RecordSet::VisitAll(absl::FunctionRef<void(const Record&)> visit) const {
  for (ScanCursor cursor; !cursor.is_at_end;) {
    Scan(cursor, [&](const Record& record) {
      visit(record);
      return true;
    });
  }
}

bool RecordSet::FreeSlice(size_t element_count) {
  for (size_t freed_count = 0; freed_count < element_count && !shards_.empty();) {
    Slots& slots = shards_.back().slots;
    if (slots.empty()) {
      shards_.pop_back();
      continue;
    }
    if (slots.size() > kPrefetchDistance) slots[slots.size() - kPrefetchDistance].Prefetch();
    if (!slots.back().empty()) freed_count += 1 + slots.back().GetView().GetFieldCount();
    slots.pop_back();
  }
  return shards_.empty();
}

}  // namespace pairkv
