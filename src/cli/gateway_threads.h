// The threads of a gateway, each with an event loop and a FrontEnd. See journal/gateway-threads.md.
#ifndef PAIRKV_CLI_GATEWAY_THREADS_H_
#define PAIRKV_CLI_GATEWAY_THREADS_H_

#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "cli/servers.h"

namespace pairkv {

// Belongs to the main thread, whose front end accepts all connections. The others start on demand.
class GatewayThreads {
 public:
  // `main_loop` and `flags` outlive this object.
  GatewayThreads(EventLoop& main_loop, const GatewayFlags& flags, Credentials credentials,
                 std::vector<std::string> seed_addresses);
  GatewayThreads(const GatewayThreads&) = delete;
  GatewayThreads& operator=(const GatewayThreads&) = delete;
  // Closes the connections that the other threads still have.
  ~GatewayThreads();

  // On the main loop. The result must be destroyed before this object.
  absl::StatusOr<FrontEnd> StartFirstFrontEnd();
  // Returns the counters of the other threads, each as of its last report.
  Counters SumCounters();

 private:
  struct Worker {
    std::thread thread;
    Credentials credentials;  // These two belong to `thread`.
    std::vector<std::string> seed_addresses;
    // The rest is guarded by `mutex_`.
    EventLoop* loop = nullptr;
    bool is_stop_requested = false;
    Counters counters;
    size_t heap_bytes = 0;
    std::optional<Credentials> new_credentials;  // Of a reload that preceded `loop`.
  };

  absl::StatusOr<FrontEnd> StartMember(EventLoop& loop, const Credentials& credentials,
                                       std::vector<std::string> seed_addresses);
  void StartWorker();
  absl::Status RunWorker(Worker& worker);
  void DistributeCredentials();
  // Gives the MemoryPool of `loop` the memory of the whole process. `heap_bytes` is its thread's.
  void MeasureMemory(EventLoop& loop, size_t& heap_bytes);

  EventLoop& main_loop_;
  const GatewayFlags& flags_;
  const Credentials credentials_;
  const std::vector<std::string> seed_addresses_;
  const size_t memory_limit_bytes_;
  const std::shared_ptr<UnknownSendTable> unknown_sends_ = CreateUnknownSendTable();
  const std::shared_ptr<resp::ServerGroup> group_;
  const std::shared_ptr<void> credentials_listener_ =
      credentials_.AddListener([this] { DistributeCredentials(); });
  const ClientCore* main_client_ = nullptr;
  Timer memory_timer_;

  std::mutex mutex_;
  std::list<Worker> workers_;  // Only the main thread changes the list.
  size_t main_heap_bytes_ = 0;
  size_t total_heap_bytes_ = 0;  // The sum of `main_heap_bytes_` and each Worker::heap_bytes.
};

}  // namespace pairkv

#endif  // PAIRKV_CLI_GATEWAY_THREADS_H_
