#include "archive/feed_time.h"

#include <gmock/gmock.h>

namespace pairkv {
namespace {

constexpr uint64_t kTestNowUs = 1'799'593'200'000'000;  // 2027-01-10T15:00:00Z

std::string ParseAndFormat(std::string_view text) {
  const absl::StatusOr<uint64_t> time_us = ParseFeedTime(text, kTestNowUs);
  return time_us.ok() ? FormatFeedTime(*time_us) : std::string(time_us.status().message());
}

TEST(FeedTimeTest, AcceptsUsualForms) {
  for (const char* text : {"14:03 UTC",
                           "14:03z",
                           " 14:03:00\tgmt\n",
                           "today 15:03 +01:00",
                           "15:03+0100",
                           "15:03 UTC+1",
                           "9:03 \u221205",
                           "2:03 PM UTC",
                           "2:03\u202Fp.m. UTC",
                           "9:03am America/New_York",
                           "9:03 America/New_York",
                           "2027-01-10T14:03:00Z",
                           "2027-01-10 14:03 UTC",
                           "2027/1/10, 15:03:00 Europe/Berlin",
                           "2027-01-10T19:33:00,000000000+05:30",
                           "2027-01-10 09:03:00 -0500",
                           "yesterday 23:03 +09",
                           "57m ago",
                           "57 minutes ago",
                           "0h 56 min 60s ago",
                           "1799589780",
                           "@1799589780.0",
                           "1799589780000",
                           "1799589780000000"}) {
    EXPECT_EQ(ParseAndFormat(text), "2027-01-10T14:03:00.000000Z") << text;
  }
  EXPECT_EQ(ParseAndFormat("12:05 am UTC"), "2027-01-10T00:05:00.000000Z");
  EXPECT_EQ(ParseAndFormat("now"), "2027-01-10T15:00:00.000000Z");
  EXPECT_EQ(ParseAndFormat("2027-01-10T14:03:00.123456Z"), "2027-01-10T14:03:00.123456Z");
}

TEST(FeedTimeTest, RefusesAmbiguousAndWrongTimes) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"14:03", "no time zone"},
      {"2027-01-10T14:03:00", "no time zone"},
      {"14:03 CST", "unknown or ambiguous"},
      {"14:03 CET", "unknown or ambiguous"},
      {"14:03 Europe/Atlantis", "unknown or ambiguous"},
      {"14:03 ../../etc/passwd", "unknown or ambiguous"},
      {"14:03 +25:00", "unknown or ambiguous"},
      {"2026-10-25 02:30 Europe/Berlin", "from +02:00 to +01:00"},
      {"2026-03-29 02:30 Europe/Berlin", "from +01:00 to +02:00"},
      {"16:00 UTC", "in the future"},
      {"2027-02-30 14:03 UTC", "out of range"},
      {"1960-01-01 14:03 UTC", "out of range"},
      {"24:00 UTC", "out of range"},
      {"14:03 pm UTC", "out of range"},
      {"2027-01-10", "expected a time"},
      {"01/10/2027 14:03 UTC", "expected a time"},
      {"1403", "expected a time"},
      {"3 months ago", "expected a time"},
      {"999999 weeks ago", "expected a time"},
      {"", "expected a time"},
      {std::string(1'000'000, '1'), "expected a time"}};
  for (const auto& [text, message] : cases)
    EXPECT_THAT(ParseAndFormat(text), testing::HasSubstr(message));
}

TEST(FeedTimeTest, LocalZoneIsLoadedOrRefused) {
  setenv("TZ", "JST-9", 1);
  EXPECT_THAT(ParseAndFormat("14:03 local"), testing::HasSubstr("no known zone"));
  setenv("TZ", "Asia/Tokyo", 1);
  EXPECT_EQ(ParseAndFormat("2027-01-10 23:03 local"), "2027-01-10T14:03:00.000000Z");
  unsetenv("TZ");
}

TEST(FeedTimeTest, ParsesDurations) {
  EXPECT_EQ(ParseFeedDuration("7d").value(), 604'800'000'000);
  EXPECT_EQ(ParseFeedDuration("1h30m").value(), ParseFeedDuration("90 Minutes").value());
  for (const char* text : {"7", "-1d", "1.5h", "d", ""}) EXPECT_FALSE(ParseFeedDuration(text).ok());
}

}  // namespace
}  // namespace pairkv
