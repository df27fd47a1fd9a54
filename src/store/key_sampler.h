// Finds the most-read and the most-contended keys of a node. See journal/key-statistics.md.
#ifndef PAIRKV_STORE_KEY_SAMPLER_H_
#define PAIRKV_STORE_KEY_SAMPLER_H_

#include <random>
#include <string_view>

#include "protocol/key_statistics.h"
#include "store/write_rate_tracker.h"

namespace pairkv {

// Only `pairkv status` uses its results.
class KeySampler {
 public:
  static constexpr uint32_t kMeanReadsPerSample = 32;

  void RecordRead(std::string_view key, uint64_t now_ms) {
    if (--reads_until_sample_ == 0) [[unlikely]] {
      SampleRead(key, now_ms);
    }
  }
  // A write of `key` has met a lock, or a check of its version has failed.
  void RecordConflict(std::string_view key, uint64_t now_ms);

  // Leaves KeyStatistics::large_keys empty.
  KeyStatistics ListKeys(size_t max_count, uint64_t now_ms);

 private:
  void SampleRead(std::string_view key, uint64_t now_ms);

  uint32_t reads_until_sample_ = 1;  // Positive between calls.
  // A fixed interval could always select the same key of a periodic workload.
  std::minstd_rand random_;  // NOLINT(cert-msc32-c,cert-msc51-cpp): the simulator must replay it.
  WriteRateTracker sampled_reads_;
  WriteRateTracker conflicts_;
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_KEY_SAMPLER_H_
