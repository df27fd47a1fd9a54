#include "tests/simulation/environment/sim_process.h"

#include <algorithm>
#include <functional>

#include "common/check.h"
#include "tests/simulation/environment/sim_datagram_stack.h"

namespace pairkv {
namespace {
constexpr Duration kUnixTimeAtStart = std::chrono::seconds(1'800'000'000);
constexpr double kLatePollProbability = 0.05;
thread_local const SimProcess* running_process = nullptr;
}  // namespace

SimProcess::SimProcess(SimNetwork& network, const std::string& host, const std::string& name)
    : network_(network),
      simulation_(network.simulation()),
      name_(name.empty() ? host : name),
      host_(network.ResolveHost(host)),
      handle_(std::make_shared<SimProcess*>(this)),
      // The monotonic clocks of two processes, and of two runs, have unrelated origins.
      clock_offset_(
          simulation_.random().DrawDuration(std::chrono::seconds(1), std::chrono::hours(1000)) -
          simulation_.now()),
      wall_offset_(kUnixTimeAtStart - clock_offset_) {
  if (network.options().uses_datagrams) datagram_stack_ = std::make_unique<SimDatagramStack>(*this);
}

SimProcess::~SimProcess() {
  Crash();
  for (const auto& [name, value] : counters().values()) simulation_.counters().Get(name) += value;
  // The destructor of a captured object may call Cancel.
  const auto callbacks = std::exchange(callbacks_, {});
  const auto events = std::exchange(events_, {});
}

const SimProcess* SimProcess::GetRunningProcess() { return running_process; }

bool SimProcess::ShouldYield() {
  const double probability = network_.options().yield_probability;
  return probability > 0 && simulation_.random().DrawBool(probability);
}

Runtime::TimerId SimProcess::Schedule(Duration delay, Callback callback) {
  const TimerId id = next_id_++;
  callbacks_.emplace(id, std::move(callback));
  timer_heap_.push_back({GetTime() + std::max(delay, Duration(0)), id});
  std::push_heap(timer_heap_.begin(), timer_heap_.end(), std::greater<>());
  if (running_process != this) ArmTimer();
  return id;
}

Runtime::TimerId SimProcess::Defer(Callback callback) {
  const TimerId id = next_id_++;
  callbacks_.emplace(id, std::move(callback));
  deferred_ids_.push_back(id);
  if (running_process != this) RequestIteration();
  return id;
}

void SimProcess::Cancel(TimerId id) { const auto entry = callbacks_.extract(id); }

absl::StatusOr<std::unique_ptr<Listener>> SimProcess::Listen(const std::string& address,
                                                             AcceptCallback on_accept) {
  return network_.Listen(*this, address, std::move(on_accept));
}

std::unique_ptr<Connection> SimProcess::Connect(const std::string& address) {
  return network_.Connect(*this, address);
}

void SimProcess::Pause(bool freeze_clock) {
  if (std::exchange(is_paused_, true)) return;
  is_clock_frozen_ = freeze_clock;
  pause_time_ = simulation_.now();
}

void SimProcess::Resume() {
  if (!std::exchange(is_paused_, false)) return;
  if (is_clock_frozen_) clock_offset_ -= simulation_.now() - pause_time_;
  // A pause that began right after polling lets overdue timers run before the waiting input.
  skips_next_poll_ = simulation_.random().DrawBool(0.5);
  RequestIteration();
}

void SimProcess::Crash() {
  if (!is_alive()) return;
  PAIRKV_CHECK(running_process != this, "process {} crashed inside its own callback", name_);
  *handle_ = nullptr;
  network_.CloseOrphanedSockets();
}

void SimProcess::PostEvent(Callback callback, bool may_wait) {
  events_.push_back({std::move(callback), simulation_.now(), may_wait});
  RequestIteration();
}

void SimProcess::PostFlush(Callback callback) {
  flushes_.push_back(std::move(callback));
  if (running_process != this) RequestIteration();
}

void SimProcess::RequestIteration() {
  if (is_paused_ || is_iteration_pending_) return;
  ScheduleIteration(
      simulation_.random().DrawDuration(Duration(1), network_.options().max_scheduling_delay));
}

void SimProcess::ScheduleIteration(Duration delay) {
  if (std::exchange(is_iteration_pending_, true)) return;
  simulation_.Schedule(delay, [handle = handle_] {
    if (*handle == nullptr) return;
    (*handle)->is_iteration_pending_ = false;
    (*handle)->RunIteration();
  });
}

void SimProcess::RunIteration() {
  if (is_paused_) return;
  if (simulation_.now() < next_poll_time_) {
    return ScheduleIteration(next_poll_time_ - simulation_.now());
  }
  running_process = this;
  const TimerId first_new_id = next_id_;
  if (datagram_stack_ != nullptr) datagram_stack_->StartIteration();
  if (std::exchange(skips_next_poll_, false)) {
    RequestIteration();
  } else {
    RunEvents();
  }
  while (!timer_heap_.empty() && timer_heap_.front().deadline <= GetTime() &&
         timer_heap_.front().id < first_new_id) {
    RunCallback(PopTimer());
  }
  // NOLINTNEXTLINE(modernize-loop-convert): the callbacks append to `deferred_ids_`.
  for (size_t index = 0; index < deferred_ids_.size(); ++index) RunCallback(deferred_ids_[index]);
  deferred_ids_.clear();
  if (datagram_stack_ != nullptr && datagram_stack_->FlushOutput()) RequestIteration();
  running_process = nullptr;
  running_flushes_.swap(flushes_);
  for (Callback& flush : running_flushes_) flush();
  running_flushes_.clear();
  ArmTimer();
  // As in the real loop, a process with remaining work does not sleep.
  if (const Duration delay = network_.options().late_poll_delay;
      delay > Duration::zero() &&
      (timer_heap_.empty() || timer_heap_.front().deadline > GetTime()) &&
      simulation_.random().DrawBool(kLatePollProbability)) {
    next_poll_time_ = simulation_.now() + delay;
  }
  next_poll_time_ =
      std::max(next_poll_time_, simulation_.now() + std::exchange(busy_duration_, {}));
}

void SimProcess::RunEvents() {
  running_events_.swap(events_);
  if (input_byte_cost_.count() == 0) simulation_.random().Shuffle(running_events_);
  // As in InputScheduler, new input and the backlog each have a budget.
  const Duration budget = 2 * GetTransportTuning().input_budget;
  std::vector<Event> postponed_events;
  for (Event& event : running_events_) {
    if (event.may_wait && busy_duration_ > budget) {
      postponed_events.push_back(std::move(event));
    } else {
      event_time_ = event.time;
      event.callback();
    }
  }
  running_events_.clear();
  if (postponed_events.empty()) return;
  events_.insert(events_.begin(), std::make_move_iterator(postponed_events.begin()),
                 std::make_move_iterator(postponed_events.end()));
  RequestIteration();
}

void SimProcess::RunCallback(TimerId id) {
  if (auto entry = callbacks_.extract(id)) entry.mapped()();
}

Runtime::TimerId SimProcess::PopTimer() {
  std::pop_heap(timer_heap_.begin(), timer_heap_.end(), std::greater<>());
  const TimerId id = timer_heap_.back().id;
  timer_heap_.pop_back();
  return id;
}

void SimProcess::ArmTimer() {
  while (!timer_heap_.empty() && !callbacks_.contains(timer_heap_.front().id)) PopTimer();
  if (timer_heap_.empty()) return;
  const Duration delay = timer_heap_.front().deadline - GetTime();
  if (delay <= Duration(0)) return RequestIteration();
  const Time time = simulation_.now() + delay;
  if (time >= armed_time_) return;
  armed_time_ = time;
  simulation_.Schedule(delay, [handle = handle_] {
    SimProcess* process = *handle;
    if (process == nullptr || process->armed_time_ != process->simulation_.now()) return;
    process->armed_time_ = Time::max();
    process->RunIteration();
  });
}

}  // namespace pairkv
