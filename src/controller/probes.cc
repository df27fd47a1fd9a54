#include "controller/probes.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinProbeTimeout = 100ms;
constexpr size_t kWindowSize = 256;
constexpr size_t kOutlierCount = 2;  // The estimate is the 99th percentile of the window.
// The first brief eviction leaves the backoff below kMinProbeTimeout.
constexpr Duration kBackoffIncrement = 60ms;
constexpr Duration kPortProbeTimeout = 250ms;

}  // namespace

ProbeTimeout::ProbeTimeout() : samples_(kWindowSize), timeout_(kMinProbeTimeout) {}

void ProbeTimeout::AddSample(Duration round_trip) {
  // Limits the influence of pauses: only consecutive long round trips show a slow cluster.
  const Duration limit = std::max(std::exchange(previous_round_trip_, round_trip),
                                  kMaxExtendedProbeTimeout / kProbeSafetyFactor);
  round_trip = std::min({round_trip, timeout_, limit});
  Duration& slot = samples_[sample_count_++ % kWindowSize];
  const Duration replaced = std::exchange(slot, round_trip);
  if (std::max(replaced, round_trip) * kProbeSafetyFactor <= kMinProbeTimeout) return;
  std::vector<Duration> sorted = samples_;
  std::nth_element(sorted.begin(), sorted.begin() + kOutlierCount, sorted.end(), std::greater());
  timeout_ =
      std::clamp(sorted[kOutlierCount] * kProbeSafetyFactor, kMinProbeTimeout, kMaxProbeTimeout);
}

void ProbeTimeout::RecordBriefEviction(Time now) {
  backoff_.Set(std::min(2 * backoff_.Get(now) + kBackoffIncrement, kMaxExtendedProbeTimeout), now);
}

void NodeProbeTimeout::AddSample(Duration round_trip, Time now) {
  timeout_.Set(std::clamp(kProbeSafetyFactor * round_trip, Get(now), kMaxExtendedProbeTimeout),
               now);
}

PortProbe::PortProbe(Runtime& runtime, const std::string& address, Callback on_refused)
    : start_time_(runtime.GetTime()),
      on_refused_(std::move(on_refused)),
      connection_(runtime.Connect(address)),
      timer_(runtime, [this] { connection_.reset(); }) {
  connection_->SetHandler(this);
  timer_.Start(kPortProbeTimeout);
}

size_t PortProbe::OnData(std::string_view input) {
  connection_.reset();
  return input.size();
}

void PortProbe::OnClosed(const absl::Status& /*reason*/) {
  connection_.reset();
  is_refused_ = true;
  on_refused_();
}

}  // namespace pairkv
