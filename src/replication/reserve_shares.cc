#include "replication/reserve_shares.h"

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "protocol/failure_domain.h"

namespace pairkv {
namespace {

using NodeCountsByLabel = std::map<std::string, size_t>;

BucketShares ComputeSharesOfLabel(const NodeCountsByLabel& counts, const std::string& own_label) {
  std::vector<size_t> node_counts = {counts.at(own_label)};
  for (const auto& [label, count] : counts) {
    if (label != own_label) node_counts.push_back(count);
  }
  return ComputeBucketShares(node_counts, /*own_index=*/0);
}

}  // namespace

BucketShares ComputeReserveShares(std::span<const NodeInfo> nodes, const NodeInfo& self) {
  const std::string own_host = NormalizeLabel(self.host);
  const std::string own_domain = GetFailureDomain(self);
  NodeCountsByLabel hosts;
  NodeCountsByLabel domains;
  NodeCountsByLabel hosts_of_own_domain;
  for (const NodeInfo& info : nodes) {
    if (info.host.empty() && info.node != self.node) continue;  // The ID is unused or removed.
    const std::string host = NormalizeLabel(info.host);
    const std::string domain = GetFailureDomain(info);
    ++hosts[host];
    ++domains[domain];
    if (domain == own_domain) ++hosts_of_own_domain[host];
  }
  const BucketShares host_shares = ComputeSharesOfLabel(hosts, own_host);
  if (domains.size() < 2) return host_shares;
  BucketShares shares = ComputeSharesOfLabel(domains, own_domain);
  shares.after_failure = std::max(shares.after_failure, host_shares.after_failure);
  if (domains.size() == 2 && hosts_of_own_domain.size() >= 2) {
    // After the loss of the other zone, this one holds both copies.
    shares.after_failure =
        std::max(shares.after_failure, ComputeSharesOfLabel(hosts_of_own_domain, own_host).normal);
  }
  return shares;
}

}  // namespace pairkv
