#include "resp/server_group.h"

#include <gtest/gtest.h>

namespace pairkv::resp {
namespace {

using namespace std::chrono_literals;

class ServerGroupTest : public testing::Test, private ServerGroup::Member {
 protected:
  static constexpr ServerGroup::Load kSaturated{
      .cluster_id = 7, .busy_share = 1, .can_split = true};
  static constexpr ServerGroup::Load kIdle{.cluster_id = 7, .busy_share = 0};

  ServerGroupTest() { AddMember(); }
  void AddMember() {
    group_.AddMember(*this, [](Callback /*callback*/) {});
  }

  size_t start_count_ = 0;
  ServerGroup group_{2, [this] { ++start_count_; }};

 private:
  void AdoptSession(MovedSession& /*session*/) override {}
  std::string DescribeSessions() const override { return ""; }
  void CloseSlowReaders(size_t /*reply_bytes*/) override {}
  void StopSessions() override {}
};

TEST_F(ServerGroupTest, SpreadsASaturatingLoadAndMergesItAgain) {
  EXPECT_FALSE(group_.ReportLoad(0, {.cluster_id = 7, .busy_share = 1}, 1s));
  EXPECT_EQ(start_count_, 0U);
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(group_.ReportLoad(0, kSaturated, 1s));
  EXPECT_EQ(start_count_, 1U);
  AddMember();
  EXPECT_FALSE(group_.ReportLoad(0, kSaturated, 1s));

  EXPECT_FALSE(group_.ReportLoad(1, kIdle, 1s));
  const auto spread = group_.ReportLoad(0, kSaturated, 1s).value_or(ServerGroup::Transfer{});
  EXPECT_EQ(spread.member_index, 1U);
  EXPECT_EQ(spread.load_share, 0.5);
  EXPECT_FALSE(group_.ReportLoad(0, kSaturated, 1040ms));

  EXPECT_FALSE(group_.ReportLoad(0, kIdle, 2s));
  EXPECT_FALSE(group_.ReportLoad(1, kIdle, 2s));
  EXPECT_EQ(group_.ReportLoad(1, kIdle, 4s).value_or(ServerGroup::Transfer{}).load_share, 1);
}

TEST_F(ServerGroupTest, MovesNothingToAnotherClusterOrDuringAShutdown) {
  AddMember();
  group_.ReportLoad(1, {.cluster_id = 8, .busy_share = 0}, 1s);
  EXPECT_FALSE(group_.ReportLoad(0, kSaturated, 1s));
  group_.ReportLoad(1, kIdle, 1s);
  group_.BeginShutdown(0);
  EXPECT_FALSE(group_.ReportLoad(0, kSaturated, 1s));
}

}  // namespace
}  // namespace pairkv::resp
