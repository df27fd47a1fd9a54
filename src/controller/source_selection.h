// Decides which copies of a bucket hold every acknowledged write.
#ifndef PAIRKV_CONTROLLER_SOURCE_SELECTION_H_
#define PAIRKV_CONTROLLER_SOURCE_SELECTION_H_

#include <optional>
#include <string>

#include "absl/container/inlined_vector.h"
#include "controller/cluster_view.h"

namespace pairkv {

struct Source {
  NodeId node = kNoNode;
  Origin origin = Origin::kHolder;  // Never an extended one.
  Member suffix_holder;             // As in Route.
  bool operator==(const Source&) const = default;
};
using SourceList = absl::InlinedVector<Source, 3>;

// Returns the nodes from which the epoch after `route` may start; none if the bucket is lost,
// or waits for a node.
SourceList ListSources(const Route& route, Epoch activated_epoch, const ClusterView& view);

// Removes the `sources` that should not start an epoch now, and sorts the others, the best first.
void RankSources(const Route& route, const ClusterView& view, bool has_failed_copy,
                 SourceList& sources);

// Returns the source of the inactive `route`, unless it has become invalid.
std::optional<Source> FindCurrentSource(const Route& route, const ClusterView& view);

// For a bucket without a source, returns a node that may have a copy of it or still serve it, and
// has neither reported its copies nor been removed. The bucket is lost only if there is none.
std::optional<NodeId> FindAwaitedNode(const Route& route, Epoch activated_epoch,
                                      const ClusterView& view);

// Returns the source of a forced epoch, with the greatest log-only copy of `bucket` if that is
// ahead of the greatest complete copy. `node` has the latter, if there is one.
Source ChooseForcedSource(BucketId bucket, NodeId node, const ClusterView& view);

// Explains why ListSources is empty.
std::string DescribeMissingSource(const Route& route, Epoch activated_epoch,
                                  const ClusterView& view);

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_SOURCE_SELECTION_H_
