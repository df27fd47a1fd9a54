#include "node/data_plane.h"

#include <algorithm>
#include <utility>

#include "node/large_keys.h"
#include "protocol/incarnation_tags.h"

namespace pairkv {

DataPlane::DataPlane(NodeContext& context, absl::AnyInvocable<NodeStatus()> get_status)
    : context_(context),
      get_status_(std::move(get_status)),
      prefetcher_(context.buckets, context.map, transactions_),
      peers_(context, *this, prefetcher_, liveness_.monitor()),
      replicator_(context, peers_, [this](Bucket& bucket) { view_changer_.AbandonEpoch(bucket); }),
      backup_(
          context, peers_,
          [this](BucketId bucket, std::string_view entry) {
            transactions_.OnBackupPrepared(bucket, entry);
          },
          [this](std::string_view items) { prefetcher_.PrefetchBatchItems(items); }),
      copy_sender_(context, peers_,
                   [this](Bucket& bucket) {
                     const BucketId id = bucket.id;
                     if (view_changer_.TryStartEarly(bucket))
                       transactions_.OnRoutesChanged({&id, 1});
                   }),
      copy_receiver_(context, peers_, backup_, copy_sender_),
      view_changer_(context, replicator_, backup_, copy_sender_, copy_receiver_, *this),
      sessions_(context, *this),
      transactions_(context, peers_, replicator_, backup_, copy_sender_, sessions_) {
  context.memory.SetControllerLimits(context.agent.GetGrowthLimits());
}

void DataPlane::Adopt(std::unique_ptr<Channel> channel) {
  if (channel->remote().kind == ChannelKind::kRelay) return relay_.Adopt(std::move(channel));
  channel->set_previewer(prefetcher_);
  const Hello& hello = channel->remote();
  const bool is_other_node = hello.node != kNoNode && hello.node != context_.self.node &&
                             hello.cluster_id == context_.map.cluster_id();
  if (hello.kind == ChannelKind::kClient) {
    sessions_.Adopt(std::move(channel));
  } else if (hello.kind == ChannelKind::kSnapshot) {
    const absl::Status status = CheckAcceptsIncarnationTags(hello);
    status.ok() ? snapshot_server_.Adopt(std::move(channel)) : channel->SendRefusal(status);
  } else if (hello.kind == ChannelKind::kControl || !is_other_node) {
    channel->SendRefusal(absl::InvalidArgumentError(
        "a node accepts only clients and the other nodes of its cluster"));
  } else if (const absl::Status status = peers_.CheckIncarnations(hello); !status.ok()) {
    context_.CountEvent("channels_of_replaced_processes");
    channel->SendRefusal(status);
  } else if (hello.kind == ChannelKind::kPeer) {
    peers_.Adopt(std::move(channel));
  } else {
    copy_receiver_.Adopt(std::move(channel));
  }
}

void DataPlane::OnRoutesChanged(std::span<const BucketId> buckets) {
  liveness_.OnRoutesChanged(buckets);
  peers_.OnMapChanged();
  view_changer_.ApplyMapChange(buckets);
  transactions_.OnRoutesChanged(buckets);
  sessions_.OnMapChanged(buckets);
}

void DataPlane::OnDurable() {
  transactions_.OnDurable();
  backup_.OnDurable();
  replicator_.OnDurable();
  copy_receiver_.OnDurable();
  copy_sender_.OnDurable();
  snapshot_server_.OnDurable();
}

bool DataPlane::OnPeerMessage(NodeId peer, MessageType type, std::string_view payload) {
  switch (type) {
    case MessageType::kPeerPing:
      return DecodeAndHandle<PeerPing>(payload,
                                       [&](const PeerPing& ping) { liveness_.OnPing(peer, ping); });
    case MessageType::kPeerPong:
      return DecodeAndHandle<PeerPong>(payload,
                                       [&](const PeerPong& pong) { liveness_.OnPong(pong); });
    case MessageType::kBatch:
      return DecodeAndHandle<Batch>(
          payload, [&](const Batch& batch) { return backup_.OnBatch(peer, batch); });
    case MessageType::kBatchAck:
      return DecodeAndHandle<BatchAck>(
          payload, [&](const BatchAck& ack) { return replicator_.OnBatchAck(peer, ack); });
    case MessageType::kReceipt:
      return DecodeAndHandle<Receipt>(
          payload, [&](const Receipt& receipt) { replicator_.OnReceipt(peer, receipt); });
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
      if (uploader_.IsLarge(payload)) return OnLargePrepare(peer, payload);
      [[fallthrough]];
    default:
      return transactions_.OnPeerMessage(peer, type, payload);
  }
}

bool DataPlane::OnLargePrepare(NodeId peer, std::string_view payload) {
  return DecodeAndHandle<Prepare>(payload, [&](const Prepare& prepare) {
    uploader_.RunAfterUpload(prepare.bucket, prepare.operations, payload, /*session_id=*/0,
                             [this, peer](std::string_view delayed) {
                               // If it is malformed, the home aborts for lack of a vote.
                               transactions_.OnPeerMessage(peer, Prepare::kType, delayed);
                             });
  });
}

void DataPlane::OnRequest(const Caller& caller, const Request& request) {
  // The answer to kResolve must take every earlier request of the session into account.
  if (request.kind == RequestKind::kResolve) {
    throttle_.RunDelayedRequests(caller.session_id);
    uploader_.RunDelayedMessages(caller.session_id);
  }
  if (!throttle_.TryDelayRequest(caller, request)) RunRequest(caller, request);
}

void DataPlane::RunRequest(const Caller& caller, const Request& request) {
  if (!uploader_.IsLarge(request.body) || request.kind != RequestKind::kExecute) [[likely]] {
    return transactions_.OnRequest(caller, request);
  }
  uploader_.RunAfterUpload(request.bucket, request.body, request.body, caller.session_id,
                           [this, caller, delayed = request](std::string_view body) mutable {
                             delayed.body = body;
                             // Closing a session fences its requests.
                             if (sessions_.IsConnected(caller))
                               transactions_.OnRequest(caller, delayed);
                           });
}

KeyStatistics DataPlane::CollectKeyStatistics() {
  constexpr size_t kMaxKeyCount = 10;
  KeyStatistics statistics =
      transactions_.key_sampler().ListKeys(kMaxKeyCount, context_.GetUnixTimeMs());
  statistics.large_keys = ListLargeKeys(context_.buckets, kMaxKeyCount);
  return statistics;
}

void DataPlane::OnPeerReset(NodeId peer) {
  backup_.OnPeerReset(peer);
  replicator_.OnPeerReset(peer);
  copy_sender_.OnPeerReset(peer);
  transactions_.OnPeerReset(peer);
}

}  // namespace pairkv
