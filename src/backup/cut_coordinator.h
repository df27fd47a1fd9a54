// Takes a consistent cut of all buckets. See docs/backup.md#consistency.
#ifndef PAIRKV_BACKUP_CUT_COORDINATOR_H_
#define PAIRKV_BACKUP_CUT_COORDINATOR_H_

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "backup/snapshot_channels.h"

namespace pairkv {

struct ClusterCut {
  uint32_t bucket_count = 0;
  std::map<NodeId, std::vector<BucketId>> node_buckets;  // Each bucket occurs once.
  int64_t unix_time_ms = 0;
  Duration hold_duration{};  // From the first CutStep::kHold to the first kRelease.
};

// Repeats the three CutSteps until all succeed for every bucket.
class CutCoordinator {
 public:
  using CutCallback = absl::AnyInvocable<void(ClusterCut)>;

  CutCoordinator(Runtime& runtime, SnapshotChannels& channels, Duration max_hold,
                 CutCallback on_cut);

  void StartCut();
  void OnReply(NodeId node, const CutReply& reply);
  void OnNodeClosed(NodeId node, const absl::Status& reason);
  // Why the last attempt failed.
  const std::string& last_failure() const { return last_failure_; }
  size_t hold_count() const { return hold_count_; }

 private:
  void StartAttempt();
  void StartStep(CutStep step, const std::vector<NodeId>& nodes, Duration timeout);
  void AddListedBuckets(NodeId node, const std::vector<BucketId>& buckets, bool allows_duplicates);
  void FinishStepIfDecided();
  void AdvanceStep();
  void FailAttempt();
  std::string DescribeFailure() const;
  // Ends the holds and cuts of `nodes`. Their replies are ignored.
  void AbortCuts(const std::vector<NodeId>& nodes);
  std::vector<NodeId> ListPrimaries() const;
  bool ShouldPauseMoves() const;

  Runtime& runtime_;
  SnapshotChannels& channels_;
  Duration max_hold_;
  CutCallback on_cut_;
  std::optional<CutStep> step_;  // Empty between attempts.
  uint64_t request_id_ = 0;
  Time step_start_time_{};
  std::vector<NodeId> asked_nodes_;
  std::set<NodeId> awaited_nodes_;
  // What the replies to the current step have listed.
  std::map<NodeId, std::vector<BucketId>> node_buckets_;
  // An evicted node may keep an outdated map for ever, so its version is no sign of a change. Its
  // buckets count only if no other node lists them.
  std::map<NodeId, std::vector<BucketId>> evicted_node_buckets_;
  std::vector<bool> is_listed_;
  size_t listed_count_ = 0;
  bool is_any_node_busy_ = false;
  // Until this time, an attempt ends at the first sign of a change of the map.
  Time stable_map_deadline_{};
  std::optional<MapVersion> attempt_map_version_;  // Of the attempt's first reply.
  bool has_map_changed_ = false;
  // Of the first attempt that failed since this cut started, or since another backup ran.
  std::optional<Time> first_failure_time_;
  ClusterCut cut_;
  size_t hold_count_ = 0;
  std::string last_failure_ = "no node has answered";
  absl::Status last_close_reason_;
  Timer step_timer_;
  Timer retry_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_CUT_COORDINATOR_H_
