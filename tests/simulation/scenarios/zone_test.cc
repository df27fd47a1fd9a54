// Faults of a whole zone, under load. Every duration is simulated time.
#include <gmock/gmock.h>

#include "tests/simulation/cluster/convergence.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::zone_test {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

class ZoneScenario : public testing::Test {
 protected:
  static constexpr size_t kNodeCount = 12;

  ZoneScenario() {
    scenario_.StartWorkload();
    cluster_.RunFor(1s);
  }

  // Offset 0 is the zone of the controller that was active at the start.
  std::string GetZone(size_t offset) const {
    return cluster_.controllers()[(active_index_ + offset) % 3]->zone;
  }

  std::vector<SimProgram*> ListPrograms(const std::string& zone) const {
    std::vector<SimProgram*> programs;
    for (const auto* group : {&cluster_.nodes(), &cluster_.controllers()}) {
      std::ranges::copy_if(*group, std::back_inserter(programs),
                           [&](const SimProgram* program) { return program->zone == zone; });
    }
    return programs;
  }

  void CutZoneLink(const std::string& first, const std::string& second) {
    for (const SimProgram* program : ListPrograms(first)) {
      scenario_.CutLinks(*program, ListPrograms(second));
    }
  }

  // Returns the milliseconds until every bucket serves with a route that `is_expected`.
  int64_t MeasureRepair(const std::function<bool(const Route&)>& is_expected) {
    const Time start_time = scenario_.now();
    while (scenario_.now() - start_time < 10s &&
           !(std::ranges::all_of(cluster_.GetMap().routes(), is_expected) &&
             CheckServing(cluster_).ok())) {
      cluster_.RunFor(5ms);
    }
    const int64_t duration_ms = ToMilliseconds(scenario_.now() - start_time);
    RecordProperty("repair_ms", static_cast<int>(duration_ms));
    return duration_ms;
  }

  int64_t MeasureEvacuation(const std::string& zone) {
    return MeasureRepair([&](const Route& route) {
      return GetZone(route.primary) != zone && GetZone(route.backup) != zone &&
             GetZone(route.primary) != GetZone(route.backup);
    });
  }

  std::string GetZone(const Member& member) const { return cluster_.nodes()[member.node]->zone; }

  uint64_t GetControllerCounter(std::string_view name) const {
    uint64_t count = 0;
    for (const SimProgram* controller : cluster_.controllers()) {
      if (controller->is_running()) count += controller->process->counters().Get(name);
    }
    return count;
  }

  std::string GetZoneProblem(const std::string& zone) {
    const std::vector<ZoneSummary> zones = cluster_.FetchStatus().value().zones;
    return std::ranges::find(zones, zone, &ZoneSummary::name)->problem;
  }

  Scenario scenario_{SimClusterOptions{.node_count = kNodeCount,
                                       .host_count = kNodeCount,
                                       .zone_count = 3,
                                       .bucket_count = 96,
                                       .partner_count = 6}};
  SimCluster& cluster_ = scenario_.cluster();
  const size_t active_index_ = cluster_.FindActiveController()->index;
};

TEST_F(ZoneScenario, ZoneWithoutTheActiveControllerLosesPower) {
  for (const SimProgram* program : ListPrograms(GetZone(1))) cluster_.CutPower(program->host);
  EXPECT_LT(MeasureEvacuation(GetZone(1)), 200);
  scenario_.FinishAndCheck();
}

TEST_F(ZoneScenario, ZoneOfTheActiveControllerLosesPower) {
  for (const SimProgram* program : ListPrograms(GetZone(0))) cluster_.CutPower(program->host);
  EXPECT_LT(MeasureEvacuation(GetZone(0)), 500);
  scenario_.FinishAndCheck();
}

TEST_F(ZoneScenario, IsolatedControllerThatReachesTheStoreEvictsNobodyAndIsReplaced) {
  CutZoneLink(GetZone(0), GetZone(1));
  CutZoneLink(GetZone(0), GetZone(2));
  EXPECT_LT(MeasureEvacuation(GetZone(0)), 500);
  cluster_.RunFor(10s);
  EXPECT_EQ(GetControllerCounter("controller_evictions"), kNodeCount / 3);
  EXPECT_EQ(GetControllerCounter("controller_takeovers"), 2);
  scenario_.FinishAndCheck();
}

