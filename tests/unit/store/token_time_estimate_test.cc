#include "store/token_time_estimate.h"

#include <gtest/gtest.h>

#include "protocol/keys.h"
#include "tests/unit/known_issue.h"

namespace pairkv {
namespace {

constexpr uint64_t kTtlMs = 662'500;
constexpr uint64_t kDayMs = 86'400'000;

class TokenTimeEstimateTest : public testing::Test {
 protected:
  // Adds one token each second, and returns the expiry time of the last.
  uint64_t AddTokens(size_t token_count, uint64_t ttl_ms = kTtlMs) {
    for (size_t index = 0; index < token_count; ++index) {
      now_ms_ += 1000;
      const std::string put = EncodeToString(Mutation{
          MutationType::kPut, MakeTokenKey(std::to_string(now_ms_)), {}, "", now_ms_ + ttl_ms});
      const WriteEntry entry{put, StoredResult{{1, now_ms_}}};
      EXPECT_TRUE(state_.Apply(EncodeToString(WriteEntry::kType, entry)));
    }
    return now_ms_ + ttl_ms;
  }

  uint64_t EstimateTimeMs() const { return EstimateTokenTime(state_, now_ms_).time_ms; }

  BucketState state_;
  uint64_t now_ms_ = 1000 * kDayMs;
};

TEST_F(TokenTimeEstimateTest, OutageBetweenTokensUsesNoRetention) {
  const uint64_t expiry_ms = AddTokens(100);
  now_ms_ += kDayMs;
  AddTokens(100);
  EXPECT_LE(EstimateTimeMs(), expiry_ms - kTtlMs + 100'000);
}

TEST_F(TokenTimeEstimateTest, NewestTokenOfASteadyLoadLastsAboutTwoTtls) {
  const uint64_t expiry_ms = AddTokens(kTtlMs / 1000);
  EXPECT_LE(expiry_ms - EstimateTimeMs(), kTtlMs + kMinAssumedTokenTtlMs);
}

TEST_F(TokenTimeEstimateTest, LongTtlSurvivesAnOutage) {
  const uint64_t expiry_ms = AddTokens(1, kDayMs);
  now_ms_ += 2 * kDayMs;
  EXPECT_LE(EstimateTimeMs(), expiry_ms - kDayMs);
}

TEST_F(TokenTimeEstimateTest, EarlierTokensWithALongerTtlProveNoServingTime) {
  AddTokens(2000, 10 * kTtlMs);
  const uint64_t expiry_ms = AddTokens(1);
  now_ms_ += kDayMs;
  AddTokens(1);
  EXPECT_LE(EstimateTimeMs(), expiry_ms - kTtlMs + 1000);
}

TEST_F(TokenTimeEstimateTest, LongTtlSurvivesAnOutageThatAWriteFollows) {
  const uint64_t expiry_ms = AddTokens(1, kDayMs);
  now_ms_ += kDayMs / 2;
  AddTokens(1);
  ASSERT_LE(EstimateTimeMs(), now_ms_);
  ExpectKnownIssue(EstimateTimeMs() > expiry_ms - kDayMs + 1000,
                   "W11: format 3 stores no TTL, so a long one is underestimated");
}

}  // namespace
}  // namespace pairkv
