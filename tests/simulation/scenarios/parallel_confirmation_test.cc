// Reads whose client asks the backup for the confirmation.
#include <set>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::parallel_confirmation_test {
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

  void ReplacePrimaryAndWrite() {
    std::vector<SimProgram*> others = scenario_.cluster().nodes();
    std::erase(others, &primary_);
    others.insert(others.end(), scenario_.cluster().controllers().begin(),
                  scenario_.cluster().controllers().end());
    others.push_back(&scenario_.GetClient(1));
    scenario_.CutLinks(primary_, others);
    scenario_.WaitForFailover(primary_);
    // The idle client keeps the old route.
    scenario_.Write(kKey, "new");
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
  ReplacePrimaryAndWrite();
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

// The second key is on other nodes, so only `kKey` is affected by a fault.
class BatchedReadScenario : public ParallelConfirmationScenario {
 protected:
  BatchedReadScenario() { EXPECT_EQ(AwaitValue(StartRead()), "old"); }

  const Scenario::PendingResult& StartRead() {
    return scenario_.StartCall(kClient, {MakeGet(kKey), MakeGet(other_key_)});
  }
  std::string AwaitValue(const Scenario::PendingResult& read) {
    return scenario_.WaitForResult(read).results.at(0).value;
  }

  const std::string other_key_ = scenario_.FindKey([this](const Route& route) {
    const std::set<size_t> nodes = {route.primary.node, route.backup.node, primary_.index,
                                    backup_.index};
    return nodes.size() == 4;
  });
};

TEST_F(BatchedReadScenario, ReadNeedsNoReplicationBatch) {
  Counters& counters = primary_.process->counters();
  const uint64_t batch_count = counters.Get("replication_batches");
  const uint64_t read_count = counters.Get("batched_reads");
  EXPECT_EQ(AwaitValue(StartRead()), "old");
  EXPECT_EQ(counters.Get("replication_batches"), batch_count);
  EXPECT_EQ(counters.Get("batched_reads"), read_count + 1);
  scenario_.FinishAndCheck();
}

TEST_F(BatchedReadScenario, ReplacedPrimaryServesNoStaleRead) {
  ReplacePrimaryAndWrite();
  EXPECT_EQ(AwaitValue(StartRead()), "new");
  scenario_.FinishAndCheck();
}

TEST_F(BatchedReadScenario, PrimaryConfirmsForClientThatCannotReachBackup) {
  scenario_.CutLinks(client_, {&backup_});
  for (int count = 0; count < 3; ++count) EXPECT_EQ(AwaitValue(StartRead()), "old");
  EXPECT_EQ(CountAbandonedConfirmations(), 1);
  scenario_.FinishAndCheck();
}

TEST_F(BatchedReadScenario, ReadWaitsForAnUncommittedWrite) {
  scenario_.StartCall(1, {MakeSet(kKey, "new")});
  scenario_.RunUntilFrame(MessageType::kBatch, FrameAction::kHold);
  const Scenario::PendingResult& read = StartRead();
  scenario_.cluster().RunFor(milliseconds(20));
  EXPECT_FALSE(read.has_value());
  scenario_.network().ReleaseHeldFrames();
  EXPECT_EQ(AwaitValue(read), "new");
  scenario_.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::parallel_confirmation_test
