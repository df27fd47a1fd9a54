// Reads of one key whose client asks the backup for the confirmation.
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;

constexpr size_t kClient = kParallelConfirmationClient;
const std::string kKey = "key";

class ParallelConfirmationScenario : public testing::Test {
 protected:
  ParallelConfirmationScenario() {
    scenario_.Write(kKey, "old");
    // The first read opens the channel to the backup.
    EXPECT_EQ(scenario_.Read(kKey, kClient), "old");
    scenario_.cluster().RunFor(milliseconds(200));
  }

  uint64_t CountAbandonedConfirmations() {
    return client_.process->counters().Get("client_confirmations_abandoned");
  }

  Scenario scenario_;
  SimProgram& client_ = scenario_.GetClient(kClient);
  SimProgram& primary_ = scenario_.GetPrimary(kKey);
  SimProgram& backup_ = scenario_.GetBackup(kKey);
};

TEST_F(ParallelConfirmationScenario, ReadNeedsNoBatch) {
  const uint64_t batch_count = primary_.process->counters().Get("replication_batches");
  EXPECT_EQ(scenario_.Read(kKey, kClient), "old");
  EXPECT_EQ(primary_.process->counters().Get("replication_batches"), batch_count);
  EXPECT_EQ(CountAbandonedConfirmations(), 0);
  scenario_.FinishAndCheck();
}

TEST_F(ParallelConfirmationScenario, ReplacedPrimaryServesNoStaleRead) {
  std::vector<SimProgram*> others = scenario_.cluster().nodes();
  std::erase(others, &primary_);
  others.insert(others.end(), scenario_.cluster().controllers().begin(),
                scenario_.cluster().controllers().end());
  others.push_back(&scenario_.GetClient(1));
  scenario_.CutLinks(primary_, others);
  scenario_.WaitForFailover(primary_);
  // The idle client keeps the old route.
  scenario_.Write(kKey, "new");
  EXPECT_EQ(scenario_.Read(kKey, kClient), "new");
  EXPECT_EQ(CountAbandonedConfirmations(), 1);
  scenario_.FinishAndCheck();
}

TEST_F(ParallelConfirmationScenario, PrimaryConfirmsForClientThatCannotReachBackup) {
  scenario_.CutLinks(client_, {&backup_});
  const Epoch epoch = scenario_.GetRoute(kKey).epoch;
  for (int count = 0; count < 3; ++count) EXPECT_EQ(scenario_.Read(kKey, kClient), "old");
  EXPECT_EQ(CountAbandonedConfirmations(), 1);
  EXPECT_EQ(scenario_.GetRoute(kKey).epoch, epoch);
  scenario_.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv
