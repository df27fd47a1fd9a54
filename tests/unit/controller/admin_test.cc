#include <gmock/gmock.h>

#include "controller/status_report.h"
#include "protocol/channel.h"
#include "tests/unit/controller/model_cluster.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;
using Method = void (AdminClient::*)(uint32_t, AdminClient::CommandCallback);

absl::StatusCode Call(ModelCluster& cluster, Method method, uint32_t subject) {
  return cluster
      .RunCommand([&](auto& admin, auto done) { (admin.*method)(subject, std::move(done)); })
      .code();
}

absl::StatusOr<ClusterStatus> FetchStatus(ModelCluster& cluster, const std::string& password) {
  std::optional<absl::StatusOr<ClusterStatus>> result;
  const auto admin =
      AdminClient::Create(cluster.admin_process, {cluster.controller_addresses, password});
  admin->GetStatus([&](auto status) { result = std::move(status); });
  cluster.RunUntil([&] { return result.has_value(); });
  return result.value();
}

TEST(AdminTest, RestartEndsOnlyADrainUntilRestart) {
  const Method plain = &AdminClient::DrainNode;
  const Method temporary = &AdminClient::DrainNodeUntilRestart;
  const Method cancel = &AdminClient::CancelDrainUntilRestart;
  for (const auto& [methods, expected_state] :
       std::vector<std::pair<std::vector<Method>, NodeState>>{
           {{temporary}, NodeState::kUp},
           {{plain, temporary, cancel}, NodeState::kDrained},
           {{temporary, plain}, NodeState::kDrained}}) {
    ModelCluster cluster;
    for (const Method method : methods) EXPECT_EQ(Call(cluster, method, 0), absl::StatusCode::kOk);
    cluster.RunUntilEvacuated(0);
    cluster.KillController(cluster.FindActiveController().value());
    cluster.StartNode(0, cluster.KillNode(0));
    cluster.RunUntil([&] { return cluster.nodes[0]->GetMember().incarnation == 2; });
    cluster.RunUntilBalanced();
    EXPECT_EQ(cluster.GetStatus().nodes[0].state, expected_state);
  }
}

TEST(AdminTest, HostIsSafeToStopOnlyIfTwoOthersRemain) {
  for (const uint32_t host_count : {2, 3}) {
    ModelCluster cluster({.node_count = 2 * host_count, .nodes_per_host = 2});
    EXPECT_EQ(Call(cluster, &AdminClient::CheckSafeToStop, 0), absl::StatusCode::kOk);
    EXPECT_EQ(Call(cluster, &AdminClient::CheckHostSafeToStop, 0),
              host_count == 3 ? absl::StatusCode::kOk : absl::StatusCode::kFailedPrecondition);
  }
}

TEST(AdminTest, DrainsUndrainsAndRemovesNode) {
  ModelCluster cluster;
  EXPECT_EQ(Call(cluster, &AdminClient::RemoveNode, 0), absl::StatusCode::kFailedPrecondition);
  EXPECT_EQ(Call(cluster, &AdminClient::DrainNode, 0), absl::StatusCode::kOk);
  cluster.RunUntilEvacuated(0);
  EXPECT_EQ(cluster.GetStatus().nodes[0].state, NodeState::kDrained);
  EXPECT_EQ(Call(cluster, &AdminClient::UndrainNode, 0), absl::StatusCode::kOk);
  cluster.RunUntilBalanced();
  EXPECT_GE(cluster.GetStatus().nodes[0].primary_count, 9);

  EXPECT_EQ(Call(cluster, &AdminClient::DrainNode, 0), absl::StatusCode::kOk);
  cluster.RunUntilEvacuated(0);
  EXPECT_EQ(Call(cluster, &AdminClient::RemoveNode, 0), absl::StatusCode::kOk);
  cluster.RunUntil([&] { return cluster.nodes[0]->rejection.has_value(); });
  cluster.StartNode(0, cluster.KillNode(0));
  cluster.RunUntil([&] { return cluster.nodes[0]->rejection.has_value(); });
  EXPECT_EQ(cluster.GetStatus().nodes[0].state, NodeState::kRemoved);
  EXPECT_EQ(cluster.GetStatus().failover_count, 0);
}

TEST(AdminTest, StopIsSafeOnlyWithAnotherTarget) {
  ModelCluster cluster({.node_count = 3});
  EXPECT_EQ(Call(cluster, &AdminClient::CheckSafeToStop, 0), absl::StatusCode::kOk);
  cluster.KillNode(2);
  cluster.RunUntilBalanced();
  EXPECT_EQ(Call(cluster, &AdminClient::CheckSafeToStop, 0), absl::StatusCode::kFailedPrecondition);
}

TEST(AdminTest, RefusesUnknownSubjectsAndHealthyBucket) {
  ModelCluster cluster;
  EXPECT_EQ(Call(cluster, &AdminClient::DrainNode, 99), absl::StatusCode::kNotFound);
  EXPECT_EQ(Call(cluster, &AdminClient::ForceRecoverBucket, 64), absl::StatusCode::kNotFound);
  EXPECT_EQ(Call(cluster, &AdminClient::ForceRecoverBucket, 0),
            absl::StatusCode::kFailedPrecondition);
}

TEST(AdminTest, StatusRequiresAdminRoleAndFollowsTakeover) {
  ModelCluster cluster({.credentials = {"application", "admin", "cluster"}});
  EXPECT_TRUE(absl::IsPermissionDenied(FetchStatus(cluster, "application").status()));
  EXPECT_TRUE(absl::IsPermissionDenied(FetchStatus(cluster, "").status()));
  cluster.KillController(*cluster.FindActiveController());
  const ClusterStatus status = FetchStatus(cluster, "admin").value();
  EXPECT_EQ(status.active_controller,
            cluster.controller_addresses[*cluster.FindActiveController()]);
  EXPECT_EQ(status.serving_bucket_count, 64);
  EXPECT_EQ(status.nodes.at(3).host, "host3");

  cluster.store.SetAvailable(false);
  cluster.simulation.RunFor(2s);
  EXPECT_THAT(FetchStatus(cluster, "admin").status().ToString(),
              testing::HasSubstr("cannot reach the configuration store"));
}

TEST(AdminTest, MalformedMessageClosesOnlyItsChannel) {
  struct Handler : Channel::Handler {
    bool OnMessage(Channel&, MessageType, std::string_view) override { return true; }
    void OnClose(Channel&, const absl::Status& status) override { reason = status; }
    absl::Status reason;
  } handler;
  ModelCluster cluster;
  Channel channel(cluster.admin_process,
                  cluster.controller_addresses[*cluster.FindActiveController()],
                  {.kind = ChannelKind::kControl}, handler);
  channel.SendPayload(MessageType::kControl, "\xff\xff\xff");
  cluster.RunUntil([&] { return !handler.reason.ok(); });
  EXPECT_TRUE(absl::IsInvalidArgument(handler.reason));
  EXPECT_TRUE(FetchStatus(cluster, "")->is_balanced);
}

}  // namespace
}  // namespace pairkv
