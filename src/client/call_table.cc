#include "client/call_table.h"

#include <algorithm>
#include <utility>

#include "client/call.h"

namespace pairkv {
namespace {

// A call expires up to this much early, so that one scan serves many deadlines.
constexpr Duration kMaxDeadlineSlack = std::chrono::milliseconds(10);
constexpr Duration kMinEvictionAge = std::chrono::milliseconds(100);
constexpr Duration kEvictionInterval = std::chrono::milliseconds(5);
constexpr Duration kAdmissionPollInterval = std::chrono::milliseconds(10);
constexpr size_t kMinGroupLimit = 8;
constexpr size_t kMinDeferredLimit = 512;

}  // namespace

CallTable::CallTable(Runtime& runtime, const ClientCoreOptions& options)
    : runtime_(runtime),
      options_(options),
      refusal_counter_(runtime.counters().Get("client_refused_calls")),
      deadline_timer_(runtime, [this] { ExpireCalls(); }),
      admission_timer_(runtime, [this] { AdmitDeferredCalls(); }),
      admission_poll_timer_(runtime, [this] { AdmitDeferredCalls(); }) {}

CallTable::~CallTable() {
  *is_destroyed_ = true;
  for (const Runtime::TimerId timer : {finished_timer_, refused_timer_}) {
    if (timer != 0) runtime_.Cancel(timer);
  }
  for (IntrusiveList<Call>* calls : {&running_, &finished_, &refused_}) {
    while (Call* call = calls->PopFront()) delete call;
  }
}

void CallTable::AddCall(std::unique_ptr<Call> owned_call) {
  is_admitting_ = true;
  const bool has_room = running_count_ < options_.max_pending_calls || MakeRoom();
  Call& call = *owned_call.release();
  running_.PushBack(call.hook());
  ++running_count_;
  WatchDeadline(call.deadline());
  if (call.Validate()) {
    AdvanceWindow(call.start_time());
    window_.RecordArrival();
    if (!has_room) {
      ++refusal_counter_;
      DropCall(call);
    } else if (ShouldDefer(call)) {
      DeferCall(call);
    } else if (is_started_) {
      AdmitCall(call);
    }
  }
  is_admitting_ = false;
}

bool CallTable::ShouldDefer(const Call& call) const {
  return window_.is_limiting() && options_.overload_policy != OverloadPolicy::kUnlimited &&
         !call.IsContinuation();
}

void CallTable::AdvanceWindow(Time now) {
  const bool was_limiting = window_.is_limiting();
  window_.AdvanceTime(now, running_count_, !deferred_.empty());
  if (was_limiting || !window_.is_limiting()) return;
  // The backlog from before the detection would delay every call that is admitted after it.
  running_.ForEach([this](Call& call) {
    if (!call.IsUnsent() || !ShouldDefer(call)) return;
    call.CancelRequests();
    window_.ReleaseSlot(std::exchange(call.admission().slot, 0));
    DeferCall(call);
  });
}

void CallTable::DeferCall(Call& call) {
  deferred_.PushBack(call.admission().deferred_hook);
  ++deferred_count_;
  admission_timer_.Defer();
}

void CallTable::EndDeferral(Call& call) {
  ListHook<Call>& hook = call.admission().deferred_hook;
  if (!hook.is_linked()) return;
  hook.Unlink();
  if (--deferred_count_ == 0) has_overflowed_ = false;
}

// Newer calls keep overtaking those beyond the limit. Refusing them only after max_queue_delay,
// when their memory has left the CPU cache, would saturate the client.
bool CallTable::ShouldRefuseOldest(Time now) const {
  const bool is_sustained = window_.IsSustained(now);
  if (is_sustained && now - deferred_.front()->start_time() > options_.max_queue_delay) return true;
  return (is_sustained || has_overflowed_) && IsNewestFirst() &&
         deferred_count_ > std::max(kMinDeferredLimit, window_.size());
}

bool CallTable::IsNewestFirst() const {
  return window_.is_limiting() && options_.overload_policy == OverloadPolicy::kNewestFirst;
}

void CallTable::AdmitCall(Call& call) {
  EndDeferral(call);
  call.admission().slot = window_.AcquireSlot();
  call.admission().time = runtime_.GetTime();
  call.Start();
}

void CallTable::AdmitDeferredCalls() {
  const Time now = runtime_.GetTime();
  AdvanceWindow(now);
  is_admitting_ = true;
  // Calls made at one time, such as the reads of one trade, are admitted together.
  Time group_time = Time::min();
  size_t excess_count = 0;
  while (Call* call = IsNewestFirst() ? deferred_.back() : deferred_.front()) {
    if (window_.is_full() && (call->start_time() != group_time ||
                              ++excess_count > std::max(kMinGroupLimit, window_.size()))) {
      admission_poll_timer_.Start(kAdmissionPollInterval);
      break;
    }
    group_time = call->start_time();
    AdmitCall(*call);
  }
  while (!deferred_.empty() && ShouldRefuseOldest(now)) {
    ++refusal_counter_;
    DropCall(*deferred_.front());
  }
  is_admitting_ = false;
}

void CallTable::DropCall(Call& call) {
  window_.ReleaseSlot(std::exchange(call.admission().slot, 0));
  call.Abort(ErrorCode::kNone);
}

void CallTable::StartCalls() {
  if (std::exchange(is_started_, true)) return;
  running_.ForEach([this](Call& call) { AdmitCall(call); });
}

void CallTable::AbortCalls(ErrorCode error) {
  running_.ForEach([error](Call& call) { call.Abort(error); });
}

void CallTable::MarkFinished(Call& call) {
  --running_count_;
  Admission& admission = call.admission();
  EndDeferral(call);
  window_.ReleaseSlot(admission.slot);
  if (is_admitting_) [[unlikely]] {
    refused_.PushBack(call.hook());
    if (refused_timer_ != 0) return;
    refused_timer_ = runtime_.Schedule(Duration::zero(), [this] {
      refused_timer_ = 0;
      DeliverResults(refused_);
    });
    return;
  }
  if (admission.slot != 0) window_.RecordAnswer(runtime_.GetTime() - admission.time);
  if (!deferred_.empty()) admission_timer_.Defer();
  finished_.PushBack(call.hook());
  if (finished_timer_ != 0) return;
  finished_timer_ = runtime_.Defer([this] {
    finished_timer_ = 0;
    DeliverResults(finished_);
  });
}

// Calls that wait for a stalled pair would otherwise fill the table and block every other pair.
bool CallTable::MakeRoom() {
  if (!deferred_.empty()) {
    has_overflowed_ = true;
    ++refusal_counter_;
    DropCall(*deferred_.front());
    return true;
  }
  const Time now = runtime_.GetTime();
  if (now < next_eviction_time_) return false;
  next_eviction_time_ = now + kEvictionInterval;
  const size_t target_count = options_.max_pending_calls - (options_.max_pending_calls + 7) / 8;
  running_.ForEach([&](Call& call) {
    if (running_count_ > target_count && now - call.start_time() >= kMinEvictionAge &&
        call.IsEvictable()) {
      runtime_.counters().Increment("client_evicted_calls");
      DropCall(call);
    }
  });
  return running_count_ < options_.max_pending_calls;
}

void CallTable::WatchDeadline(Time deadline) {
  if (deadline >= next_deadline_) return;
  next_deadline_ = deadline;
  deadline_timer_.Stop();
  deadline_timer_.Start(std::max(deadline - runtime_.GetTime(), Duration::zero()));
}

void CallTable::ExpireCalls() {
  const Time now = runtime_.GetTime();
  Time earliest_deadline = Time::max();
  running_.ForEach([&](Call& call) {
    const Duration slack = std::min(kMaxDeadlineSlack, (call.deadline() - call.start_time()) / 64);
    if (call.deadline() - slack <= now) {
      runtime_.counters().Increment("client_timeouts");
      DropCall(call);
    } else {
      earliest_deadline = std::min(earliest_deadline, call.deadline());
    }
  });
  next_deadline_ = Time::max();
  WatchDeadline(earliest_deadline);
}

void CallTable::DeliverResults(IntrusiveList<Call>& calls) {
  // Calls that finish during these callbacks have their own timer.
  IntrusiveList<Call> batch;
  calls.ForEach([&](Call& call) { batch.PushBack(call.hook()); });
  const std::shared_ptr<const bool> is_destroyed = is_destroyed_;
  while (const std::unique_ptr<Call> call{batch.PopFront()}) {
    if (!*is_destroyed) call->InvokeCallback();
  }
}

}  // namespace pairkv
