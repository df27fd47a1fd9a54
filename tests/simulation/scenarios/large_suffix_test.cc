// The size of a log-only backup's suffix.
#include <gtest/gtest.h>

#include "replication/copy_sender.h"
#include "store/image_encoder.h"
#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::large_suffix_test {
namespace {

using namespace std::chrono_literals;

constexpr size_t kValueBytes = size_t{1} << 20U;

// Opens the log of a stopped node, to append entries.
class LogEditor final : private WriteAheadLog::Delegate {
 public:
  LogEditor(SimCluster& cluster, SimProgram& node)
      : process_(cluster.network(), node.host_name),
        log_(*WriteAheadLog::Open(process_, node.storage->OpenDisk(process_),
                                  {.min_log_bytes = size_t{1} << 30U}, *this)) {}
  ~LogEditor() override { process_.Crash(); }

  WriteAheadLog& log() { return *log_; }

 private:
  bool RestoreImage(BucketId /*bucket*/, std::string_view /*image*/) override { return true; }
  size_t ReplayEntries(BucketId /*bucket*/, std::span<const std::string_view> entries) override {
    return entries.size();
  }
  void DropBucket(BucketId /*bucket*/) override {}
  // The log stays below min_log_bytes, so it is not compacted.
  std::unique_ptr<ImageSource> StartImage(BucketId /*bucket*/) override { return nullptr; }
  size_t GetLiveBytes() const override { return 0; }
  void OnDurable() override {}
  void OnLogFailure(const absl::Status& reason) override { ADD_FAILURE() << reason; }

  SimProcess process_;
  std::unique_ptr<WriteAheadLog> log_;
};

// Kills the primary of `key`, whose next backup then stays log-only.
void StartLogOnlyEpoch(Scenario& scenario, const std::string& key) {
  SimCluster& cluster = scenario.cluster();
  scenario.Write(key, "before");
  cluster.RunFor(200ms);
  cluster.set_frame_hook([](const SimFrame& frame) {
    return frame.type == MessageType::kImageChunk ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  cluster.KillProgram(scenario.GetPrimary(key));
  ASSERT_TRUE(cluster.RunUntil(
      [&] {
        return scenario.GetRoute(key).is_active && scenario.GetRoute(key).has_log_only_holder();
      },
      kFailoverTimeout));
  scenario.Write(key, "log-only");
}

TEST(LargeSuffixScenario, BackupHandsOverASuffixAboveTheFrameLimit) {
  const std::string key = "key";
  Scenario scenario(/*bucket_count=*/1);
  SimCluster& cluster = scenario.cluster();
  StartLogOnlyEpoch(scenario, key);
  SimProgram& survivor = scenario.GetPrimary(key);
  SimProgram& backup = scenario.GetBackup(key);
  cluster.KillProgram(survivor);
  cluster.KillProgram(backup);
  survivor.storage->files().clear();
  std::string value;
  {
    LogEditor editor(cluster, backup);
    for (size_t index = 0; index < kMaxFrameBytes / kValueBytes + 1; ++index) {
      value = std::to_string(index) + std::string(kValueBytes, 'x');
      const std::string mutation = EncodeToString(Mutation{.key = key, .value = value});
      editor.log().AppendEntry(0, EncodeToString(WriteEntry::kType, WriteEntry{mutation}));
    }
    editor.log().RequestSync();
    ASSERT_TRUE(cluster.RunUntil([&] { return editor.log().GetUnsyncedBytes() == 0; }, 10s));
  }
  cluster.set_frame_hook(nullptr);
  scenario.HealCluster();
  ASSERT_EQ(WaitForCheck(cluster, CheckServing, kRecoveryTimeout), absl::OkStatus());
  EXPECT_TRUE(scenario.Read(key) == value);
}

// Each decision has kValueBytes, as the result or the value of an operation with `code`.
void RunAdmittedTransactions(OpCode code) {
  constexpr size_t kTransactionCount = 48;
  Scenario scenario{kTwoRounds};
  SimCluster& cluster = scenario.cluster();
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const std::string large_key = "{" + keys[0] + "}large";
  scenario.Write(large_key, std::string(kValueBytes, 'x'));
  StartLogOnlyEpoch(scenario, keys[0]);
  const std::string primary_name = scenario.GetPrimary(keys[0]).name;
  size_t batch_bytes = 0;
  bool holds_votes = true;
  cluster.set_frame_hook([&](const SimFrame& frame) {
    if (frame.type == MessageType::kImageChunk) return FrameAction::kDrop;
    if (frame.type == MessageType::kBatch && frame.sender == primary_name) {
      batch_bytes += frame.payload.size();
    }
    return frame.type == MessageType::kVote && holds_votes ? FrameAction::kHold
                                                           : FrameAction::kDeliver;
  });
  for (size_t index = 0; index < kTransactionCount; ++index) {
    const std::string home_key = fmt::format("{{{}}}{}", keys[0], index);
    std::vector<Operation> trade = MakeTrade({home_key, fmt::format("{{{}}}{}", keys[1], index)});
    if (code == OpCode::kGet) {
      trade.push_back(MakeGet(large_key));
    } else {
      // Small values are not uploaded ahead of the decision.
      trade.insert(trade.end(), 256, MakeSet(home_key, std::string(kValueBytes / 256, 'x')));
    }
    scenario.StartCall(1, trade);
  }
  for (SimProgram* controller : cluster.controllers()) cluster.KillProgram(*controller);
  cluster.RunFor(code == OpCode::kGet ? 20ms : 250ms);
  holds_votes = false;
  scenario.network().ReleaseHeldFrames();
  cluster.RunFor(1s);
  cluster.set_frame_hook(nullptr);
  EXPECT_GT(batch_bytes, kMaxLogOnlyBytes - 2 * kValueBytes);
  EXPECT_LT(batch_bytes, kMaxLogOnlyBytes + 2 * kValueBytes);
}

TEST(LargeSuffixScenario, AdmittedTransactionsDoNotExceedTheLimit) {
  RunAdmittedTransactions(OpCode::kGet);
}

TEST(LargeSuffixScenario, AdmittedLargeWritesDoNotExceedTheLimit) {
  RunAdmittedTransactions(OpCode::kSet);
}

}  // namespace
}  // namespace pairkv::large_suffix_test
