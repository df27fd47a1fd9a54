#include "transaction/key_counter.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {
constexpr size_t kMaxQueuedPassCount = 16'384;
constexpr size_t kExpiredKeysPerRound = 4000;
}  // namespace

void KeyCounter::HandleRequest(const Caller& caller, const KeyCountPassRequest& request) {
  KeyCountLock& lock = context_.evaluator.key_count_monitor().lock();
  if (request.is_unlock) {
    lock.RemoveOwner(request.call_id, context_.GetTime());
    return context_.Respond(caller, {});
  }
  if (queued_passes_.size() >= kMaxQueuedPassCount) {
    return context_.Respond(caller, {ReplyCode::kOverloaded});
  }
  if (request.lock_ms > 0) {
    lock.AddOwner(request.call_id, std::chrono::milliseconds(request.lock_ms), context_.GetTime());
  }
  queued_passes_.push_back({caller, request.time_ms});
  if (running_passes_.empty()) round_timer_.Start(Duration::zero());
}

void KeyCounter::StartRound() {
  if (!running_passes_.empty() || queued_passes_.empty()) return;
  running_passes_ = std::exchange(queued_passes_, {});
  has_epoch_ended_ = false;
  unconfirmed_count_ = 1;
  KeyCountMonitor& monitor = context_.evaluator.key_count_monitor();
  const uint64_t now_ms = context_.node.GetUnixTimeMs();
  KeyCountPassReply reply{.change_count = monitor.ObserveChanges()};
  uint64_t min_undeleted_expiry_ms = UINT64_MAX;
  size_t expiry_budget = kExpiredKeysPerRound;
  for (const Bucket* listed : context_.node.buckets.ListBuckets()) {
    Bucket* bucket = context_.node.buckets.FindPrimary(listed->id);
    if (bucket == nullptr) continue;
    const KeyTable& table = bucket->state.table();
    if (table.HasExpiredKeys(now_ms) && !context_.replicator.IsLinkOverloaded(*bucket)) {
      expiry_budget -= context_.evaluator.DeleteExpiredKeys(*bucket, expiry_budget);
    }
    // The count's time is that of the fastest clock, which this node's may not have reached.
    if (!table.expiries().empty()) {
      min_undeleted_expiry_ms = std::min(min_undeleted_expiry_ms, table.expiries().begin()->first);
    }
    for (const auto& [attempt, prepared] : bucket->state.prepared_writes()) {
      reply.has_prepared_change =
          reply.has_prepared_change || MayChangeKeyCount(table, prepared.entry.mutations, now_ms);
    }
    reply.key_count += table.user_key_count();
    reply.bucket_digest += HashBucketEpoch(bucket->id, 0);
    reply.epoch_digest += HashBucketEpoch(bucket->id, bucket->primary_epoch);
    ++unconfirmed_count_;
    context_.replicator.WhenCommitted(*bucket, {},
                                      [this](CommitStatus status, std::string_view /*payload*/) {
                                        has_epoch_ended_ |= status == CommitStatus::kEpochEnded;
                                        OnConfirmation();
                                      });
  }
  reply.time_ms = std::max(now_ms, monitor.GetLastExpiryMs());
  for (Pass& pass : running_passes_) {
    const std::optional<uint64_t> later_count =
        pass.time_ms != 0 ? monitor.CountExpiriesAfter(pass.time_ms) : std::nullopt;
    pass.reply = reply;
    pass.reply.key_count += later_count.value_or(0);
    pass.reply.is_time_exact = later_count && pass.time_ms < min_undeleted_expiry_ms;
  }
  OnConfirmation();
}

void KeyCounter::OnConfirmation() {
  if (--unconfirmed_count_ > 0) return;
  const Duration delay = context_.evaluator.key_count_monitor().lock().GetDelay(context_.GetTime());
  for (Pass& pass : std::exchange(running_passes_, {})) {
    pass.reply.lock_delay_ms =
        static_cast<uint32_t>(std::chrono::ceil<std::chrono::milliseconds>(delay).count());
    context_.Respond(pass.caller, {has_epoch_ended_ ? ReplyCode::kUnavailable : ReplyCode::kOk},
                     EncodeToString(pass.reply));
  }
  if (!queued_passes_.empty()) round_timer_.Start(Duration::zero());
}

}  // namespace pairkv
