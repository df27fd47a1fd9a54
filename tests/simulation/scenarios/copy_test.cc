// Copies of buckets whose images have many chunks. Every duration is simulated time.
#include <map>
#include <set>

#include "replication/messages.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::copy_test {
namespace {

using std::chrono::milliseconds;

constexpr size_t kValueCount = 48;
constexpr size_t kValueBytes = size_t{32} << 10U;
constexpr size_t kImageBytes = kValueCount * kValueBytes;

class CopyScenario : public testing::Test {
 protected:
  static std::string FormatKey(size_t index) { return fmt::format("{{large}}{}", index); }

  void WriteLargeBucket() {
    for (size_t index = 0; index < kValueCount; ++index) WriteValue(index, 'a');
  }
  void WriteValue(size_t index, char byte) {
    scenario_.Write(FormatKey(index), values_[index] = std::string(kValueBytes, byte));
  }

  // Starts a planned move of the large bucket away from its backup, which it returns.
  SimProgram& DrainBackup() {
    SimProgram& backup = scenario_.GetBackup(FormatKey(0));
    cluster().admin().DrainNode(backup.index,
                                [](const absl::Status& status) { EXPECT_TRUE(status.ok()); });
    return backup;
  }

  // Runs until a third of the large image has been sent.
  Scenario::MatchedFrame RunUntilPartialImage(FrameAction action) {
    size_t byte_count = 0;
    return scenario_.RunUntilFrame(
        [&](const SimFrame& frame) {
          if (frame.type == MessageType::kImageChunk) byte_count += frame.payload.size();
          return byte_count >= kImageBytes / 3;
        },
        action);
  }

  void WaitForRepair(const SimProgram& node) {
    scenario_.WaitForFailover(node);
    scenario_.WaitForImages();
  }

  static uint64_t CountImages(const SimProgram& source) {
    Counters& counters = source.process->counters();
    return counters.Get("epoch_images_sent") + counters.Get("base_images_sent");
  }

  void ExpectValuesAndConvergence() {
    for (const auto& [index, value] : values_) {
      EXPECT_TRUE(scenario_.Read(FormatKey(index)) == value) << index;
    }
    scenario_.FinishAndCheck();
  }

  SimCluster& cluster() { return scenario_.cluster(); }

