// Delivers requests to the current primary of their bucket, through route changes and reconnects.
#ifndef PAIRKV_CLIENT_DISPATCHER_H_
#define PAIRKV_CLIENT_DISPATCHER_H_

#include <array>
#include <memory>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "client/intrusive_list.h"
#include "client/link_pool.h"
#include "client/pair_window.h"
#include "client/route_tracker.h"

namespace pairkv {

class BucketRequest;

// The requests to one (primary, backup) pair.
struct PairQueue {
  PairQueue(NodeLink& primary_link, size_t max_window_size)
      : link(primary_link), window(max_window_size) {}

  // Returns true if a new request need not wait.
  bool PrepareToSend(bool is_idempotent) {
    return waiting.empty() && !window.is_full() && link.PrepareToSend(is_idempotent);
  }

  NodeLink& link;
  PairWindow window;
  IntrusiveList<BucketRequest> waiting;
};

// The state of one request. Its owner may submit it again after the reply or Cancel.
class BucketRequest {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Never receives kWrongRoute. If a request that is not idempotent can no longer get a reply,
    // it receives kUnknown; an idempotent one is resent instead.
    virtual void OnReply(const Reply& reply) = 0;
  };

  struct Content {
    RequestKind kind = RequestKind::kExecute;
    BucketId bucket = 0;
    std::string_view body;  // Must stay valid until the reply or Cancel.
    bool is_idempotent = true;
    bool is_single_attempt = false;   // Receives kUnavailable instead of being routed again.
    bool is_single_key_read = false;  // A kExecute that may be confirmed in parallel.
    bool is_two_phase = false;        // Also waits for other pairs.
    // For a request to a node instead of a bucket. It receives kUnavailable when it is overdue.
    NodeId node = kNoNode;
  };

  explicit BucketRequest(Handler& handler) : handler_(handler) {}

  bool is_in_flight() const { return is_in_flight_; }
  // Returns true if the request waits for its pair, and has never been sent.
  bool is_unsent() const { return queue_ != nullptr && attempt_.request_id == 0; }
  // Identifies the latest transmission.
  const ResolveBody& attempt() const { return attempt_; }

 private:
  friend class Dispatcher;

  Handler& handler_;
  Content content_;
  ResolveBody attempt_;
  PairQueue* queue_ = nullptr;           // Null while waiting for a usable route.
  NodeLink* confirming_link_ = nullptr;  // The backup, until it has confirmed the epoch.
  std::string unconfirmed_reply_;        // The encoded Reply of the primary, if it came first.
  bool is_in_flight_ = false;
  uint32_t rejection_count_ = 0;
  PairWindow::Slot slot_ = PairWindow::kOnePhaseSlot;
  uint64_t generation_ = 0;
  Time submit_time_{};
  // When the request was queued or sent or, without `queue_`, when it will be routed again.
  Time event_time_{};
  ListHook<BucketRequest> submitted_hook_{this};
  ListHook<BucketRequest> waiting_hook_{this};
};

class Dispatcher final : private NodeLink::Handler {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void OnMapChanged() = 0;
    virtual void OnSeedFailed(const std::string& address, const absl::Status& reason) = 0;
  };

  // Every argument outlives the dispatcher; `options.shared_map` is not null.
  Dispatcher(Runtime& runtime, const ClientCoreOptions& options, Observer& observer);

  const ClusterMap& map() const { return map_; }
  Duration round_trip() const { return round_trip_; }

  // Needs a map. Never invokes the handler before it returns.
  void Submit(BucketRequest& request, const BucketRequest::Content& content);
  // Returns true if the pair of `bucket` seems healthy, and can be sent a request at once.
  bool CanSendNow(BucketId bucket);
  // Submits a request that is sent now and never again. CanSendNow was true in this callback.
  void SendNow(BucketRequest& request, RequestKind kind, BucketId bucket, std::string_view body);
  // Does nothing unless a channel to the primary of `bucket` is open.
  void SendWithoutReply(RequestKind kind, BucketId bucket, std::string_view body);
  // Does nothing unless `request` is submitted.
  void Cancel(BucketRequest& request);

  bool HasLoad(size_t requests_per_node) const {
    return in_flight_.size() >= requests_per_node * map_.nodes().size();
  }
  // Returns true if the pair of `bucket` answers, but too slowly to take another call.
  bool IsOverloaded(BucketId bucket);
  // Returns true if `bucket` is failing over, or its pair has stopped answering.
  bool IsSuspect(BucketId bucket);

  // After a failure, `node` gets no kConfirmEpoch and no kReadBuckets for a while.
  void SuspendConfirmations(NodeId node);
  bool MayConfirm(NodeId node) const;

 private:
  // Prefetches the call that a reply is for.
  void AddFrame(MessageType type, std::string_view payload) override;
  void Finish() override {}
  void OnLinkReady(NodeLink& link) override;
  void OnLinkClosed(NodeLink& link, const absl::Status& reason) override;
  void OnReply(NodeLink& link, const Reply& reply) override;
  void OnMapReply(const MapReply& reply) override { routes_.ApplyReply(reply); }

  PairQueue* FindQueue(const Route& route) const;
  PairQueue* GetQueue(const Route& route);
  void Register(BucketRequest& request, const BucketRequest::Content& content);
  void RouteRequest(BucketRequest& request);
  void RerouteRequest(BucketRequest& request);
  void DelayRequest(BucketRequest& request);
  void SendRequest(BucketRequest& request);
  void SendWaiting(PairQueue& queue);
  void AcceptReply(BucketRequest& request, const Reply& reply);
  void Detach(BucketRequest& request);
  void Complete(BucketRequest& request, const Reply& reply);
  void HandleWrongRoute(BucketRequest& request, const Reply& reply);
  void RedriveRequests();
  void CheckProgress();

  // In dispatcher_confirmation.cc.
  bool RequestConfirmation(BucketRequest& request);
  void HandleConfirmation(BucketRequest& request, const Reply& reply);
  void AbandonConfirmation(BucketRequest& request);
  void AbandonOverdueConfirmations(Time max_send_time);

  Runtime& runtime_;
  const ClientCoreOptions& options_;
  const ClusterMap& map_;
  Observer& observer_;
  LinkPool links_;
  RouteTracker routes_;
  // Indexed by primary; each element lists that node's queues with their backup.
  std::vector<std::vector<std::pair<NodeId, std::unique_ptr<PairQueue>>>> queues_;
  IntrusiveList<BucketRequest> submitted_;  // Oldest first.
  IntrusiveList<BucketRequest> delayed_;
  absl::flat_hash_map<uint64_t, BucketRequest*> in_flight_;
  uint64_t last_request_id_ = 0;
  Duration round_trip_ = std::chrono::milliseconds(1);
  std::array<Time, 2> check_times_{};  // Of the last two runs of CheckProgress, oldest first.
  Timer redrive_timer_;
  Timer progress_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_DISPATCHER_H_
