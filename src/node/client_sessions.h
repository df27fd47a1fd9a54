// The open channels of clients.
#ifndef PAIRKV_NODE_CLIENT_SESSIONS_H_
#define PAIRKV_NODE_CLIENT_SESSIONS_H_

#include <algorithm>
#include <memory>
#include <span>

#include "absl/container/flat_hash_map.h"
#include "node/map_publisher.h"
#include "node/reply_queue.h"
#include "node/session_buffers.h"
#include "policy/admission_controller.h"
#include "policy/backlog_monitor.h"
#include "protocol/key_statistics.h"
#include "protocol/request_deadline.h"
#include "transaction/responder.h"

namespace pairkv {

class ClientSessions final : public Responder,
                             private SessionBuffers::Handler,
                             private AdmissionController::Handler {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void OnRequest(const Caller& caller, const Request& request) = 0;
    virtual void OnUnreachableReport(BucketId bucket, uint64_t session_id) = 0;
    virtual NodeStatus GetStatus() = 0;
    virtual KeyStatistics CollectKeyStatistics() = 0;
  };

  ClientSessions(NodeContext& context, Handler& handler);

  // Takes over an accepted, open channel of ChannelKind::kClient.
  void Adopt(std::unique_ptr<Channel> channel);
  void OnPrimaryStarted() { admission_.ExpectLoadShift(context_.runtime.GetTime()); }
  void OnMapChanged(std::span<const BucketId> buckets) { map_publisher_.OnMapChanged(buckets); }
  // Refuses new requests, and calls `on_idle` once the earlier ones have their replies.
  void BeginShutdown(Callback on_idle);
  size_t size() const { return sessions_.size(); }

  void Respond(const Caller& caller, const Verdict& verdict, std::string_view body,
               const ReadPoint& read_point) override;
  size_t GetUnsentReplyBytes() const override { return buffers_.output_bytes(); }
  void RecordMemoryShortage() override { buffers_.RecordShortage(); }
  bool IsConnected(const Caller& caller) const override {
    return sessions_.contains(caller.session_id);
  }
  void Fence(const AttemptId& attempt) override;
  bool MayPrepare(const Caller& caller, const AttemptId& attempt) const override;

 private:
  class Session final : public Channel::Handler {
   public:
    Session(ClientSessions& owner, uint64_t id, std::unique_ptr<Channel> channel);

    Channel& channel() { return *channel_; }
    // Starts to load what SendReply reads through this object.
    void PrefetchChannel() const;
    // Stops reading while the client does not read its replies.
    bool IsBacklogged();
    void SetInputPaused(bool is_paused);
    void SendReply(const Reply& reply);
    bool has_open_requests() const {
      return open_request_count_ > 0 || channel_->has_background_frames();
    }
    const AdmissionController::ClientLoad& load() const { return load_; }
    // Sends the node's credit if the client has an older one.
    void UpdateCredit();
    SessionBuffers::Usage GetUsage();
    uint64_t fenced_sequence() const { return fenced_sequence_; }
    void Fence(uint64_t sequence) { fenced_sequence_ = std::max(fenced_sequence_, sequence); }

    bool OnMessage(Channel& channel, MessageType type, std::string_view payload) override;
    void OnClose(Channel& channel, const absl::Status& reason) override;
    void OnFragment(Channel& /*channel*/) override { ReportPartialInput(); }
    void OnDrained(Channel& channel) override;

   private:
    // Returns false if too many deadlines await their requests.
    bool RecordDeadline(const RequestDeadline& deadline);
    void OnRequest(const Request& request);
    // Records the queue delay of `request`, and returns false if that is too long for new work.
    bool AdmitByQueueDelay(const Request& request);
    void ReportPartialInput();

    ClientSessions& owner_;
    uint64_t id_;
    uint64_t fenced_sequence_ = 0;
    uint64_t credit_revision_ = 0;  // See AdmissionController::revision.
    AdmissionController::ClientLoad load_;
    int64_t open_request_count_ = 0;
    size_t reply_bytes_ = 0;
    size_t tracked_bytes_ = 0;  // The unsent bytes at the last GetUsage.
    absl::flat_hash_map<uint64_t, Time>
        deadlines_;  // By the ID of a request that is still to come.
    std::unique_ptr<Channel> channel_;
    const Connection* connection_ = &channel_->connection();  // Only for PrefetchChannel.
    bool has_partial_input_ = false;
    bool is_input_paused_ = false;  // By the SessionBuffers.
    bool awaits_drain_ = false;
  };

  SessionBuffers::Usage GetUsage(uint64_t session_id) override {
    return sessions_.at(session_id)->GetUsage();
  }
  void SetInputPaused(uint64_t session_id, bool is_paused) override {
    sessions_.at(session_id)->SetInputPaused(is_paused);
  }
  void Close(uint64_t session_id) override;
  std::vector<AdmissionController::ClientLoad> ListClientLoads() const override;
  void BroadcastCredit() override;
  Duration GetCommitLatency() const override { return context_.commit_latency.value(); }
  void ContinueShutdown();
  void SendQueuedReplies();

  NodeContext& context_;
  Handler& handler_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<Session>> sessions_;
  absl::flat_hash_map<uint64_t, uint64_t> session_by_client_;
  AdmissionController admission_{context_.tuning.admission, *this};
  BacklogMonitor backlog_;
  SessionBuffers buffers_{context_.runtime, *this};
  uint64_t next_session_id_ = 1;
  ReplyQueue replies_;
  Timer reply_timer_{context_.runtime, [this] { SendQueuedReplies(); }};
  ClientMapPublisher map_publisher_;
  DurationHistogram& request_durations_ = context_.runtime.counters().GetHistogram("node_request");
  uint64_t& overload_request_count_ = context_.runtime.counters().Get("requests_in_overload");
  uint64_t& refused_request_count_ =
      context_.runtime.counters().Get("requests_refused_by_queue_delay");
  bool is_stopping_ = false;
  Callback on_idle_;
  Timer shutdown_timer_{context_.runtime, [this] { ContinueShutdown(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_NODE_CLIENT_SESSIONS_H_
