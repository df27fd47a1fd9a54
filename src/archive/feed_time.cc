#include "archive/feed_time.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <optional>
#include <regex>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_replace.h"
#include "absl/time/time.h"
#include "backup/json_lines.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

constexpr size_t kMaxTimeTextBytes = 100;
constexpr uint64_t kSecondUs = 1'000'000;
constexpr const char* kTimeExamples =
    R"(expected a time such as "14:03 UTC", "2027-01-10 14:03:20 Europe/Berlin", )"
    R"("2027-01-10T14:03:20+01:00" or "15 minutes ago")";

// Programs that format times use no-break spaces and a minus sign.
std::string NormalizeTimeText(std::string_view text) {
  std::string normalized = absl::StrReplaceAll(std::string(text.substr(0, kMaxTimeTextBytes)),
                                               {{"\u00A0", " "}, {"\u202F", " "}, {"\u2212", "-"}});
  std::ranges::replace(normalized, '\t', ' ');
  absl::RemoveExtraAsciiWhitespace(&normalized);
  return text.size() > kMaxTimeTextBytes ? "" : normalized;
}

// The result refers to `text`, and is empty unless all of that matches.
std::smatch MatchText(const std::string& text, const char* pattern) {
  std::smatch match;
  std::regex_match(text, match, std::regex(pattern, std::regex::icase));
  return match;
}

int ParseDigits(const std::ssub_match& digits) { return digits.matched ? std::stoi(digits) : 0; }

uint64_t ParseFractionUs(const std::ssub_match& digits) {
  return std::stoull((digits.str() + "000000").substr(0, 6));
}

std::optional<uint64_t> SumDurationParts(std::string text) {
  constexpr std::array<uint64_t, 5> kUnitSeconds = {1, 60, 3600, 86'400, 604'800};
  uint64_t seconds = 0;
  do {
    const std::smatch match = MatchText(
        text, R"((\d{1,6}) ?(?:(seconds?|secs?|s)|(minutes?|mins?|m)|(hours?|hrs?|h)|(days?|d))"
              R"(|(weeks?|w)) ?(\d.*)?)");
    if (match.empty()) return std::nullopt;
    for (size_t index = 0; index < kUnitSeconds.size(); ++index) {
      if (match[index + 2].matched) seconds += std::stoull(match[1]) * kUnitSeconds[index];
    }
    text = match[7].str();
  } while (!text.empty());
  return seconds * kSecondUs;
}

absl::StatusOr<absl::TimeZone> ParseTimeZone(const std::string& name) {
  if (!MatchText(name, "z|utc|gmt").empty()) return absl::UTCTimeZone();
  if (absl::EqualsIgnoreCase(name, "local")) {
    // absl::LocalTimeZone returns UTC for a POSIX rule such as JST-9.
    const char* variable = std::getenv("TZ");  // NOLINT(concurrency-mt-unsafe)
    const std::string local_name = variable == nullptr ? "localtime" : variable;
    if (absl::TimeZone zone;
        absl::LoadTimeZone(local_name.substr(local_name.starts_with(':') ? 1 : 0), &zone)) {
      return zone;
    }
    return absl::InvalidArgumentError(
        R"(TZ or /etc/localtime names no known zone; replace "local" with an offset)");
  }
  if (const std::smatch offset =
          MatchText(name, R"((?:utc|gmt)? ?([+-])(0?\d|1[0-4])(?::?([0-5]\d))?)");
      !offset.empty()) {
    const int seconds = ParseDigits(offset[2]) * 3600 + ParseDigits(offset[3]) * 60;
    return absl::FixedTimeZone(offset[1] == "-" ? -seconds : seconds);
  }
  if (absl::TimeZone zone;
      !MatchText(name, R"([a-z]+(/[\w+-]+)+)").empty() && absl::LoadTimeZone(name, &zone)) {
    return zone;
  }
  // An abbreviation such as CST has several offsets, and people write CET for CEST.
  return absl::InvalidArgumentError(fmt::format(
      R"({}; append "UTC", an offset such as "+01:00", a name such as "Europe/Berlin", or "local")",
      name.empty() ? "it has no time zone" : "its time zone is unknown or ambiguous"));
}

