#include "node/data_plane.h"

#include <utility>

namespace pairkv {

DataPlane::DataPlane(NodeContext& context, absl::AnyInvocable<NodeStatus()> get_status)
    : context_(context),
      get_status_(std::move(get_status)),
      prefetcher_(context.buckets, context.map, coordinator_, transactions_),
      peers_(context, *this, prefetcher_),
      replicator_(context, peers_, [this](Bucket& bucket) { view_changer_.AbandonEpoch(bucket); }),
      backup_(context, peers_,
              [this](BucketId bucket, std::string_view entry) {
                partial_voter_.VoteAsBackup(bucket, entry);
              }),
      copy_sender_(context, peers_),
      copy_receiver_(context, peers_, backup_, copy_sender_),
      view_changer_(context, replicator_, backup_, copy_sender_, copy_receiver_, *this),
      sessions_(context, *this),
      transactions_(context, peers_, replicator_, copy_sender_, sessions_),
      lock_waiters_(transactions_),
      announcer_(transactions_),
      participant_(transactions_, lock_waiters_, announcer_, partial_voter_),
      recovery_(transactions_),
      coordinator_(transactions_, lock_waiters_, announcer_),
      executor_(transactions_, lock_waiters_, participant_, coordinator_),
      sweeper_(transactions_, announcer_) {}

void DataPlane::Adopt(std::unique_ptr<Channel> channel) {
  channel->set_previewer(prefetcher_);
  const Hello& hello = channel->remote();
  const bool is_other_node = hello.node != kNoNode && hello.node != context_.self.node &&
                             hello.cluster_id == context_.map.cluster_id();
  if (hello.kind == ChannelKind::kClient) {
    sessions_.Adopt(std::move(channel));
  } else if (hello.kind == ChannelKind::kSnapshot) {
    snapshot_server_.Adopt(std::move(channel));
  } else if (hello.kind == ChannelKind::kPeer && is_other_node) {
    peers_.Adopt(std::move(channel));
  } else if (hello.kind == ChannelKind::kBulk && is_other_node) {
    copy_receiver_.Adopt(std::move(channel));
  } else {
    channel->SendRefusal(absl::InvalidArgumentError(
        "a node accepts only clients and the other nodes of its cluster"));
  }
}

void DataPlane::OnRoutesChanged(std::span<const BucketId> buckets) {
  for (const BucketId bucket : buckets) view_changer_.ApplyRoute(bucket);
  for (const BucketId bucket : buckets) executor_.OnRouteChanged(bucket);
  coordinator_.OnRoutesChanged();
  participant_.OnRoutesChanged(buckets);
  sessions_.OnMapChanged(buckets);
}

void DataPlane::OnDurable() {
  partial_voter_.OnDurable();
  backup_.OnDurable();
  replicator_.OnDurable();
  copy_receiver_.OnDurable();
  copy_sender_.OnDurable();
}

bool DataPlane::OnPeerMessage(NodeId peer, MessageType type, std::string_view payload) {
  switch (type) {
    case MessageType::kBatch:
      return DecodeAndHandle<Batch>(
          payload, [&](const Batch& batch) { return backup_.OnBatch(peer, batch); });
    case MessageType::kBatchAck:
      return DecodeAndHandle<BatchAck>(
          payload, [&](const BatchAck& ack) { return replicator_.OnBatchAck(peer, ack); });
    case MessageType::kBackupRestarted:
      return DecodeAndHandle<BackupRestarted>(payload, [&](const BackupRestarted& restart) {
        replicator_.OnBackupRestarted(peer, restart.incarnation);
      });
    case MessageType::kCopyEnd:
    case MessageType::kLogOnlyCopy:
      return copy_receiver_.OnPeerCopy(peer, type, payload);
    case MessageType::kCopyResult:
      return DecodeAndHandle<CopyResult>(
          payload, [&](const CopyResult& result) { copy_sender_.OnCopyResult(result); });
    case MessageType::kPrepare:
      return DecodeAndHandle<Prepare>(
          payload, [&](const Prepare& prepare) { return participant_.OnPrepare(peer, prepare); });
    case MessageType::kVote:
      return DecodeAndHandle<Vote>(payload, [&](const Vote& vote) {
        if (!vote.attempt.is_one_round()) return coordinator_.OnVote(peer, vote);
        recovery_.OnVote(peer, vote);
        return true;
      });
    case MessageType::kPartialVote:
      return DecodeAndHandle<PartialVote>(
          payload, [&](const PartialVote& vote) { return coordinator_.OnPartialVote(peer, vote); });
    case MessageType::kVoteQuery:
      return DecodeAndHandle<VoteQuery>(
          payload, [&](const VoteQuery& query) { recovery_.OnVoteQuery(peer, query); });
    case MessageType::kDecision:
      return DecodeAndHandle<Decision>(
          payload, [&](const Decision& decision) { participant_.OnDecision(peer, decision); });
    case MessageType::kDecisionAck:
      return DecodeAndHandle<DecisionAck>(
          payload, [&](const DecisionAck& ack) { announcer_.OnDecisionAck(peer, ack); });
    case MessageType::kDecisionQuery:
      return DecodeAndHandle<DecisionQuery>(payload, [&](const DecisionQuery& query) {
        if (query.attempt.is_one_round()) return recovery_.OnDecisionQuery(peer, query);
        coordinator_.OnDecisionQuery(peer, query);
      });
    default:
      return false;
  }
}

void DataPlane::OnRequest(const Caller& caller, const Request& request) {
  if (request.kind == RequestKind::kFinish) return participant_.OnFinish(caller, request);
  if (request.kind == RequestKind::kReadBuckets) {
    return bucket_reader_.ReadBuckets(caller, request.body);
  }
  if (request.kind == RequestKind::kCountNodeKeys) {
    return bucket_reader_.CountKeys(caller, request.body);
  }
  if (request.kind != RequestKind::kConfirmEpoch) return executor_.Execute(caller, request);
  const bool is_backup = backup_.FindBucket(request.bucket, request.epoch) != nullptr;
  sessions_.Respond(caller, {is_backup ? ReplyCode::kOk : ReplyCode::kWrongRoute}, {}, 0);
}

void DataPlane::OnPeerReset(NodeId peer) {
  backup_.OnPeerReset(peer);
  replicator_.OnPeerReset(peer);
  copy_sender_.OnPeerReset(peer);
  coordinator_.OnPeerReset(peer);
  participant_.OnPeerReset(peer);
}

void DataPlane::OnPrimaryStarted(Bucket& bucket) {
  participant_.OnPrimaryStarted(bucket);
  announcer_.OnPrimaryStarted(bucket);
}

void DataPlane::OnPrimaryEnded(BucketId bucket) {
  lock_waiters_.OnPrimaryEnded(bucket);
  coordinator_.OnRoutesChanged();
}

}  // namespace pairkv
