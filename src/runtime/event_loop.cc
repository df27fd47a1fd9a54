#include "runtime/event_loop.h"

#include <sys/eventfd.h>

#include <sys/prctl.h>
#include <fstream>
#include <algorithm>
#include <atomic>
#include <csignal>
#include <mutex>
#include <random>
#include <thread>

#include "runtime/file_descriptor.h"
#include "runtime/file_disk.h"
#include "runtime/in_process_connection.h"
#include "runtime/poll_moderator.h"
#include "runtime/tcp.h"
#include "runtime/timer_queue.h"
#include "runtime/tls.h"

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

template <typename Clock>
Duration ReadClock() {
  return std::chrono::duration_cast<Duration>(Clock::now().time_since_epoch());
}

std::mt19937_64 CreateRandomGenerator() {
  std::random_device device("/dev/urandom");
  std::seed_seq seed{device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seed);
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
        socket_context_{*this, *poller_, resolver_, socket_queue_, source} {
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
  int64_t GetUnixTimeMs() const override {
    if (!is_running_ || unix_time_ms_ == 0) {
      unix_time_ms_ = ToMilliseconds(ReadClock<std::chrono::system_clock>());
    }
    return unix_time_ms_;
  }
  uint64_t GenerateRandom() override { return random_(); }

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
          (*callback)(tls_.WrapAccepted(*this, tls_queue_, std::move(connection)));
        });
    if (listener.ok() && options_.use_in_process_connections) local_listeners_[address] = callback;
    return listener;
  }

  std::unique_ptr<Connection> Connect(const std::string& address) override {
    const auto listener = local_listeners_.find(address);
    if (listener != local_listeners_.end() && !listener->second.expired()) {
      return ConnectInProcess(*this, in_process_queue_, listener->second);
    }
    return tls_.WrapOutgoing(*this, tls_queue_, ConnectTcp(socket_context_, address),
                             GetHost(address));
  }

  absl::StatusOr<std::unique_ptr<Disk>> OpenDisk(const std::string& directory) override {
    return OpenFileDisk(*this, *poller_, directory, options_.use_io_uring_for_disk);
  }

  void Run() override {
    PAIRKV_CHECK(!is_running_, "Run was called from a callback");
    is_running_ = true;
    UpdateTime();
    FinishIteration();
    while (!is_stop_requested_.load(std::memory_order_acquire)) RunIteration();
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
  Time UpdateTime() {
    unix_time_ms_ = 0;
    return cached_time_ = ReadClock<std::chrono::steady_clock>();
  }

  // The schedule is "PERIOD OFFSET ACTIONS OFFSET ACTIONS ...", in microseconds. Actions: 1 sends
  // to peers, 2 sends between clients and nodes, 8 starts a sync.
  bool RunSlot() {
    if (UpdateTime() > schedule_read_time_) {
      schedule_read_time_ = cached_time_ + std::chrono::milliseconds(200);
      prctl(PR_SET_TIMERSLACK, 1000);
      const char* prefix = getenv("PAIRKV_SCHEDULE");
      std::ifstream file(std::string(prefix ? prefix : "") + (start_sync ? ".node" : ".client"));
      slots_.clear();
      file >> period_us_;
      for (int64_t offset, actions; file >> offset >> actions;) slots_.emplace_back(offset, actions);
      if (!slots_.empty() && period_us_ == 0) {
        for (auto& k : knob) k = 0;
        for (auto [k, v] : slots_) knob[k] = v;
        slots_.clear();
      } else {
        for (auto& k : knob) k = 0;
      }
      slot_index_ = 0;
      if (!slots_.empty()) round_start_us_ = (cached_time_.count() / period_us_ + 1) * period_us_;
    }
    is_sync_allowed = slots_.empty();
    if (knob[8] > 0) {
      if (write_start_time != Time::max()) sync_time_ = write_start_time + Duration(knob[8]);
      is_sync_allowed = cached_time_ >= sync_time_;
    }
    if (slots_.empty()) return false;
    const auto [offset, actions] = slots_[slot_index_];
    std::this_thread::sleep_for(Duration(round_start_us_ + offset) - cached_time_);
    const uint64_t sequence_limit = timers_.next_sequence();
    poller_->Wait(Duration::zero());
    ++iteration_count_;
    const Time wake_time = UpdateTime();
    poller_->DispatchEvents();
    timers_.RunExpired(wake_time, sequence_limit);
    timers_.RunDeferred();
    if (actions & 8) {
      is_sync_allowed = true;
      start_sync();
      is_sync_allowed = false;
    }
    socket_queue_.FlushConnections((actions & 3) | 4);
    if (++slot_index_ == slots_.size()) {
      slot_index_ = 0;
      round_start_us_ = std::max(round_start_us_ + period_us_, (UpdateTime().count() - slots_[0].first) / period_us_ * period_us_);
    }
    return true;
  }
  Time schedule_read_time_{};
  Time client_flush_time_{};
  Time peer_flush_time_{};
  Time sync_time_{};
  int64_t period_us_ = 0;
  int64_t round_start_us_ = 0;
  size_t slot_index_ = 0;
  std::vector<std::pair<int64_t, int64_t>> slots_;

  void RunIteration() {
    if (RunSlot()) return;
    const Time start_time = UpdateTime();
    const Duration timeout = std::min(GetWaitTimeout(), is_sync_allowed ? Duration::max() : sync_time_ - start_time);
    const uint64_t sequence_limit = timers_.next_sequence();
    const Duration sleep_duration = knob[5] > 0 ? Duration(knob[5]) : std::min(timeout, moderator_.GetSleepDuration(start_time));
    const bool should_sleep = sleep_duration > Duration::zero();
    if (should_sleep) std::this_thread::sleep_for(sleep_duration);
    const size_t event_count = poller_->Wait(should_sleep ? Duration::zero() : timeout);
    ++iteration_count_;
    const Time wake_time = UpdateTime();
    moderator_.RecordPoll(wake_time, event_count, should_sleep);
    poller_->DispatchEvents();
    UpdateTime();
    if (knob[1] > 0 && event_count >= size_t(knob[2])) {
      while (cached_time_ - wake_time < Duration(knob[1]) && poller_->Wait(Duration::zero()) > 0) {
        poller_->DispatchEvents();
        UpdateTime();
      }
    }
    // Input that arrived during a pause may have missed this poll. The timers that expired
    // during the pause wait for the next one, so that a timeout never overtakes its reply.
    const bool was_paused = wake_time > start_time + timeout + kPauseThreshold;
    timers_.RunExpired(was_paused ? start_time : wake_time, sequence_limit);
    FinishIteration();
  }

  Duration GetWaitTimeout() const {
    if ((knob[3] > 0 || knob[6] > 0 || knob[7] > 0) && !timers_.has_deferred() && !socket_queue_.empty()) return std::max(Duration::zero(), std::max(client_flush_time_, peer_flush_time_) - cached_time_);
    if (timers_.has_deferred() || !in_process_queue_.empty() || !tls_queue_.empty() ||
        !socket_queue_.empty()) {
      return Duration::zero();
    }
    const std::optional<Time> deadline = timers_.GetNextDeadline();
    if (!deadline) return kMaxWaitTimeout;
    return std::clamp(*deadline - cached_time_, Duration::zero(), kMaxWaitTimeout);
  }

  void FinishIteration() {
    timers_.RunDeferred();
    for (int round = 0; round < kMaxInProcessRoundCount && !in_process_queue_.empty(); ++round) {
      in_process_queue_.FlushConnections();
      timers_.RunDeferred();
    }
    tls_queue_.FlushConnections();
    if (knob[8] > 0 && start_sync) start_sync();
    unsigned mask = 5;
    if (cached_time_ >= client_flush_time_) {
      mask = 7;
      client_flush_time_ = cached_time_ + Duration(knob[3]);
    }
    if (cached_time_ < peer_flush_time_) mask &= 6; else peer_flush_time_ = cached_time_ + Duration(knob[6]);
    if (knob[7] > 0 && write_start_time < cached_time_ && cached_time_ - write_start_time < Duration(knob[7])) {
      mask &= 6;
      peer_flush_time_ = write_start_time + Duration(knob[7]);
    } else if (knob[7] > 0) {
      mask |= 1;
    }
    socket_queue_.FlushConnections(mask);
    poller_->CompleteSends();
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
  TimerQueue timers_;
  FlushQueue in_process_queue_;
  FlushQueue tls_queue_;
  FlushQueue socket_queue_;
  std::map<std::string, std::weak_ptr<AcceptCallback>> local_listeners_;
  PollModerator moderator_{options_.poll_interval};
  std::mt19937_64 random_ = CreateRandomGenerator();
  bool is_running_ = false;
  Time cached_time_{};
  mutable int64_t unix_time_ms_ = 0;  // 0 until it is read after UpdateTime.
  uint64_t& iteration_count_ = counters().Get("event_loop_iterations");

  std::atomic<bool> is_stop_requested_ = false;
  std::mutex posted_mutex_;
  std::vector<Callback> posted_;

  // Its threads call Post, so it is destroyed before the members above.
  Resolver resolver_{*this};
  const SocketContext socket_context_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<EventLoop>> EventLoop::Create(const EventLoopOptions& options) {
  std::optional<Endpoint> source;
  if (!options.source_host.empty()) {
    const Endpoints endpoints = ResolveAddress(options.source_host + ":0", /*allow_lookup=*/false);
    if (!endpoints.ok()) {
      return absl::InvalidArgumentError("source_host must be a numeric IP address: " +
                                        endpoints.status().ToString());
    }
    source = endpoints->front();
  }
  absl::StatusOr<TlsLayer> tls = TlsLayer::Create(options.tls);
  if (!tls.ok()) return tls.status();
  absl::StatusOr<std::unique_ptr<Poller>> poller =
      options.use_io_uring_for_network ? CreateIoUringPoller() : CreateEpollPoller();
  if (!poller.ok()) return poller.status();
  FileDescriptor wakeup(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!wakeup.is_open()) return MakeSystemError(errno, "eventfd");
  return std::make_unique<LinuxEventLoop>(options, source, *std::move(tls), *std::move(poller),
                                          std::move(wakeup));
}

}  // namespace pairkv
