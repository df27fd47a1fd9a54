// Version checks whose evaluation differs from what the queue of a hot key expects.
#include <gtest/gtest.h>

#include "client/optimistic_update.h"
#include "protocol/channel.h"
#include "protocol/keys.h"
#include "protocol/provisional_version.h"
#include "snapshot/restore_messages.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::queued_check_test {
namespace {

using namespace std::chrono_literals;

absl::StatusOr<std::string> SendRequest(Scenario& scenario, RequestKind kind, BucketId bucket,
                                        const std::string& body) {
  SimCluster& cluster = scenario.cluster();
  const auto client = ClientCore::Create(cluster.driver(),
                                         {.seed_addresses = ListNativeAddresses(cluster.nodes())});
  std::optional<absl::StatusOr<std::string>> reply;
  client->WaitForMap([&](const absl::Status& /*status*/) {
    client->QueryBucket(kind, bucket, body,
                        [&](absl::StatusOr<std::string> result) { reply = std::move(result); });
  });
  cluster.RunUntil([&] { return reply.has_value(); }, kFailoverTimeout);
  return reply.value_or(absl::DeadlineExceededError("no reply"));
}

// A forced recovery in epoch 64 or later also starts at such versions.
TEST(QueuedCheckScenario, TradeWaitsForAPendingWriterWhoseValueCannotBeTold) {
  Scenario scenario(kTwoRounds);
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(3);
  const std::string& bank = keys[0];
  const RestoreState state{.version_offset = ProvisionalVersion::kIndexLimit,
                           .stage = RestoreStage::kComplete};
  ASSERT_TRUE(SendRequest(scenario, RequestKind::kRestore, scenario.GetRoute(bank).bucket,
                          EncodeToString(RestoreRequest{state}))
                  .ok());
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

struct ReplyRecorder final : Channel::Handler {
  bool OnMessage(Channel& /*channel*/, MessageType /*type*/, std::string_view payload) override {
    Reply reply;
    if (Decode(payload, reply)) code = reply.code;
    return code.has_value();
  }
  void OnClose(Channel& /*channel*/, const absl::Status& reason) override {
    ADD_FAILURE() << reason;
  }

  std::optional<ReplyCode> code;
};

// The client library sends no such request. The last check passes only against the stored version.
TEST(QueuedCheckScenario, CheckOfATokenThatTheRequestHasWrittenIsNotQueued) {
  Scenario scenario(/*bucket_count=*/1);
  const std::string token_key = MakeTokenKey("token");
  const std::vector<OperationView> operations = {{.code = OpCode::kSet, .key = token_key},
                                                 {.code = OpCode::kCheckVersion, .key = "key"},
                                                 {.code = OpCode::kCheckVersion, .key = token_key}};
  SimCluster& cluster = scenario.cluster();
  ReplyRecorder recorder;
  Channel channel(cluster.driver(),
                  cluster.GetMap().nodes()[scenario.GetRoute("key").primary.node].address, Hello{},
                  recorder);
  channel.Send(Request{.epoch = scenario.GetRoute("key").epoch,
                       .body = EncodeToString(operations),
                       .mode = ExecuteMode::kRetriesFailedCheck});
  cluster.RunUntil([&] { return recorder.code.has_value(); }, kFailoverTimeout);
  EXPECT_TRUE(recorder.code && IsDefiniteFailure(*recorder.code));
  scenario.Write("key", "value");
}

}  // namespace
}  // namespace pairkv::queued_check_test
