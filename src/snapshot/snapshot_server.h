// Serves the channels of `pairkv backup create` and `pairkv feed` on a node.
#ifndef PAIRKV_SNAPSHOT_SNAPSHOT_SERVER_H_
#define PAIRKV_SNAPSHOT_SNAPSHOT_SERVER_H_

#include <map>
#include <memory>
#include <optional>

#include "replication/copy_sender.h"
#include "snapshot/feed_server.h"
#include "snapshot/node_cut.h"

namespace pairkv {

// The node has at most one cut, which ends with the channel that requested it.
class SnapshotServer final : private Channel::Handler {
 public:
  SnapshotServer(NodeContext& context, Replicator& replicator, CopySender& copy_sender);

  // Takes over an accepted, open channel of ChannelKind::kSnapshot.
  void Adopt(std::unique_ptr<Channel> channel);
  void OnDurable() { feed_server_.OnDurable(); }

 private:
  // The reply to CutStep::kRelease, while some of its buckets are not committed yet.
  struct PendingConfirmation {
    CutReply reply;
    size_t uncommitted_count = 0;
  };

  bool OnMessage(Channel& channel, MessageType type, std::string_view payload) override;
  void OnClose(Channel& channel, const absl::Status& reason) override;

  bool OnCutRequest(Channel& channel, const CutRequest& request);
  void ConfirmSnapshots(CutReply reply);
  void OnSnapshotCommitted(BucketId bucket, CommitStatus status);
  // Ends the cut, unless a page is still on its way to its owner.
  void OnIdleTimeout();
  void EndCut();

  NodeContext& context_;
  Replicator& replicator_;
  CopySender& copy_sender_;
  std::map<Channel*, std::unique_ptr<Channel>> channels_;
  FeedServer feed_server_{context_, replicator_};
  std::optional<NodeCut> cut_;
  Channel* cut_owner_ = nullptr;  // Null without `cut_`.
  uint64_t cut_generation_ = 0;   // Changes when a cut ends.
  std::optional<PendingConfirmation> confirmation_;
  Timer idle_timer_;
  size_t undelivered_bytes_ = 0;  // At the last idle timeout since the owner's last message.
};

}  // namespace pairkv

#endif  // PAIRKV_SNAPSHOT_SNAPSHOT_SERVER_H_
