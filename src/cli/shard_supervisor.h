// Keeps the shards of `pairkv node --shards` running, and serves their common HTTP port.
// See journal/shards.md.
#ifndef PAIRKV_CLI_SHARD_SUPERVISOR_H_
#define PAIRKV_CLI_SHARD_SUPERVISOR_H_

#include <deque>
#include <map>

#include "cli/shard_process.h"

namespace pairkv {

class ShardSupervisor {
 public:
  // Stops `loop` if a shard exits with an error before its first start has succeeded. Any other
  // shard that ends is started again.
  ShardSupervisor(EventLoop& loop, uint32_t shard_count);

  // Each route answers for all shards: a probe passes if it does on each.
  void AddRoutes(HttpServer& http);
  void SignalShards(int signal_number) const;
  // Runs the loop until every shard has ended, and returns the first failure.
  absl::Status StopShards();

 private:
  struct Shard {
    Shard(EventLoop& loop, Callback start) : restart_timer(loop, std::move(start)) {}

    std::unique_ptr<ShardProcess> process;  // Null between two runs.
    bool has_started = false;
    Timer restart_timer;
  };
  struct Request {
    std::string path;
    HttpServer::Responder respond;
    std::vector<std::optional<HttpResponse>> responses;  // By shard index.
    size_t pending_count = 0;
  };

  void StartShard(uint32_t index);
  void OnMessage(uint32_t index, const ShardMessage& message);
  void OnExit(uint32_t index, int wait_status);
  void StartRequest(const std::string& path, HttpServer::Responder respond);
  void FinishRequest(uint64_t request_id);
  bool HasRunningShard() const;

  EventLoop& loop_;
  std::deque<Shard> shards_;
  std::map<uint64_t, Request> requests_;
  uint64_t last_request_id_ = 0;
  bool is_stopping_ = false;
  absl::Status first_failure_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLI_SHARD_SUPERVISOR_H_
