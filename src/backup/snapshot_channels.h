// The channels of one `pairkv backup create` to the nodes of a cluster.
#ifndef PAIRKV_BACKUP_SNAPSHOT_CHANNELS_H_
#define PAIRKV_BACKUP_SNAPSHOT_CHANNELS_H_

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "protocol/channel.h"
#include "snapshot/messages.h"

namespace pairkv {

class SnapshotChannels {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Returns false if the message is malformed.
    virtual bool OnNodeMessage(NodeId node, MessageType type, std::string_view payload) = 0;
    // A part of a large message has arrived.
    virtual void OnNodeFragment(NodeId node) = 0;
    virtual void OnNodeClosed(NodeId node, const absl::Status& reason) = 0;
  };

  SnapshotChannels(Runtime& runtime, std::vector<std::string> seed_addresses, std::string password,
                   Handler& handler);
  ~SnapshotChannels();

  // Dials the nodes that have no responsive channel, and returns all nodes.
  // Until a reply has listed the nodes, it dials the seeds, under IDs above kNoNode.
  std::vector<NodeId> ConnectNodes();
  // Learns the cluster from the `reply` of `node`.
  void LearnNodes(NodeId node, const CutReply& reply);
  // Replies need to list only the nodes that have changed after this version.
  MapVersion map_version() const;
  ClusterId cluster_id() const { return cluster_id_; }
  // Returns true if the latest map that any node has sent marks `node` as down.
  bool IsEvicted(NodeId node) const;
  static bool IsSeed(NodeId node) { return node > kNoNode; }

  // Does nothing if `node` has no channel.
  template <typename Message>
  void SendRequest(NodeId node, const Message& message) {
    if (Channel* channel = StartRequest(node)) channel->Send(message);
  }
  void CloseChannel(NodeId node);

 private:
  class NodeChannel;

  // Returns null if `node` has no channel.
  Channel* StartRequest(NodeId node);
  bool IsKnownProcess(const Hello& hello) const;
  // Returns true if channels to known processes are open, and `reply` lists the tag of each.
  bool MatchesOpenChannels(const CutReply& reply) const;
  // Returns false if the messages of the node that sent `hello` must be ignored.
  bool AdmitProcess(const Hello& hello);
  void DialNode(NodeId node, const std::string& address);

  Runtime& runtime_;
  std::vector<std::string> seed_addresses_;
  std::string password_;
  Handler& handler_;
  uint64_t client_id_;
  ClusterId cluster_id_ = 0;
  MapVersion map_version_ = 0;
  Time last_refusal_time_ = Time::min() / 2;
  Time last_admission_time_{};
  std::map<NodeId, NodeInfo> nodes_;
  std::map<NodeId, std::unique_ptr<NodeChannel>> channels_;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_SNAPSHOT_CHANNELS_H_
