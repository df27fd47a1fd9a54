// ClientCore::CountKeys and CountKeysAtomically, which SCAN and DBSIZE use.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::key_count_test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kCounter = 0;
constexpr size_t kWriter = 1;
constexpr uint32_t kBucketCount = 28;

class KeyCountScenario : public testing::Test {
 protected:
  KeyCountScenario() {
    scenario_.Write(keys_[0], "1", kCounter);
    CountKeys();  // Opens the channels.
    scenario_.cluster().RunFor(std::chrono::milliseconds(200));
  }

  KeyCount CountKeys(uint64_t max_bucket_key_count = UINT64_MAX) {
    std::optional<KeyCount> result;
    SimProgram& program = scenario_.GetClient(kCounter);
    program.process->PostEvent([&] {
      program.client->CountKeys(max_bucket_key_count,
                                [&](KeyCount count) { result = std::move(count); });
    });
    EXPECT_TRUE(scenario_.cluster().RunUntil([&] { return result.has_value(); }, kFailoverTimeout));
    return result.value_or(KeyCount());
  }

  void StartAtomicCount() {
    total_.reset();
    SimProgram& program = scenario_.GetClient(kCounter);
    program.process->PostEvent([this, &program] {
      program.client->CountKeysAtomically(
          Duration::zero(), [this](absl::StatusOr<uint64_t> total) { total_ = std::move(total); });
    });
  }

  // Returns UINT64_MAX after a failure.
  uint64_t WaitForAtomicCount() {
    scenario_.cluster().RunUntil([&] { return total_.has_value(); }, kFailoverTimeout);
    return total_ ? total_->value_or(UINT64_MAX) : UINT64_MAX;
  }

  BucketId GetBucket(size_t key_index) { return scenario_.GetRoute(keys_[key_index]).bucket; }

  std::optional<absl::StatusOr<uint64_t>> total_;
  Scenario scenario_{kBucketCount, kTwoRounds};
  const std::vector<std::string> keys_ = scenario_.FindKeysOnSeparateNodes(2);
};

TEST_F(KeyCountScenario, CountsEveryBucketUpToTheLimit) {
  scenario_.Write(keys_[1], "1");
  scenario_.Write("{" + keys_[1] + "}neighbour", "1");
  EXPECT_EQ(CountKeys().key_count, 3);
  EXPECT_THAT(CountKeys().uncounted_buckets, IsEmpty());
  EXPECT_EQ(CountKeys(1).key_count, 1);
  EXPECT_THAT(CountKeys(1).uncounted_buckets, ElementsAre(GetBucket(1)));
}

TEST_F(KeyCountScenario, LeavesOutAReturnedWriteThatIsStillPrepared) {
  const auto& trade = scenario_.StartCall(kWriter, MakeTrade(keys_));
  scenario_.RunUntilFrame(MessageType::kDecision, FrameAction::kHold);
  ASSERT_TRUE(scenario_.WaitForResult(trade).is_committed());
  EXPECT_THAT(CountKeys().uncounted_buckets, Contains(GetBucket(1)));
}

TEST_F(KeyCountScenario, LeavesOutAnUncommittedWrite) {
  scenario_.StartCall(kWriter, {MakeSet(keys_[1], "1")});
  scenario_.RunUntilFrame(MessageType::kBatch, FrameAction::kHold);
  const KeyCount count = CountKeys();
  EXPECT_EQ(count.key_count, 1);
  EXPECT_THAT(count.uncounted_buckets, ElementsAre(GetBucket(1)));
}

TEST_F(KeyCountScenario, LeavesOutAnExpiredKey) {
  Operation set = MakeSet(keys_[1], "1");
  set.number = 20;
  ASSERT_TRUE(scenario_.Execute(kWriter, {set}).is_committed());
  scenario_.cluster().RunFor(std::chrono::milliseconds(30));
  EXPECT_EQ(CountKeys().key_count, 1);
}

