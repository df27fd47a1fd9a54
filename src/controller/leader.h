// One term of the active controller. It collects events while a swap is in progress, and then
// turns all of them into the next swap.
#ifndef PAIRKV_CONTROLLER_LEADER_H_
#define PAIRKV_CONTROLLER_LEADER_H_

#include <optional>
#include <vector>

#include "controller/controller.h"
#include "controller/failover_history.h"
#include "controller/membership.h"
#include "controller/planner.h"

namespace pairkv {

class Leader final : private Membership::Delegate {
 public:
  Leader(Runtime& runtime, StateLog& log, SessionServer& sessions,
         const ControllerOptions& options);

  Membership& membership() { return membership_; }
  void OnStored();
  // Takes every request except GET_STATUS.
  void AddCommand(SessionId session, const control::AdminRequest& request);
  ClusterStatus GetStatus() const { return SummarizeState(log_.state()); }

 private:
  struct Command {
    SessionId session = 0;
    control::AdminRequest request;
    Time inventory_deadline{};  // Until then it waits for the requested inventories.
  };

  void OnMembershipChange() override;
  void OnNodeFailure(NodeId node, std::string_view reason) override;
  void OnNodeExclusion(NodeId node, std::string_view reason) override;
  size_t CountPartners(NodeId node) const override;
  std::vector<NodeId> ListPartners(NodeId node) const override;
  void OnBucketReport(const Member& sender, const control::BucketReport& report) override;
  void OnMemoryReport(NodeId sender, const control::MemoryReport& report) override {
    planner_.AddMemoryReport(sender, report);
  }
  void RunWhenStored(Callback callback) override;

  ClusterStatus SummarizeState(const ClusterState& state) const;
  void ReleaseImageReports();
  void RunBatch();
  void UpdateState();
  void RunCommands();
  absl::Status RunCommand(const control::AdminRequest& request);
  absl::Status CheckNodesSafeToStop(const std::vector<NodeId>& nodes, const ClusterView& view);
  absl::Status Confirm(uint32_t kind_number);
  // For a node that is unreachable while evictions are suspended.
  bool MayStillServe(NodeId node, const ClusterView& view) const;
  absl::Status RemoveNode(NodeId node, const ClusterView& view);
  void SendResult(SessionId session, const absl::Status& result);

  Runtime& runtime_;
  StateLog& log_;
  SessionServer& sessions_;
  const uint32_t max_format_version_;
  ClusterState state_;  // The stored state plus the swap in progress.
  Planner planner_;
  MapPublisher publisher_;
  FailoverHistory history_;
  std::vector<Command> commands_;
  std::vector<Callback> stored_callbacks_;
  std::optional<Time> inventory_request_time_;
  Time next_limit_time_{};  // Of the next ComputeGrowthLimits.
  // No request waits for these reports, so they cause one swap in each period of `image_timer_`.
  // A change of the membership releases them, so that none outlives its sender's process.
  std::vector<std::pair<Member, control::BucketReport>> held_image_reports_;
  Timer image_timer_{runtime_, [this] { ReleaseImageReports(); }};
  Timer batch_timer_;
  Timer periodic_timer_;
  Membership membership_;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_LEADER_H_
