// Keeps a client's cluster map current. See journal/route-discovery.md.
#ifndef PAIRKV_CLIENT_ROUTE_TRACKER_H_
#define PAIRKV_CLIENT_ROUTE_TRACKER_H_

#include <vector>

#include "client/known_process_probe.h"
#include "client/link_pool.h"

namespace pairkv {

struct SharedMap {
  ClusterMap map;
  std::vector<Timer*> change_timers;  // One for each RouteTracker.
  Time next_pull_time{};
  Time whole_map_time = Time::min() / 2;  // When `map` was last replaced.
  // No process that `map` names has answered, so any process may replace it.
  bool accepts_unknown_processes = true;
};

// While a client has no channel, its cluster may be restored from a copy, after which map versions
// repeat. So the client then replaces its map with a whole one, as a new client would.
// A half-open channel must not hide a restore, so a new channel counts only once it is verified:
// an older one has proved to be alive, or the client has counted a disconnection. The client pings
// the older ones after a long stall, or at once after RequireVerification.
//
// A process that the map does not name may belong to a copy of the cluster. It gets no request
// until a known process has named it, or until no known process answers any more.
class RouteTracker {
 public:
  // Starts fetching the first map. `on_change` runs deferred after any change of the map.
  // `on_disconnection` runs when the last verified link has closed, or none answers a ping.
  RouteTracker(Runtime& runtime, const ClientTuning& tuning, SharedMap& shared, LinkPool& links,
               Callback on_change, Callback on_disconnection);
  ~RouteTracker();

  void ApplyReply(const NodeLink& link, const MapReply& reply);
  // As NodeLink::Handler::OnUnknownProcess.
  bool AdmitUnknownProcess(NodeLink& link);
  void LearnRoute(const Route& route);
  // Schedules a rate-limited pull from `node` if its map is newer.
  void RecordNodeVersion(NodeId node, MapVersion version) {
    if (version > shared_.map.version()) [[unlikely]] {
      SchedulePull(node, version);
    }
  }
  // Keeps long polls open on other nodes. Call it repeatedly while a request to `bucket` stalls.
  void WatchForChange(BucketId bucket, Duration stall_duration);
  // For a client that checks versions: from now on, requests wait for a verified channel.
  void RequireVerification();
  void HandleOpenLink(NodeLink& link);
  void HandleClosedLink(const NodeLink& link);
  // Of the next MapRequest.
  MapVersion GetBaseVersion() const { return NeedsWholeMap() ? 0 : shared_.map.version(); }

 private:
  bool NeedsWholeMap() const { return !is_connected_ || is_awaiting_whole_map_; }
  // Returns true if the client has open links, and `whole_map` names the process of each.
  bool MatchesOpenLinks(const MapDelta& whole_map) const;
  void DisconnectUnknownProcesses();
  void AcceptUnknownProcesses();
  void ReplaceMap(const MapDelta& whole_map);
  void DetectDisconnection();
  void HandleDisconnection();
  void StartVerification();
  void FinishVerification();
  bool has_map() const { return shared_.map.bucket_count() != 0; }
  // Of map pulls, and of the first requests to the seeds.
  Duration GetRequestInterval() const { return tuning_.repeat_interval / 2; }
  void NotifyTrackers();
  void SchedulePull(NodeId node, MapVersion version);
  void PullMap();
  void Bootstrap();
  void PollNextSeed();
  // Returns true if no poll on `polled_links_` has been answered, lost or timed out.
  bool HasOpenPolls() const;
  bool HasLargeFailovers() const;
  // Returns true if only one node is polled, and may have failed too. Requires HasOpenPolls.
  bool NeedsSecondPoll(const Route& route) const;
  void PollNode(NodeLink& link);
  // Returns false if no node outside the pair is left to poll.
  bool PollNodeOutside(const Route& route, bool prefer_open);
  NodeLink* ChooseNodeOutside(const Route& route, bool prefer_open);

  Runtime& runtime_;
  const ClientTuning& tuning_;
  SharedMap& shared_;
  LinkPool& links_;
  Callback on_disconnection_;
  Timer change_timer_;
  Timer bootstrap_timer_;
  Timer verification_timer_{runtime_, [this] { HandleDisconnection(); }};
  KnownProcessProbe probe_{runtime_, shared_.map, links_, [this] { AcceptUnknownProcesses(); }};
  NodeLink* unknown_link_ = nullptr;  // The last one that led to an unknown process.
  size_t next_seed_index_;
  bool is_connected_ = false;  // A link to a node is verified.
  bool is_awaiting_whole_map_ = false;

  Timer pull_timer_;
  NodeId pull_node_ = kNoNode;
  MapVersion pull_version_ = 0;

  std::vector<NodeLink*> polled_links_;  // Polled since the last reply or failure.
  Time last_poll_time_ = Time::min() / 2;
  Time last_long_stall_time_ = Time::min() / 2;
  uint32_t unanswered_round_count_ = 0;
  uint32_t long_stall_round_count_ = 0;  // Since the last change of the map.
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_ROUTE_TRACKER_H_
