// The active controller's sessions with the nodes, and the node records that follow from them.
#ifndef PAIRKV_CONTROLLER_MEMBERSHIP_H_
#define PAIRKV_CONTROLLER_MEMBERSHIP_H_

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/failure_detector.h"
#include "controller/liveness_confirmer.h"
#include "controller/map_publisher.h"
#include "policy/growth_limits.h"

namespace pairkv {

// Returns what `state` alone says about the nodes.
ClusterView BuildStoredView(const ClusterState& state);

class Membership final : private FailureDetector::Delegate {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    // UpdateState has work to do, or the view has changed in a way that may affect any bucket.
    virtual void OnMembershipChange() = 0;
    // A node that was up has failed or restarted.
    virtual void OnNodeFailure(NodeId node, std::string_view reason) = 0;
    // The buckets of `node` are about to fail over, because it is slow.
    virtual void OnNodeExclusion(NodeId node, std::string_view reason) = 0;
    virtual void OnBucketReport(const Member& sender, const control::BucketReport& report) = 0;
    virtual void OnMemoryReport(NodeId sender, const control::MemoryReport& report) = 0;
    virtual size_t CountPartners(NodeId node) const = 0;
    virtual std::vector<NodeId> ListPartners(NodeId node) const = 0;
    // Runs `callback` once the current working state is stored.
    virtual void RunWhenStored(Callback callback) = 0;
  };

  Membership(Runtime& runtime, const StateLog& log, ClusterState& working_state,
             SessionServer& sessions, MapPublisher& publisher, Delegate& delegate,
             const ControllerOptions& options);

  void Announce(SessionId session);
  void OnMessage(SessionId session, control::ToController message);
  void OnSessionClose(SessionId session);

  // These three change the working state, so no swap may be in progress.
  void UpdateState();
  void RemoveNode(NodeId node);
  // Raises the cluster's format as far as every node allows, and at most to `max_version`.
  void RaiseFormat(uint32_t max_version);

  // Returns the nodes that have a process which waits for Confirmation::kMove or kFork.
  std::vector<NodeId> ListWaitingCopies() const;
  void AdmitWaitingCopies();

  // Each node gets its entry of `limits` with its pings.
  void SetGrowthLimits(std::map<NodeId, GrowthLimits> limits) {
    growth_limits_ = std::move(limits);
  }
  void RequestInventories();
  // Returns the nodes that are up and have not answered the last RequestInventories.
  std::vector<NodeId> ListNodesOwingInventory() const;
  ClusterView BuildView(const ClusterState& state) const;
  const FailureDetector& detector() const { return detector_; }
  // False while the stored state may be a copy whose addresses are those of another cluster's
  // nodes. No process gets a map until it is true.
  bool are_addresses_verified() const { return are_addresses_verified_; }
  // Not empty once a node has shown that the store has lost confirmed changes.
  const std::string& halt_reason() const { return halt_reason_; }

 private:
  // The current incarnation of a node that has registered with this controller.
  struct Registrant {
    Incarnation incarnation = 0;
    SessionId session = 0;
    uint32_t max_format_version = 1;
    CopyInventory inventory;
    bool owes_inventory = false;
    control::DiskReport disk;
    int64_t persisted_interval = -1;  // When its log position was last stored.
    uint64_t version_offset = 0;
  };
  struct PendingRegistration {
    control::ToController message;
    // The pongs of the node's current process since `message` arrived. The second one answers a
    // later ping, and so proves that both processes run.
    int incumbent_pong_count = 0;
    bool is_waiting_copy = false;  // It has passed every check but IsUnconfirmedCopy.
    bool is_confirmed_copy = false;
  };

  void SendPing(NodeId node) override;
  void ProbeProcess(NodeId node) override;
  size_t CountPartners(NodeId node) const override { return delegate_.CountPartners(node); }
  std::vector<NodeId> ListPartners(NodeId node) const override {
    return delegate_.ListPartners(node);
  }
  bool IsDraining(NodeId node) const override { return state_.FindRecord(node)->is_draining(); }
  void OnHealthChange() override { delegate_.OnMembershipChange(); }

  void EraseStoredAddresses();
  void StoreAddress(NodeId node, const std::string& address);
  void CheckStoreAgainstRegistrations();
  void AdmitRegistrations();
  // Returns true if `pending`, which has passed CheckProcess, must wait for the operator.
  bool HoldCopy(SessionId session, PendingRegistration& pending);
  void RaiseToWritableFormat();
  void StoreFormat(const ClusterFormat& format);
  // As CheckRegistration, but also refuses a process that belongs to a copy of this cluster, or
  // would replace a running one. kAlreadyExists marks it as a duplicate. Returns nullopt while the
  // evidence is outstanding.
  std::optional<absl::Status> CheckProcess(const PendingRegistration& pending) const;
  std::optional<absl::Status> CheckReplacement(const PendingRegistration& pending) const;
  // For a new process whose disk contradicts the store, as `contradiction` describes.
  std::optional<absl::Status> CheckDiskAhead(const control::Registration& registration,
                                             const absl::Status& contradiction) const;
  void Register(SessionId session, const control::ToController& message);
  void StoreOutdatedCopies(NodeId node, const CopyInventory& inventory);
  void Attach(SessionId session, const control::ToController& message);
  void Reject(SessionId session, absl::Status reason);
  void RecordStallResponder(SessionId session, const control::ToController& message);
  void RecordReports(NodeId node, Registrant& registrant, const control::ToController& message);
  void PersistPosition(NodeId node);
  void EndDrainAfterRestart(const NodeInfo& info);
  void PersistExclusion(const NodeInfo& info);
  void UpdateNode(NodeId node);

  Runtime& runtime_;
  const StateLog& log_;
  ClusterState& state_;
  SessionServer& sessions_;
  MapPublisher& publisher_;
  Delegate& delegate_;
  FailureDetector detector_;
  LivenessConfirmer confirmer_{sessions_};
  const Time start_time_;
  bool are_addresses_verified_ = false;
  std::map<SessionId, PendingRegistration> pending_registrations_;
  std::map<NodeId, Registrant> registrants_;
  absl::btree_map<SessionId, NodeId> session_nodes_;
  std::map<NodeId, SessionId> responder_sessions_;  // Those without a pending probe.
  std::map<NodeId, GrowthLimits> growth_limits_;
  std::string halt_reason_;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_MEMBERSHIP_H_
