// The links of one client, by node ID and by seed address.
#ifndef PAIRKV_CLIENT_LINK_POOL_H_
#define PAIRKV_CLIENT_LINK_POOL_H_

#include <memory>
#include <vector>

#include "client/client_core.h"
#include "client/node_link.h"

namespace pairkv {

class LinkPool {
 public:
  // Every argument outlives the pool.
  LinkPool(Runtime& runtime, const ClientCoreOptions& options, const ClusterMap& map,
           NodeLink::Handler& handler);

  // Returns null if the map has no address for `node`. A link lives as long as the pool.
  NodeLink* GetLink(NodeId node) {
    if (node >= map_.nodes().size()) return nullptr;
    NodeLink* link = FindLink(node);
    return link != nullptr ? link : CreateLink(node);
  }
  // Returns null if `node` has not been used yet.
  NodeLink* FindLink(NodeId node) const {
    return node < links_.size() ? links_[node].get() : nullptr;
  }
  const std::vector<std::unique_ptr<NodeLink>>& seeds() const { return seeds_; }
  // These ignore the seeds.
  bool requires_verification() const { return requires_verification_; }
  void RequireVerification();
  bool HasUnverifiedLink() const;
  bool HasVerifiedLink(Time min_receive_time = Time::min()) const;
  std::vector<NodeLink*> ListOpenLinks() const;
  std::vector<NodeLink*> ListRelayedLinks() const;
  void PingVerifiedLinks();
  void MarkOpenLinksVerified();

  // Disconnects from nodes that have restarted or moved, and applies connect_eagerly.
  void UpdateEndpoints();

 private:
  NodeLink* CreateLink(NodeId node);

  Runtime& runtime_;
  const ClientCoreOptions& options_;
  const ClusterMap& map_;
  NodeLink::Handler& handler_;
  const uint64_t client_id_;
  bool requires_verification_ = false;
  std::vector<std::unique_ptr<NodeLink>> links_;
  std::vector<std::unique_ptr<NodeLink>> seeds_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_LINK_POOL_H_
