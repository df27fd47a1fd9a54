// The sending side of copying buckets: it chooses what each copy holds, and reports its end.
#ifndef PAIRKV_REPLICATION_COPY_SENDER_H_
#define PAIRKV_REPLICATION_COPY_SENDER_H_

#include <map>
#include <optional>
#include <set>

#include "replication/copy_transport.h"
#include "replication/peer_network.h"

namespace pairkv {

// The longest suffix for a log-only backup. Its primary refuses requests beyond this.
inline constexpr size_t kMaxLogOnlyBytes = size_t{32} << 20U;

// A bucket has at most one copy in progress. A short suffix that requests wait for uses the peer
// channel, which is open already. Everything else goes through CopyTransport.
class CopySender final : private CopyTransport::Delegate {
 public:
  // `on_suffix_synced` is told of a bucket whose log-only target has synced the marker, as this
  // node has. The bucket's route is still inactive.
  CopySender(NodeContext& context, PeerNetwork& peers,
             absl::AnyInvocable<void(Bucket&)> on_suffix_synced);

  // This node is the source of the inactive `route` and has fenced `bucket`. Appends the epoch
  // marker, copies, and reports when both members have the marker durably.
  void StartEpochCopy(Bucket& bucket, const Route& route);
  // This node is the suffix holder of `route`, and has fenced `bucket`. A complete one sends its
  // image.
  void SendSuffixToSource(const Bucket& bucket, const Route& route);
  // This node is a member of the active `route`. Starts or cancels its move or its image for a
  // log-only backup, and drops the entries that no other node can still ask for.
  void ApplyActiveRoute(Bucket& bucket, const Route& route);
  void CancelCopy(BucketId bucket);
  // Moves a queued copy ahead, because a request waits for `bucket`.
  void Prioritize(BucketId bucket);
  // Reports no finished move for `duration`, so that none ends an epoch. Replaces an earlier pause.
  void PauseMoveReports(Duration duration);

  void OnCopyResult(const CopyResult& result) override;
  void OnPeerReset(NodeId peer);
  void OnDurable() { ReportFinishedCopies(); }

  size_t copy_count() const { return copies_.size(); }

 private:
  enum class Purpose { kEpoch, kMove, kBaseImage, kSuffixToSource };
  enum class Phase { kDelayed, kQueued, kInTransport, kOnPeerChannel, kInstalled };
  struct Copy {
    Purpose purpose = Purpose::kEpoch;
    Route route;
    Member target;
    CopyPriority priority = CopyPriority::kNewEpoch;
    std::optional<CopyPosition> start;  // Of the entries to send; nullopt for an image.
    std::optional<StablePoint> base;    // Set if the target may be, or has become, log-only.
    bool is_backlog = false;            // A move sends a part of the entries after its first copy.
    LogPosition marker_position = 0;
    std::optional<Time> install_time;  // Of a base image.
    Phase phase = Phase::kDelayed;
    uint64_t id = 0;  // New for each send; orders the queue.

    CopyTicket GetTicket() const { return {priority, id, route.bucket}; }
  };
  struct Move {
    Member target;
    CopyPosition position;  // That the target has once `is_installed`.
    bool is_installed = false;
    size_t max_backlog_bytes = SIZE_MAX;
  };

  CopyTransport::Content StartCopy(const CopyTicket& ticket) override;
  void OnImageProgress(BucketId bucket, double sent_fraction) override;
  void OnChannelLost(NodeId target) override { ResendCopies(target, Phase::kInTransport); }

  // Returns the base that would complete the log-only target of `route`, if there is one.
  std::optional<StablePoint> ChooseBase(const Bucket& bucket, const Route& route) const;
  // Returns a position that the target of `route` probably has.
  std::optional<CopyPosition> GuessTargetPosition(const Bucket& bucket, const Route& route) const;
  void StartMoveCopy(const Route& route);
  size_t GetMoveSuffixLimitBytes(const Bucket& bucket) const;
  // Delays the writes of the moving `bucket` while its target lacks more than `max_bytes` of
  // entries.
  void LimitBacklog(const Bucket& bucket, size_t max_bytes);
  // Sends more entries after the installed `copy` of a move. Returns false if few enough are left.
  bool ContinueMove(Copy& copy);
  void TrimSuffix(Bucket& bucket, const Route& route);
  bool HasCopy(const Route& route, Purpose purpose) const;
  // Sends `copy` of `bucket`, whose requests are waiting, ahead of all background copies.
  void SendUrgently(const Bucket& bucket, const Copy& copy);
  void EnqueueCopy(Copy& copy);
  void ResendCopies(NodeId target, Phase phase);
  void StartDelayedImages();
  void DropSuffixesOfInstalledImages();
  void ResumeMoveReports();
  void ReportFinishedCopies();
  // Ends the installed copy of `bucket`. Returns false if it must wait for a sync or a pause.
  bool TryReportCopy(BucketId bucket);

  NodeContext& context_;
  PeerNetwork& peers_;
  absl::AnyInvocable<void(Bucket&)> on_suffix_synced_;
  std::map<BucketId, Copy> copies_;
  std::set<BucketId> installed_;
  std::map<BucketId, Move> moves_;
  uint64_t next_copy_id_;
  CopyTransport transport_;
  Timer image_timer_;
  Timer suffix_timer_;
  Timer move_pause_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_COPY_SENDER_H_