  Scenario scenario_{/*bucket_count=*/1};
  std::map<size_t, std::string> values_;
};

// The image of a large bucket would not fit beside the shorter copy.
TEST_F(CopyScenario, RestartedHoldersWithDifferentLogEndsNeedNoImage) {
  for (size_t index = 0; index * kValueBytes < kMinProcessLimitBytes / 15; ++index) {
    WriteValue(index, 'a');
  }
  for (SimProgram* node : cluster().nodes()) {
    node->memory_limit_bytes = kMinProcessLimitBytes;
    node->process->memory_pool().set_limit_bytes(kMinProcessLimitBytes);
  }
  for (const bool is_primary_ahead : {true, false}) {
    SimProgram* ahead = &scenario_.GetPrimary(FormatKey(0));
    SimProgram* behind = &scenario_.GetBackup(FormatKey(0));
    if (!is_primary_ahead) std::swap(ahead, behind);
    const Epoch epoch = scenario_.GetRoute(FormatKey(0)).epoch;
    behind->storage->SetHealth(SimStorage::Health::kStalled);
    scenario_.StartCall(1, {MakeIncrement("{large}count")}, {.single_attempt = true});
    cluster().RunFor(milliseconds(10));
    for (SimProgram* node : {ahead, behind}) cluster().KillProgram(*node);
    behind->storage->SetHealth(SimStorage::Health::kHealthy);
    for (SimProgram* node : {ahead, behind}) cluster().StartProgram(*node);
    ASSERT_TRUE(cluster().RunUntil(
        [&] {
          const Route route = scenario_.GetRoute(FormatKey(0));
          return route.epoch > epoch && route.is_active;
        },
        kFailoverTimeout));
    EXPECT_EQ(scenario_.Read("{large}count"), is_primary_ahead ? "1" : "2");
    EXPECT_EQ(CountImages(*ahead) + CountImages(*behind), 0) << is_primary_ahead;
  }
  ExpectValuesAndConvergence();
}

TEST_F(CopyScenario, SourceStopsAtItsWindowWhileNothingIsAcknowledged) {
  WriteLargeBucket();
  SimProgram& backup = scenario_.GetBackup(FormatKey(0));
  size_t sent_bytes = 0;
  cluster().set_frame_hook([&](const SimFrame& frame) {
    if (frame.type != MessageType::kImageChunk) return FrameAction::kDeliver;
    ImageChunk chunk;
    EXPECT_TRUE(Decode(frame.payload, chunk));
    sent_bytes += chunk.bytes.size();
    return FrameAction::kHold;
  });
  cluster().KillProgram(backup);
  ASSERT_TRUE(cluster().RunUntil([&] { return sent_bytes > 0; }, kFailoverTimeout));
  cluster().RunFor(milliseconds(150));
  EXPECT_LE(sent_bytes, size_t{384} << 10U);
  cluster().set_frame_hook(nullptr);
  scenario_.network().ReleaseHeldFrames();
  WaitForRepair(backup);
  ExpectValuesAndConvergence();
}

TEST_F(CopyScenario, ImageStartsAgainAfterAReset) {
  WriteLargeBucket();
  SimProgram& backup = scenario_.GetBackup(FormatKey(0));
  cluster().KillProgram(backup);
  const SimProgram& source = *RunUntilPartialImage(FrameAction::kDrop).sender;
  WaitForRepair(backup);
  EXPECT_EQ(source.process->counters().Get("copies_interrupted"), 1);
  ExpectValuesAndConvergence();
}

TEST_F(CopyScenario, PartialImageIsCancelledWhenItsTargetPauses) {
  WriteLargeBucket();
  SimProgram& backup = scenario_.GetBackup(FormatKey(0));
  cluster().KillProgram(backup);
  const auto [source, target] = RunUntilPartialImage(FrameAction::kDeliver);
  target->process->Pause();
  WaitForRepair(backup);
  EXPECT_FALSE(scenario_.GetRoute(FormatKey(0)).IsHolder(target->index));
  EXPECT_EQ(source->process->counters().Get("partial_images_cancelled"), 1);
  ExpectValuesAndConvergence();
}

TEST_F(CopyScenario, WritesDuringTheImageOfAMoveArriveInItsTail) {
  WriteLargeBucket();
  const SimProgram& backup = DrainBackup();
  const SimProgram& source = *RunUntilPartialImage(FrameAction::kHold).sender;
  for (size_t index = 0; index < kValueCount; index += 8) WriteValue(index, 'b');
  WriteValue(kValueCount, 'c');
  scenario_.network().ReleaseHeldFrames();
  WaitForRepair(backup);
  EXPECT_EQ(source.process->counters().Get("move_images_sent"), 1);
  EXPECT_EQ(source.process->counters().Get("copy_suffixes_refused"), 0);
  ExpectValuesAndConvergence();
}

TEST_F(CopyScenario, FailoverOvertakesThePartialImageOfAMove) {
  WriteLargeBucket();
  SimProgram& backup = DrainBackup();
  const SimProgram& source = *RunUntilPartialImage(FrameAction::kHold).sender;
  WriteValue(0, 'b');
  const uint64_t image_count = CountImages(source);
  cluster().KillProgram(backup);
  cluster().RunFor(milliseconds(100));
  EXPECT_TRUE(scenario_.GetRoute(FormatKey(0)).is_active);
  scenario_.network().ReleaseHeldFrames();
  WaitForRepair(backup);
  // The partial image is discarded, and the bucket serves while one more is sent.
  EXPECT_EQ(CountImages(source), image_count + 1);
  ExpectValuesAndConvergence();
}

TEST_F(CopyScenario, MovePausesBetweenBursts) {
  constexpr Duration kLatency = milliseconds(2);
  WriteLargeBucket();
  scenario_.network().options().min_latency = scenario_.network().options().max_latency = kLatency;
  const SimProgram& backup = DrainBackup();
  scenario_.RunUntilFrame(MessageType::kImageChunk, FrameAction::kDeliver);
  const Time start_time = scenario_.now();
  scenario_.RunUntilFrame(MessageType::kCopyEnd, FrameAction::kDeliver);
  // Each burst of 128 KiB takes one latency, and the pause after it three.
  EXPECT_GE(scenario_.now() - start_time, (kImageBytes >> 17U) * 4 * kLatency);
  WaitForRepair(backup);
  ExpectValuesAndConvergence();
}

// The parameter is the rate of each host's link, in bytes per second.
class LimitedLinkScenario : public CopyScenario, public testing::WithParamInterface<size_t> {};

TEST_P(LimitedLinkScenario, ImageFillsTheLinkWithAShortQueue) {
  constexpr size_t kLargeValueCount = 4 * kValueCount;
  const auto get_send_duration = [](size_t byte_count) {
    return Duration(byte_count * std::micro::den / GetParam());
  };
  const auto measure_write = [&] {
    const Time start_time = scenario_.now();
    scenario_.Write("{large}small", "value");
    return scenario_.now() - start_time;
  };
  for (size_t index = 0; index < kLargeValueCount; ++index) WriteValue(index, 'a');
  auto& network = scenario_.network().options();
  network.min_latency = network.max_latency = milliseconds(1);
  network.host_bytes_per_second = GetParam();
  const Duration idle_latency = measure_write();
  SimProgram& backup = scenario_.GetBackup(FormatKey(0));
  cluster().KillProgram(backup);
  scenario_.RunUntilFrame(MessageType::kImageChunk, FrameAction::kDeliver);
  const Time start_time = scenario_.now();
  int write_count = 0;
  for (; scenario_.GetRoute(FormatKey(0)).has_log_only_holder(); ++write_count) measure_write();
  const Duration image_duration = scenario_.now() - start_time;
  EXPECT_LE(image_duration, 1.2 * get_send_duration(kLargeValueCount * kValueBytes));
  // A write passes the source's queue twice: in its batch, and in its reply.
  EXPECT_LE(image_duration,
            write_count * (idle_latency + 2 * get_send_duration(size_t{128} << 10U)));
  ExpectValuesAndConvergence();
}

INSTANTIATE_TEST_SUITE_P(Rates, LimitedLinkScenario, testing::Values(16'000'000, 32'000'000));

// The bucket is idle, and its source is nobody's backup, so no node awaits an answer from it.
TEST_F(CopyScenario, SourceThatFailsSilentlyIsReplacedWithinASecond) {
  WriteValue(0, 'a');
  cluster().RunFor(std::chrono::seconds(1));
  const SimProgram& source = scenario_.GetPrimary(FormatKey(0));
  DrainBackup();
  ASSERT_TRUE(cluster().RunUntil([&] { return !scenario_.GetRoute(FormatKey(0)).is_active; },
                                 kFailoverTimeout));
  cluster().CutPower(source.host);
  EXPECT_EQ(
      scenario_.Execute(1, {MakeSet(FormatKey(1), "after")}, {.timeout = std::chrono::seconds(1)})
          .outcome,
      Outcome::kCommitted);
  ExpectValuesAndConvergence();
}

// The backup has received one of two writes when the pair enters a new epoch.
TEST_F(CopyScenario, BackupThatIsBehindNeedsNoImage) {
  WriteLargeBucket();
  const Route route = scenario_.GetRoute(FormatKey(0));
  const SimProgram& primary = scenario_.GetPrimary(FormatKey(0));
  // Without other nodes, the next epoch has the same pair.
  for (SimProgram* node : cluster().nodes()) {
    if (!route.IsHolder(node->index)) cluster().KillProgram(*node);
    cluster().RunFor(milliseconds(100));
  }
  scenario_.StartCall(0, {MakeSet(FormatKey(0), values_[0] = "received")});
  scenario_.RunUntilFrame(MessageType::kBatchAck, FrameAction::kHold);
  scenario_.StartCall(0, {MakeSet(FormatKey(1), values_[1] = "not received")});
  scenario_.RunUntilFrame(MessageType::kBatch, FrameAction::kHold);
  SimProgram& backup = scenario_.GetBackup(FormatKey(0));
  cluster().KillProgram(backup);
  scenario_.network().ReleaseHeldFrames();
  cluster().StartProgram(backup);
  const uint64_t image_count = CountImages(primary);
  ASSERT_TRUE(cluster().RunUntil(
      [&] {
        const Route current = scenario_.GetRoute(FormatKey(0));
        return current.is_active && current.epoch > route.epoch;
      },
      kFailoverTimeout));
  scenario_.WaitForImages();
  EXPECT_EQ(CountImages(primary), image_count);
  ExpectValuesAndConvergence();
}

TEST(CongestedSourceScenario, SilenceOfAllTargetsStartsNoFurtherImages) {
  Scenario scenario(/*bucket_count=*/256);
  const Route pair = scenario.GetRoute("key");
  for (int count = 0; count < 16; ++count) {
    const std::string key = scenario.FindKey([&](const Route& route) {
      return route.IsHolder(pair.primary.node) && route.IsHolder(pair.backup.node);
    });
    scenario.Write(key, std::string(size_t{512} << 10U, 'a'));
  }
  const std::string source_name = scenario.GetPrimary("key").name;
  SimProgram& backup = scenario.GetBackup("key");
  size_t sent_bytes = 0;
  std::set<std::string> targets;
  scenario.cluster().set_frame_hook([&](const SimFrame& frame) {
    if (frame.sender != source_name || frame.type != MessageType::kImageChunk) {
      return FrameAction::kDeliver;
    }
    sent_bytes += frame.payload.size();
    targets.emplace(frame.receiver);
    return FrameAction::kHold;
  });
  scenario.cluster().KillProgram(backup);
  // Images start one after the other, and up to two stalled targets do not count.
  ASSERT_TRUE(scenario.cluster().RunUntil([&] { return targets.size() > 2; }, kFailoverTimeout));
  scenario.cluster().RunFor(milliseconds(50));
  const size_t window_bytes = sent_bytes;
  scenario.cluster().RunFor(milliseconds(250));
  EXPECT_EQ(sent_bytes, window_bytes);
  scenario.cluster().set_frame_hook(nullptr);
  scenario.network().ReleaseHeldFrames();
  scenario.WaitForFailover(backup);
  scenario.FinishAndCheck();
}

// The source learns of the cancellation and of the second move together, and sees no difference.
TEST(MoveScenario, RefusedCopyIsRepeatedAfterAMissedCancellation) {
  Scenario scenario(/*bucket_count=*/1);
  SimCluster& cluster = scenario.cluster();
  scenario.Write("key", "value");
  const SimProgram& source = scenario.GetPrimary("key");
  const SimProgram& backup = scenario.GetBackup("key");
  const auto expect_ok = [](const absl::Status& status) { EXPECT_TRUE(status.ok()); };
  const auto get_target = [&] { return scenario.GetRoute("key").move_target.node; };
  cluster.admin().DrainNode(backup.index, expect_ok);
  scenario.RunUntilFrame(MessageType::kCopyEnd, FrameAction::kHold);
  const NodeId target = get_target();
  // The following steps fit between two heartbeats, so the source stays responsive.
  scenario.RunUntilFrame(
      [&](const SimFrame& frame) {
        return frame.type == MessageType::kControl && frame.sender == source.name;
      },
      FrameAction::kDeliver);
  const HostIndex controller_host = cluster.FindActiveController()->host;
  scenario.network().BlockPath(controller_host, source.host);
  for (const SimProgram* node : cluster.nodes()) {
    if (node != &source && node != &backup) cluster.admin().DrainNode(node->index, expect_ok);
  }
  ASSERT_TRUE(cluster.RunUntil([&] { return get_target() != target; }, kFailoverTimeout));
  cluster.RunFor(milliseconds(50));
  scenario.network().ReleaseHeldFrames();
  ASSERT_TRUE(cluster.RunUntil([&] { return source.process->counters().Get("copies_refused") > 0; },
                               kFailoverTimeout));
  cluster.admin().UndrainNode(target, expect_ok);
  ASSERT_TRUE(cluster.RunUntil([&] { return get_target() == target; }, kFailoverTimeout));
  scenario.network().ResetConnections(controller_host);
  scenario.network().UnblockPath(controller_host, source.host);
  EXPECT_TRUE(cluster.RunUntil([&] { return scenario.GetRoute("key").IsHolder(target); },
                               kFailoverTimeout));
  scenario.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::copy_test
