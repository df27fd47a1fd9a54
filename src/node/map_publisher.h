// Answers clients' requests for the cluster map. See journal/route-discovery.md.
#ifndef PAIRKV_NODE_MAP_PUBLISHER_H_
#define PAIRKV_NODE_MAP_PUBLISHER_H_

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "protocol/client_messages.h"
#include "protocol/packed_delta.h"
#include "replication/node_context.h"

namespace pairkv {

// Encodes each delta once for all clients, and sends a bounded number of bytes in each loop
// iteration, so that thousands of requests do not delay replication or heartbeats.
class ClientMapPublisher {
 public:
  // Must not call the publisher.
  using SendCallback = absl::AnyInvocable<void(uint64_t session_id, const MapReply& reply)>;

  ClientMapPublisher(NodeContext& context, SendCallback send);

  // Replaces the unanswered request of `session_id`, if there is one.
  void AddRequest(uint64_t session_id, const MapRequest& request, DeltaFormat format);
  void CancelRequest(uint64_t session_id) { requests_.erase(session_id); }
  void OnMapChanged(std::span<const BucketId> changed_buckets);

 private:
  struct PendingRequest {
    MapVersion base_version = 0;
    DeltaFormat format{};
    Time arrival_time{};
    std::optional<MapVersion> due_version;  // The map's when the request became due.
  };

  struct CachedReply {
    std::string incarnation_tags;  // The storage of `reply.incarnation_tags`.
    MapReply reply;
  };

  bool IsDue(const PendingRequest& request) const;
  void MarkDueRequests();
  void MarkDue(uint64_t session_id, PendingRequest& request);
  void SendDueReplies();
  // The result may lack the activations since `request` became due, so that a failover is encoded
  // and applied once.
  MapReply& GetReply(const PendingRequest& request);

  NodeContext& context_;
  SendCallback send_;
  std::map<uint64_t, PendingRequest> requests_;  // By session ID.
  std::deque<uint64_t> due_session_ids_;
  std::map<std::pair<MapVersion, DeltaFormat>, CachedReply> cached_replies_;  // By base version.
  // The latest version that changed a node or started a failover. Only such a change ends a long
  // poll at once, because after any other the old primary redirects the client.
  MapVersion failure_version_ = 0;
  MapVersion map_version_ = 0;  // At the last OnMapChanged.
  Timer deadline_timer_;
  Timer send_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_NODE_MAP_PUBLISHER_H_
