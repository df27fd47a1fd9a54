// Which map changes end a client's long poll. Times are simulated.
#include "protocol/channel.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::long_poll_test {
namespace {

using namespace std::chrono_literals;

class LongPoll final : private Channel::Handler {
 public:
  LongPoll(SimCluster& cluster, NodeId node)
      : cluster_(cluster),
        channel_(cluster.driver(), cluster.GetMap().nodes()[node].address, Hello{}, *this) {
    channel_.Send(MapRequest{cluster.GetMap().version(), /*wait_for_change=*/true});
  }

  bool WaitForReply(Duration timeout) {
    return cluster_.RunUntil([this] { return has_reply_; }, timeout);
  }

 private:
  bool OnMessage(Channel& /*channel*/, MessageType type, std::string_view /*payload*/) override {
    has_reply_ |= type == MapReply::kType;
    return true;
  }
  void OnClose(Channel& /*channel*/, const absl::Status& reason) override {
    ADD_FAILURE() << reason;
  }

  SimCluster& cluster_;
  Channel channel_;
  bool has_reply_ = false;
};

TEST(LongPollScenario, FailureEndsAPollAtOnceAndAPlannedMoveOnlyLater) {
  Scenario scenario;
  SimCluster& cluster = scenario.cluster();
  cluster.RunFor(2s);
  const MapVersion initial_version = cluster.GetMap().version();
  LongPoll poll_during_moves(cluster, 0);
  cluster.admin().DrainNode(1, [](const absl::Status& status) { EXPECT_TRUE(status.ok()); });
  EXPECT_FALSE(poll_during_moves.WaitForReply(190ms));
  EXPECT_GE(cluster.GetMap().version(), initial_version + 3);
  EXPECT_TRUE(poll_during_moves.WaitForReply(150ms));

  cluster.RunFor(2s);
  LongPoll poll_during_failure(cluster, 0);
  cluster.KillProgram(*cluster.nodes()[2]);
  EXPECT_TRUE(poll_during_failure.WaitForReply(100ms));
}

}  // namespace
}  // namespace pairkv::long_poll_test