absl::StatusOr<uint64_t> ParseCivilTime(const std::string& text, uint64_t now_us) {
  const std::smatch match =
      MatchText(text, R"((?:(\d{4})[-/](\d\d?)[-/](\d\d?)(?:T|,? )|(today) |(yesterday) )?)"
                      R"((\d\d?):(\d\d)(?::(\d\d)(?:[.,](\d+))?)?(?: ?([ap])\.?m\b\.?)? ?(.*))");
  if (match.empty()) return absl::InvalidArgumentError(kTimeExamples);
  PAIRKV_TRY_VALUE(zone, ParseTimeZone(match[11]));
  const absl::Time now = absl::FromUnixMicros(static_cast<int64_t>(now_us));
  const bool has_date = match[1].matched;
  const absl::CivilDay day =
      has_date ? absl::CivilDay(ParseDigits(match[1]), ParseDigits(match[2]), ParseDigits(match[3]))
               : absl::ToCivilDay(now, zone) - (match[5].matched ? 1 : 0);
  int hour = ParseDigits(match[6]);
  const int minute = ParseDigits(match[7]);
  const int second = ParseDigits(match[8]);
  if ((match[10].matched ? hour < 1 || hour > 12 : hour > 23) || minute > 59 || second > 59 ||
      (has_date && (day.year() <= 1970 || day.month() != ParseDigits(match[2]) ||
                    day.day() != ParseDigits(match[3])))) {
    return absl::InvalidArgumentError("its date or its time of day is out of range");
  }
  if (match[10].matched) hour = hour % 12 + (absl::EqualsIgnoreCase(match[10].str(), "p") ? 12 : 0);
  const absl::TimeZone::TimeInfo time =
      zone.At(absl::CivilSecond(day.year(), day.month(), day.day(), hour, minute, second));
  if (time.kind != absl::TimeZone::TimeInfo::UNIQUE) {
    return absl::InvalidArgumentError(fmt::format(
        "the zone's offset changes from {} to {} at that time; give the offset instead of the zone",
        absl::FormatTime("%Ez", time.trans - absl::Seconds(1), zone),
        absl::FormatTime("%Ez", time.trans, zone)));
  }
  if (!has_date && !match[4].matched && time.pre > now) {
    return absl::InvalidArgumentError(
        R"(today that time is in the future; put a date, "today" or "yesterday" before it)");
  }
  return static_cast<uint64_t>(absl::ToUnixMicros(time.pre)) + ParseFractionUs(match[9]);
}

absl::StatusOr<uint64_t> ParseNormalizedTime(const std::string& text, uint64_t now_us) {
  if (absl::EqualsIgnoreCase(text, "now")) return now_us;
  // Between the years 2001 and 2286, the number of digits gives the unit.
  if (const std::smatch number = MatchText(text, R"(@?(?:(\d{10})(?:\.(\d+))?|(\d{13})|(\d{16})))");
      !number.empty()) {
    if (number[1].matched) return std::stoull(number[1]) * kSecondUs + ParseFractionUs(number[2]);
    return number[3].matched ? std::stoull(number[3]) * 1000 : std::stoull(number[4]);
  }
  if (const std::smatch age = MatchText(text, "(.*) ago"); !age.empty()) {
    const std::optional<uint64_t> age_us = SumDurationParts(age[1]);
    if (age_us && *age_us <= now_us) return now_us - *age_us;
  }
  return ParseCivilTime(text, now_us);
}

}  // namespace

absl::StatusOr<uint64_t> ParseFeedTime(std::string_view text, uint64_t now_us) {
  absl::StatusOr<uint64_t> time_us = ParseNormalizedTime(NormalizeTimeText(text), now_us);
  if (time_us.ok()) return time_us;
  return absl::InvalidArgumentError(fmt::format("cannot use the time {}: {}",
                                                FormatJsonBytes(text.substr(0, kMaxTimeTextBytes)),
                                                std::string(time_us.status().message())));
}

absl::StatusOr<uint64_t> ParseFeedDuration(std::string_view text) {
  if (const auto duration_us = SumDurationParts(NormalizeTimeText(text))) return *duration_us;
  return absl::InvalidArgumentError(
      fmt::format(R"(cannot use the duration {}: expected one such as "7d", "36h" or "90 minutes")",
                  FormatJsonBytes(text.substr(0, kMaxTimeTextBytes))));
}

std::string FormatFeedTime(uint64_t unix_time_us) {
  const absl::CivilSecond time =
      absl::CivilSecond() + static_cast<int64_t>(unix_time_us / kSecondUs);
  return fmt::format("{}-{:02}-{:02}T{:02}:{:02}:{:02}.{:06}Z", time.year(), time.month(),
                     time.day(), time.hour(), time.minute(), time.second(),
                     unix_time_us % kSecondUs);
}

}  // namespace pairkv
