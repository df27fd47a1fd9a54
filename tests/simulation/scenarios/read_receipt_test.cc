// A read waits for the syncs of its own bucket, and for no others.
#include <gtest/gtest.h>

#include <algorithm>

#include "tests/simulation/scenarios/planted_failure.h"
#include "tests/simulation/scenarios/raw_request.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::read_receipt_test {
namespace {

using namespace std::chrono_literals;

// Seven nodes have 42 links, so some link has two buckets.
constexpr uint32_t kBucketCount = 56;
// Many round trips, but less than the time after which a stalled disk causes a failover.
constexpr Duration kStallDuration = 10ms;

// Two keys in different buckets of one replication link.
struct SharedLink {
  SharedLink() : scenario(kBucketCount) {
    scenario.Write(read_key, "old");
    scenario.Write(written_key, "old");
    scenario.cluster().RunFor(1s);
  }

  static bool IsOnSameLink(const Route& first, const Route& second) {
    return first.bucket != second.bucket && first.primary == second.primary &&
           first.backup == second.backup;
  }
  Scenario::PendingResult& StartStalledWrite(SimProgram& stalled_node) {
    stalled_node.storage->SetHealth(SimStorage::Health::kStalled);
    Scenario::PendingResult& write = scenario.StartCall(1, {MakeSet(written_key, "new")});
    scenario.cluster().RunFor(2ms);
    return write;
  }
  void FinishAndCheck() {
    primary.storage->SetHealth(SimStorage::Health::kHealthy);
    backup.storage->SetHealth(SimStorage::Health::kHealthy);
    scenario.FinishAndCheck();
  }

  Scenario scenario;
  const std::string read_key = scenario.FindKey([this](const Route& route) {
    return std::ranges::any_of(scenario.cluster().GetMap().routes(),
                               [&](const Route& other) { return IsOnSameLink(route, other); });
  });
  const std::string written_key = scenario.FindKey(
      [this](const Route& route) { return IsOnSameLink(route, scenario.GetRoute(read_key)); });
  SimProgram& primary = scenario.GetPrimary(read_key);
  SimProgram& backup = scenario.GetBackup(read_key);
};

void ExpectReadDuringStall(SharedLink& link, SimProgram& stalled_node) {
  const auto& write = link.StartStalledWrite(stalled_node);
  const auto& read = link.scenario.StartCall(0, {MakeGet(link.read_key)});
  link.scenario.cluster().RunFor(kStallDuration);
  EXPECT_FALSE(write.has_value());
  EXPECT_EQ(read ? read->results.at(0).value : "no result", "old");
  link.FinishAndCheck();
}

TEST(ReadReceiptScenario, ReadOvertakesTheBackupsSyncOfAnotherBucket) {
  SharedLink link;
  ExpectReadDuringStall(link, link.backup);
}

TEST(ReadReceiptScenario, ReadOvertakesThePrimarysSyncOfAnotherBucket) {
  SharedLink link;
  ExpectReadDuringStall(link, link.primary);
}

TEST(ReadReceiptScenario, BackupWithoutAPendingSyncSendsOnlyTheAcknowledgement) {
  SharedLink link;
  const uint64_t& receipt_count = link.primary.process->counters().Get("replication_receipts");
  const uint64_t previous_count = receipt_count;
  const auto& read = link.scenario.StartCall(0, {MakeGet(link.read_key)});
  link.scenario.cluster().RunFor(kStallDuration);
  EXPECT_TRUE(read.has_value());
  EXPECT_EQ(receipt_count, previous_count);
  link.FinishAndCheck();
}

void RunReadOfUnsyncedValue() {
  SharedLink link;
  link.StartStalledWrite(link.backup);
  const auto& read = link.scenario.StartCall(0, {MakeGet(link.written_key)});
  link.scenario.cluster().RunFor(kStallDuration);
  EXPECT_FALSE(read.has_value());
  link.FinishAndCheck();
}

TEST(ReadReceiptScenario, ReadOfUnsyncedValueWaits) { RunReadOfUnsyncedValue(); }

// The former backup rejects the batch of the read, but its BatchAck waits for a sync.
void RunReadAtReplacedPrimary() {
  SharedLink link;
  Scenario& scenario = link.scenario;
  SimCluster& cluster = scenario.cluster();
  RawSession reader(scenario, link.read_key);
  RawSession writer(scenario, link.written_key);
  const OperationView get{.code = OpCode::kGet, .key = link.read_key};
  ASSERT_TRUE(reader.WaitForReply(reader.SendRequest({get})).ok());

  std::vector<SimProgram*> others = cluster.nodes();
  std::erase(others, &link.primary);
  std::erase(others, &link.backup);
  others.insert(others.end(), cluster.controllers().begin(), cluster.controllers().end());
  others.insert(others.end(), cluster.clients().begin(), cluster.clients().end());
  scenario.CutLinks(link.primary, others);
  cluster.set_frame_hook([&](const SimFrame& frame) {
    const bool is_held = frame.sender == link.primary.name && frame.receiver == link.backup.name;
    return is_held ? FrameAction::kHold : FrameAction::kDeliver;
  });
  scenario.WaitForFailover(link.primary);
  scenario.WaitForImages();
  scenario.Write(link.read_key, "new");

  link.StartStalledWrite(link.backup);
  writer.SendRequest({{.code = OpCode::kSet, .key = link.written_key, .value = "rejected"}});
  cluster.RunFor(2ms);
  const uint64_t read_id = reader.SendRequest({get});
  cluster.RunFor(2ms);
  cluster.set_frame_hook(nullptr);
  scenario.network().ReleaseHeldFrames();
  EXPECT_EQ(reader.WaitForReply(read_id, kStallDuration).code, ReplyCode::kUnknown);
  link.backup.storage->SetHealth(SimStorage::Health::kHealthy);
  EXPECT_EQ(reader.WaitForReply(read_id).code, ReplyCode::kWrongRoute);
  link.FinishAndCheck();
}

TEST(ReadReceiptScenario, ReplacedPrimaryGetsNoReceipt) { RunReadAtReplacedPrimary(); }

#ifdef PAIRKV_PLANTED_BUGS
TEST(ReadReceiptScenario, FailsWithPlantedBugs) {
  ExpectFailureWithPlantedBug(PlantedBug::kReceiptCommitsEntries, RunReadOfUnsyncedValue);
  ExpectFailureWithPlantedBug(PlantedBug::kReceiptIgnoresRejection, RunReadAtReplacedPrimary);
}
#endif

}  // namespace
}  // namespace pairkv::read_receipt_test
