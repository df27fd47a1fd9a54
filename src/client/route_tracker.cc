#include "client/route_tracker.h"

#include <algorithm>
#include <utility>

#include "client/backoff.h"
#include "protocol/erased_addresses.h"
#include "protocol/incarnation_tags.h"
#include "protocol/packed_delta.h"

namespace pairkv {
namespace {

constexpr Duration kLongPollDuration = std::chrono::seconds(1);  // See MapRequest.
constexpr uint32_t kUnansweredRoundsBeforeSeeds = 8;
// The routes of a node with this many primaries, and as many backups, fill one datagram.
constexpr size_t kMaxSmallFailoverPrimaryCount = 112;
// A client whose first link opens this soon after a seed's reply keeps the seed's map.
constexpr Duration kMaxSeedMapAge = std::chrono::milliseconds(500);
// A lower bound on the time to stop a cluster, restore its directories and start it.
constexpr Duration kMinRestoreDuration = std::chrono::milliseconds(500);

}  // namespace

std::shared_ptr<SharedMap> CreateSharedMap() { return std::make_shared<SharedMap>(); }

RouteTracker::RouteTracker(Runtime& runtime, const ClientTuning& tuning, SharedMap& shared,
                           LinkPool& links, Callback on_change, Callback on_disconnection)
    : runtime_(runtime),
      tuning_(tuning),
      shared_(shared),
      links_(links),
      on_disconnection_(std::move(on_disconnection)),
      change_timer_(runtime,
                    [this, on_change = std::move(on_change)]() mutable {
                      for (const auto& seed : links_.seeds()) seed->Disconnect();
                      probe_.Stop();
                      DisconnectUnknownProcesses();
                      links_.UpdateEndpoints();
                      DetectDisconnection();
                      long_stall_round_count_ = 0;
                      on_change();
                    }),
      bootstrap_timer_(runtime, [this] { Bootstrap(); }),
      next_seed_index_(static_cast<uint32_t>(runtime.GenerateRandom())),
      pull_timer_(runtime, [this] { PullMap(); }) {
  shared_.change_timers.push_back(&change_timer_);
  if (has_map()) {
    change_timer_.Defer();
  } else if (shared_.change_timers.size() == 1) {
    Bootstrap();
  } else {
    bootstrap_timer_.Start(GetRequestInterval());
  }
}

RouteTracker::~RouteTracker() { std::erase(shared_.change_timers, &change_timer_); }

void RouteTracker::ApplyReply(const NodeLink& link, const MapReply& reply) {
  unanswered_round_count_ = 0;
  const bool needs_whole_map = NeedsWholeMap() || shared_.accepts_unknown_processes;
  if (!needs_whole_map && reply.version <= shared_.map.version()) return;
  std::optional<MapDelta> delta = UnpackDelta(reply.packed_delta);
  if (!delta) return;
  DecodeIncarnationTags(reply.incarnation_tags, delta->nodes);
  if (!shared_.accepts_unknown_processes && !link.MatchesMap(shared_.map) &&
      !MatchesOpenLinks(*delta)) {
    return;
  }
  RestoreErasedAddresses(shared_.map, *delta);
  if (needs_whole_map && delta->base_version == 0) return ReplaceMap(*delta);
  if (shared_.map.Apply(*delta)) NotifyTrackers();
}

bool RouteTracker::AdmitUnknownProcess(NodeLink& link) {
  if (shared_.accepts_unknown_processes) return true;
  unknown_link_ = &link;
  probe_.Start();
  // The known processes may all be cut off from the controller, so a seed may show its whole map.
  // So may any node during a long stall, since the only seed may be one of those processes.
  return link.node() == kNoNode || long_stall_round_count_ > 0;
}

bool RouteTracker::MatchesOpenLinks(const MapDelta& whole_map) const {
  const std::vector<NodeLink*> open_links = links_.ListOpenLinks();
  ClusterMap map;
  return !open_links.empty() && map.Apply(whole_map) &&
         std::ranges::all_of(open_links, [&](const NodeLink* link) {
           return link->MatchesMap(map) ||
                  IsReplacedProcess(link->remote(), map.FindNode(link->node()));
         });
}

void RouteTracker::DisconnectUnknownProcesses() {
  if (shared_.accepts_unknown_processes) return;
  for (NodeLink* link : links_.ListOpenLinks()) {
    if (!link->MatchesMap(shared_.map)) link->Disconnect();
  }
}

void RouteTracker::AcceptUnknownProcesses() {
  shared_.accepts_unknown_processes = true;
  HandleDisconnection();
  unknown_link_->ConnectWithoutDelay();
}

void RouteTracker::ReplaceMap(const MapDelta& whole_map) {
  ClusterMap map;
  // An empty delta sets the cluster ID and the bucket count, which `whole_map` must then match.
  if (has_map()) {
    map.Apply({shared_.map.cluster_id(), static_cast<uint32_t>(shared_.map.bucket_count())});
  }
  if (!map.Apply(whole_map)) return;
  shared_.map = std::move(map);
  shared_.whole_map_time = runtime_.GetTime();
  shared_.accepts_unknown_processes = false;
  is_awaiting_whole_map_ = false;
  NotifyTrackers();
}

void RouteTracker::LearnRoute(const Route& route) {
  if (shared_.map.LearnRoute(route)) NotifyTrackers();
}

void RouteTracker::NotifyTrackers() {
  for (Timer* timer : shared_.change_timers) timer->Defer();
}

void RouteTracker::SchedulePull(NodeId node, MapVersion version) {
  pull_node_ = node;
  pull_version_ = version;
  if (pull_timer_.is_running()) return;
  const Duration max_jitter = GetRequestInterval() / 5;
  pull_timer_.Start(std::max(shared_.next_pull_time - runtime_.GetTime(), Duration::zero()) +
                    DrawBackoff(runtime_, max_jitter, 0, max_jitter));
}

void RouteTracker::PullMap() {
  NodeLink* link = links_.FindLink(pull_node_);
  if (pull_version_ <= shared_.map.version() || link == nullptr) return;
  // Another client of the map has just pulled.
  if (runtime_.GetTime() < shared_.next_pull_time) return SchedulePull(pull_node_, pull_version_);
  shared_.next_pull_time = runtime_.GetTime() + GetRequestInterval();
  runtime_.counters().Increment("client_map_pulls");
  link->RequestMap(/*wait_for_change=*/false);
}

void RouteTracker::WatchForChange(BucketId bucket, Duration stall_duration) {
  const Time now = runtime_.GetTime();
  const Route& route = shared_.map.GetRoute(bucket);
  // A long poll on a paused node looks like one without news, so a long stall adds further nodes.
  const bool is_long_stall =
      std::min(stall_duration, now - last_long_stall_time_) >= tuning_.repeat_interval;
  const bool has_open_poll = HasOpenPolls();
  const bool needs_second_poll = has_open_poll && NeedsSecondPoll(route);
  if (!is_long_stall && !needs_second_poll &&
      (has_open_poll || now - last_poll_time_ < tuning_.overdue_age.min / 4)) {
    return;
  }
  last_poll_time_ = now;
  if (is_long_stall) {
    last_long_stall_time_ = now;
    StartVerification();
  }
  if (!has_open_poll) polled_links_.clear();

  // A new round polls two nodes, since one may be paused too. The members come last: if one of
  // them is congested, the polls of all its clients would keep it so.
  const bool has_other =
      PollNodeOutside(route, /*prefer_open=*/!has_open_poll || needs_second_poll);
  if (has_other && !has_open_poll && HasLargeFailovers() && polled_links_.size() == 1 &&
      polled_links_[0]->is_open()) {
    // Each poll gets the whole delta, so a ping replaces the second one.
    polled_links_[0]->StartPinging();
  } else if (!has_other || (!has_open_poll && !PollNodeOutside(route, /*prefer_open=*/true))) {
    if (NodeLink* backup = links_.GetLink(route.backup.node)) PollNode(*backup);
  }
  if (!has_other) {
    if (NodeLink* primary = links_.GetLink(route.primary.node)) PollNode(*primary);
  }
  // The nodes that answer may be cut off from the controller, and the others have new addresses.
  const bool may_have_stale_replies =
      is_long_stall && ++long_stall_round_count_ % kUnansweredRoundsBeforeSeeds == 0;
  if (++unanswered_round_count_ > kUnansweredRoundsBeforeSeeds || may_have_stale_replies ||
      route.epoch == 0) {
    PollNextSeed();
  }
}

bool RouteTracker::HasLargeFailovers() const {
  return shared_.map.bucket_count() > kMaxSmallFailoverPrimaryCount * shared_.map.nodes().size();
}

bool RouteTracker::NeedsSecondPoll(const Route& route) const {
  if (polled_links_.size() != 1 || !HasLargeFailovers()) return false;
  const NodeLink& link = *polled_links_[0];
  const bool has_answered = link.last_receive_time() > last_poll_time_;
  return link.node() == route.primary.node || link.node() == route.backup.node ||
         runtime_.GetTime() - last_poll_time_ >=
             (has_answered ? GetRequestInterval() : 2 * tuning_.overdue_age.min);
}

void RouteTracker::HandleOpenLink(NodeLink& link) {
  if (link.node() == kNoNode) return;
  if (probe_.HandleReadyLink(link)) link.RequestMap(/*wait_for_change=*/false);
  if (!std::exchange(is_connected_, true)) {
    is_awaiting_whole_map_ = runtime_.GetTime() - shared_.whole_map_time > kMaxSeedMapAge;
    if (is_awaiting_whole_map_ && !link.is_awaiting_whole_map()) {
      link.RequestMap(/*wait_for_change=*/false);
    }
    FinishVerification();
  } else if (links_.HasVerifiedLink(runtime_.GetTime() - kMinRestoreDuration)) {
    FinishVerification();
  } else if (links_.requires_verification()) {
    StartVerification();
  }
}

void RouteTracker::RequireVerification() {
  if (links_.requires_verification()) return;
  links_.RequireVerification();
  StartVerification();
}

void RouteTracker::StartVerification() {
  if (verification_timer_.is_running() || !links_.HasUnverifiedLink()) return;
  links_.PingVerifiedLinks();
  verification_timer_.Start(tuning_.repeat_interval);
}

void RouteTracker::FinishVerification() {
  verification_timer_.Stop();
  links_.MarkOpenLinksVerified();
}

void RouteTracker::HandleClosedLink(const NodeLink& link) {
  if (link.node() == kNoNode && !has_map()) PollNextSeed();
  DetectDisconnection();
  probe_.HandleClosedLink(link);
}

void RouteTracker::DetectDisconnection() {
  if (is_connected_ && !links_.HasVerifiedLink()) HandleDisconnection();
}

void RouteTracker::HandleDisconnection() {
  is_connected_ = false;
  shared_.whole_map_time = Time::min() / 2;
  on_disconnection_();
  FinishVerification();
}

void RouteTracker::Bootstrap() {
  if (has_map()) return;
  PollNextSeed();
  bootstrap_timer_.Start(GetRequestInterval());
}

void RouteTracker::PollNextSeed() {
  const auto& seeds = links_.seeds();
  if (seeds.empty()) return;
  NodeLink& seed = *seeds[next_seed_index_++ % seeds.size()];
  if (!seed.is_awaiting_map()) seed.RequestMap(/*wait_for_change=*/true);
}

bool RouteTracker::HasOpenPolls() const {
  return !polled_links_.empty() && runtime_.GetTime() - last_poll_time_ < kLongPollDuration &&
         std::all_of(polled_links_.begin(), polled_links_.end(),
                     [](const NodeLink* link) { return link->is_awaiting_map(); });
}

void RouteTracker::PollNode(NodeLink& link) {
  // A node that refuses connections would otherwise start a round with each attempt.
  if (!link.has_failed() && std::count(polled_links_.begin(), polled_links_.end(), &link) == 0) {
    polled_links_.push_back(&link);
  }
  // The reply to an outstanding request triggers the next round if it has news.
  if (link.is_awaiting_map()) return;
  runtime_.counters().Increment("client_map_polls");
  link.RequestMap(/*wait_for_change=*/true);
}

bool RouteTracker::PollNodeOutside(const Route& route, bool prefer_open) {
  NodeLink* link = ChooseNodeOutside(route, prefer_open);
  if (link != nullptr) PollNode(*link);
  return link != nullptr;
}

NodeLink* RouteTracker::ChooseNodeOutside(const Route& route, bool prefer_open) {
  const std::vector<NodeInfo>& nodes = shared_.map.nodes();
  const uint64_t start = static_cast<uint32_t>(runtime_.GenerateRandom());
  NodeId fallback = kNoNode;
  for (size_t offset = 0; offset < nodes.size(); ++offset) {
    const NodeInfo& info = nodes[(start + offset) % nodes.size()];
    if (!info.is_up || info.node == route.primary.node || info.node == route.backup.node) continue;
    NodeLink* link = links_.FindLink(info.node);
    if (link != nullptr && link->is_awaiting_map()) continue;
    if (!prefer_open || (link != nullptr && link->is_open())) return links_.GetLink(info.node);
    if (fallback == kNoNode) fallback = info.node;
  }
  return links_.GetLink(fallback);
}

}  // namespace pairkv
