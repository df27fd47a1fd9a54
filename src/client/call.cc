#include "client/call.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {

constexpr Duration kMaxTimeout = std::chrono::hours(24);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(50);
// A write whose reply misses the deadline turns a definite failure into kUnknown.
constexpr Duration kReplyMargin = std::chrono::milliseconds(100);
constexpr size_t kMaxIdleEncodeBufferBytes = size_t{256} << 10U;

}  // namespace

std::string CallContext::TakeEncodedBytes() {
  std::string bytes(encode_buffer.view());
  encode_buffer.Reset(kMaxIdleEncodeBufferBytes);
  return bytes;
}

Call::Call(CallContext& context, Duration timeout, bool is_single_attempt)
    : context_(context),
      start_time_(context.runtime.GetTime()),
      deadline_(
          start_time_ +
          std::min(timeout > Duration::zero() ? timeout : context.options.timeout, kMaxTimeout)),
      is_single_attempt_(is_single_attempt) {
  context.retry_budget.RecordCall();
}

void Call::Finish() {
  CancelRetry();
  CancelRequests();
  context_.calls.MarkFinished(*this);
}

void Call::ScheduleRetry(Duration delay, bool is_new_attempt) {
  const Duration margin = std::min(kReplyMargin, (deadline_ - start_time_) / 8);
  if (is_new_attempt &&
      (is_single_attempt_ || context_.runtime.GetTime() + delay + margin >= deadline_)) {
    StopRetrying();
    return;
  }
  retry_timer_ = context_.runtime.Schedule(delay, [this] {
    retry_timer_ = 0;
    Retry();
  });
}

void Call::RetryWithBackoff(ReplyCode code) {
  if (code == ReplyCode::kOverloaded && !context_.retry_budget.TrySpendRetry()) {
    context_.runtime.counters().Increment("client_retry_budget_refusals");
    Abort(ErrorCode::kNone);
    return;
  }
  ScheduleRetry(
      DrawBackoff(context_.runtime, dispatcher().round_trip(), retry_count_++, kMaxRetryDelay),
      /*is_new_attempt=*/code != ReplyCode::kPending);
}

void Call::CancelRetry() {
  if (retry_timer_ != 0) context_.runtime.Cancel(std::exchange(retry_timer_, 0));
}

}  // namespace pairkv
