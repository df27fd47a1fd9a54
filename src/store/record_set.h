// The hash table of one bucket. See journal/memory.md.
//
// A slot is 8 bytes: a record's address and a tag from its key's hash. Slots are probed linearly
// and sorted by tag, so a lookup reads about one cache line, the table grows in small steps without
// reading a record, and a scan can resume at a hash value after any change. A large table is split
// into shards by linear hashing, so no insertion moves more than about 8,000 slots.
#ifndef PAIRKV_STORE_RECORD_SET_H_
#define PAIRKV_STORE_RECORD_SET_H_

#include <bit>
#include <cstdlib>
#include <string_view>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/functional/function_ref.h"
#include "common/check.h"
#include "store/record.h"

namespace pairkv {

// How far a scan in hash order has come.
struct ScanCursor {
  uint64_t next_hash = 0;
  bool is_at_end = false;

  bool HasPassed(uint64_t hash) const { return is_at_end || hash < next_hash; }
};

class RecordSet {
 public:
  // Makes the sets that this thread creates use a fixed hash seed, so that equal histories give
  // equal images. Off by default, because a client could then choose keys that collide. The
  // simulator turns it on to replay exactly; see journal/simulator.md.
  static inline thread_local bool uses_fixed_seed = false;

  size_t size() const { return record_count_; }
  size_t GetSlotCount() const;

  // The `hash` parameters below are the result of this for the key.
  uint64_t HashKey(std::string_view key) const;

  // The result is valid until the next Insert or Erase.
  const Record* Find(std::string_view key, uint64_t hash) const {
    const Location location = Locate(hash);
    if (shards_[location.shard_index].slots.empty()) return nullptr;
    for (const Record* slot = FindFirstSlot(location); slot->HasTag(location.tag); ++slot) {
      if (slot->GetKey() == key) return slot;
    }
    return nullptr;
  }
  // These two start to load the memory of a Find into the cache. The second reads the slot, and
  // returns the record that probably has the key, or null.
  void PrefetchSlot(uint64_t hash) const;
  const Record* PrefetchRecord(uint64_t hash) const;

  // The key of `record` must be absent.
  void Insert(Record record, uint64_t hash);
  void Erase(const Record& record, uint64_t hash);
  // Lays out an empty set for `record_count` records.
  void Reserve(size_t record_count);

  // Visits records in hash order from `cursor`, and advances it. Stops soon after `visit` returns
  // false, and at the end of a shard. `visit` must not change the set.
  void Scan(ScanCursor& cursor, absl::FunctionRef<bool(const Record&)> visit) const;
  // The order differs between processes.
  void VisitAll(absl::FunctionRef<void(const Record&)> visit) const;
  // Frees about `element_count` records and hash fields. Afterwards only this method and the
  // destructor may be called. Returns true once nothing is left.
  bool FreeSlice(size_t element_count);

 private:
  // Bypasses the BlockCache of operator new. All tables outgrow a size at about the same time, and
  // each cached block of that size would keep a whole page of the allocator in use.
  template <typename T>
  struct UncachedAllocator {
    using value_type = T;
    T* allocate(size_t count) {
      void* slots = std::malloc(count * sizeof(T));
      PAIRKV_CHECK(slots != nullptr, "out of memory for slot_count={}", count);
      return static_cast<T*>(slots);
    }
    void deallocate(T* slots, size_t /*count*/) { std::free(slots); }
    bool operator==(const UncachedAllocator&) const = default;
  };
  using Slots = std::vector<Record, UncachedAllocator<Record>>;

  // The records whose hashes share a prefix.
  struct Shard {
    // Empty until the first insertion. The last slot is always empty, and ends every probe.
    Slots slots;
    uint32_t home_count = 0;    // The slots at which a probe can start.
    uint32_t record_count = 0;  // While `slots` is empty: the number to allocate for.

    size_t GetHomeIndex(uint32_t tag) const {
      return (uint64_t{tag} * home_count) >> Record::kTagBitCount;
    }
    void Insert(Record record);
    void Resize(size_t min_record_count);
  };
  struct Location {
    size_t shard_index;
    unsigned prefix_bit_count;
    uint32_t tag;  // The bits of the hash that follow the shard's prefix.
  };

  // With 2^n + k shards, the first 2k have a prefix of n + 1 bits and the others of n bits.
  Location Locate(uint64_t hash) const {
    constexpr unsigned kTagShift = 64 - Record::kTagBitCount;
    if (shards_.size() == 1) [[likely]] {
      return {0, 0, static_cast<uint32_t>(hash >> kTagShift)};
    }
    auto bit_count = static_cast<unsigned>(std::bit_width(shards_.size()));
    size_t index = hash >> (64 - bit_count);
    if (index >= 2 * GetSplitCount()) {
      index = index / 2 + GetSplitCount();
      --bit_count;
    }
    return {index, bit_count, static_cast<uint32_t>((hash << bit_count) >> kTagShift)};
  }
  size_t GetSplitCount() const { return shards_.size() - std::bit_floor(shards_.size()); }
  // Returns the first slot of the probe that is empty or has at least the tag of `location`.
  const Record* FindFirstSlot(const Location& location) const {
    const Shard& shard = shards_[location.shard_index];
    const Record* slot = &shard.slots[shard.GetHomeIndex(location.tag)];
    while (slot->HasTagBelow(location.tag)) ++slot;
    return slot;
  }
  void SplitNextShard();
  static uint32_t ChooseHashSeed();

  absl::InlinedVector<Shard, 1> shards_ = absl::InlinedVector<Shard, 1>(1);  // In hash order.
  uint32_t record_count_ = 0;
  uint32_t hash_seed_ = ChooseHashSeed();
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_RECORD_SET_H_
