#include "client/atomic_key_count_call.h"

#include <algorithm>
#include <utility>

#include "policy/key_count_lock.h"

namespace pairkv {
namespace {
// A lock must last until the prepared writes have ended, and for two more passes.
constexpr int kPassesPerLock = 8;
constexpr Duration kMinLockDuration = std::chrono::milliseconds(50);
// Passes that only wait for an outcome are this part of the call's age apart.
constexpr int kPollIntervalDivisor = 64;
}  // namespace

void AtomicKeyCountCall::Start() {
  buckets_by_primary_.clear();
  for (const Route& route : dispatcher().map().routes()) {
    buckets_by_primary_.try_emplace(route.primary.node, route.bucket);
  }
  body_ = EncodeToString(request_);
  total_ = {};
  reply_count_ = 0;
  pass_start_time_ = context().now();
  requests_.clear();
  for (const auto& [node, bucket] : buckets_by_primary_) {
    dispatcher().Submit(requests_.emplace_back(static_cast<Handler&>(*this), this),
                        {.kind = RequestKind::kCountNodeKeys, .bucket = bucket, .body = body_});
  }
}

void AtomicKeyCountCall::Abort(ErrorCode /*error*/) {
  UnlockNodes();
  Finish();
}

void AtomicKeyCountCall::OnReply(const Reply& reply) {
  if (reply.code == ReplyCode::kInvalid) return Abort(reply.error);
  KeyCountPassReply pass;
  if (reply.code != ReplyCode::kOk || !Decode(reply.body, pass)) {
    return RestartAfterFailure(reply.code);
  }
  total_.key_count += pass.key_count;
  total_.change_count += pass.change_count;
  total_.has_prepared_change |= pass.has_prepared_change;
  total_.is_time_exact &= pass.is_time_exact;
  total_.bucket_digest += pass.bucket_digest;
  total_.epoch_digest += pass.epoch_digest;
  total_.time_ms = std::max(total_.time_ms, pass.time_ms);
  total_.lock_delay_ms = std::max(total_.lock_delay_ms, pass.lock_delay_ms);
  if (++reply_count_ == buckets_by_primary_.size()) FinishPass();
}

void AtomicKeyCountCall::CancelRequests() {
  for (BucketRequest& request : requests_) dispatcher().Cancel(request);
}

void AtomicKeyCountCall::FinishPass() {
  if (total_.bucket_digest != ComputeBucketDigest(dispatcher().map().bucket_count())) {
    return RestartAfterFailure(ReplyCode::kUnavailable);
  }
  const std::optional<KeyCountPassReply> previous = std::exchange(previous_total_, total_);
  const uint64_t count_time_ms = std::exchange(request_.time_ms, total_.time_ms);
  if (!previous || previous->epoch_digest != total_.epoch_digest) {
    return ScheduleRetry(Duration::zero());
  }
  if (previous->change_count == total_.change_count) {
    const bool has_prepared_change = previous->has_prepared_change || total_.has_prepared_change;
    if (has_prepared_change || !total_.is_time_exact) {
      // A slow clock reaches a fixed time, but never one that advances with each pass.
      if (!has_prepared_change) request_.time_ms = count_time_ms;
      return ScheduleRetry((context().now() - start_time()) / kPollIntervalDivisor);
    }
    result_ = total_.key_count;
    UnlockNodes();
    return Finish();
  }
  if (request_.lock_ms > 0 && total_.lock_delay_ms == 0) return ScheduleRetry(Duration::zero());
  // All callers wait for the last node, so that their locks start together.
  UnlockNodes();
  context().CountEvent("client_key_count_locks");
  lock_duration_ = std::clamp(
      std::max(2 * lock_duration_, kPassesPerLock * (context().now() - pass_start_time_)),
      kMinLockDuration, KeyCountLock::kMaxDuration);
  request_.lock_ms = static_cast<uint32_t>(ToMilliseconds(lock_duration_));
  ScheduleRetry(std::chrono::milliseconds(total_.lock_delay_ms));
}

void AtomicKeyCountCall::RestartAfterFailure(ReplyCode code) {
  CancelRequests();
  UnlockNodes();
  previous_total_.reset();
  request_.time_ms = 0;
  RetryWithBackoff(code);
}

void AtomicKeyCountCall::UnlockNodes() {
  if (std::exchange(request_.lock_ms, 0) == 0) return;
  const std::string body =
      EncodeToString(KeyCountPassRequest{request_.call_id, /*is_unlock=*/true});
  for (const auto& [node, bucket] : buckets_by_primary_) {
    dispatcher().SendWithoutReply(RequestKind::kCountNodeKeys, bucket, body);
  }
}

}  // namespace pairkv
