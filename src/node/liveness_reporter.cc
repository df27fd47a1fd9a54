#include "node/liveness_reporter.h"

#include <algorithm>
#include <utility>

#include "replication/messages.h"

namespace pairkv {

LivenessReporter::LivenessReporter(NodeContext& context, PeerNetwork& peers)
    : context_(context),
      peers_(peers),
      monitor_(context.runtime, context.tuning.controller, *this) {}

void LivenessReporter::OnRoutesChanged(std::span<const BucketId> buckets) {
  const ClusterMap& map = context_.map;
  if (std::exchange(map_version_, map.version()) != map.version()) {
    for (const NodeInfo& info : map.nodes()) {
      if (info.incarnation == 0 || info.node == context_.self.node) continue;
      monitor_.SetIncarnation(info.node, info.is_up ? info.incarnation : 0);
    }
  }
  bucket_partners_.resize(map.bucket_count(), {kNoNode, kNoNode});
  for (const BucketId bucket : buckets) {
    const BucketPartners partners = GetPartners(map.GetRoute(bucket));
    if (partners == bucket_partners_[bucket]) continue;
    AddSharedBuckets(partners, 1);
    AddSharedBuckets(std::exchange(bucket_partners_[bucket], partners), -1);
  }
}

LivenessReporter::BucketPartners LivenessReporter::GetPartners(const Route& route) const {
  const Member& self = context_.self;
  if (route.primary != self && route.backup != self) return {kNoNode, kNoNode};
  const NodeId suffix_holder = route.source() == self && route.suffix_holder.node != self.node
                                   ? route.suffix_holder.node
                                   : kNoNode;
  return {route.primary == self ? route.backup.node : route.primary.node,
          route.move_source == self.node ? route.move_target.node : suffix_holder};
}

void LivenessReporter::AddSharedBuckets(const BucketPartners& partners, int count) {
  for (const NodeId partner : partners) {
    if (partner >= context_.map.nodes().size()) continue;
    shared_bucket_counts_[partner] += count;
    monitor_.SetPartner(partner, shared_bucket_counts_[partner] > 0);
  }
}

void LivenessReporter::SendPing(NodeId peer) {
  context_.CountEvent("peer_pings");
  peers_.Send(peer, PeerPing{static_cast<uint64_t>(context_.runtime.GetTime().count())});
}

void LivenessReporter::OnPing(NodeId peer, const PeerPing& ping) {
  peers_.Send(peer, PeerPong{ping.send_time_us});
}

void LivenessReporter::OnPong(const PeerPong& pong) {
  const auto now_us = static_cast<uint64_t>(context_.runtime.GetTime().count());
  if (pong.ping_send_time_us <= now_us) {
    monitor_.RecordRoundTrip(Duration(now_us - pong.ping_send_time_us));
  }
}

void LivenessReporter::OnSuspicionStart(NodeId peer, Duration unanswered_duration) {
  context_.CountEvent("peer_suspicions");
  context_.agent.AddSuspect(peer, unanswered_duration);
}

void LivenessReporter::OnSuspicionEnd(NodeId peer) { context_.agent.RemoveSuspect(peer); }

void LivenessReporter::OnUnreachableReport(BucketId bucket, uint64_t session_id,
                                           size_t session_count) {
  if (bucket >= context_.map.bucket_count()) return;
  context_.CountEvent("stalled_primaries_reported");
  monitor_.ExpectAnswer(context_.map.GetPrimaryNode(bucket));
  const Route& route = context_.map.GetRoute(bucket);
  if (!route.is_active || route.backup != context_.self) return;
  const NodeId node = route.primary.node;
  const ControllerTuning& tuning = context_.tuning.controller;
  const Time now = context_.runtime.GetTime();
  ClientReports& reports = client_reports_[node];
  if (now - reports.start_time > tuning.warm_up_duration) reports = {now};
  reports.session_ids.insert(session_id);
  // A client with a bad network of its own is no reason to move buckets for all the others.
  if (reports.session_ids.size() < std::max<size_t>(2, session_count / tuning.clients_per_report))
    return;
  client_reports_.erase(node);
  context_.agent.ReportUnreachableByClients(node);
}

}  // namespace pairkv
