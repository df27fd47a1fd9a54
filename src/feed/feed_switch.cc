#include "feed/feed_switch.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {
constexpr Duration kSwitchPollInterval = std::chrono::milliseconds(25);
}  // namespace

FeedSwitch::FeedSwitch(Runtime& runtime, const FeedSwitchOptions& options,
                       absl::AnyInvocable<void(absl::Status)> done)
    : runtime_(runtime),
      retention_bytes_(options.retention_bytes),
      deadline_(runtime.GetTime() + options.timeout),
      done_(std::move(done)),
      channels_(runtime, options.seed_addresses, options.password, /*cluster_id=*/0,
                [this](uint64_t round, const FeedReply& reply) { return OnReply(round, reply); }) {
  timer_.Defer();
}

void FeedSwitch::Poll() {
  const absl::Status& error = channels_.last_error();
  if (absl::IsUnauthenticated(error) || absl::IsPermissionDenied(error)) return Finish(error);
  if (runtime_.GetTime() < deadline_) {
    channels_.SendRequests(round_, [this](std::span<const BucketId> /*buckets*/) {
      return FeedRequest{.settings = round_ == kConfiguring ? settings_ : FeedSettings()};
    });
    return timer_.Start(kSwitchPollInterval);
  }
  if (!is_supported_) {
    return Finish(
        absl::FailedPreconditionError("the feed needs cluster format 5; finish the upgrade first"));
  }
  Finish(absl::UnavailableError(fmt::format(
      "{} did not answer, so {}{}{}",
      has_answered_.empty()
          ? "the nodes"
          : fmt::format("the primaries of {} buckets", std::ranges::count(has_answered_, false)),
      round_ == kLearning ? "nothing has changed" : "only the others have the new setting",
      error.ok() ? "" : "; last error: ", std::string(error.message()))));
}

bool FeedSwitch::OnReply(uint64_t round, const FeedReply& reply) {
  is_supported_ = reply.is_supported;
  if (round != round_ || !reply.is_supported) return true;
  if (round_ == kConfiguring && reply.settings > settings_) {
    Finish(absl::AbortedError("another command has changed the feed's setting meanwhile"));
    return true;
  }
  settings_ = std::max(settings_, reply.settings);
  has_answered_.resize(channels_.bucket_count());
  for (const BucketId bucket :
       round_ == kLearning ? reply.listing.buckets : reply.configured_buckets) {
    has_answered_[bucket] = true;
  }
  if (std::ranges::count(has_answered_, false) > 0) return true;
  if (round_ == kConfiguring) {
    Finish(absl::OkStatus());
  } else {
    round_ = kConfiguring;
    settings_ = {settings_.generation + 1, retention_bytes_};
    has_answered_.assign(has_answered_.size(), false);
  }
  return true;
}

void FeedSwitch::Finish(absl::Status status) {
  round_ = kDone;
  timer_.Stop();
  done_(std::move(status));
}

}  // namespace pairkv
