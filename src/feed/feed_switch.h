// Turns the feed of a cluster on or off, or changes its retention.
#ifndef PAIRKV_FEED_FEED_SWITCH_H_
#define PAIRKV_FEED_FEED_SWITCH_H_

#include <string>
#include <vector>

#include "feed/feed_channels.h"

namespace pairkv {

inline constexpr uint64_t kDefaultFeedRetentionBytes = uint64_t{256} << 20U;

struct FeedSwitchOptions {
  std::vector<std::string> seed_addresses;
  std::string password;
  uint64_t retention_bytes = kDefaultFeedRetentionBytes;  // As in FeedSettings.
  Duration timeout = std::chrono::seconds(30);
};

// Learns the newest settings from all primaries, and then sends the next generation until every
// bucket has committed it. After a failure, only some buckets may have it.
class FeedSwitch {
 public:
  // `done` must not destroy this object.
  FeedSwitch(Runtime& runtime, const FeedSwitchOptions& options,
             absl::AnyInvocable<void(absl::Status)> done);

 private:
  enum Round : uint64_t { kLearning, kConfiguring, kDone };

  void Poll();
  bool OnReply(uint64_t round, const FeedReply& reply);
  void Finish(absl::Status status);

  Runtime& runtime_;
  const uint64_t retention_bytes_;
  const Time deadline_;
  absl::AnyInvocable<void(absl::Status)> done_;
  FeedChannels channels_;
  Round round_ = kLearning;
  FeedSettings settings_;           // The newest ones, and then those to set.
  std::vector<bool> has_answered_;  // For each bucket, in `round_`.
  bool is_supported_ = true;
  Timer timer_{runtime_, [this] { Poll(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_FEED_FEED_SWITCH_H_