// The connections time out after a few seconds, which must not restart the nodes' silence.
TEST_F(ZoneScenario, IsolatedControllerWithoutAStandbyEvictsNobody) {
  for (const size_t offset : {1, 2}) {
    cluster_.KillProgram(*cluster_.controllers()[(active_index_ + offset) % 3]);
    CutZoneLink(GetZone(0), GetZone(offset));
  }
  cluster_.RunFor(3s);
  for (const SimProgram* node : cluster_.nodes()) {
    if (node->zone != GetZone(0)) scenario_.network().ResetConnections(node->host);
  }
  cluster_.RunFor(20s);
  EXPECT_EQ(GetControllerCounter("controller_evictions"), 0);
  scenario_.FinishAndCheck();
}

TEST_F(ZoneScenario, TwoZonesLoseEachOther) {
  CutZoneLink(GetZone(1), GetZone(2));
  const auto avoids_link = [&](const Route& route) {
    return GetZone(route.primary) == GetZone(0) || GetZone(route.backup) == GetZone(0);
  };
  EXPECT_LT(MeasureRepair(avoids_link), 400);
  cluster_.RunFor(100ms);
  std::set<std::string> primary_zones;
  for (const Route& route : cluster_.GetMap().routes())
    primary_zones.insert(GetZone(route.primary));
  EXPECT_EQ(primary_zones.size(), 2);
  cluster_.RunFor(10s);
  EXPECT_EQ(GetZoneProblem(GetZone(1)), "it has no working link to zone " + GetZone(2));
  EXPECT_EQ(GetControllerCounter("controller_cut_zone_links"), 1);
  for (const char* name :
       {"controller_cut_links", "controller_evictions", "controller_exclusions"}) {
    EXPECT_EQ(GetControllerCounter(name), 0) << name;
  }
  scenario_.FinishAndCheck();
  cluster_.RunFor(5s);
  EXPECT_EQ(GetZoneProblem(GetZone(1)), "");
}

TEST_F(ZoneScenario, NodeThatLosesAZoneCutsOnlyItsOwnLinks) {
  scenario_.CutLinks(*ListPrograms(GetZone(1)).front(), ListPrograms(GetZone(2)));
  cluster_.RunFor(3s);
  EXPECT_EQ(GetControllerCounter("controller_cut_zone_links"), 0);
  EXPECT_GT(GetControllerCounter("controller_cut_links"), 0);
  scenario_.FinishAndCheck();
}

TEST_F(ZoneScenario, ZoneWithSlowDisksIsAvoided) {
  for (SimProgram* program : ListPrograms(GetZone(1))) {
    if (program->is_node())
      program->storage->options() = {.min_latency = 100ms, .max_latency = 101ms};
  }
  EXPECT_LT(MeasureEvacuation(GetZone(1)), 2000);
  EXPECT_THAT(GetZoneProblem(GetZone(1)), HasSubstr("its log writes took"));
  EXPECT_EQ(GetControllerCounter("controller_exclusions"), kNodeCount / 3);
  for (SimProgram* node : cluster_.nodes()) node->storage->options() = cluster_.options().storage;
  scenario_.FinishAndCheck();
}

TEST_F(ZoneScenario, ReturningZoneGetsItsBucketsBackAFewAtATime) {
  for (SimProgram* program : ListPrograms(GetZone(1))) cluster_.KillProgram(*program);
  MeasureEvacuation(GetZone(1));
  scenario_.WaitForImages();
  scenario_.HealCluster();
  for (int step = 0; step < 1000; ++step) {
    cluster_.RunFor(2ms);
    std::map<NodeId, int> move_counts;
    for (const Route& route : cluster_.GetMap().routes()) {
      if (route.move_target.node == kNoNode) continue;
      ASSERT_LE(++move_counts[route.move_target.node], 2);
    }
  }
  EXPECT_GE(GetControllerCounter("controller_returns"), 60);
  scenario_.FinishAndCheck();
}

TEST_F(ZoneScenario, SlowDisksInEveryZoneExcludeNobody) {
  for (SimProgram* node : cluster_.nodes()) {
    node->storage->options() = {.min_latency = 100ms, .max_latency = 101ms};
  }
  cluster_.RunFor(10s);
  EXPECT_EQ(GetControllerCounter("controller_exclusions"), 0);
  for (SimProgram* node : cluster_.nodes()) node->storage->options() = cluster_.options().storage;
  scenario_.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::zone_test
