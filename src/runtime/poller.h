// Waits for descriptors with ppoll and epoll, and reads the ready stream sockets.
#ifndef PAIRKV_RUNTIME_POLLER_H_
#define PAIRKV_RUNTIME_POLLER_H_

#include <poll.h>
#include <sys/epoll.h>
#include <sys/types.h>

#include <memory>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "common/types.h"
#include "runtime/file_descriptor.h"

namespace pairkv {

class Poller {
 public:
  class Watcher {
   public:
    virtual ~Watcher() = default;
    // The descriptor is readable or writable, as requested, or has an error.
    virtual void OnReady() {}
    // Limits the next OnReceived. Must not be 0.
    virtual size_t GetMaxReceiveBytes() const { return SIZE_MAX; }
    // Precedes OnReceived if the socket also holds the end of its input.
    virtual void OnPeerClosed() {}
    // `result` is a byte count or a negated error number. `bytes` is valid only during the call.
    virtual void OnReceived(ssize_t /*result*/, const char* /*bytes*/) {}
  };

  // Level-triggered. `readable` excludes the other two.
  struct Interest {
    bool readable = false;
    bool writable = false;
    bool receive = false;  // Reads the socket, and calls Watcher::OnReceived.
    bool operator==(const Interest&) const = default;
  };

  static absl::StatusOr<std::unique_ptr<Poller>> Create();
  explicit Poller(FileDescriptor epoll)
      : epoll_(std::move(epoll)), polled_{{.fd = epoll_.get(), .events = POLLIN}} {}

  // Starts watching `descriptor` or changes the interest. Returns 0 or an error number.
  int Watch(int descriptor, Watcher& watcher, Interest interest);
  // As Watch with `readable`, for one of a few descriptors with much traffic. It stays out of the
  // epoll set, whose callback the kernel would run for each packet, also while the loop is awake.
  void WatchBusyDescriptor(int descriptor, Watcher& watcher);
  // Must precede closing `descriptor`. No call to its watcher follows.
  void Unwatch(int descriptor);

  // Collects ready events, blocking for at most `timeout`.
  void WaitForEvents(Duration timeout);
  // As WaitForEvents, but the busy descriptors do not end the wait, and then count as readable.
  void WaitForOtherEvents(Duration timeout);
  bool has_events() const { return ready_count_ > 0; }
  // Passes the collected events to their watchers.
  void DispatchEvents();
  // Whether the last DispatchEvents had an event of a stream socket.
  bool had_stream_events() const { return had_stream_events_; }

 private:
  // Also the most input that one connection passes to its handler in one iteration.
  static constexpr size_t kReceiveBufferBytes = size_t{256} << 10U;

  struct Entry {
    Watcher* watcher = nullptr;
    uint32_t generation = 0;  // Distinguishes the events of a reused descriptor number.
    Interest interest;
  };

  uint64_t GetToken(int descriptor) const;
  int SetInterest(int descriptor, Interest interest);
  // Sets each `revents` of `descriptors`.
  static void PollDescriptors(std::span<pollfd> descriptors, Duration timeout);
  void CollectEvents();
  void ReceiveInput(int descriptor);

  FileDescriptor epoll_;
  std::vector<pollfd> polled_;  // The busy descriptors, and last `epoll_`.
  std::vector<Entry> entries_;  // Indexed by descriptor.
  std::vector<epoll_event> events_;
  size_t ready_count_ = 0;
  bool had_stream_events_ = false;
  std::unique_ptr<char[]> buffer_ = std::make_unique_for_overwrite<char[]>(kReceiveBufferBytes);
};

// Calls a function whenever a descriptor is readable. The function may destroy this object.
class ReadWatcher : public Poller::Watcher {
 public:
  ReadWatcher(Poller& poller, int descriptor, Callback on_readable)
      : poller_(poller), descriptor_(descriptor), on_readable_(std::move(on_readable)) {}
  ReadWatcher(const ReadWatcher&) = delete;
  ReadWatcher& operator=(const ReadWatcher&) = delete;
  ~ReadWatcher() override { poller_.Unwatch(descriptor_); }

  // Returns 0 or an error number.
  int SetEnabled(bool enabled) { return poller_.Watch(descriptor_, *this, {.readable = enabled}); }
  // Instead of SetEnabled.
  void EnableAsBusy() { poller_.WatchBusyDescriptor(descriptor_, *this); }

 private:
  void OnReady() override { on_readable_(); }

  Poller& poller_;
  int descriptor_;
  Callback on_readable_;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_POLLER_H_
