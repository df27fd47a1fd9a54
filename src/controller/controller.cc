#include "controller/controller.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "controller/leader.h"
#include "controller/status_report.h"

namespace pairkv {
namespace {

class ControllerImpl final : public Controller,
                             private StateLog::Delegate,
                             private SessionServer::Delegate {
 public:
  ControllerImpl(Runtime& runtime, std::unique_ptr<ConfigStore> store, ControllerOptions options)
      : runtime_(runtime),
        options_(std::move(options)),
        sessions_(runtime, options_.credentials, *this),
        log_(runtime, std::move(store), options_, *this) {}

  absl::Status Listen() { return sessions_.Listen(options_.listen_address); }

  bool IsActive() const override { return log_.HasRecentLeadership(); }
  const ClusterMap& GetMap() const override { return log_.state().map(); }

  ClusterStatus GetStatus() const override {
    ClusterStatus status;
    if (leader_) {
      status = leader_->GetStatus();
    } else {
      status = SummarizeCluster(log_.state(), BuildStoredView(log_.state()), PairGraph(GetMap()));
      status.refusals.clear();
      status.confirmations.clear();
    }
    // Callers connect to these addresses, which in a copy of the store are the original's.
    if (log_.HasLiveLeader()) status.active_controller = log_.head().leader_address();
    if (!leader_ || !leader_->membership().are_addresses_verified()) {
      for (NodeSummary& node : status.nodes) node.address.clear();
    }
    return status;
  }

 private:
  void OnElected() override {
    spdlog::info("controller {} is active", options_.advertise_address);
    leader_ = std::make_unique<Leader>(runtime_, log_, sessions_, options_);
  }

  void OnDeposed() override {
    spdlog::info("controller {} is a standby", options_.advertise_address);
    leader_.reset();
    sessions_.CloseAll();
  }

  void OnStored() override { leader_->OnStored(); }

  uint32_t CountNodeSessions() const override {
    return static_cast<uint32_t>(sessions_.ListNodeSessions().size());
  }

  ClusterId GetClusterId() const override { return GetMap().cluster_id(); }

  // A standby keeps the sessions of the nodes idle, so that it can announce itself at once.
  void OnNodeSessionOpen(SessionId session) override {
    if (leader_) leader_->membership().Announce(session);
  }

  void OnNodeMessage(SessionId session, control::ToController message) override {
    if (leader_) return leader_->membership().OnMessage(session, std::move(message));
    log_.RecordControllerLoss(session, message.has_lost_controller());
  }

  void OnSessionClose(SessionId session) override {
    log_.RecordControllerLoss(session, false);
    if (leader_) leader_->membership().OnSessionClose(session);
  }

  void OnAdminRequest(SessionId session, const control::AdminRequest& request) override {
    control::FromController reply;
    if (!IsActive()) {
      *reply.mutable_admin_result() =
          EncodeResult(absl::UnavailableError(log_.DescribeInactivity()));
    } else if (request.kind() == control::AdminRequest::GET_STATUS) {
      *reply.mutable_admin_result() = EncodeResult(absl::OkStatus());
      *reply.mutable_status() = EncodeStatus(GetStatus());
    } else {
      leader_->AddCommand(session, request);
      return;
    }
    sessions_.Send(session, std::move(reply));
  }

  Runtime& runtime_;
  ControllerOptions options_;
  SessionServer sessions_;
  StateLog log_;
  std::unique_ptr<Leader> leader_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Controller>> Controller::Start(Runtime& runtime,
                                                              std::unique_ptr<ConfigStore> store,
                                                              ControllerOptions options) {
  if (options.bucket_count == 0 || options.bucket_count > kMaxBucketCount) {
    return absl::InvalidArgumentError(
        fmt::format("bucket_count is {}; expected 1 to {}", options.bucket_count, kMaxBucketCount));
  }
  if (options.initial_node_count < 2) {
    return absl::InvalidArgumentError(
        fmt::format("initial_node_count is {}; expected at least 2", options.initial_node_count));
  }
  if (options.max_format_version < kMinWritableFormatVersion ||
      options.max_format_version > kMaxFormatVersion) {
    return absl::InvalidArgumentError(fmt::format("max_format_version is {}; expected {} to {}",
                                                  options.max_format_version,
                                                  kMinWritableFormatVersion, kMaxFormatVersion));
  }
  if (options.advertise_address.empty()) options.advertise_address = options.listen_address;
  auto controller = std::make_unique<ControllerImpl>(runtime, std::move(store), std::move(options));
  if (absl::Status status = controller->Listen(); !status.ok()) return status;
  return controller;
}

}  // namespace pairkv
