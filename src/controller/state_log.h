// Leadership and the log of state changes, both on one compare-and-swap guard in the ConfigStore.
// See journal/configuration-store.md.
#ifndef PAIRKV_CONTROLLER_STATE_LOG_H_
#define PAIRKV_CONTROLLER_STATE_LOG_H_

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "controller/cluster_state.h"
#include "controller/controller.h"
#include "controller/session_server.h"

namespace pairkv {

class StateLog {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    virtual void OnElected() = 0;
    // The swap in progress, if any, may have been stored.
    virtual void OnDeposed() = 0;
    // The last Append is stored, and is part of state().
    virtual void OnStored() = 0;
    virtual uint32_t CountNodeSessions() const = 0;
  };

  // `options` outlives the log.
  StateLog(Runtime& runtime, std::unique_ptr<ConfigStore> store, const ControllerOptions& options,
           Delegate& delegate);

  // Holds only what is known to be stored.
  const ClusterState& state() const { return state_; }
  const control::Head& head() const { return head_; }
  control::HistoryPoint GetHistoryPoint() const;
  // Returns false if the swap at `point` is not among those that led to head().
  bool ContainsHistoryPoint(const control::HistoryPoint& point) const;

  // True if this controller is the leader and has completed a swap too recently to be replaced.
  bool HasRecentLeadership() const;
  // True once this process has written a head, or has seen another one write.
  bool HasLiveLeader() const { return has_live_leader_; }
  // A standby takes over once most nodes report that they have lost the leader.
  void RecordControllerLoss(SessionId session, bool has_lost_controller);
  // Returns why HasRecentLeadership is false.
  std::string DescribeInactivity() const;
  bool CanAppend() const { return is_leader_ && !pending_; }
  // Standbys take over unless the leader appends, even without changes, whenever this is true.
  bool IsRenewalDue() const;
  // Stores the changes of `working_state`, which is state() plus those changes.
  void Append(ClusterState& working_state);

 private:
  struct PendingSwap {
    control::Head head;
    std::optional<control::StateDelta> delta;
    ConfigStore::Swap swap;
    bool is_ambiguous = false;  // An earlier attempt may have been applied.
  };
  struct Checkpoint {
    uint64_t first_entry = 0;
    size_t next_chunk_index = 0;
  };

  void Poll();
  void OnRead(const absl::StatusOr<std::vector<ConfigStore::Item>>& items);
  absl::Status Follow(const std::vector<ConfigStore::Item>& items);
  bool HaveMostNodesLostLeader() const;
  bool ShouldTakeOver() const;
  void TakeOver();
  void AdoptHead(control::Head head, std::string value);
  void AdvanceCheckpoint(ClusterState& working_state, control::Head& next_head);
  // Returns the time that the timeouts allow for a slow store.
  Duration GetStoreDelay() const;
  void SendTimedSwap(ConfigStore::Swap swap, ConfigStore::SwapCallback done);
  void SendSwap();
  void OnSwapResult(const absl::StatusOr<bool>& result);
  void LogProblem(const absl::Status& problem);

  Runtime& runtime_;
  const ControllerOptions& options_;
  Delegate& delegate_;
  ClusterState state_;
  control::Head head_;
  std::string head_value_;  // Empty until a head has been read or written.
  Time head_time_{};        // When head_ last changed.
  Time unchanged_start_{};  // Since when reads have succeeded and returned no newer head.
  Time isolation_start_{};  // Since when the leader has had under half of this standby's sessions.
  absl::btree_set<SessionId> leaderless_sessions_;  // By their reports in the current term.
  Duration takeover_timeout_;
  Duration last_swap_duration_{};  // Of the last own swap that got an answer.
  Duration swap_duration_{};   // The shorter of the last two, since one may have included a pause.
  absl::Status last_problem_;  // Since head_ last changed.
  bool is_leader_ = false;
  bool has_live_leader_ = false;
  std::optional<PendingSwap> pending_;
  std::optional<Checkpoint> checkpoint_;
  size_t log_bytes_ = 0;  // Appended since the last checkpoint.
  Time next_log_time_{};
  Timer poll_timer_;
  Timer retry_timer_;
  std::unique_ptr<ConfigStore> store_;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_STATE_LOG_H_
