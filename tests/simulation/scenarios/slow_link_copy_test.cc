// An image occupies the slow link of a healthy source for seconds of simulated time.
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::slow_link_copy_test {
namespace {

using namespace std::chrono_literals;

// The parameter is the rate of each link in bytes per second.
class SlowLinkCopyScenario : public testing::TestWithParam<size_t> {
 protected:
  SlowLinkCopyScenario() {
    constexpr size_t kValueBytes = 20'000;
    for (size_t index = 0; index < 5 * GetParam() / kValueBytes; ++index) {
      scenario_.Write(fmt::format("large{}", index), std::string(kValueBytes, 'a'));
    }
    scenario_.network().options().host_bytes_per_second = GetParam();
  }

  void ExpectCopyWithoutFailoverOfSource() {
    const Time deadline = scenario_.now() + 20s;
    for (Route route = old_route_;
         route.IsHolder(old_route_.backup.node) || !route.is_active || route.has_log_only_holder();
         route = scenario_.GetRoute("key")) {
      ASSERT_LT(scenario_.now(), deadline);
      scenario_.Write("key", "value");
      scenario_.cluster().RunFor(100ms);
    }
    const bool is_source_kept = scenario_.GetRoute("key").IsHolder(old_route_.primary.node) &&
                                scenario_.GetRoute("key").epoch == old_route_.epoch + 1;
    scenario_.network().options().host_bytes_per_second = 0;
    scenario_.FinishAndCheck();
    EXPECT_TRUE(is_source_kept);
  }

  void DrainBackup() {
    scenario_.cluster().admin().DrainNode(
        old_route_.backup.node, [](const absl::Status& status) { EXPECT_TRUE(status.ok()); });
  }

  Scenario scenario_{/*bucket_count=*/1};
  const Route old_route_ = scenario_.GetRoute("key");
};

TEST_P(SlowLinkCopyScenario, SourceOfAMoveKeepsItsBucket) {
  DrainBackup();
  ExpectCopyWithoutFailoverOfSource();
}

TEST_P(SlowLinkCopyScenario, SurvivorOfAFailoverKeepsItsBucket) {
  scenario_.cluster().KillProgram(scenario_.GetBackup("key"));
  scenario_.cluster().RunFor(1s);
  scenario_.Write("key", "value");  // The client learns the new route.
  const Time start_time = scenario_.now();
  scenario_.Write("key", "value");
  // The batch and the reply each pass the queue, as a prepare and its vote do.
  EXPECT_LT(ToMilliseconds(scenario_.now() - start_time), 160);
  ExpectCopyWithoutFailoverOfSource();
}

INSTANTIATE_TEST_SUITE_P(Rates, SlowLinkCopyScenario,
                         testing::Values(1'250'000, 2'500'000, 10'000'000));

}  // namespace
}  // namespace pairkv::slow_link_copy_test