// The simulator charges nothing for CPU time, so this counts the entries of one loop iteration.
TEST_F(KeyCountScenario, ManyExpiredKeysAreDeletedOverSeveralIterations) {
  constexpr int kKeyCount = 20'000;
  std::vector<Operation> sets;
  for (int index = 0; index < kKeyCount; ++index) {
    sets.push_back(
        {.code = OpCode::kSet, .key = fmt::format("{{{}}}{}", keys_[1], index), .number = 50});
  }
  SimCluster& cluster = scenario_.cluster();
  std::optional<Result> result;
  cluster.MakeExecutor(kWriter)(std::move(sets), {},
                                [&](Result done) { result = std::move(done); });
  ASSERT_TRUE(cluster.RunUntil([&] { return result.has_value(); }, kFailoverTimeout));
  cluster.RunFor(std::chrono::milliseconds(50));

  const SimProgram& primary = scenario_.GetPrimary(keys_[1]);
  size_t batch_count = 0;
  cluster.set_frame_hook([&](const SimFrame& frame) {
    if (frame.type == MessageType::kBatch && frame.sender == primary.name) ++batch_count;
    return FrameAction::kDeliver;
  });
  std::optional<KeyPage> page;
  SimProgram& counter = scenario_.GetClient(kCounter);
  counter.process->PostEvent([&] {
    counter.client->QueryBucket(
        RequestKind::kScanKeys, GetBucket(1), EncodeToString(ListKeysBody{}),
        [&](const auto& body) { EXPECT_TRUE(body.ok() && Decode(*body, page.emplace())); });
  });
  ASSERT_TRUE(cluster.RunUntil([&] { return page.has_value(); }, kFailoverTimeout));
  cluster.set_frame_hook(nullptr);
  EXPECT_THAT(page->items, IsEmpty());
  EXPECT_GE(batch_count, 8);
}

TEST_F(KeyCountScenario, CountsNothingWhileANodeIsUnreachable) {
  scenario_.CutLinks(scenario_.GetClient(kCounter), {&scenario_.GetPrimary(keys_[1])});
  const KeyCount count = CountKeys();
  EXPECT_EQ(count.key_count, 0);
  EXPECT_EQ(count.uncounted_buckets.size(), kBucketCount);
}

TEST_F(KeyCountScenario, AReplacedPrimaryIsNotCounted) {
  scenario_.cluster().RunFor(std::chrono::seconds(2));  // Ends the client's long polls for the map.
  SimProgram& primary = scenario_.GetPrimary(keys_[1]);
  std::vector<SimProgram*> others = scenario_.cluster().nodes();
  std::erase(others, &primary);
  std::ranges::copy(scenario_.cluster().controllers(), std::back_inserter(others));
  others.push_back(&scenario_.GetClient(kWriter));
  scenario_.CutLinks(primary, others);
  scenario_.WaitForFailover(primary);
  scenario_.Write(keys_[1], "1", kWriter);
  // The idle client keeps the old map, and so asks the old primary too.
  EXPECT_EQ(CountKeys().uncounted_buckets.size(), kBucketCount);
  scenario_.cluster().RunFor(std::chrono::milliseconds(200));
  // A count during one of the moves that follow the failover rightly falls back too.
  const auto early_count = CountKeys();
  EXPECT_TRUE(early_count.key_count == 2 || early_count.uncounted_buckets.size() == kBucketCount);
  scenario_.WaitForImages();
  scenario_.cluster().RunFor(std::chrono::milliseconds(200));
  EXPECT_EQ(CountKeys().key_count, 2);
}

TEST_F(KeyCountScenario, AtomicCountWaitsForAReturnedWriteThatIsStillPrepared) {
  const auto& trade = scenario_.StartCall(kWriter, MakeTrade(keys_));
  scenario_.RunUntilFrame(MessageType::kDecision, FrameAction::kHold);
  ASSERT_TRUE(scenario_.WaitForResult(trade).is_committed());
  StartAtomicCount();
  scenario_.cluster().RunFor(std::chrono::milliseconds(20));
  scenario_.network().ReleaseHeldFrames();
  EXPECT_EQ(WaitForAtomicCount(), 2);
}

TEST_F(KeyCountScenario, AtomicCountWaitsForTheKeyThatAReturnedScriptCreates) {
  const auto& script = scenario_.StartCallAsScript(kWriter, MakeTrade(keys_));
  scenario_.RunUntilFrame(MessageType::kDecision, FrameAction::kHold);
  ASSERT_TRUE(scenario_.WaitForResult(script).is_committed());
  StartAtomicCount();
  scenario_.cluster().RunFor(std::chrono::milliseconds(20));
  scenario_.network().ReleaseHeldFrames();
  EXPECT_EQ(WaitForAtomicCount(), 2);
}

