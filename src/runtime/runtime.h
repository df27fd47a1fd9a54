// The interface between protocol code and the outside world: clocks, entropy and the network.
// It has a real and a simulated implementation. A Runtime and its objects belong to one thread,
// and no method invokes a callback before it returns.
#ifndef PAIRKV_RUNTIME_RUNTIME_H_
#define PAIRKV_RUNTIME_RUNTIME_H_

#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "absl/status/statusor.h"
#include "common/byte_buffer.h"
#include "common/counters.h"
#include "common/memory_pool.h"
#include "common/types.h"

namespace pairkv {

struct DetachedConnection;
struct TransportTuning;

// Prefetches what the input of one or more connections will touch, so that the cache misses
// overlap.
class InputPreviewer {
 public:
  virtual ~InputPreviewer() = default;
  // Follows the last of that input.
  virtual void Finish() = 0;
};

// An ordered byte stream. Destroying it makes one non-blocking attempt to send the remaining
// output and closes it; that is allowed inside any callback, and no callback follows.
class Connection {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Receives all unconsumed input and returns the number of bytes consumed. The remainder is
    // passed again when more arrives. The handler is responsible for bounding it.
    virtual size_t OnData(std::string_view input) = 0;
    // Reports a failed connect, an error or the end of input. After the end of input
    // (absl::StatusCode::kOutOfRange) output is still sent until the connection is destroyed.
    virtual void OnClosed(const absl::Status& reason) = 0;
    // Reports that GetUnsentBytes() fell to 0 after NotifyWhenDrained().
    virtual void OnDrained() {}
    // Announces the probable `input` of the next OnData, and must not change any behavior. `input`
    // stays valid until the caller has finished the returned previewer, if any.
    virtual InputPreviewer* PreviewData(std::string_view /*input*/) { return nullptr; }
  };

  virtual ~Connection() = default;

  // Must be called before control returns to the event loop.
  virtual void SetHandler(Handler* handler) = 0;
  // Returns the buffer to append to; call it for each append. Everything appended in one loop
  // iteration is sent together at its end, or once the connection is established.
  virtual ByteBuffer& GetOutput() = 0;
  virtual size_t GetUnsentBytes() const = 0;
  // GetUnsentBytes() plus the bytes that the peer's host has not acknowledged. Costs a system call.
  virtual size_t GetUnacknowledgedBytes() const { return GetUnsentBytes(); }
  virtual void NotifyWhenDrained() = 0;
  // Sends the end of the stream, while input still arrives. GetUnsentBytes() must be 0, and nothing
  // may be appended afterwards. Not for a connection that carries datagrams.
  virtual void ShutDownOutput() {}
  // True if the end of input is known to follow, although OnClosed has not reported it yet.
  virtual bool HasPeerClosed() const { return false; }
  // While paused, OnData is not called. Resuming passes any unconsumed input again.
  virtual void SetReadingPaused(bool paused) = 0;
  // Called in OnData, which then returns. Passes the unconsumed input again in a later loop
  // iteration, after other connections have had a time slice. See Runtime::ShouldYield.
  virtual void YieldInput() = 0;
  // In a busy loop, other connections wait for a later iteration before they pass input or send
  // much output. This exempts the connection, which should be one whose delay is taken for a
  // failure.
  virtual void SetHighPriority() {}
  // Whether the process had few file descriptors left when it accepted this connection. The rest
  // are for the cluster's own connections and for files, so a client should then be refused.
  virtual bool IsNearDescriptorLimit() const { return false; }
  // While true, an accepted connection reads little at a time, and may be failed to make room for a
  // newer one.
  virtual void SetAwaitingAuthentication(bool /*is_awaiting*/) {}
  // Fails the connection when connecting, or the peer's host acknowledging sent data or a
  // keepalive, takes longer than `timeout`. A paused process on a reachable host acknowledges
  // until its receive buffer is full.
  virtual void SetDeadPeerTimeout(Duration timeout) = 0;
  // Takes the socket and the unconsumed input of an accepted connection, for the Runtime::Attach of
  // another thread. The connection must then be destroyed. Returns null, and changes nothing, if it
  // has unsent output, is closing or carries datagrams. Not to be called in OnData.
  virtual std::shared_ptr<DetachedConnection> Detach() { return nullptr; }

