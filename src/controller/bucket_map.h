// An ordered map from bucket IDs, in which a failover inserts and visits thousands of entries. A
// B-tree holds only a few such values in each node. See journal/busy-failover.md.
#ifndef PAIRKV_CONTROLLER_BUCKET_MAP_H_
#define PAIRKV_CONTROLLER_BUCKET_MAP_H_

#include <bit>
#include <cstdint>
#include <utility>
#include <vector>

#include "common/types.h"

namespace pairkv {

// References stay valid. An iteration may erase any entry, and visits those added after its
// position.
template <typename Value>
class BucketMap {
 public:
  class Iterator {
   public:
    Iterator(BucketMap& map, size_t index) : map_(map), index_(index) {}

    std::pair<BucketId, Value&> operator*() const {
      return {static_cast<BucketId>(index_), map_.values_[index_]};
    }
    Iterator& operator++() {
      index_ = map_.FindNextIndex(index_ + 1);
      return *this;
    }
    bool operator==(const Iterator& other) const { return index_ == other.index_; }

   private:
    BucketMap& map_;
    size_t index_;
  };

  // Every key is below `bucket_count`.
  explicit BucketMap(size_t bucket_count)
      : values_(bucket_count), words_((bucket_count + kWordBits - 1) / kWordBits) {}

  bool empty() const { return size_ == 0; }
  Iterator begin() { return {*this, FindNextIndex(0)}; }
  Iterator end() { return {*this, values_.size()}; }

  // Inserts a default value if `bucket` has none.
  Value& operator[](BucketId bucket) {
    if (!Contains(bucket)) {
      words_[bucket / kWordBits] |= GetMask(bucket);
      values_[bucket] = Value();
      ++size_;
    }
    return values_[bucket];
  }
  void Erase(BucketId bucket) {
    if (!Contains(bucket)) return;
    words_[bucket / kWordBits] &= ~GetMask(bucket);
    --size_;
  }

 private:
  static constexpr size_t kWordBits = 64;

  static uint64_t GetMask(size_t index) { return uint64_t{1} << (index % kWordBits); }
  bool Contains(BucketId bucket) const {
    return (words_[bucket / kWordBits] & GetMask(bucket)) != 0;
  }
  // Returns the least key from `index` on, or the bucket count.
  size_t FindNextIndex(size_t index) const {
    for (; index < values_.size(); index += kWordBits - index % kWordBits) {
      if (const uint64_t bits = words_[index / kWordBits] >> (index % kWordBits); bits != 0) {
        return index + static_cast<size_t>(std::countr_zero(bits));
      }
    }
    return values_.size();
  }

  std::vector<Value> values_;
  std::vector<uint64_t> words_;  // One bit for each bucket that has an entry.
  size_t size_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_BUCKET_MAP_H_
