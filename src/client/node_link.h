// A client's channel to one node: connecting on demand, reconnecting and pinging.
#ifndef PAIRKV_CLIENT_NODE_LINK_H_
#define PAIRKV_CLIENT_NODE_LINK_H_

#include <memory>
#include <string>

#include "client/client_core.h"
#include "protocol/channel.h"
#include "protocol/client_messages.h"
#include "protocol/credit.h"

namespace pairkv {

class NodeLink final : private Channel::Handler {
 public:
  // No callback may destroy the link.
  class Handler : public FramePreviewer {
   public:
    // PrepareToSend would now return true.
    virtual void OnLinkReady(NodeLink& link) = 0;
    virtual void OnLinkClosed(NodeLink& link, const absl::Status& reason) = 0;
    virtual void OnReply(NodeLink& link, const Reply& reply) = 0;
    // See Credit. It is called before the first reply of each channel, too.
    virtual void OnCredit(NodeLink& link, const Credit& credit) = 0;
    virtual void OnMapReply(NodeLink& link, const MapReply& reply) = 0;
    // The map does not name the process that has answered, so its channel is closed. Returns true
    // to get its whole map first.
    virtual bool OnUnknownProcess(NodeLink& link) = 0;
    virtual MapVersion GetMapBaseVersion() const = 0;
  };

  // `node` is kNoNode for a seed. The references outlive the link.
  NodeLink(Runtime& runtime, const ClientCoreOptions& options, const ClusterMap& map, NodeId node,
           uint64_t client_id, Handler& handler);

  NodeId node() const { return hello_.target_node; }
  const std::string& address() const { return address_; }
  bool is_open() const {
    return channel_ != nullptr && channel_->is_open() && !is_unknown_process_;
  }
  const Hello& remote() const { return channel_->remote(); }  // Needs a handshake.
  // Needs a handshake. Returns false if the link leads to a process that `map` does not name.
  bool MatchesMap(const ClusterMap& map) const;
  // True from MarkVerified until the channel ends.
  bool is_verified() const { return is_verified_; }
  Time last_receive_time() const { return last_receive_time_; }
  // True from the loss of a channel until the next one opens.
  bool has_failed() const { return has_failed_; }
  // True from the loss of a channel until the next reply or the next endpoint.
  bool has_failed_since_reply() const { return failure_count_ > 0; }
  bool is_relayed() const { return !relay_address_.empty(); }
  bool is_awaiting_map() const { return is_awaiting_map_; }
  bool is_awaiting_whole_map() const { return is_awaiting_map_ && map_base_version_ == 0; }
  // Identifies the current channel. Requests sent with an older value will get no reply.
  uint64_t generation() const { return hello_.generation; }
  uint64_t node_time_ms() const { return node_time_ms_; }
  size_t GetUnsentBytes() const { return channel_ != nullptr ? channel_->GetUnsentBytes() : 0; }
  bool IsReceivingLargeReplies() const {
    return runtime_.GetTime() - last_fragment_time_ < tuning_.repeat_interval;
  }

  // Until then the node is in no ReadBatch.
  Time batch_resume_time() const { return batch_resume_time_; }
  void set_batch_resume_time(Time time) { batch_resume_time_ = time; }

  // Disconnects if either value differs from the previous call's.
  void SetEndpoint(const std::string& address, Incarnation incarnation);
  // Drops the channel without a callback.
  void Disconnect();
  // Call it with the node's record after each change of the map. While the node is down, and when
  // it returns, drops a silent channel and its backoff, which would delay the first requests.
  void DropStalledChannel(const NodeInfo& info);
  // Does nothing if a channel exists. After a failure the attempt is delayed.
  void Connect();
  void ConnectWithoutDelay();
  // An empty `relay_address` stands for the direct path. See PathSelector.
  // Replaces the channel, and calls OnLinkClosed. The path lasts as long as the new channel.
  void ChangePath(const std::string& relay_address);
  // Returns a channel to the node that fences no other.
  std::unique_ptr<Channel> DialProbe(const std::string& relay_address,
                                     Channel::Handler& handler) const;
  // Returns true if Send is allowed. Otherwise OnLinkReady or OnLinkClosed follows.
  bool PrepareToSend(bool is_idempotent);
  // Pings the node if it has sent nothing for `timeout`. Returns false if the link is not open, or
  // if that ping is older than `timeout`; requests then wait in the client until the node answers.
  bool CheckLiveness(Duration timeout);
  // Whether a direct TLS handshake waits for either process, and not for the network.
  bool IsHandshakeQueued() const;
  // OnLinkReady follows when the node answers.
  void StartPinging();
  // Calls OnLinkReady. Does nothing if the link is closed or already verified. See RouteTracker.
  void MarkVerified();
  // From now on, PrepareToSend allows no request on an unverified channel.
  void RequireVerification() { requires_verification_ = true; }
  void Send(const Request& request);
  // Does nothing unless this channel has had a Credit, so an older node gets none.
  void SendLoadReport(const CallCounts& counts);
  // Precedes Send.
  void SendDeadline(uint64_t request_id, Time deadline);
  // For a request that gets no reply, and whose loss the node recovers from by itself. If
  // `may_wait`, it is sent before the next other request, or after a short delay.
  void SendOneWay(const Request& request, bool may_wait);
  // Asks for the changes after Handler::GetMapBaseVersion, connecting first if needed.
  void RequestMap(bool wait_for_change);
  // Only connects if the link is not open; the caller repeats the report.
  void ReportUnreachablePrimary(BucketId bucket);

 private:
  void OnOpen(Channel& channel) override;
  bool OnMessage(Channel& channel, MessageType type, std::string_view payload) override;
  void OnClose(Channel& channel, const absl::Status& reason) override;
  void OnFragment(Channel& /*channel*/) override { last_fragment_time_ = runtime_.GetTime(); }
  std::unique_ptr<Channel> Dial(const std::string& relay_address, Hello hello,
                                Channel::Handler& handler) const;
  void SendPing();
  void FlushLazyOutput();
  void RecordNodeTime(uint64_t node_time_ms);

  Runtime& runtime_;
  const ClientTuning& tuning_;
  const ClusterMap& map_;
  Handler& handler_;
  Password password_;
  Hello hello_;
  std::string address_;
  std::string relay_address_;  // Empty unless `channel_` leads through that node.
  Incarnation incarnation_ = 0;
  std::unique_ptr<Channel> channel_;
  uint64_t node_time_ms_ = 0;
  MapVersion map_base_version_ = 0;  // Of the last MapRequest.
  Time last_receive_time_{};
  Time dial_time_{};
  MapVersion record_version_ = 0;  // Of the last DropStalledChannel.
  Time last_fragment_time_ = Time::min() / 2;
  Time first_ping_time_{};
  Time batch_resume_time_ = Time::min();
  bool is_unknown_process_ = false;
  bool is_verified_ = false;
  bool requires_verification_ = false;
  bool is_unresponsive_ = false;
  bool is_awaiting_map_ = false;
  bool wait_for_change_ = false;
  bool has_failed_ = false;
  bool has_credit_ = false;  // OnCredit has been called for this channel.
  bool accepts_load_reports_ = false;
  uint32_t failure_count_ = 0;
  Time next_connect_time_{};
  ByteBuffer lazy_output_;
  Timer connect_timer_;
  Timer ping_timer_{runtime_, [this] { SendPing(); }};  // Runs until the node answers.
  Timer lazy_timer_{runtime_, [this] { FlushLazyOutput(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_NODE_LINK_H_
