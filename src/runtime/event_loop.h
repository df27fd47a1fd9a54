// The real Runtime.
#ifndef PAIRKV_RUNTIME_EVENT_LOOP_H_
#define PAIRKV_RUNTIME_EVENT_LOOP_H_

#include <memory>
#include <string>

#include "policy/transport_tuning.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace pairkv {

// PEM files. With `ca_file`, every outgoing connection uses TLS and verifies the server's
// certificate and name. With `certificate_file` and `key_file`, every listener requires TLS,
// and outgoing TLS connections present that certificate if the server asks for one.
struct TlsOptions {
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
};

struct EventLoopOptions {
  TlsOptions tls;
  // If false, or if the system refuses io_uring, a thread performs Disk::Write.
  bool use_io_uring_for_disk = true;
  // A busy loop that has a core to itself polls for this long before it sleeps. See SpinPolicy.
  Duration max_spin_duration{};
  // A loop whose clients get many replies leaves its sockets unwatched for at most this long. See
  // PollModerator. A server sets it to 0.
  Duration max_poll_interval = std::chrono::milliseconds(1);
  // Lets connections send small writes over UDP. See docs/internals.md.
  bool use_datagrams = true;
  // While round trips show a queue, packets to one remote process are at least an adaptive time
  // apart, so that they carry more messages: up to this after a loss, and otherwise half. 0
  // disables that. See docs/internals.md.
  Duration max_packet_spacing = std::chrono::milliseconds(50);
  // Connect to the exact address of one of this loop's listeners bypasses sockets and TLS.
  bool use_in_process_connections = true;
  // If not empty, the numeric IP address that every outgoing socket binds to.
  std::string source_host;
  TransportTuning tuning;
};

// Must outlive its connections, listeners, disks and timers.
class EventLoop : public Runtime {
 public:
  static absl::StatusOr<std::unique_ptr<EventLoop>> Create(const EventLoopOptions& options = {});

  // Runs until Stop(), and may be called again afterwards.
  virtual void Run() = 0;
  // These two may be called from any thread.
  virtual void Stop() = 0;
  virtual void Post(Callback callback) = 0;
  // Makes SIGINT and SIGTERM call Stop().
  virtual void StopOnSignals() = 0;

  // Creates `directory` if needed and locks it against other processes.
  virtual absl::StatusOr<std::unique_ptr<Disk>> OpenDisk(const std::string& directory) = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_EVENT_LOOP_H_
