#include "controller/failure_timeout.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace pairkv {
namespace {

// A wrong verdict doubles the backoff, and adds this fraction of the node's stall.
constexpr int kBackoffDivisor = 4;
// A stall of this many base timeouts that ends before its verdict keeps the backoff from decaying.
constexpr int kLongStallFactor = 4;
// A stall is common if one node in this many has had it within the retention.
constexpr size_t kNodesPerCommonStall = 20;
constexpr int kStallMarginDivisor = 8;
constexpr Duration kStallRetention = std::chrono::seconds(8);
// In a larger cluster, each fault after the first counts proportionally less.
constexpr size_t kNodesPerFault = 64;

Duration MultiplyDuration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

void FailureTimeout::RecordStall(NodeId node, Duration round_trip, Time now) {
  Stall& stall = longest_stalls_[node];
  if (round_trip >= stall.duration) stall = {round_trip, now};
}

void FailureTimeout::RecordAnswerBeforeVerdict(Duration round_trip) {
  if (round_trip <= kLongStallFactor * base_ || round_trip >= value_) return;
  backoff_ =
      std::clamp(MultiplyDuration(round_trip, 1.5 / fault_count_) - base_, backoff_, max_stall());
}

void FailureTimeout::RecordWrongVerdict(Duration round_trip) {
  backoff_ = std::min(2 * backoff_ + round_trip / kBackoffDivisor, max_stall());
}

void FailureTimeout::Update(const Sample& sample) {
  backoff_ =
      MultiplyDuration(backoff_, std::exp2(-1.0 * sample.elapsed / tuning_.backoff_half_life));
  // Reports come and go, so the count falls only by 1 in each base timeout.
  const double old_count =
      sample.replaces_fault_count ? 1 : fault_count_ - 1.0 * sample.elapsed / base_;
  fault_count_ = std::max({static_cast<double>(sample.fault_count), old_count, 1.0});
  const double fault_weight = static_cast<double>(kNodesPerFault) /
                              static_cast<double>(std::max(sample.node_count, kNodesPerFault));
  value_ = std::min(MultiplyDuration(base_ + std::min(backoff_, UpdateCommonStall(sample)),
                                     1 + (fault_count_ - 1) * fault_weight),
                    tuning_.failure_timeout.max);
}

// A large cluster always has a few nodes that stall, which is no sign of an overload.
Duration FailureTimeout::UpdateCommonStall(const Sample& sample) {
  const size_t rank = sample.node_count / kNodesPerCommonStall;
  if (rank < 2) return Duration::max();
  std::vector<Duration> durations;
  for (auto& [node, stall] : longest_stalls_) {
    if (sample.time - stall.end_time > kStallRetention) stall.duration = {};
    durations.push_back(stall.duration);
  }
  if (durations.size() < rank) return {};
  const auto common_duration = durations.end() - static_cast<ptrdiff_t>(rank);
  std::ranges::nth_element(durations, common_duration);
  // A heartbeat misses the start of a stall, so the timeout needs a margin above it.
  return std::max(*common_duration + *common_duration / kStallMarginDivisor - base_ / 2,
                  Duration::zero());
}

}  // namespace pairkv
