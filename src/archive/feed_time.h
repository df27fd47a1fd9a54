// The times that the feed commands read and print. See docs/feed.md#times.
#ifndef PAIRKV_ARCHIVE_FEED_TIME_H_
#define PAIRKV_ARCHIVE_FEED_TIME_H_

#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace pairkv {

// Returns Unix microseconds. It refuses a `text` that could mean two instants.
absl::StatusOr<uint64_t> ParseFeedTime(std::string_view text, uint64_t now_us);
// Returns the microseconds of a `text` such as "7d", "90 minutes" or "1h30m".
absl::StatusOr<uint64_t> ParseFeedDuration(std::string_view text);
// Returns RFC 3339 in UTC, with microseconds.
std::string FormatFeedTime(uint64_t unix_time_us);

}  // namespace pairkv

#endif  // PAIRKV_ARCHIVE_FEED_TIME_H_
