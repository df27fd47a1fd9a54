// The links between nodes that are considered cut. An unused link cannot be seen to heal, so its
// mark expires; later each time that it is renewed.
#ifndef PAIRKV_CONTROLLER_CUT_LINKS_H_
#define PAIRKV_CONTROLLER_CUT_LINKS_H_

#include "common/counters.h"
#include "controller/cluster_view.h"

namespace pairkv {

class CutLinks {
 public:
  explicit CutLinks(Counters& counters) : counters_(counters) {}

  // These two return true if the set of cut links has changed.
  bool MarkLink(Link link, Time now);
  bool ExpireMarks(Time now);
  void RemoveNode(NodeId node);

  // Fills in cut_links, and cut_link_count and is_demoted of each node.
  void DescribeLinks(ClusterView& view) const;

 private:
  struct Mark {
    bool is_current = false;
    Duration lifetime{};
    Time expiry_time{};
  };

  Counters& counters_;
  absl::btree_map<Link, Mark> marks_;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_CUT_LINKS_H_
