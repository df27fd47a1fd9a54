#include "runtime/event_loop.h"

#include <sched.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <fstream>
#include <mutex>
#include <random>

#include "runtime/clock.h"
#include "runtime/file_descriptor.h"
#include "runtime/file_disk.h"
#include "runtime/in_process_connection.h"
#include "runtime/poll_moderator.h"
#include "runtime/spin_policy.h"
#include "runtime/tcp.h"
#include "runtime/timer_queue.h"
#include "runtime/tls.h"
#include "runtime/udp_socket.h"

namespace pairkv {
namespace {

constexpr Duration kMaxWaitTimeout = std::chrono::hours(1);
constexpr Duration kMaxTimerDelay = std::chrono::hours(24 * 365 * 100);
// A wait that returns this much too late indicates that the process was paused.
constexpr Duration kPauseThreshold = std::chrono::milliseconds(10);
// Bounds how long two in-process connections can answer each other without a poll.
constexpr int kMaxInProcessRoundCount = 4;

std::atomic<EventLoop*> signal_target = nullptr;

void HandleStopSignal(int /*signal_number*/) {
  const int saved_errno = errno;
  if (EventLoop* loop = signal_target.load()) loop->Stop();
  errno = saved_errno;
}

std::mt19937_64 CreateRandomGenerator() {
  std::random_device device("/dev/urandom");
  std::seed_seq seed{device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

bool IsThreadPinned() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 && CPU_COUNT(&cores) == 1;
}

// Returns the total time that this thread has been runnable without a core.
std::optional<Duration> ReadRunQueueTime() {
  int64_t cpu_ns = 0;
  int64_t run_queue_ns = 0;
  if (std::ifstream file("/proc/thread-self/schedstat"); !(file >> cpu_ns >> run_queue_ns))
    return std::nullopt;
  return std::chrono::duration_cast<Duration>(std::chrono::nanoseconds(run_queue_ns));
}

class LinuxEventLoop final : public EventLoop {
 public:
  LinuxEventLoop(EventLoopOptions options, std::optional<Endpoint> source, TlsLayer tls,
                 std::unique_ptr<Poller> poller, FileDescriptor wakeup)
      : options_(std::move(options)),
        tls_(std::move(tls)),
        poller_(std::move(poller)),
        wakeup_(std::move(wakeup)),
        wakeup_watcher_(*poller_, wakeup_.get(), [this] { RunPosted(); }),
        socket_context_{socket_connections_, *poller_, resolver_,
                        options_.use_datagrams ? &datagram_sockets_ : nullptr, source} {
    const int error = wakeup_watcher_.SetEnabled(true);
    PAIRKV_CHECK(error == 0, "watching the eventfd failed: errno={}", error);
  }

  ~LinuxEventLoop() override {
    EventLoop* expected = this;
    signal_target.compare_exchange_strong(expected, nullptr);
    // Callbacks may own connections, which need the other members.
    TakePosted();
    timers_.CancelAll();
  }

  Time GetTime() const override {
    return is_running_ ? cached_time_ : ReadClock<std::chrono::steady_clock>();
  }
  // Not cached: after a pause within an iteration, a request would get a time before its own start.
  int64_t GetUnixTimeMs() const override {
    return ToMilliseconds(ReadClock<std::chrono::system_clock>());
  }
  Time ReadPreciseTime() const override { return ReadClock<std::chrono::steady_clock>(); }
  uint64_t GenerateRandom() override { return random_(); }
  bool ShouldYield() override { return input_scheduler_.IsSliceOver(); }
  Duration GetInputDelay() const override { return input_scheduler_.GetInputDelay(); }
  void RecordReply(Duration round_trip) override {
    poll_moderator_.RecordReply(cached_time_, round_trip);
  }

  TimerId Schedule(Duration delay, Callback callback) override {
    return timers_.Schedule(GetTime() + std::clamp(delay, Duration::zero(), kMaxTimerDelay),
                            std::move(callback));
  }
  TimerId Defer(Callback callback) override { return timers_.Defer(std::move(callback)); }
  void Cancel(TimerId id) override { timers_.Cancel(id); }

  absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                                   AcceptCallback on_accept) override {
    const auto callback = std::make_shared<AcceptCallback>(std::move(on_accept));
    auto listener = ListenTcp(
        socket_context_, address, [this, callback](std::unique_ptr<Connection> connection) {
          (*callback)(tls_.WrapAccepted(tls_connections_, std::move(connection)));
        });
    if (listener.ok() && options_.use_in_process_connections) local_listeners_[address] = callback;
    return listener;
  }

  std::unique_ptr<Connection> Connect(const std::string& address) override {
    const auto listener = local_listeners_.find(address);
    if (listener != local_listeners_.end() && !listener->second.expired()) {
      return ConnectInProcess(in_process_connections_, listener->second);
    }
    return tls_.WrapOutgoing(tls_connections_, ConnectTcp(socket_context_, address),
                             GetHost(address));
  }

  std::unique_ptr<Connection> Attach(DetachedConnection& detached) override {
    return TlsLayer::WrapAttached(tls_connections_, AttachTcp(socket_context_, detached), detached);
  }

  const TransportTuning& GetTransportTuning() const override { return options_.tuning; }

  void PrefetchAddress(const std::string& address) override { resolver_.Prefetch(address); }

  absl::StatusOr<std::unique_ptr<Disk>> OpenDisk(const std::string& directory) override {
    return OpenFileDisk(*this, *poller_, directory, options_.use_io_uring_for_disk);
  }

  void Run() override {
    PAIRKV_CHECK(!is_running_, "Run was called from a callback");
    is_running_ = true;
    UpdateTime();
    last_wake_time_ = cached_time_;
    input_scheduler_.set_arrival_time(cached_time_);
    input_scheduler_.StartBudget();
    FinishIteration();
    while (!is_stop_requested_.load(std::memory_order_acquire)) RunIteration();
    datagram_sockets_.SendQueuedDatagrams();
    is_stop_requested_ = false;
    is_running_ = false;
  }

  void Stop() override {
    is_stop_requested_ = true;
    eventfd_write(wakeup_.get(), 1);
  }

  void Post(Callback callback) override {
    std::unique_lock lock(posted_mutex_);
    posted_.push_back(std::move(callback));
    if (posted_.size() > 1) return;
    lock.unlock();
    eventfd_write(wakeup_.get(), 1);
  }

  void StopOnSignals() override {
    signal_target = this;
    struct sigaction action {};
    action.sa_handler = HandleStopSignal;
    action.sa_flags = SA_RESTART;
    sigaction(SIGINT, &action, nullptr);
    sigaction(SIGTERM, &action, nullptr);
  }

 private:
  Time UpdateTime() { return cached_time_ = ReadClock<std::chrono::steady_clock>(); }

  void RunIteration() {
    const Time start_time = UpdateTime();
    const Duration timeout = GetWaitTimeout();
    const uint64_t sequence_limit = timers_.next_sequence();
    WaitForEvents(start_time, timeout);
    ++iteration_count_;
    const Time wake_time = UpdateTime();
    // Unless the poll has waited, its input has arrived at any time since the previous one.
    const Duration busy_duration = start_time - std::exchange(last_wake_time_, wake_time);
    iteration_durations_.RecordDuration(busy_duration);
    const bool has_waited =
        timeout > Duration::zero() && wake_time - start_time > busy_duration / 8;
    input_scheduler_.set_arrival_time(has_waited ? wake_time : wake_time - busy_duration / 2);
    input_scheduler_.StartBudget();
    poller_->DispatchEvents();
    UpdateTime();
    input_scheduler_.StartBudget();
    // Input that arrived during a pause may have missed this poll. The timers that expired
    // during the pause wait for the next one, so that a timeout never overtakes its reply.
    const bool was_paused = wake_time > start_time + timeout + kPauseThreshold;
    timers_.RunExpired(was_paused ? start_time : wake_time, sequence_limit);
    FinishIteration();
  }

  void WaitForEvents(Time start_time, Duration timeout) {
    if (poll_interval_ > Duration::zero()) {
      return poller_->WaitForOtherEvents(
          std::clamp(last_wake_time_ + poll_interval_ - start_time, Duration::zero(), timeout));
    }
    if (spin_policy_.IsReviewDue(start_time)) {
      const std::optional<Duration> run_queue_time =
          IsThreadPinned() ? ReadRunQueueTime() : std::nullopt;
      spin_policy_.ReviewCore(start_time, run_queue_time.value_or(Duration::zero()),
                              run_queue_time.has_value());
    }
    const Duration spin_duration = std::min(timeout, spin_policy_.GetSpinDuration());
    Time now = start_time;
    for (; now < start_time + spin_duration; now = ReadPreciseTime()) {
      poller_->WaitForEvents(Duration::zero());
      if (poller_->has_events()) return;
    }
    poller_->WaitForEvents(timeout - spin_duration);
    spin_policy_.RecordSleep(ReadPreciseTime() - now);
  }

  Duration GetWaitTimeout() const {
    if (timers_.has_deferred() || has_datagram_backlog_ ||
        !in_process_connections_.flush_queue.empty() || !tls_connections_.flush_queue.empty() ||
        !socket_connections_.flush_queue.empty()) {
      return Duration::zero();
    }
    const std::optional<Time> deadline = timers_.GetNextDeadline();
    if (!deadline) return kMaxWaitTimeout;
    return std::clamp(*deadline - cached_time_, Duration::zero(), kMaxWaitTimeout);
  }

  void FinishIteration() {
    timers_.RunDeferred();
    for (int round = 0;
         round < kMaxInProcessRoundCount && !in_process_connections_.flush_queue.empty(); ++round) {
      in_process_connections_.flush_queue.FlushConnections();
      timers_.RunDeferred();
    }
    tls_connections_.flush_queue.FlushConnections();
    // Other nodes work on their messages while this one answers its clients.
    socket_connections_.flush_queue.FlushConnections(
        [this] { datagram_sockets_.SendHighPriorityDatagrams(); });
    // An interval would limit a TCP stream to one buffer of bytes for each poll.
    poll_interval_ =
        poller_->had_stream_events() ? Duration::zero() : poll_moderator_.GetInterval(cached_time_);
    // The next iteration starts within that interval, so the held datagrams need no timer.
    has_datagram_backlog_ = datagram_sockets_.SendDueDatagrams(
        cached_time_, {.holds_low_priority = poll_interval_ > Duration::zero()});
  }

  std::vector<Callback> TakePosted() {
    const std::lock_guard lock(posted_mutex_);
    return std::exchange(posted_, {});
  }

  void RunPosted() {
    eventfd_t count = 0;
    eventfd_read(wakeup_.get(), &count);
    for (Callback& callback : TakePosted()) callback();
  }

  const EventLoopOptions options_;
  const TlsLayer tls_;
  const std::unique_ptr<Poller> poller_;
  const FileDescriptor wakeup_;
  ReadWatcher wakeup_watcher_;
  DatagramSocketSet datagram_sockets_{
      [this](const SocketAddress& address) { return OpenUdpSocket(*poller_, counters(), address); },
      counters(), options_.max_packet_spacing, options_.tuning};
  TimerQueue timers_;
  InputScheduler input_scheduler_{*this, options_.tuning};
  ConnectionContext in_process_connections_{*this, input_scheduler_};
  ConnectionContext tls_connections_{*this, input_scheduler_};
  ConnectionContext socket_connections_{*this, input_scheduler_};
  std::map<std::string, std::weak_ptr<AcceptCallback>> local_listeners_;
  std::mt19937_64 random_ = CreateRandomGenerator();
  SpinPolicy spin_policy_{options_.max_spin_duration};
  PollModerator poll_moderator_{options_.max_poll_interval};
  bool is_running_ = false;
  bool has_datagram_backlog_ = false;
  Time cached_time_{};
  Time last_wake_time_{};
  Duration poll_interval_{};  // Of the next wait, or 0.
  uint64_t& iteration_count_ = counters().Get("event_loop_iterations");
  DurationHistogram& iteration_durations_ = counters().GetHistogram("event_loop_iteration");

  std::atomic<bool> is_stop_requested_ = false;
  std::mutex posted_mutex_;
  std::vector<Callback> posted_;

  // Its threads call Post, so it is destroyed before the members above.
  Resolver resolver_{*this, options_.tuning.max_lookup_wait};
  const SocketContext socket_context_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<EventLoop>> EventLoop::Create(const EventLoopOptions& options) {
  std::optional<Endpoint> source;
  if (!options.source_host.empty()) {
    const Endpoints endpoints = ParseAddress(options.source_host + ":0");
    if (!endpoints.ok()) {
      return absl::InvalidArgumentError("source_host must be a numeric IP address: " +
                                        endpoints.status().ToString());
    }
    source = endpoints->front();
  }
  absl::StatusOr<TlsLayer> tls = TlsLayer::Create(options.tls);
  if (!tls.ok()) return tls.status();
  absl::StatusOr<std::unique_ptr<Poller>> poller = Poller::Create();
  if (!poller.ok()) return poller.status();
  FileDescriptor wakeup(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!wakeup.is_open()) return MakeSystemError(errno, "eventfd");
  return std::make_unique<LinuxEventLoop>(options, source, *std::move(tls), *std::move(poller),
                                          std::move(wakeup));
}

}  // namespace pairkv
