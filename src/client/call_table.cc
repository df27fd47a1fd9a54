#include "client/call_table.h"

#include <algorithm>
#include <utility>

#include "client/call.h"
#include "common/check.h"

namespace pairkv {
namespace {

constexpr size_t kMinGroupLimit = 8;
// The wait of this many calls is the only backoff of callers that repeat a refused call at once.
constexpr size_t kMinWaitingLimit = 512;
constexpr std::string_view kRefusalCounter = "client_refused_calls";

}  // namespace

CallTable::CallTable(Runtime& runtime, const ClientCoreOptions& options)
    : runtime_(runtime),
      options_(options),
      limit_(options.tuning.client.concurrency, options.max_queue_delay) {}

CallTable::~CallTable() {
  *is_destroyed_ = true;
  for (const Runtime::TimerId timer : {finished_timer_, refused_timer_}) {
    if (timer != 0) runtime_.Cancel(timer);
  }
  for (IntrusiveList<Call>* calls : {&unfinished_, &finished_, &refused_}) {
    while (Call* call = calls->PopFront()) delete call;
  }
}

void CallTable::AddCall(std::unique_ptr<Call> owned_call) {
  Call& call = *owned_call.release();
  unfinished_.PushBack(call.entry().hook);
  AdmissionGroup* group = call.GetAdmissionGroup();
  if (group == nullptr || group->unfinished_count++ == 0) ++unfinished_count_;
  WatchDeadline(call.deadline());
  is_starting_calls_ = true;
  if (call.Validate()) {
    AdvanceTime(call.start_time());
    const bool is_limited = limit_.size() == 0 || !call.IsContinuation();
    if (is_limited) limit_.RecordArrival();
    if (!AdmitCall(call)) {
      DropCall(call, kRefusalCounter);
    } else if (!is_limited) {
      call.Start();
    } else if (waiting_.empty() && !limit_.is_full() && !limit_.is_overloaded()) {
      StartCall(call);
    } else {
      waiting_.PushBack(call.entry().waiting_hook);
      ++waiting_count_;
      start_timer_.Defer();
    }
  }
  is_starting_calls_ = false;
}

void CallTable::SetNodeCount(size_t node_count) {
  limit_.set_node_count(std::max<size_t>(node_count, 1));
  StartWaitingCalls();
}

void CallTable::AbortCalls(ErrorCode error) {
  unfinished_.ForEach([error](Call& call) { call.Abort(error); });
}

void CallTable::ReportDisconnection() {
  unfinished_.ForEach([](Call& call) { call.InvalidateOutdatedVersions(); });
}

void CallTable::MarkFinished(Call& call) {
  Entry& entry = call.entry();
  PAIRKV_CHECK(!std::exchange(entry.is_finished, true), "a call has finished twice; age_ms={}",
               ToMilliseconds(runtime_.GetTime() - call.start_time()));
  AdmissionGroup* group = call.GetAdmissionGroup();
  if (group == nullptr || --group->unfinished_count == 0) --unfinished_count_;
  EndWait(call);
  limit_.ReleaseSlot(entry.slot);
  if (is_starting_calls_) [[unlikely]] {
    refused_.PushBack(entry.hook);
    if (refused_timer_ != 0) return;
    refused_timer_ = runtime_.Schedule(Duration::zero(), [this] {
      refused_timer_ = 0;
      DeliverResults(refused_);
    });
    return;
  }
  if (entry.slot != 0) limit_.RecordAnswer(runtime_.GetTime() - entry.slot_time);
  if (!waiting_.empty()) start_timer_.Defer();
  finished_.PushBack(entry.hook);
  if (finished_timer_ != 0) return;
  finished_timer_ = runtime_.Defer([this] {
    finished_timer_ = 0;
    DeliverResults(finished_);
  });
}

void CallTable::DeferCallback(Callback callback) {
  runtime_.Defer([is_destroyed = is_destroyed_, callback = std::move(callback)]() mutable {
    if (!*is_destroyed) callback();
  });
}

void CallTable::AdvanceTime(Time now) {
  limit_.AdvanceTime(
      now, std::chrono::milliseconds(runtime_.GetUnixTimeMs()),
      waiting_.empty() ? std::nullopt : std::optional(now - waiting_.front()->start_time()));
}

// The last eighth is kept for healthy pairs, since calls to a failed one leave only at a timeout.
bool CallTable::WouldBlockHealthyCalls(const Call& call) const {
  const size_t max_count = options_.max_pending_calls;
  return unfinished_count_ > max_count - max_count / 8 && limit_.size() != 0 &&
         call.NeedsSuspectBucket();
}

bool CallTable::ReserveSpace(const Call& call) {
  if (WouldBlockHealthyCalls(call)) return false;
  if (unfinished_count_ <= options_.max_pending_calls) return true;
  if (!limit_.is_overloaded() || waiting_.empty()) return false;
  limit_.RecordLostCall();
  DropCall(*waiting_.front(), kRefusalCounter);
  return true;
}

bool CallTable::AdmitCall(const Call& call) {
  AdmissionGroup* group = call.GetAdmissionGroup();
  if (group == nullptr) return ReserveSpace(call);
  if (!group->is_admitted) group->is_admitted = ReserveSpace(call);
  return *group->is_admitted && !WouldBlockHealthyCalls(call);
}

void CallTable::StartCall(Call& call) {
  EndWait(call);
  call.entry().slot = limit_.AcquireSlot();
  call.entry().slot_time = runtime_.GetTime();
  call.Start();
}

void CallTable::StartWaitingCalls() {
  if (limit_.size() == 0) return;
  const Time now = runtime_.GetTime();
  AdvanceTime(now);
  is_starting_calls_ = true;
  // Calls made at one time, such as the reads of one trade, start together under overload.
  Time group_time = Time::min();
  size_t excess_count = 0;
  while (Call* call = limit_.is_overloaded() ? waiting_.back() : waiting_.front()) {
    if (limit_.is_full() && (!limit_.is_overloaded() || call->start_time() != group_time ||
                             ++excess_count > std::max(kMinGroupLimit, limit_.size()))) {
      round_timer_.Start(limit_.round_end_time() - now);
      break;
    }
    group_time = call->start_time();
    StartCall(*call);
  }
  // Newer calls keep overtaking these. Keeping all of them for max_queue_delay, until their memory
  // has left the CPU cache, would saturate the client.
  while (limit_.is_overload_sustained() && !waiting_.empty() &&
         (waiting_count_ > std::max(kMinWaitingLimit, limit_.size()) ||
          now - waiting_.front()->start_time() > options_.max_queue_delay)) {
    DropCall(*waiting_.front(), kRefusalCounter);
  }
  is_starting_calls_ = false;
}

void CallTable::EndWait(Call& call) {
  if (!call.entry().waiting_hook.is_linked()) return;
  call.entry().waiting_hook.Unlink();
  --waiting_count_;
}

void CallTable::DropCall(Call& call, std::string_view counter_name) {
  runtime_.counters().Increment(counter_name);
  limit_.ReleaseSlot(std::exchange(call.entry().slot, 0));
  call.Abort(ErrorCode::kNone);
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
  unfinished_.ForEach([&](Call& call) {
    // A call expires slightly early, so that one scan serves many deadlines.
    if (call.deadline() - std::min(call.deadline() - call.start_time(), options_.timeout) / 256 <=
        now) {
      if (call.entry().waiting_hook.is_linked()) limit_.RecordLostCall();
      DropCall(call, "client_timeouts");
    }
    if (!call.entry().is_finished) earliest_deadline = std::min(earliest_deadline, call.deadline());
  });
  next_deadline_ = Time::max();
  WatchDeadline(earliest_deadline);
}

void CallTable::DeliverResults(IntrusiveList<Call>& calls) {
  // Calls that finish during these callbacks have their own timer.
  IntrusiveList<Call> batch;
  calls.ForEach([&](Call& call) { batch.PushBack(call.entry().hook); });
  const std::shared_ptr<const bool> is_destroyed = is_destroyed_;
  while (const std::unique_ptr<Call> call{batch.PopFront()}) {
    if (!*is_destroyed) call->InvokeCallback();
  }
}

}  // namespace pairkv
