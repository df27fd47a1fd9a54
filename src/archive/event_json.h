// The JSON Lines form of feed events. See docs/feed.md#read-the-feed.
#ifndef PAIRKV_ARCHIVE_EVENT_JSON_H_
#define PAIRKV_ARCHIVE_EVENT_JSON_H_

#include <string>

#include "absl/status/status.h"
#include "archive/key_selection.h"
#include "feed/feed_event.h"

namespace pairkv {

// Appends the line for a gap, or for the whole `event` if it writes a user key of `selection`.
absl::Status AppendEventLine(const FeedEvent& event, const KeySelection& selection,
                             std::string& output);

}  // namespace pairkv

#endif  // PAIRKV_ARCHIVE_EVENT_JSON_H_
