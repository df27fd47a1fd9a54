// One node's part of a consistent cut: the snapshots of its primary buckets.
#ifndef PAIRKV_SNAPSHOT_NODE_CUT_H_
#define PAIRKV_SNAPSHOT_NODE_CUT_H_

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "replication/replicator.h"
#include "snapshot/bucket_snapshot.h"

namespace pairkv {

class NodeCut {
 public:
  // Takes the snapshots, and holds all commits of the node for at most `hold_timeout`.
  NodeCut(NodeContext& context, Replicator& replicator, Duration hold_timeout);
  ~NodeCut();

  // Returns false if the hold had already ended, so that a later write may have been acknowledged.
  bool ReleaseCommits();
  // Returns the buckets whose primary the node has been since their snapshot.
  std::vector<Bucket*> ListCurrentBuckets() const;

  // Returns the concatenated SnapshotChunks for `request`.
  ByteBuffer ReadPage(const PageRequest& request);

 private:
  struct BucketCut {
    Epoch epoch = 0;
    std::shared_ptr<BucketSnapshot> snapshot;
    ByteBuffer unsent_summary;  // Of a large summary, once all records have been read.
  };

  // Returns the state of which `snapshot` was taken, even if the node has since dropped or replaced
  // its copy of `bucket`. Returns null if the snapshot is lost.
  const BucketState* FindState(BucketId bucket, const BucketSnapshot& snapshot) const;
  // Appends the next chunk of `item` to `page`. Returns true if that was its last.
  bool AppendChunk(const PageRequest::Item& item, size_t max_record_bytes, ByteBuffer& page);

  NodeContext& context_;
  Replicator& replicator_;
  SnapshotBudget budget_;
  std::map<BucketId, BucketCut> buckets_;
  std::deque<PageRequest::Item> unread_items_;
  ByteBuffer records_;
  Timer hold_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_SNAPSHOT_NODE_CUT_H_
