#include "snapshot/snapshot_server.h"

#include <algorithm>
#include <utility>

#include "common/planted_bug.h"
#include "protocol/incarnation_tags.h"

namespace pairkv {
namespace {
// Frees the snapshots of a backup that has stopped without closing its channel.
constexpr Duration kCutIdleTimeout = std::chrono::seconds(15);
constexpr size_t kMaxUnsentBytes = size_t{64} << 20U;
}  // namespace

SnapshotServer::SnapshotServer(NodeContext& context, Replicator& replicator,
                               CopySender& copy_sender)
    : context_(context),
      replicator_(replicator),
      copy_sender_(copy_sender),
      idle_timer_(context.runtime, [this] { OnIdleTimeout(); }) {}

void SnapshotServer::Adopt(std::unique_ptr<Channel> channel) {
  if (cut_ && cut_owner_->remote().client_id == channel->remote().client_id) EndCut();
  channel->set_handler(*this);
  Channel* key = channel.get();
  channels_.emplace(key, std::move(channel));
}

bool SnapshotServer::OnMessage(Channel& channel, MessageType type, std::string_view payload) {
  if (channel.connection().GetUnsentBytes() > kMaxUnsentBytes) return false;
  if (&channel == cut_owner_) {
    undelivered_bytes_ = 0;
    idle_timer_.Stop();
    idle_timer_.Start(kCutIdleTimeout);
  }
  if (type == MessageType::kFeedRequest) {
    return DecodeAndHandle<FeedRequest>(
        payload, [&](const FeedRequest& request) { feed_server_.OnRequest(channel, request); });
  }
  if (type == MessageType::kCutRequest) {
    return DecodeAndHandle<CutRequest>(
        payload, [&](const CutRequest& request) { return OnCutRequest(channel, request); });
  }
  return type == MessageType::kPageRequest &&
         DecodeAndHandle<PageRequest>(payload, [&](const PageRequest& request) {
           if (!request.items.empty()) copy_sender_.PauseMoveReports(Duration::zero());
           const ByteBuffer chunks =
               &channel == cut_owner_ ? cut_->ReadPage(request) : ByteBuffer();
           channel.Send(SnapshotPage{request.id, chunks.view()});
           if (chunks.empty() && &channel == cut_owner_) EndCut();
         });
}

void SnapshotServer::OnClose(Channel& channel, const absl::Status& /*reason*/) {
  if (&channel == cut_owner_) EndCut();
  feed_server_.OnClose(channel);
  channels_.erase(&channel);
}

bool SnapshotServer::OnCutRequest(Channel& channel, const CutRequest& request) {
  if (request.step > CutStep::kRelease) return false;
  if (&channel == cut_owner_ && request.step != CutStep::kRelease) EndCut();
  const ClusterMap& map = context_.map;
  CutReply reply{.id = request.id,
                 .is_busy = cut_ && &channel != cut_owner_,
                 .bucket_count = static_cast<uint32_t>(map.bucket_count()),
                 .map_version = map.version()};
  if (request.step == CutStep::kRelease) {
    if (&channel == cut_owner_ && cut_->ReleaseCommits()) {
      ConfirmSnapshots(std::move(reply));
      return true;
    }
  } else if (!reply.is_busy) {
    for (const Bucket* bucket : context_.buckets.ListBuckets()) {
      if (bucket->primary_epoch != 0) reply.buckets.push_back(bucket->id);
    }
  }
  if (request.step == CutStep::kList) {
    if (Duration(request.hold_timeout_us) == kMovePauseDuration) {
      copy_sender_.PauseMoveReports(kMovePauseDuration);
    }
    for (const NodeInfo& node : map.nodes()) {
      if (node.version > request.map_version) reply.nodes.push_back(node);
    }
  } else if (request.step == CutStep::kHold && !reply.is_busy) {
    cut_.emplace(context_, replicator_,
                 Duration(std::min<uint64_t>(request.hold_timeout_us, kMaxHoldTimeout.count())));
    cut_owner_ = &channel;
    idle_timer_.Start(kCutIdleTimeout);
  }
  const std::string tags = EncodeIncarnationTags(reply.nodes);
  reply.incarnation_tags = tags;
  channel.Send(reply);
  return true;
}

// A snapshot counts once its entries, lazy ones too, are durable on both members. The backup's
// confirmation also proves that no later epoch had begun during the hold.
void SnapshotServer::ConfirmSnapshots(CutReply reply) {
  const std::vector<Bucket*> buckets = cut_->ListCurrentBuckets();
  if (buckets.empty()) return cut_owner_->Send(reply);
  confirmation_ = {std::move(reply), buckets.size()};
  const uint64_t generation = ++cut_generation_;
  for (Bucket* bucket : buckets) {
    const auto on_committed = [this, generation, id = bucket->id](CommitStatus status,
                                                                  std::string_view /*payload*/) {
      if (generation == cut_generation_) OnSnapshotCommitted(id, status);
    };
    if (IsPlanted(PlantedBug::kUnconfirmedSnapshot)) {
      on_committed(CommitStatus::kCommitted, {});
    } else {
      replicator_.WhenCommittedLazily(*bucket, on_committed);
    }
  }
}

void SnapshotServer::OnSnapshotCommitted(BucketId bucket, CommitStatus status) {
  if (status != CommitStatus::kEpochEnded) confirmation_->reply.buckets.push_back(bucket);
  if (--confirmation_->uncommitted_count > 0) return;
  cut_owner_->Send(confirmation_->reply);
  confirmation_.reset();
}

void SnapshotServer::OnIdleTimeout() {
  const size_t byte_count =
      cut_owner_->GetUnsentBytes() + cut_owner_->connection().GetUnacknowledgedBytes();
  if (std::exchange(undelivered_bytes_, byte_count) == byte_count) return EndCut();
  idle_timer_.Start(kCutIdleTimeout);
}

void SnapshotServer::EndCut() {
  undelivered_bytes_ = 0;
  cut_.reset();
  cut_owner_ = nullptr;
  ++cut_generation_;
  confirmation_.reset();
  idle_timer_.Stop();
}

}  // namespace pairkv
