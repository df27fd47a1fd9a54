// A mergeable latency histogram with a relative error below 1%.
#ifndef PAIRKV_BENCH_HISTOGRAM_H_
#define PAIRKV_BENCH_HISTOGRAM_H_

#include <cstdint>
#include <vector>

#include "common/codec.h"
#include "common/types.h"

namespace pairkv::bench {

class Histogram {
 public:
  void Record(Duration latency);
  void Merge(const Histogram& other);

  uint64_t ComputeCount() const;
  // Returns an upper bound of the `quantile`, in (0, 1], or 0 if nothing was recorded.
  Duration ComputeQuantile(double quantile) const;

  PAIRKV_FIELDS(counts_, max_us_)

 private:
  std::vector<uint64_t> counts_;
  uint64_t max_us_ = 0;
};

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_HISTOGRAM_H_
