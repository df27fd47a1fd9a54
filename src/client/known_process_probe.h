// Finds out whether a client can still reach any process that its map names.
#ifndef PAIRKV_CLIENT_KNOWN_PROCESS_PROBE_H_
#define PAIRKV_CLIENT_KNOWN_PROCESS_PROBE_H_

#include <utility>
#include <vector>

#include "client/link_pool.h"

namespace pairkv {

class KnownProcessProbe {
 public:
  // `on_failure` runs when every probed link has failed or timed out.
  KnownProcessProbe(Runtime& runtime, const ClusterMap& map, LinkPool& links, Callback on_failure)
      : runtime_(runtime), map_(map), links_(links), on_failure_(std::move(on_failure)) {}

  // Does nothing while a probe runs.
  void Start();
  // Returns true if the answer of `link` has ended a probe.
  bool HandleReadyLink(const NodeLink& link);
  void HandleClosedLink(const NodeLink& link);
  void Stop();

 private:
  void SendProbes();
  void CheckTimeout();

  Runtime& runtime_;
  const ClusterMap& map_;
  LinkPool& links_;
  Callback on_failure_;
  std::vector<const NodeLink*> pending_links_;
  Time start_time_ = Time::min() / 2;
  uint32_t tick_count_ = 0;
  Timer send_timer_{runtime_, [this] { SendProbes(); }};
  Timer tick_timer_{runtime_, [this] { CheckTimeout(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_KNOWN_PROCESS_PROBE_H_
