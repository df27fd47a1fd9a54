#include "feed/feed_channels.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {
constexpr Duration kFeedReplyTimeout = std::chrono::seconds(3);
// Every node may have a new address by then.
constexpr Duration kRediscoveryTimeout = std::chrono::seconds(10);
constexpr uint32_t kMaxSlowness = 12;
}  // namespace

FeedChannels::FeedChannels(Runtime& runtime, std::vector<std::string> seed_addresses,
                           std::string password, ClusterId cluster_id, ReplyCallback on_reply)
    : runtime_(runtime),
      seed_addresses_(std::move(seed_addresses)),
      password_(std::move(password)),
      on_reply_(std::move(on_reply)),
      cluster_id_(cluster_id) {
  ResetChannels();
}

void FeedChannels::ResetChannels() {
  channels_.emplace(runtime_, seed_addresses_, password_,
                    static_cast<SnapshotChannels::Handler&>(*this));
  for (auto& [node, peer] : peers_) peer = {.slowness = peer.slowness};
  last_reply_time_ = runtime_.GetTime();
}

void FeedChannels::SendRequests(uint64_t round, RequestBuilder build) {
  const Time now = runtime_.GetTime();
  if (now - last_reply_time_ > kRediscoveryTimeout) ResetChannels();
  for (const NodeId node : channels_->ConnectNodes()) {
    Peer& peer = peers_[node];
    if (peer.request_id != 0) {
      if (now - peer.request_time < kFeedReplyTimeout) continue;
      peer.slowness = std::min(peer.slowness + 4, kMaxSlowness);
    }
    // The settings of one cluster must not reach another.
    FeedRequest request = SnapshotChannels::IsSeed(node) || channels_->cluster_id() != cluster_id_
                              ? FeedRequest()
                              : build(peer.buckets);
    request.id = peer.request_id = ++last_request_id_;
    request.map_version = channels_->map_version();
    request.max_bytes >>= peer.slowness;
    peer.round = round;
    peer.request_time = now;
    channels_->SendRequest(node, request);
  }
}

bool FeedChannels::OnNodeMessage(NodeId node, MessageType type, std::string_view payload) {
  FeedReply reply;
  if (type != FeedReply::kType || !Decode(payload, reply)) return false;
  channels_->LearnNodes(node, reply.listing);
  Peer& peer = peers_[node];
  if (reply.listing.id != peer.request_id) return true;
  peer.request_id = 0;
  if (cluster_id_ == 0) cluster_id_ = channels_->cluster_id();
  if (channels_->cluster_id() != cluster_id_) {
    last_error_ = absl::FailedPreconditionError(fmt::format(
        "the nodes belong to cluster {:x}, not {:x}", channels_->cluster_id(), cluster_id_));
    return true;
  }
  last_reply_time_ = runtime_.GetTime();
  if (SnapshotChannels::IsSeed(node)) return true;
  if (bucket_count_ == 0)
    bucket_count_ = std::min<size_t>(reply.listing.bucket_count, kMaxBucketCount);
  const auto is_valid = [this](BucketId bucket) { return bucket < bucket_count_; };
  if (!std::ranges::all_of(reply.listing.buckets, is_valid) ||
      !std::ranges::all_of(reply.idle_buckets, is_valid) ||
      !std::ranges::all_of(reply.configured_buckets, is_valid)) {
    return false;
  }
  if (peer.slowness > 0 && last_reply_time_ - peer.request_time < kFeedReplyTimeout / 4) {
    --peer.slowness;
  }
  peer.buckets = reply.listing.buckets;
  return on_reply_(peer.round, reply);
}

void FeedChannels::OnNodeClosed(NodeId node, const absl::Status& reason) {
  Peer& peer = peers_[node];
  peer = {.slowness = peer.slowness};
  last_error_ = reason;
}

}  // namespace pairkv
