#include "store/key_sampler.h"

namespace pairkv {

void KeySampler::SampleRead(std::string_view key, uint64_t now_ms) {
  reads_until_sample_ = 1 + static_cast<uint32_t>(random_() % (2 * kMeanReadsPerSample - 1));
  sampled_reads_.Observe(key, /*is_write=*/true, now_ms);
}

void KeySampler::RecordConflict(std::string_view key, uint64_t now_ms) {
  conflicts_.Observe(key, /*is_write=*/true, now_ms);
}

KeyStatistics KeySampler::ListKeys(size_t max_count, uint64_t now_ms) {
  KeyStatistics statistics{sampled_reads_.ListHotKeys(max_count, now_ms),
                           conflicts_.ListHotKeys(max_count, now_ms)};
  for (NodeStatus::Metric& key : statistics.read_keys) key.value *= kMeanReadsPerSample;
  return statistics;
}

}  // namespace pairkv
