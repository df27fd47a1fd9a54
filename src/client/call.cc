#include "client/call.h"

#include <algorithm>
#include <utility>

#include "client/backoff.h"
#include "common/check.h"

namespace pairkv {
namespace {
constexpr size_t kMaxIdleEncodeBufferBytes = size_t{256} << 10U;
constexpr Duration kMinStallLimit = std::chrono::seconds(2);
constexpr Duration kMinTokenTimeoutLimit = std::chrono::seconds(10);
}  // namespace

Duration CallContext::GetMaxStall() const {
  return std::max(options.token_retention / 10, kMinStallLimit);
}

Duration CallContext::GetMaxTokenDelay() const {
  return GetMaxStall() +
         std::min(options.timeout, std::max(options.token_retention, kMinTokenTimeoutLimit));
}

int64_t CallContext::GetTokenTtlMs(const TokenOptions& token) const {
  const Duration retention =
      token.retention.count() != 0 ? token.retention : options.token_retention;
  return ToMilliseconds(retention + GetMaxTokenDelay());
}

std::string CallContext::TakeEncodedBytes() {
  std::string bytes(encode_buffer.view());
  encode_buffer.Reset(kMaxIdleEncodeBufferBytes);
  return bytes;
}

Call::Call(CallContext& context, Duration timeout)
    : context_(context),
      start_time_(context.now()),
      deadline_(start_time_ +
                std::min(timeout > Duration::zero() ? timeout : context.options.timeout,
                         kMaxCallTimeout)) {}

void Call::Finish() {
  CancelRetry();
  CancelRequests();
  context_.calls.MarkFinished(*this);
}

void Call::ScheduleRetry(Duration delay) {
  PAIRKV_CHECK(retry_timer_ == 0, "a retry is already scheduled; retry_count={}", retry_count_);
  // A write whose reply misses the deadline turns a definite failure into kUnknown.
  const Duration margin =
      std::min(context_.tuning().repeat_interval / 2, (deadline_ - start_time_) / 8);
  if (context_.now() + delay + margin >= deadline_) return StopRetrying();
  retry_timer_ = context_.runtime.Schedule(delay, [this] {
    retry_timer_ = 0;
    ++total_retry_count_;
    Retry();
  });
}

void Call::RetryWithBackoff(ReplyCode code) {
  const Duration interval = context_.tuning().repeat_interval;
  if (code != ReplyCode::kOverloaded) {
    const Duration base = retry_count_ == 0 ? Duration::zero() : dispatcher().round_trip();
    return ScheduleRetry(DrawBackoff(context_.runtime, base, retry_count_++, interval / 4));
  }
  if (context_.now() - start_time_ < context_.options.max_queue_delay) {
    const Duration delay = std::min(interval, (deadline_ - context_.now()) / 3);
    return ScheduleRetry(delay + DrawBackoff(context_.runtime, delay, 0, delay));
  }
  context_.CountEvent("client_refused_calls");
  Abort(ErrorCode::kNone);
}

void Call::DescribeDelays(Result& result) const {
  result.retry_count = static_cast<uint16_t>(std::min<uint32_t>(total_retry_count_, UINT16_MAX));
  if (first_conflict_time_ == Time::max()) return;
  const Duration wait = context_.now() - first_conflict_time_;
  result.lock_wait_us = static_cast<uint32_t>(std::min<int64_t>(wait.count(), UINT32_MAX));
}

void Call::CancelRetry() {
  if (entry_.pending_hook.is_linked() || entry_.credit_position.node != kNoNode) {
    context_.calls.EndWait(*this);
  }
  if (retry_timer_ != 0) context_.runtime.Cancel(std::exchange(retry_timer_, 0));
}

}  // namespace pairkv
