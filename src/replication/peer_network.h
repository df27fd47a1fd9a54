// The channels between this node and the other nodes, for everything except bulk copies.
#ifndef PAIRKV_REPLICATION_PEER_NETWORK_H_
#define PAIRKV_REPLICATION_PEER_NETWORK_H_

#include <memory>
#include <vector>

#include "policy/peer_monitor.h"
#include "replication/node_context.h"

namespace pairkv {

// Two nodes normally share one channel, so that all traffic between them shares packets. If both
// dial at once, the one with the higher ID moves its output to the other's channel. Messages to one
// peer arrive in order, except that later ones may overtake a large prepare or vote. They are only
// lost together with an OnPeerReset. A node may send to itself.
//
// A replaced process may still run beside its successor. Between two resets, all channels of a peer
// lead to one process, so an answer that OnPeerReset discards never reaches another.
class PeerNetwork final : private Channel::Handler {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual bool OnPeerMessage(NodeId peer, MessageType type, std::string_view payload) = 0;
    virtual void OnPeerReset(NodeId peer) = 0;
  };

  PeerNetwork(NodeContext& context, Handler& handler, FramePreviewer& previewer,
              PeerMonitor& monitor);

  // Returns an error if the other node's `hello` is from, or for, a replaced process.
  absl::Status CheckIncarnations(const Hello& hello) const;
  // Takes over an accepted, open channel of ChannelKind::kPeer that has passed CheckIncarnations.
  void Adopt(std::unique_ptr<Channel> channel);
  // Returns true if the current messages of `peer` come from the process `member`.
  bool IsSender(NodeId peer, const Member& member) const {
    return peer == member.node && GetIncarnation(peer) == member.incarnation;
  }

  // Closes the channels of replaced processes.
  // Replaces the stalled channels to the nodes that have returned, or to all nodes if this one has.
  // TCP would resume them only at its next retransmission, which may be seconds later.
  void OnMapChanged();

  // Returns the channel that Send would use now, or null.
  Channel* FindChannel(NodeId peer) const {
    return peer < peers_.size() && !peers_[peer].held_output ? peers_[peer].sender : nullptr;
  }

  // Returns false, having sent nothing, if `peer` cannot be dialed now or its queue is full.
  template <typename Message>
  bool Send(NodeId peer, const Message& message) {
    ByteBuffer* output = GetOutput(peer);
    if (output == nullptr) return false;
    if (Channel* channel = FindChannel(peer)) {
      // The prepares for a stalled peer stay in the channel after their attempts have aborted.
      if (Message::kType == MessageType::kPrepare &&
          context_.runtime.memory_pool().ExceedsShare(channel->GetUnsentBytes(),
                                                      kMaxTransactionBytes)) {
        return false;
      }
      constexpr bool kMayBeOvertaken =
          Message::kType == MessageType::kPrepare || Message::kType == MessageType::kVote;
      channel->Send(message,
                    kMayBeOvertaken ? FrameOrder::kBackgroundIfLarge : FrameOrder::kForeground);
      if (kMayBeOvertaken && channel->has_background_frames()) ChargeBackgroundFrames();
    } else {
      AppendFrame(*output, message);
    }
    return true;
  }

  // Returns the memory of the large prepares and votes that wait in the channels of all peers.
  size_t background_bytes() const { return background_account_.byte_count(); }

  // Sends `message` with the next other message to `peer`, or within kMaxLazyDelay.
  template <typename Message>
  void SendLazily(NodeId peer, const Message& message) {
    AppendFrame(GetPeer(peer).lazy_output, message);
    lazy_timer_.Start(kMaxLazyDelay);
  }

  // The last message to `peer` needs an answer, so `peer` is suspected if it sends nothing.
  void ExpectAnswer(NodeId peer) { monitor_.ExpectAnswer(peer); }
  bool IsSuspected(NodeId peer) const { return monitor_.IsSuspected(peer); }

  static constexpr Duration kMaxLazyDelay = std::chrono::milliseconds(500);

 private:
  struct Peer {
    // Of the process on the channels. A handshake may raise it before the map does.
    Incarnation incarnation = 0;
    Channel* sender = nullptr;  // One of the next two.
    std::unique_ptr<Channel> dialed;
    std::unique_ptr<Channel> accepted;
    ByteBuffer lazy_output;
    std::optional<ByteBuffer> held_output;  // Set while a merge awaits its reply.
    Time next_dial_time = Time::min();
    Time next_pong_time = Time::min();
    Time last_input_time{};  // Or that of the dial.
  };

  void OnOpen(Channel& channel) override;
  bool OnMessage(Channel& channel, MessageType type, std::string_view payload) override;
  void OnFragment(Channel& channel) override;
  void OnClose(Channel& channel, const absl::Status& reason) override;

  void RecordInput(Channel& channel);
  Peer& GetPeer(NodeId node);
  Incarnation GetIncarnation(NodeId node) const;
  // Resets any channels to another process of `node`.
  void SetIncarnation(NodeId node, Incarnation incarnation);
  ByteBuffer* GetOutput(NodeId node);
  // Asks `node` to confirm that it has handled all input from the dialed channel, if this node must
  // leave that channel. Output is held until FinishMerge.
  void StartMergeIfNeeded(NodeId node);
  // These two close the redundant channel without a reset, or return false for an unexpected frame.
  bool AcceptMerge(Peer& peer, Channel& channel);
  bool FinishMerge(Peer& peer);
  // Resets the channels to `node` if nothing has arrived for a while, although something is due.
  void ResetIfStalled(NodeId node);
  void Reset(NodeId node);
  // Updates `background_account_` now, and repeatedly until no channel has a background frame.
  void ChargeBackgroundFrames();
  void DeliverLocalMessages();
  void FlushLazyOutput();

  NodeContext& context_;
  Handler& handler_;
  FramePreviewer& previewer_;
  PeerMonitor& monitor_;
  std::vector<Peer> peers_;
  MapVersion map_version_ = 0;
  ByteBuffer local_output_;
  ByteBuffer local_input_;
  Timer local_timer_;
  Timer lazy_timer_;
  MemoryAccount background_account_{context_.runtime.memory_pool()};
  Timer charge_timer_{context_.runtime, [this] { ChargeBackgroundFrames(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_PEER_NETWORK_H_
