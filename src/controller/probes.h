// The instruments of the failure detector.
#ifndef PAIRKV_CONTROLLER_PROBES_H_
#define PAIRKV_CONTROLLER_PROBES_H_

#include <memory>
#include <string>
#include <vector>

#include "controller/decaying_duration.h"
#include "runtime/runtime.h"

namespace pairkv {

inline constexpr int kProbeSafetyFactor = 4;  // From a round trip to a probe timeout.
inline constexpr Duration kMaxProbeTimeout = std::chrono::seconds(2);
// The limit of every extension of the cluster's probe timeout, except in an overload. It allows a
// failover within 1 s.
inline constexpr Duration kMaxExtendedProbeTimeout = std::chrono::milliseconds(400);

// The time to wait for a pong, adapted to the recent round trips of the whole cluster.
class ProbeTimeout {
 public:
  ProbeTimeout();

  void AddSample(Duration round_trip);
  // A node has answered soon after its eviction. If that repeats, the cluster is overloaded, and
  // the copies of further evictions would add to its load.
  void RecordBriefEviction(Time now);
  Duration Get() const { return timeout_; }
  Duration GetBackoff(Time now) const { return backoff_.Get(now); }

 private:
  std::vector<Duration> samples_;
  size_t sample_count_ = 0;
  Duration previous_round_trip_{};
  Duration timeout_;
  DecayingDuration<10> backoff_;
};

// The time to wait for one node's pong. A node that stalls has usually been slow just before.
class NodeProbeTimeout {
 public:
  void AddSample(Duration round_trip, Time now);
  Duration Get(Time now) const { return timeout_.Get(now); }

 private:
  DecayingDuration<5> timeout_;
};

// Tests whether the host of `address` promptly refuses a connection, which means that the host is
// reachable and the process has ended.
class PortProbe final : private Connection::Handler {
 public:
  PortProbe(Runtime& runtime, const std::string& address, Callback on_refused);

  bool is_refused() const { return is_refused_; }
  Time start_time() const { return start_time_; }

 private:
  size_t OnData(std::string_view input) override;
  void OnClosed(const absl::Status& reason) override;

  Time start_time_;
  Callback on_refused_;
  std::unique_ptr<Connection> connection_;
  Timer timer_;
  bool is_refused_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_PROBES_H_
