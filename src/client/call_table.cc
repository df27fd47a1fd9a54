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

}  // namespace

CallTable::CallTable(Runtime& runtime, size_t max_call_count)
    : runtime_(runtime),
      max_call_count_(max_call_count),
      deadline_timer_(runtime, [this] { ExpireCalls(); }) {}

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
  const bool has_room = running_count_ < max_call_count_ || MakeRoom();
  Call& call = *owned_call.release();
  running_.PushBack(call.hook());
  ++running_count_;
  WatchDeadline(call.deadline());
  is_adding_ = true;
  if (call.Validate()) {
    if (!has_room) {
      runtime_.counters().Increment("client_refused_calls");
      call.Abort(ErrorCode::kNone);
    } else if (is_started_) {
      call.Start();
    }
  }
  is_adding_ = false;
}

void CallTable::StartCalls() {
  if (std::exchange(is_started_, true)) return;
  running_.ForEach([](Call& call) { call.Start(); });
}

void CallTable::AbortCalls(ErrorCode error) {
  running_.ForEach([error](Call& call) { call.Abort(error); });
}

void CallTable::MarkFinished(Call& call) {
  --running_count_;
  if (is_adding_) [[unlikely]] {
    refused_.PushBack(call.hook());
    if (refused_timer_ != 0) return;
    refused_timer_ = runtime_.Schedule(Duration::zero(), [this] {
      refused_timer_ = 0;
      DeliverResults(refused_);
    });
    return;
  }
  finished_.PushBack(call.hook());
  if (finished_timer_ != 0) return;
  finished_timer_ = runtime_.Defer([this] {
    finished_timer_ = 0;
    DeliverResults(finished_);
  });
}

// Calls that wait for a stalled pair would otherwise fill the table and block every other pair.
bool CallTable::MakeRoom() {
  const Time now = runtime_.GetTime();
  if (now < next_eviction_time_) return false;
  next_eviction_time_ = now + kEvictionInterval;
  const size_t target_count = max_call_count_ - (max_call_count_ + 7) / 8;
  running_.ForEach([&](Call& call) {
    if (running_count_ > target_count && now - call.start_time() >= kMinEvictionAge &&
        call.IsEvictable()) {
      runtime_.counters().Increment("client_evicted_calls");
      call.Abort(ErrorCode::kNone);
    }
  });
  return running_count_ < max_call_count_;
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
      call.Abort(ErrorCode::kNone);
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