  // An established connection may be able to carry small writes as datagrams, which changes none of
  // the above; see docs/internals.md. Returns the token that the remote end needs, or 0 if it
  // cannot.
  virtual uint64_t ReserveDatagramToken() { return 0; }
  // The next two need a reserved token, and both ends call each once, at the same stream offset.
  // UpgradeOutput applies to the bytes that are appended afterwards.
  virtual void UpgradeOutput() {}
  // Called in OnData after UpgradeOutput. `remainder` is the input after the offset, which the
  // handler must report as consumed.
  virtual void UpgradeInput(uint64_t /*remote_token*/, std::string_view /*remainder*/) {}
  // The last `byte_count` appended bytes get no reply, and may be retransmitted seconds after a
  // loss unless other output follows. That saves their acknowledgement.
  virtual void AllowLateRetransmission(size_t /*byte_count*/) {}
  // The next output does not wait for the packet spacing of a congested network.
  virtual void SkipPacketSpacing() {}
  // Names memory that the handler reads for each input, and which need not stay valid. It is
  // prefetched for each datagram. Needs a reserved token.
  virtual void AddPrefetchRange(const void* /*address*/, size_t /*byte_count*/) {}
};

// Stops listening when destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
};

class Runtime {
 public:
  using TimerId = uint64_t;  // Never 0.
  using AcceptCallback = absl::AnyInvocable<void(std::unique_ptr<Connection>)>;

  virtual ~Runtime() = default;

  // Both clocks are cheap: they may be cached between events.
  virtual Time GetTime() const = 0;
  virtual int64_t GetUnixTimeMs() const = 0;
  // GetTime without the cache.
  virtual Time ReadPreciseTime() const { return GetTime(); }
  virtual uint64_t GenerateRandom() = 0;
  // Whether the running callback has used up its time slice. It should then make some progress, and
  // leave the remaining work to a later loop iteration. Reads the clock.
  virtual bool ShouldYield() { return false; }
  // Valid in Connection::Handler::OnData. Estimates how long that input has waited for this loop
  // since it reached the host, in the kernel's socket buffers and in the process.
  virtual Duration GetInputDelay() const { return Duration::zero(); }
  // A client reports each reply, so that a busy loop can receive several for each wakeup.
  virtual void RecordReply(Duration /*round_trip*/) {}

  // A `delay` of 0 runs `callback` in the next loop iteration, after polling for input.
  virtual TimerId Schedule(Duration delay, Callback callback) = 0;
  // Runs `callback` after the ready events of this loop iteration and before its output is sent.
  // Callbacks deferred by a deferred callback run in the same iteration.
  virtual TimerId Defer(Callback callback) = 0;
  // Ignores an `id` that has run or was cancelled.
  virtual void Cancel(TimerId id) = 0;

  // An address is "host:port".
  virtual absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                                           AcceptCallback on_accept) = 0;
  virtual std::unique_ptr<Connection> Connect(const std::string& address) = 0;
  // Takes a result of Connection::Detach from a runtime of the same kind.
  virtual std::unique_ptr<Connection> Attach(DetachedConnection& /*detached*/) { return nullptr; }
  // Looks up the host name of `address` now, so that Connect needs no answer from a name server.
  virtual void PrefetchAddress(const std::string& /*address*/) {}

  virtual const TransportTuning& GetTransportTuning() const = 0;
  Counters& counters() { return counters_; }
  MemoryPool& memory_pool() { return memory_pool_; }

 private:
  Counters counters_;
  MemoryPool memory_pool_;
};

// A restartable one-shot callback that is cancelled by its destructor. The callback may restart
// the timer, but must not destroy it.
class Timer {
 public:
  Timer(Runtime& runtime, Callback callback) : runtime_(runtime), callback_(std::move(callback)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { Stop(); }

  bool is_running() const { return id_ != 0; }

  // Start and Defer do nothing while the timer is running.
  void Start(Duration delay) {
    if (id_ == 0) id_ = runtime_.Schedule(delay, [this] { Fire(); });
  }
  void Defer() {
    if (id_ == 0) id_ = runtime_.Defer([this] { Fire(); });
  }
  void Stop() {
    if (id_ != 0) runtime_.Cancel(std::exchange(id_, 0));
  }

 private:
  void Fire() {
    id_ = 0;
    callback_();
  }

  Runtime& runtime_;
  Callback callback_;
  Runtime::TimerId id_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_RUNTIME_H_
