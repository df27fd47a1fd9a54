// Takes a backup of a serving cluster.
#ifndef PAIRKV_BACKUP_BACKUP_CREATOR_H_
#define PAIRKV_BACKUP_BACKUP_CREATOR_H_

#include <map>
#include <string>
#include <vector>

#include "backup/backup_writer.h"
#include "backup/cut_coordinator.h"

namespace pairkv {

struct CreateOptions {
  std::vector<std::string> seed_addresses;
  std::string password;
  // An attempt at a cut delays commits until every node has answered, or for this time. A node
  // that gets no release resumes after twice this time.
  Duration max_hold = std::chrono::milliseconds(50);
  // The backup fails if a cut takes longer than this.
  Duration timeout = std::chrono::seconds(60);
  size_t node_bytes_per_second = 50'000'000;
  uint32_t page_bytes = 128 << 10;
};

struct CreateProgress {
  size_t cut_count = 0;
  size_t hold_count = 0;
  bool is_waiting_for_cut = true;
  std::string last_failure;  // Of a cut or of a read.
  size_t bucket_count = 0;
  size_t read_bucket_count = 0;  // Of the latest cut.
  uint64_t received_bytes = 0;
  Duration hold_duration{};  // Of the latest cut.
};

// Takes a cut and reads it. If a node fails meanwhile, it reads the others to the end and takes
// another cut, of which it needs only the changes and the failed node's buckets.
class BackupCreator final : private SnapshotChannels::Handler {
 public:
  using DoneCallback = absl::AnyInvocable<void(absl::StatusOr<BackupResult>)>;

  // `writer` outlives the creator. `done` runs once. The caller destroys the creator soon after
  // that, but not inside it.
  BackupCreator(Runtime& runtime, CreateOptions options, BackupWriter& writer, DoneCallback done);

  bool is_done() const { return done_ == nullptr; }
  CreateProgress GetProgress() const;

 private:
  struct NodeRead {
    NodeRead(BackupCreator& creator, NodeId node);

    std::vector<BucketId> buckets;
    size_t finished_count = 0;
    std::string records;  // These two are of buckets[finished_count].
    std::string encoded_summary;
    uint64_t request_id = 0;
    Time request_time{};
    bool is_running = true;
    Timer pacing_timer;
    Timer timeout_timer;
  };

  bool OnNodeMessage(NodeId node, MessageType type, std::string_view payload) override;
  void OnNodeFragment(NodeId node) override;
  void OnNodeClosed(NodeId node, const absl::Status& reason) override;

  void StartCut();
  void OnCut(const ClusterCut& cut);
  void RequestPage(NodeId node, std::vector<PageRequest::Item> items = {});
  // Returns false if `page` is malformed.
  bool OnPage(NodeId node, NodeRead& read, const SnapshotPage& page);
  void EndRead(NodeId node, std::string_view failure);
  void FinishCut();
  void FinishBackup(absl::StatusOr<BackupResult> result);

  Runtime& runtime_;
  CreateOptions options_;
  BackupWriter& writer_;
  DoneCallback done_;  // Null once it has run.
  SnapshotChannels channels_;
  CutCoordinator coordinator_;
  CreateProgress progress_;
  int64_t cut_unix_time_ms_ = 0;
  std::map<NodeId, NodeRead> reads_;
  uint64_t next_request_id_ = 1;
  bool has_lost_snapshot_ = false;  // In the latest cut.
  size_t max_read_bucket_count_ = 0;
  size_t stalled_cut_count_ = 0;  // Consecutive cuts that lost a snapshot and set no new maximum.
  absl::Status password_refusal_;
  Timer password_timer_;
  Timer cut_timeout_timer_;
  Timer finish_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_BACKUP_CREATOR_H_