TEST_F(KeyCountScenario, AtomicCountIgnoresAReplacedPrimary) {
  scenario_.cluster().RunFor(std::chrono::seconds(2));  // Ends the client's long polls for the map.
  SimProgram& primary = scenario_.GetPrimary(keys_[1]);
  std::vector<SimProgram*> others = scenario_.cluster().nodes();
  std::erase(others, &primary);
  std::ranges::copy(scenario_.cluster().controllers(), std::back_inserter(others));
  scenario_.CutLinks(primary, others);
  scenario_.WaitForFailover(primary);
  scenario_.Write(keys_[1], "1", kWriter);
  StartAtomicCount();
  EXPECT_EQ(WaitForAtomicCount(), 2);
}

TEST_F(KeyCountScenario, AtomicCountIsExactWhileAnUnrelatedClockIsAhead) {
  const std::string& late_name = scenario_.GetPrimary(keys_[1]).name;
  for (SimProgram* node : scenario_.cluster().nodes()) {
    if (node->name != late_name && node != &scenario_.GetPrimary(keys_[0])) {
      node->process->StepWallClock(std::chrono::seconds(1));
    }
  }
  for (int64_t ttl_ms = 10; ttl_ms < 80; ttl_ms += 2) {
    std::vector<Operation> trade = MakeTrade(keys_);
    for (const std::string& key : keys_) trade.push_back({OpCode::kExpire, 0, key, {}, {}, ttl_ms});
    ASSERT_TRUE(scenario_.Execute(kWriter, trade).is_committed());
    scenario_.cluster().RunFor(std::chrono::milliseconds(5));
    scenario_.network().SetExtraLatency(scenario_.GetPrimary(keys_[1]).host,
                                        std::chrono::milliseconds(3));
    StartAtomicCount();
    EXPECT_THAT(WaitForAtomicCount(), testing::AnyOf(0, 2)) << "ttl_ms=" << ttl_ms;
    scenario_.network().SetExtraLatency(scenario_.GetPrimary(keys_[1]).host, {});
    scenario_.cluster().RunFor(std::chrono::seconds(2));
  }
}

TEST_F(KeyCountScenario, AtomicCountWaitsForTheSlowerClockWhileKeysKeepExpiring) {
  constexpr int kPairCount = 1000;
  SimCluster& cluster = scenario_.cluster();
  const SimProgram& fast_node = scenario_.GetPrimary(keys_[1]);
  std::vector<Operation> sets;
  for (int index = 0; index < kPairCount; ++index) {
    for (const std::string& key : keys_) {
      sets.push_back({.code = OpCode::kSet,
                      .key = fmt::format("{{{}}}{}", key, index),
                      .number = 500 + 2 * index});
    }
  }
  std::optional<Result> result;
  cluster.MakeExecutor(kWriter)(std::move(sets), {},
                                [&](Result done) { result = std::move(done); });
  ASSERT_TRUE(cluster.RunUntil([&] { return result.has_value(); }, kFailoverTimeout));
  ASSERT_TRUE(result->is_committed());
  fast_node.process->StepWallClock(std::chrono::milliseconds(51));
  cluster.RunFor(std::chrono::milliseconds(600));
  for (int round = 0; round < 5; ++round) {
    StartAtomicCount();
    const uint64_t expiring_count = WaitForAtomicCount() - 1;  // Without `keys_[0]`.
    EXPECT_EQ(expiring_count % 2, 0) << expiring_count;
    EXPECT_GT(expiring_count, kPairCount) << "the count has waited for most keys to expire";
    EXPECT_LT(expiring_count, 2 * kPairCount);
    // The slower node has deleted every key that the count omits.
    const size_t last_omitted_index = kPairCount - expiring_count / 2 - 1;
    const std::string key = fmt::format("{{{}}}{}", keys_[0], last_omitted_index);
    EXPECT_FALSE(scenario_.Execute(kWriter, {MakeGet(key)}).results.at(0).found);
  }
}

}  // namespace
}  // namespace pairkv::key_count_test
