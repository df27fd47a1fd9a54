// The system calls that wait for descriptors and move socket data.
#ifndef PAIRKV_RUNTIME_POLLER_H_
#define PAIRKV_RUNTIME_POLLER_H_

#include <sys/types.h>

#include <memory>
#include <string_view>

#include "absl/status/statusor.h"
#include "common/types.h"

namespace pairkv {

class Poller {
 public:
  // A result is a byte count or a negated error number.
  class Watcher {
   public:
    virtual ~Watcher() = default;
    // The descriptor is readable or writable, as requested, or has an error.
    virtual void OnReady() {}
    // `bytes` is valid only during the call.
    virtual void OnReceived(ssize_t /*result*/, const char* /*bytes*/) {}
    // Must not destroy any watcher.
    virtual void OnSent(ssize_t /*result*/) {}
  };

  // Level-triggered. `readable` excludes the other two.
  struct Interest {
    bool readable = false;
    bool writable = false;
    bool receive = false;  // Reads the socket. Data read before this is cleared is still passed.
    bool operator==(const Interest&) const = default;
  };

  virtual ~Poller() = default;

  // Starts watching `descriptor` or changes the interest. Returns 0 or an error number.
  virtual int Watch(int descriptor, Watcher& watcher, Interest interest) = 0;
  // Must precede closing `descriptor`. No call to its watcher follows.
  virtual void Unwatch(int descriptor) = 0;

  // Collects ready events, blocking for at most `timeout`, and returns their number.
  virtual size_t Wait(Duration timeout) = 0;
  // Passes the collected events to their watchers.
  virtual void DispatchEvents() = 0;

  // Sends without blocking on a watched descriptor. `bytes` stays valid until OnSent, which is
  // called before the next CompleteSends returns.
  virtual void Send(int descriptor, std::string_view bytes) = 0;
  virtual void CompleteSends() = 0;
};

absl::StatusOr<std::unique_ptr<Poller>> CreateEpollPoller();
absl::StatusOr<std::unique_ptr<Poller>> CreateIoUringPoller();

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

 private:
  void OnReady() override { on_readable_(); }

  Poller& poller_;
  int descriptor_;
  Callback on_readable_;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_POLLER_H_
