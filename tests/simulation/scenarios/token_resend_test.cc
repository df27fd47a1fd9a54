// A client that is cut off for longer than a token's retention never applies the token again.
#include <gtest/gtest.h>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::token_resend_test {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetention = 3s;
constexpr Duration kOutageDuration = 25s;

class TokenResendScenario : public testing::Test {
 protected:
  void CreateClient(Duration timeout) {
    client_ = ClientCore::Create(process_, {.seed_addresses = ListNativeAddresses(cluster_.nodes()),
                                            .timeout = timeout,
                                            .token_retention = kRetention,
                                            .unknown_sends = unknown_sends_});
  }

  void ConnectClient(Duration timeout) {
    CreateClient(timeout);
    client_->Execute({MakeGet(wallet_)}, {}, [](const Result& /*result*/) {});
    cluster_.RunFor(1s);
  }

  // Resends while the outcome is unknown.
  void StartPayment() {
    result_.reset();
    client_->Execute({MakeIncrement(wallet_)}, {.token = "{" + wallet_ + "}"},
                     [this](Result result) {
                       if (result.is_unknown()) {
                         process_.Schedule(100ms, [this] { StartPayment(); });
                       } else {
                         result_ = std::move(result);
                       }
                     });
  }

  void RunClientOutage() {
    for (const SimProgram* node : cluster_.nodes()) {
      scenario_.BlockPath(process_.host(), node->host);
      scenario_.BlockPath(node->host, process_.host());
    }
    cluster_.RunFor(kOutageDuration);
    scenario_.HealCluster();
    cluster_.RunFor(kOutageDuration);
  }

  Scenario scenario_{kTwoRounds};
  SimCluster& cluster_ = scenario_.cluster();
  const std::string wallet_ = scenario_.FindKeysOnSeparateNodes(1)[0];
  SimProcess process_{cluster_.network(), "payer"};
  std::shared_ptr<UnknownSendTable> unknown_sends_;
  std::unique_ptr<ClientCore> client_;
  Scenario::PendingResult result_;
};

TEST_F(TokenResendScenario, RepeatedCallsApplyOnce) {
  ConnectClient(2s);
  StartPayment();
  scenario_.RunUntilFrame(MessageType::kReply, FrameAction::kDrop);
  RunClientOutage();
  EXPECT_EQ(scenario_.Read(wallet_), "1");
}

// As in a gateway whose connection moves to another thread.
TEST_F(TokenResendScenario, ResendsThroughAClientWithTheSameTableApplyNothing) {
  unknown_sends_ = CreateUnknownSendTable();
  ConnectClient(2s);
  const std::unique_ptr<ClientCore> other_client = std::move(client_);
  ConnectClient(2s);
  other_client->Execute({MakeIncrement(wallet_)}, {.token = "{" + wallet_ + "}"},
                        [this](const Result& /*result*/) { StartPayment(); });
  scenario_.RunUntilFrame(MessageType::kReply, FrameAction::kDrop);
  RunClientOutage();
  EXPECT_EQ(scenario_.Read(wallet_), "1");
}

// As in a RESP connection, which sends nothing while its earlier write is pending.
TEST_F(TokenResendScenario, ResendAfterALongPendingCallAppliesNothing) {
  ConnectClient(2s);
  const auto pending_count = std::make_shared<size_t>(0);
  client_->Execute({MakeIncrement(wallet_)},
                   {.token = "{" + wallet_ + "}", .pending_write_counts = {pending_count}},
                   [](const Result& /*result*/) {});
  scenario_.RunUntilFrame(MessageType::kReply, FrameAction::kDrop);
  process_.Schedule(kOutageDuration, [this] { StartPayment(); });
  RunClientOutage();
  EXPECT_EQ(scenario_.Read(wallet_), "1");
}

TEST_F(TokenResendScenario, OneLongResendAppliesNothing) {
  CreateClient(60s);
  StartPayment();
  ASSERT_TRUE(scenario_.WaitForResult(result_).is_committed());
  CreateClient(60s);
  Scenario::PendingResult resend;
  client_->Execute({MakeIncrement(wallet_)}, {.token = "{" + wallet_ + "}"},
                   [&resend](Result result) { resend = std::move(result); });
  RunClientOutage();
  EXPECT_TRUE(scenario_.WaitForResult(resend).is_unknown());
  EXPECT_EQ(scenario_.Read(wallet_), "1");
}

TEST_F(TokenResendScenario, LostRequestAppliesAfterALongOutageOfTheCluster) {
  ConnectClient(2s);
  StartPayment();
  scenario_.RunUntilFrame(MessageType::kRequest, FrameAction::kDrop);
  for (SimProgram* node : cluster_.nodes()) cluster_.CutPower(node->host);
  cluster_.RunFor(kOutageDuration);
  scenario_.HealCluster();
  cluster_.RunFor(5s);
  EXPECT_TRUE(result_.has_value());
  EXPECT_EQ(scenario_.Read(wallet_), "1");
}

}  // namespace
}  // namespace pairkv::token_resend_test
