// Counts durations in buckets whose bounds double, for /metrics.
#ifndef PAIRKV_COMMON_DURATION_HISTOGRAM_H_
#define PAIRKV_COMMON_DURATION_HISTOGRAM_H_

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "common/types.h"

namespace pairkv {

class DurationHistogram {
 public:
  // The bounds run from 50 microseconds to 6.6 s. The last bucket has none.
  static constexpr size_t kBucketCount = 19;
  static constexpr Duration kMinUpperBound = std::chrono::microseconds(50);

  // Returns the longest duration in the bucket at `index`, which is not the last one.
  static constexpr Duration GetUpperBound(size_t index) {
    return kMinUpperBound * (int64_t{1} << index);
  }

  void RecordDuration(Duration duration) {
    const auto step_count = static_cast<uint64_t>((duration - Duration(1)) / kMinUpperBound);
    ++counts_[std::min<size_t>(std::bit_width(step_count), kBucketCount - 1)];
    total_duration_ += duration;
  }

  void AddHistogram(const DurationHistogram& other) {
    for (size_t index = 0; index < kBucketCount; ++index) counts_[index] += other.counts_[index];
    total_duration_ += other.total_duration_;
  }

  const std::array<uint64_t, kBucketCount>& counts() const { return counts_; }
  Duration total_duration() const { return total_duration_; }

 private:
  std::array<uint64_t, kBucketCount> counts_{};
  Duration total_duration_{};
};

}  // namespace pairkv

#endif  // PAIRKV_COMMON_DURATION_HISTOGRAM_H_
