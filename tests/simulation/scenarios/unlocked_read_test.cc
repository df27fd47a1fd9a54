// Transactions that validate their reads instead of locking them. See journal/unlocked-reads.md.
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::unlocked_read_test {
namespace {

constexpr size_t kValidatingClient = 0;
constexpr size_t kOtherClient = 1;

class UnlockedReadScenario : public testing::Test {
 protected:
  // A single attempt is refused while its client has the routes from before the activation.
  UnlockedReadScenario() {
    scenario_.Write(read_key_, "old", kValidatingClient);
    scenario_.cluster().RunFor(std::chrono::milliseconds(200));
  }

  // Reads one key of a bucket and writes another.
  const Scenario::PendingResult& StartValidatedCall() {
    return scenario_.StartCall(
        kValidatingClient,
        {MakeIncrement(keys_[0]), MakeGet(read_key_), MakeGet(keys_[0]), MakeIncrement(keys_[1])},
        {.single_attempt = true, .validates_reads = true});
  }

  void HoldLastVote() {
    // The last vote waits for this acknowledgement.
    scenario_.RunUntilFrame(
        [&](const SimFrame& frame) {
          return frame.type == MessageType::kBatchAck &&
                 scenario_.cluster().FindProgram(frame.sender) == &scenario_.GetBackup(keys_[1]);
        },
        FrameAction::kHold);
    scenario_.cluster().RunFor(std::chrono::milliseconds(5));
  }

  Scenario scenario_{kTwoRounds};
  const std::vector<std::string> keys_ = scenario_.FindKeysOnSeparateNodes(2);
  const std::string read_key_ = "{" + keys_[0] + "}read";
};

TEST_F(UnlockedReadScenario, OneBucketHoldsALockedAndAnUnlockedPart) {
  const Result result = scenario_.WaitForResult(StartValidatedCall());
  ASSERT_TRUE(result.is_committed());
  EXPECT_EQ(result.results.at(1).value, "old");
  EXPECT_EQ(result.results.at(2).value, "1");
  scenario_.FinishAndCheck();
}

TEST_F(UnlockedReadScenario, AWriteOfTheUnlockedKeyCommitsAndAbortsTheReader) {
  const Scenario::PendingResult& validated = StartValidatedCall();
  HoldLastVote();
  EXPECT_TRUE(
      scenario_.Execute(kOtherClient, {MakeSet(read_key_, "new")}, {.retry_conflicts = false})
          .is_committed());
  scenario_.network().ReleaseHeldFrames();
  EXPECT_EQ(scenario_.WaitForResult(validated).outcome, Outcome::kConflict);
  EXPECT_EQ(scenario_.Read(keys_[0]), "");
  scenario_.FinishAndCheck();
}

TEST_F(UnlockedReadScenario, ARetriedWriteOfTheLockedKeyWaitsForItsRelease) {
  const Scenario::PendingResult& validated = StartValidatedCall();
  HoldLastVote();
  const Scenario::PendingResult& write =
      scenario_.StartCall(kOtherClient, {MakeIncrement(keys_[0])});
  scenario_.cluster().RunFor(std::chrono::milliseconds(30));
  scenario_.network().ReleaseHeldFrames();
  EXPECT_TRUE(scenario_.WaitForResult(validated).is_committed());
  EXPECT_EQ(scenario_.WaitForResult(write).results.at(0).number, 2);
  EXPECT_EQ(scenario_.GetClient(kOtherClient).process->counters().Get("client_conflicts"), 1);
  scenario_.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::unlocked_read_test
