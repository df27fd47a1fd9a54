// Moves a link to a relay while only the client's own path to its node is cut, and back.
// See journal/relay.md.
#ifndef PAIRKV_CLIENT_PATH_SELECTOR_H_
#define PAIRKV_CLIENT_PATH_SELECTOR_H_

#include <memory>

#include "client/link_pool.h"

namespace pairkv {

// A link changes its path only after a probe, which fences nothing, has reached the node on that
// path. One probe of a relay runs at a time, however many nodes have failed.
class PathSelector final : private Channel::Handler {
 public:
  // Every argument outlives the selector.
  PathSelector(Runtime& runtime, const ClientTuning& tuning, const ClusterMap& map, LinkPool& links)
      : runtime_(runtime), tuning_(tuning), map_(map), links_(links) {}

  // Call it repeatedly while requests wait for `link`, whose node answers nothing.
  void ProbeRelay(NodeLink& link, Duration timeout);

 private:
  struct Probe {
    std::unique_ptr<Channel> channel;
    NodeLink* link = nullptr;
  };

  void OnOpen(Channel& channel) override;
  bool OnMessage(Channel& /*channel*/, MessageType /*type*/,
                 std::string_view /*payload*/) override {
    return false;
  }
  void OnClose(Channel& channel, const absl::Status& reason) override;

  // Returns null if no other node has answered this client.
  const NodeLink* ChooseRelay(const NodeLink& link) const;
  // Moves the link if the probe has reached its node, and the direct path is still silent.
  void EndRelayProbe();
  // Probes the own address of the next link that uses a relay.
  void ProbeDirectPath();

  Runtime& runtime_;
  const ClientTuning& tuning_;
  const ClusterMap& map_;
  LinkPool& links_;
  Probe relay_probe_;          // Without a channel once it has reached the node.
  std::string relay_address_;  // Of `relay_probe_`.
  Time relay_probe_time_ = Time::min() / 2;
  Duration relay_probe_timeout_{};
  size_t attempt_count_ = 0;  // The probes of relays in a row that have moved no link.
  Probe direct_probe_;
  size_t direct_probe_count_ = 0;
  Timer relay_timeout_timer_{runtime_, [this] { EndRelayProbe(); }};
  Timer direct_timer_{runtime_, [this] { ProbeDirectPath(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_PATH_SELECTOR_H_
