// Sends each node of a cluster one FeedRequest at a time.
#ifndef PAIRKV_FEED_FEED_CHANNELS_H_
#define PAIRKV_FEED_FEED_CHANNELS_H_

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "backup/snapshot_channels.h"
#include "snapshot/feed_messages.h"

namespace pairkv {

class FeedChannels final : private SnapshotChannels::Handler {
 public:
  // `round` is that of the request. Returns false if the reply is malformed.
  using ReplyCallback = absl::AnyInvocable<bool(uint64_t round, const FeedReply&)>;
  // Takes the buckets whose primary the node was in its last reply.
  using RequestBuilder = absl::FunctionRef<FeedRequest(std::span<const BucketId>)>;

  // Unless `cluster_id` is 0, the replies of another cluster are ignored.
  FeedChannels(Runtime& runtime, std::vector<std::string> seed_addresses, std::string password,
               ClusterId cluster_id, ReplyCallback on_reply);

  // Sends a request to every node that has answered its last one, or has not for seconds.
  void SendRequests(uint64_t round, RequestBuilder build);
  // These two are 0 before the first reply.
  ClusterId cluster_id() const { return cluster_id_; }
  size_t bucket_count() const { return bucket_count_; }
  // Why a node has not been usable most recently, or OK.
  const absl::Status& last_error() const { return last_error_; }

 private:
  struct Peer {
    uint64_t request_id = 0;  // 0 once it is answered.
    uint64_t round = 0;
    Time request_time{};
    uint32_t slowness = 0;  // Each step halves FeedRequest::max_bytes.
    std::vector<BucketId> buckets;
  };

  bool OnNodeMessage(NodeId node, MessageType type, std::string_view payload) override;
  void OnNodeFragment(NodeId /*node*/) override {}
  void OnNodeClosed(NodeId node, const absl::Status& reason) override;
  void ResetChannels();

  Runtime& runtime_;
  std::vector<std::string> seed_addresses_;
  std::string password_;
  ReplyCallback on_reply_;
  std::optional<SnapshotChannels> channels_;
  std::map<NodeId, Peer> peers_;
  ClusterId cluster_id_;
  size_t bucket_count_ = 0;
  uint64_t last_request_id_ = 0;
  Time last_reply_time_{};
  absl::Status last_error_;
};

}  // namespace pairkv

#endif  // PAIRKV_FEED_FEED_CHANNELS_H_
