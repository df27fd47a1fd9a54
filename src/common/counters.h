// Named event counters and histograms. /metrics exports them, and the simulator uses them to show
// that rare recovery paths ran.
#ifndef PAIRKV_COMMON_COUNTERS_H_
#define PAIRKV_COMMON_COUNTERS_H_

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "common/duration_histogram.h"

namespace pairkv {

class Counters {
 public:
  using Map = std::map<std::string, uint64_t, std::less<>>;
  using Labels = std::map<std::string, std::string>;
  using Histograms = std::map<std::pair<std::string, Labels>, DurationHistogram>;

  // Returns the counter `name`, in snake_case. The reference stays valid, so a hot path keeps it.
  uint64_t& Get(std::string_view name) {
    const auto iterator = values_.find(name);
    return iterator != values_.end() ? iterator->second : values_[std::string(name)];
  }
  void Increment(std::string_view name) { ++Get(name); }
  const Map& values() const { return values_; }

  // The reference stays valid. /metrics exports the histogram as pairkv_`name`_seconds.
  DurationHistogram& GetHistogram(const std::string& name, const Labels& labels = {}) {
    return histograms_[{name, labels}];
  }
  const Histograms& histograms() const { return histograms_; }

  void AddCounters(const Counters& other) {
    for (const auto& [name, count] : other.values_) Get(name) += count;
    for (const auto& [key, histogram] : other.histograms_) histograms_[key].AddHistogram(histogram);
  }

 private:
  Map values_;
  Histograms histograms_;
};

}  // namespace pairkv

#endif  // PAIRKV_COMMON_COUNTERS_H_
