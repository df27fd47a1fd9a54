// Delivers requests to the current primary of their bucket, through route changes and reconnects.
#ifndef PAIRKV_CLIENT_DISPATCHER_H_
#define PAIRKV_CLIENT_DISPATCHER_H_

#include <map>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "client/large_reply_limiter.h"
#include "client/large_request_queue.h"
#include "client/request_monitor.h"

namespace pairkv {

// A request waits here only for a route or for a link. It waits for other requests only if
// it is large, or expects a large reply.
class Dispatcher final : private NodeLink::Handler {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void OnMapChanged() = 0;
    virtual void OnCredit(NodeId node, const Credit& credit) = 0;
    // The last open link to a node has closed.
    virtual void OnDisconnected() = 0;
    virtual void OnSeedFailed(const std::string& address, const absl::Status& reason) = 0;
  };

  // Every argument outlives the dispatcher; `options.shared_map` is not null.
  Dispatcher(Runtime& runtime, const ClientCoreOptions& options, Observer& observer);

  const ClusterMap& map() const { return map_; }
  LinkPool& links() { return links_; }
  Duration round_trip() const { return monitor_.round_trip(); }

  // Needs a map and an idle `request`. Never invokes the handler before it returns.
  void Submit(BucketRequest& request, const BucketRequest::Content& content);
  // Does nothing if `request` is idle.
  void Cancel(BucketRequest& request);
  // Does nothing unless a channel to the primary of `bucket` is open.
  void SendWithoutReply(RequestKind kind, BucketId bucket, std::string_view body);
  // Returns true if a node has rejected the route of `request_id` after its request was cancelled.
  bool HasLateRejection(uint64_t request_id) const { return late_rejections_.contains(request_id); }
  // By the IDs of writes that are being resolved. An entry gets the results of a late reply to its
  // write, which are empty if that has none.
  using LateResults = absl::flat_hash_map<uint64_t, std::optional<std::string>>;
  LateResults& late_results() { return late_results_; }
  bool IsChannelOpen(const ReplySource& source) const;
  void RequireVerifiedLinks() { routes_.RequireVerification(); }

  bool HasLoad(size_t requests_per_node) const {
    return in_flight_.size() >= requests_per_node * map_.nodes().size();
  }
  // Returns true if `bucket` is failing over, or its pair has stopped answering.
  bool IsSuspect(BucketId bucket) const;
  // Returns true if the pair of `bucket` seems healthy, and Submit would send a write at once.
  bool CanSendNow(BucketId bucket);

 private:
  using State = BucketRequest::State;
  struct InFlightRequest {
    BucketRequest* request = nullptr;
    std::span<const std::byte> owner_bytes;
  };

  // Prefetches the owner of the request that a reply is for.
  void AddFrame(MessageType type, std::string_view payload) override;
  void Finish() override {}
  void OnLinkReady(NodeLink& link) override;
  void OnLinkClosed(NodeLink& link, const absl::Status& reason) override;
  void OnReply(NodeLink& link, const Reply& reply) override;
  void OnCredit(NodeLink& link, const Credit& credit) override {
    if (link.node() != kNoNode) observer_.OnCredit(link.node(), credit);
  }
  void OnMapReply(NodeLink& link, const MapReply& reply) override {
    routes_.ApplyReply(link, reply);
  }
  bool OnUnknownProcess(NodeLink& link) override { return routes_.AdmitUnknownProcess(link); }
  MapVersion GetMapBaseVersion() const override { return routes_.GetBaseVersion(); }

  bool IsServing(const Route& route) const;
  static void ChangeState(BucketRequest& request, State expected_state, State new_state);
  // These two need an idle `request`.
  void RouteRequest(BucketRequest& request);
  void WaitForRoute(BucketRequest& request);
  // Returns false after queueing `request` until its link is ready.
  bool PrepareLink(BucketRequest& request);
  // For a `request` whose link is ready.
  void SendOrQueueRequest(BucketRequest& request);
  void SendLargeRequests();
  void ResumeLargeReads();
  void SendRequest(BucketRequest& request);
  void RerouteRequest(BucketRequest& request);
  void CompleteRequest(BucketRequest& request, const Reply& reply);
  void HandleWrongRoute(BucketRequest& request, const Reply& reply);
  // Reroutes the requests that wait for a route, or whose epoch or channel has ended.
  void RedriveRequests();

  Runtime& runtime_;
  const ClientTuning& tuning_;
  const ClusterMap& map_;
  Observer& observer_;
  LinkPool links_;
  RouteTracker routes_;
  RequestMonitor monitor_;
  absl::node_hash_map<NodeId, IntrusiveList<BucketRequest>> link_queues_;
  std::map<NodeId, LargeRequestQueue> large_queues_;
  LargeReplyLimiter reply_limiter_;
  absl::flat_hash_map<uint64_t, InFlightRequest> in_flight_;
  // The epochs that the map has as inactive, but whose primary has since answered a request.
  absl::flat_hash_map<BucketId, Epoch> served_epochs_;
  absl::btree_set<uint64_t> late_rejections_;  // The highest request IDs.
  LateResults late_results_;
  uint64_t last_request_id_ = 0;
  uint32_t rejection_round_count_ = 0;  // Runs of `rejection_timer_` since the last map change.
  Timer redrive_timer_{runtime_, [this] { RedriveRequests(); }};
  Timer large_request_timer_{runtime_, [this] { SendLargeRequests(); }};
  Timer large_read_timer_{runtime_, [this] { ResumeLargeReads(); }};
  Timer rejection_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_DISPATCHER_H_
