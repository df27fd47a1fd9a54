#include "client/link_pool.h"

#include <algorithm>

namespace pairkv {
namespace {

uint64_t GenerateClientId(Runtime& runtime) { return runtime.GenerateRandom() | 1U; }

}  // namespace

LinkPool::LinkPool(Runtime& runtime, const ClientCoreOptions& options, const ClusterMap& map,
                   NodeLink::Handler& handler)
    : runtime_(runtime),
      options_(options),
      map_(map),
      handler_(handler),
      client_id_(GenerateClientId(runtime)) {
  for (const std::string& address : options.seed_addresses) {
    // With `client_id_`, a seed's channel and the same node's request channel would fence each
    // other.
    seeds_.push_back(std::make_unique<NodeLink>(runtime, options, map, kNoNode,
                                                GenerateClientId(runtime), handler));
    seeds_.back()->SetEndpoint(address, 0);
  }
}

void LinkPool::RequireVerification() {
  requires_verification_ = true;
  for (const auto& link : links_) {
    if (link != nullptr) link->RequireVerification();
  }
}

bool LinkPool::HasUnverifiedLink() const {
  return std::ranges::any_of(links_, [](const auto& link) {
    return link != nullptr && link->is_open() && !link->is_verified();
  });
}

bool LinkPool::HasVerifiedLink(Time min_receive_time) const {
  return std::ranges::any_of(links_, [&](const auto& link) {
    return link != nullptr && link->is_verified() && link->last_receive_time() >= min_receive_time;
  });
}

std::vector<NodeLink*> LinkPool::ListOpenLinks() const {
  std::vector<NodeLink*> open_links;
  for (const auto& link : links_) {
    if (link != nullptr && link->is_open()) open_links.push_back(link.get());
  }
  return open_links;
}

std::vector<NodeLink*> LinkPool::ListRelayedLinks() const {
  std::vector<NodeLink*> relayed_links;
  for (const auto& link : links_) {
    if (link != nullptr && link->is_relayed()) relayed_links.push_back(link.get());
  }
  return relayed_links;
}

void LinkPool::PingVerifiedLinks() {
  for (const auto& link : links_) {
    if (link != nullptr && link->is_verified() && link->is_open()) link->StartPinging();
  }
}

void LinkPool::MarkOpenLinksVerified() {
  // The handler may add links, which invalidates iterators.
  for (NodeId node = 0; node < links_.size(); ++node) {
    if (NodeLink* link = FindLink(node)) link->MarkVerified();
  }
}

void LinkPool::UpdateEndpoints() {
  for (const NodeInfo& info : map_.nodes()) {
    const bool should_connect = options_.connect_eagerly && info.is_up;
    NodeLink* link = should_connect ? GetLink(info.node) : FindLink(info.node);
    if (link == nullptr) continue;
    link->SetEndpoint(info.address, info.incarnation);
    link->DropStalledChannel(info);
    // Lost channels reopen on demand, which spreads the handshakes after a mass reset.
    if (should_connect && !link->has_failed_since_reply()) link->Connect();
  }
}

NodeLink* LinkPool::CreateLink(NodeId node) {
  const NodeInfo* info = map_.FindNode(node);
  if (info == nullptr) return nullptr;
  if (node >= links_.size()) links_.resize(node + 1);
  links_[node] = std::make_unique<NodeLink>(runtime_, options_, map_, node, client_id_, handler_);
  links_[node]->SetEndpoint(info->address, info->incarnation);
  links_[node]->DropStalledChannel(*info);
  if (requires_verification_) links_[node]->RequireVerification();
  return links_[node].get();
}

}  // namespace pairkv
