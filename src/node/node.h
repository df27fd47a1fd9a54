// A storage node: its buckets, its log and its native port.
#ifndef PAIRKV_NODE_NODE_H_
#define PAIRKV_NODE_NODE_H_

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/disk_origin.h"
#include "persistence/write_ahead_log.h"
#include "policy/tuning.h"
#include "protocol/client_messages.h"
#include "protocol/credentials.h"
#include "replication/memory_limiter.h"

namespace pairkv {

struct NodeOptions {
  NodeId node = kNoNode;
  std::string listen_address;
  std::string advertise_address;
  std::string host;
  std::string zone;        // Optional.
  std::string machine_id;  // See Registration in agent/control.proto.
  std::vector<std::string> controller_addresses;
  Credentials credentials;
  LogOptions log;
  DiskOrigin disk_origin;
  // Called after each sync of the log, before the node acknowledges any of its records.
  std::function<void(const LogEnd&)> on_synced = [](const LogEnd& /*end*/) {};
  size_t max_connection_count = 16'000;
  bool waits_for_all_controllers = true;  // See AgentOptions.
  Tuning tuning;
  // Returns the memory limit of the process. It is called again whenever `map` has another node.
  std::function<size_t(const ClusterMap& map)> get_memory_limit = [](const ClusterMap& /*map*/) {
    return kUnlimitedMemoryBytes;
  };
  ProcessMemoryMeter measure_process_memory;  // Optional.
};

// One local copy of a bucket, for tests that compare copies directly.
struct CopySummary {
  BucketId bucket = 0;
  CopyPosition position;
  uint64_t digest = 0;
  size_t prepared_count = 0;
  size_t outcome_count = 0;
  size_t result_count = 0;
};

class Node {
 public:
  // Called at most once, when the node cannot continue and its process should exit.
  using FatalCallback = absl::AnyInvocable<void(const absl::Status&)>;

  // Replays the log on `disk`, listens, and starts to register with the controllers.
  static absl::StatusOr<std::unique_ptr<Node>> Start(Runtime& runtime, std::unique_ptr<Disk> disk,
                                                     NodeOptions options, FatalCallback on_fatal);
  virtual ~Node() = default;

  // Refuses new client requests, and calls `on_idle` once the earlier ones have their replies. That
  // never happens if one of them waits for a partner that has failed for good.
  virtual void BeginShutdown(Callback on_idle) = 0;

  virtual NodeStatus GetStatus() = 0;
  // Returns true after a disk error, from which only a restart recovers.
  virtual bool HasDiskFailed() const = 0;
  virtual const ClusterMap& GetMap() const = 0;
  // Until this process has registered, the incarnation is that of the last one.
  virtual LogEnd GetLogEnd() const = 0;
  virtual std::vector<CopySummary> SummarizeCopies() const = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_NODE_NODE_H_
