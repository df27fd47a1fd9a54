#include "client/call_table.h"

#include <algorithm>
#include <utility>

#include "client/call.h"
#include "common/check.h"

namespace pairkv {

CallTable::CallTable(Runtime& runtime, const ClientCoreOptions& options, LinkPool& links)
    : runtime_(runtime), options_(options), links_(links) {}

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
  if (group == nullptr || group->unfinished_count++ == 0) {
    ++unfinished_count_;
    credit_queue_.counter().RecordArrival();
  }
  WatchDeadline(call.deadline());
  is_starting_calls_ = true;
  if (call.Validate()) {
    if (!AdmitCall(call)) {
      RefuseCall(call);
    } else if (node_count_ == 0) {
      pending_.PushBack(call.entry().pending_hook);
    } else {
      credit_queue_.AddCall(call);
    }
  }
  is_starting_calls_ = false;
}

void CallTable::SetNodeCount(size_t node_count) {
  if (std::exchange(node_count_, std::max<size_t>(node_count, 1)) != 0) return;
  credit_queue_.ResetCredits(node_count_);
  SubmitPendingCalls();
}

bool CallTable::TryRequeueCall(Call& call) {
  if (call.IsContinuation() || !credit_queue_.IsLimited(call)) return false;
  // Otherwise the reads of a trade would be repeated at once, and sustain the node's queue.
  if (AdmissionGroup* group = call.GetAdmissionGroup()) group->has_credit.reset();
  pending_.PushBack(call.entry().pending_hook);
  pending_timer_.Defer();
  return true;
}

void CallTable::EndWait(Call& call) {
  call.entry().pending_hook.Unlink();
  credit_queue_.RemoveCall(call);
}

void CallTable::AbortCalls(ErrorCode error) {
  unfinished_.ForEach([error](Call& call) { call.Abort(error); });
}

void CallTable::ReportDisconnection() {
  credit_queue_.ResetCredits(node_count_);
  unfinished_.ForEach([](Call& call) { call.InvalidateOutdatedVersions(); });
}

void CallTable::MarkFinished(Call& call) {
  Entry& entry = call.entry();
  PAIRKV_CHECK(!std::exchange(entry.is_finished, true), "a call has finished twice; age_ms={}",
               ToMilliseconds(runtime_.GetTime() - call.start_time()));
  AdmissionGroup* group = call.GetAdmissionGroup();
  if (group == nullptr || --group->unfinished_count == 0) {
    --unfinished_count_;
    if (!entry.is_refused) credit_queue_.counter().RecordCompletion(runtime_.GetTime());
  }
  EndWait(call);
  if (is_starting_calls_ || entry.is_refused) [[unlikely]] {
    refused_.PushBack(entry.hook);
    if (refused_timer_ != 0) return;
    const Duration delay =
        credit_queue_.IsRefusing() ? options_.tuning.client.credit.refusal_delay : Duration::zero();
    refused_timer_ = runtime_.Schedule(delay, [this] {
      refused_timer_ = 0;
      DeliverResults(refused_);
    });
    return;
  }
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

void CallTable::RunCall(Call& call) {
  std::exchange(call.entry().is_started, true) ? call.Retry() : call.Start();
}

void CallTable::RefuseCall(Call& call) {
  ++refusal_count_;
  call.entry().is_refused = true;
  call.Abort(ErrorCode::kNone);
}

void CallTable::RequestCredit(NodeId node) {
  if (NodeLink* link = links_.FindLink(node); link != nullptr && link->is_open()) {
    link->StartPinging();
  }
}

void CallTable::SendLoadReport(NodeId node, const CallCounts& counts) {
  if (NodeLink* link = links_.FindLink(node)) link->SendLoadReport(counts);
}

// The last eighth is kept for healthy pairs, since calls to a failed one leave only at a timeout.
bool CallTable::WouldBlockHealthyCalls(const Call& call) const {
  const size_t max_count = options_.max_pending_calls;
  return unfinished_count_ > max_count - max_count / 8 && node_count_ != 0 &&
         call.NeedsSuspectBucket();
}

bool CallTable::HasSpace(const Call& call) const {
  return unfinished_count_ <= options_.max_pending_calls && !WouldBlockHealthyCalls(call);
}

bool CallTable::AdmitCall(const Call& call) {
  AdmissionGroup* group = call.GetAdmissionGroup();
  if (group == nullptr) return HasSpace(call);
  if (!group->is_admitted) group->is_admitted = HasSpace(call);
  // The pairs of a commit have just answered its reads.
  return *group->is_admitted && (call.IsContinuation() || !WouldBlockHealthyCalls(call));
}

void CallTable::SubmitPendingCalls() {
  while (Call* call = pending_.PopFront()) credit_queue_.AddCall(*call);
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
      runtime_.counters().Increment("client_timeouts");
      call.Abort(ErrorCode::kNone);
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
