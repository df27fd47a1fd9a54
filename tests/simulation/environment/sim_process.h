// The simulated Runtime: one run of one process.
#ifndef PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_PROCESS_H_
#define PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_PROCESS_H_

#include <memory>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "runtime/runtime.h"
#include "tests/simulation/environment/sim_network.h"

namespace pairkv {

class SimDatagramStack;

// Example:
//   Simulation simulation(seed);
//   SimNetwork network(simulation);
//   SimProcess server(network, "a"), client(network, "b");
//   auto listener = server.Listen("a:1", ...);
//   auto connection = client.Connect("a:1");
//   simulation.RunFor(std::chrono::seconds(1));
//
// A process must outlive the objects that use it. To restart one: Crash(), destroy those objects,
// destroy the process, and create a new one.
class SimProcess final : public Runtime {
 public:
  // Points to null once the process has crashed.
  using Handle = std::shared_ptr<SimProcess*>;

  // `name` appears in traces and in SimFrame; it defaults to `host`.
  SimProcess(SimNetwork& network, const std::string& host, const std::string& name = "");
  SimProcess(const SimProcess&) = delete;
  SimProcess& operator=(const SimProcess&) = delete;
  ~SimProcess() override;

  Time GetTime() const override { return simulation_.now() + clock_offset_; }
  int64_t GetUnixTimeMs() const override { return ToMilliseconds(GetTime() + wall_offset_); }
  uint64_t GenerateRandom() override { return simulation_.random().DrawBits(); }
  bool ShouldYield() override;
  Duration GetInputDelay() const override {
    return simulation_.now() + busy_duration_ - event_time_;
  }
  TimerId Schedule(Duration delay, Callback callback) override;
  TimerId Defer(Callback callback) override;
  void Cancel(TimerId id) override;
  const TransportTuning& GetTransportTuning() const override {
    return network_.options().transport_tuning;
  }
  absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                                   AcceptCallback on_accept) override;
  std::unique_ptr<Connection> Connect(const std::string& address) override;

  // Like SIGSTOP. With `freeze_clock` the clocks also stop, like those of a suspended machine.
  void Pause(bool freeze_clock = false);
  void Resume();
  // Like SIGKILL: the host closes the connections, and destructors have no further effect. For a
  // silent crash, call SimNetwork::SetPower first. Not allowed inside a callback of this process.
  void Crash();
  void StepWallClock(Duration step) { wall_offset_ += step; }

  // By default a process is infinitely fast. With this, each byte of stream input keeps it busy for
  // `duration`, and an iteration leaves ordinary input beyond its budget to the next one.
  void set_input_byte_cost(std::chrono::nanoseconds duration) { input_byte_cost_ = duration; }
  // Returns the most input that an ordinary connection passes to its handler at a time.
  size_t GetSliceBytes() const {
    return input_byte_cost_.count() == 0
               ? SIZE_MAX
               : static_cast<size_t>(GetTransportTuning().input_slice / input_byte_cost_);
  }
  // For the running event, in simulation time. By default it is the time of PostEvent.
  void set_arrival_time(Time time) { event_time_ = time; }
  void ChargeInput(size_t byte_count) {
    busy_duration_ +=
        std::chrono::ceil<Duration>(input_byte_cost_ * static_cast<int64_t>(byte_count));
  }

  bool is_paused() const { return is_paused_; }
  bool is_alive() const { return *handle_ != nullptr; }
  const std::string& name() const { return name_; }
  HostIndex host() const { return host_; }
  const Handle& handle() const { return handle_; }
  SimNetwork& network() { return network_; }
  // Null unless SimNetworkOptions::uses_datagrams.
  SimDatagramStack* datagram_stack() { return datagram_stack_.get(); }
  // Returns the process whose callback is running on this thread, or null.
  static const SimProcess* GetRunningProcess();

  // For simulated devices. Posted callbacks of one iteration run in random order.
  void PostEvent(Callback callback, bool may_wait = false);
  void PostFlush(Callback callback);

 private:
  struct PendingTimer {
    Time deadline;
    TimerId id;
    auto operator<=>(const PendingTimer&) const = default;
  };

  struct Event {
    Callback callback;
    Time time{};  // In simulation time.
    bool may_wait = false;
  };

  void RunEvents();
  void RequestIteration();
  void ScheduleIteration(Duration delay);
  void RunIteration();
  void RunCallback(TimerId id);
  TimerId PopTimer();
  void ArmTimer();

  SimNetwork& network_;
  Simulation& simulation_;
  const std::string name_;
  const HostIndex host_;
  const Handle handle_;
  Duration clock_offset_;
  Duration wall_offset_;

  TimerId next_id_ = 1;
  absl::flat_hash_map<TimerId, Callback> callbacks_;
  std::vector<PendingTimer> timer_heap_;
  std::vector<TimerId> deferred_ids_;
  std::vector<Event> events_;
  std::vector<Event> running_events_;
  std::vector<Callback> flushes_;
  std::vector<Callback> running_flushes_;
  std::chrono::nanoseconds input_byte_cost_{};
  Duration busy_duration_{};  // Of the running iteration.
  Time event_time_{};         // Of the running event.

  Time armed_time_ = Time::max();  // In simulation time.
  bool is_iteration_pending_ = false;
  bool is_paused_ = false;
  bool is_clock_frozen_ = false;
  bool skips_next_poll_ = false;
  Time pause_time_{};
  Time next_poll_time_ = Time::min();  // In simulation time.
  std::unique_ptr<SimDatagramStack> datagram_stack_;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_ENVIRONMENT_SIM_PROCESS_H_
