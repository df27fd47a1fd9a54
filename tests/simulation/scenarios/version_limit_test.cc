// Trades in a bucket whose versions are too large for a ProvisionalVersion, as after a forced
// recovery in epoch 64 or later.
#include <gtest/gtest.h>

#include "client/optimistic_update.h"
#include "protocol/provisional_version.h"
#include "snapshot/restore_messages.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

// `bucket` is empty.
void SetVersionOffset(Scenario& scenario, BucketId bucket, uint64_t version_offset) {
  SimCluster& cluster = scenario.cluster();
  const auto client = ClientCore::Create(cluster.driver(),
                                         {.seed_addresses = ListNativeAddresses(cluster.nodes())});
  bool is_done = false;
  client->WaitForMap([&](const absl::Status& /*status*/) {
    const RestoreState state{.version_offset = version_offset, .is_complete = true};
    client->QueryBucket(RequestKind::kRestore, bucket, EncodeToString(RestoreRequest{state}),
                        [&](const absl::StatusOr<std::string>& reply) { is_done = reply.ok(); });
  });
  ASSERT_TRUE(cluster.RunUntil([&] { return is_done; }, 1s));
}

TEST(VersionLimitScenario, TradeWaitsForAPendingWriterWhoseValueCannotBeTold) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  const std::string& bank = keys[0];
  SetVersionOffset(scenario, scenario.GetRoute(bank).bucket, ProvisionalVersion::kIndexLimit);
  for (int count = 0; count < 20; ++count) scenario.Write(bank, "0");
  OptimisticUpdate update({bank});
  update.RecordRead(0, scenario.Execute(0, {MakeGet(bank)}).results.at(0));
  ASSERT_GT(update.values()[0].version, ProvisionalVersion::kIndexLimit);

  const CallRequest first = update.BuildCommit({MakeSet(bank, "first"), MakeIncrement(keys[1])});
  const auto& first_result = scenario.StartCall(0, first.operations, first.options);
  scenario.RunUntilFrame(MessageType::kVote, FrameAction::kHold);
  const CallRequest second = update.BuildCommit({MakeSet(bank, "second"), MakeIncrement(keys[2])});
  const auto& second_result = scenario.StartCall(1, second.operations, second.options);
  scenario.cluster().RunFor(20ms);
  scenario.network().ReleaseHeldFrames();

  EXPECT_TRUE(scenario.WaitForResult(first_result).is_committed());
  const Result refusal = scenario.WaitForResult(second_result);
  EXPECT_EQ(refusal.outcome, Outcome::kCheckFailed);
  EXPECT_EQ(refusal.current.value, "first");
  EXPECT_EQ(scenario.Read(keys[2]), "");
}

}  // namespace
}  // namespace pairkv
