#include "bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace pairkv::bench {
namespace {

// Each power of two is divided into 2^kPrecisionBits bins.
constexpr uint64_t kPrecisionBits = 7;

size_t ComputeBinIndex(uint64_t value) {
  const uint64_t shift = std::bit_width(value >> (kPrecisionBits + 1));
  return (shift << kPrecisionBits) + (value >> shift);
}

uint64_t ComputeUpperBound(size_t bin_index) {
  const uint64_t shift = std::clamp<uint64_t>(bin_index >> kPrecisionBits, 1, 56) - 1;
  return ((bin_index - (shift << kPrecisionBits) + 1) << shift) - 1;
}

}  // namespace

void Histogram::Record(Duration latency) {
  const auto value = static_cast<uint64_t>(std::max<int64_t>(latency.count(), 0));
  const size_t index = ComputeBinIndex(value);
  if (index >= counts_.size()) counts_.resize(index + 1);
  ++counts_[index];
  max_us_ = std::max(max_us_, value);
}

void Histogram::Merge(const Histogram& other) {
  counts_.resize(std::max(counts_.size(), other.counts_.size()));
  for (size_t index = 0; index < other.counts_.size(); ++index) {
    counts_[index] += other.counts_[index];
  }
  max_us_ = std::max(max_us_, other.max_us_);
}

uint64_t Histogram::ComputeCount() const {
  return std::accumulate(counts_.begin(), counts_.end(), uint64_t{0});
}

Duration Histogram::ComputeQuantile(double quantile) const {
  const auto rank =
      static_cast<uint64_t>(std::ceil(quantile * static_cast<double>(ComputeCount())));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < counts_.size(); ++index) {
    cumulative_count += counts_[index];
    if (cumulative_count >= rank) return Duration(std::min(ComputeUpperBound(index), max_us_));
  }
  return Duration(0);
}

}  // namespace pairkv::bench
