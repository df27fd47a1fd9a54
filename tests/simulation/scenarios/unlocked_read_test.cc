// Transactions that validate their reads instead of locking them. See journal/unlocked-reads.md.
#include "tests/simulation/scenarios/scenario.h"
#include "transaction/messages.h"

namespace pairkv {
namespace {

constexpr size_t kValidatingClient = 0;
constexpr size_t kOtherClient = 1;

class UnlockedReadScenario : public testing::Test {
 protected:
  // A single attempt is refused while its client has the routes from before the activation.
  UnlockedReadScenario() {
    scenario_.Write("{tag}read", "old", kValidatingClient);
    scenario_.cluster().RunFor(std::chrono::milliseconds(200));
  }

  // Reads one key of a bucket and writes another.
  const Scenario::PendingResult& StartValidatedCall() {
    return scenario_.StartCall(kValidatingClient,
                               {MakeIncrement("{tag}written"), MakeGet("{tag}read"),
                                MakeGet("{tag}written"), MakeIncrement("other")},
                               {.single_attempt = true, .validates_reads = true});
  }

  Scenario scenario_;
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
  const BucketId shared_bucket = scenario_.GetRoute("{tag}").bucket;
  scenario_.RunUntilFrame(
      [&](const SimFrame& frame) {
        Vote vote;
        return frame.type == Vote::kType && Decode(frame.payload, vote) &&
               vote.bucket == shared_bucket;
      },
      FrameAction::kHold);
  EXPECT_TRUE(
      scenario_.Execute(kOtherClient, {MakeSet("{tag}read", "new")}, {.retry_conflicts = false})
          .is_committed());
  scenario_.network().ReleaseHeldFrames();
  EXPECT_EQ(scenario_.WaitForResult(validated).outcome, Outcome::kConflict);
  EXPECT_EQ(scenario_.Read("{tag}written"), "");
  scenario_.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv
