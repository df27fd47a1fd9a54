// This node's copy of one bucket, and its role in the bucket's pair.
#ifndef PAIRKV_REPLICATION_BUCKET_H_
#define PAIRKV_REPLICATION_BUCKET_H_

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "replication/entry_window.h"
#include "replication/log_suffix.h"
#include "store/bucket_state.h"

namespace pairkv {

// A position of the bucket's log that `partner` has synced.
struct StablePoint {
  Member partner;
  CopyPosition position;
};

// The part of a link's window that belongs to one bucket, during one epoch.
struct WindowCursor {
  std::shared_ptr<EntryWindow> window;  // Null while the node is no acting member.
  EntryWindow::Offset last_offset = 0;
  // A lower bound of the last stable index. It rises to `checkpoint_index` when the window has
  // dropped the record at `checkpoint_offset`.
  LogIndex stable_index = 0;
  LogIndex checkpoint_index = 0;
  EntryWindow::Offset checkpoint_offset = 0;
  Member partner;
  bool is_activation_known = false;  // Otherwise `partner` may not have synced the marker.
  bool is_early = false;  // The primary serves before the activation, which may never come.
};

struct alignas(kCacheLineBytes) Bucket {
  BucketId id = 0;
  // The epoch in which this node acts as the primary or the backup; 0 while it does not.
  Epoch primary_epoch = 0;
  Epoch backup_epoch = 0;
  NodeId backup_node = kNoNode;      // With primary_epoch.
  Time primary_start_time{};         // With primary_epoch.
  uint64_t last_batch_sequence = 0;  // Of the last entry that a reader must wait for.
  bool is_log_only = false;          // The copy is `suffix`, and `state` is empty.
  // The last entries of the log. A complete copy keeps them only for a node that lacks them, and
  // drops them when they exceed `max_suffix_bytes`.
  std::unique_ptr<LogSuffix> suffix;
  size_t max_suffix_bytes = 0;
  WindowCursor cursor;
  BucketState state;  // The Prefetcher loads no later member.
  // Of the last entries, oldest first, while `cursor` has no window.
  std::vector<absl::Cord> undo_records;
  // As of the end of the last epoch. Without a partner, it is only the start of `suffix`.
  std::optional<StablePoint> stable_point;

  const CopyPosition& position() const { return is_log_only ? suffix->end() : state.position(); }
  // Returns the entries after `start`, if the copy has them.
  std::optional<SuffixView> FindSuffix(CopyPosition start) const {
    if (start == position()) return SuffixView{start};
    return suffix != nullptr ? suffix->view().FindPartAfter(start) : std::nullopt;
  }
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_BUCKET_H_
