// The three long-running processes. Each function returns after SIGINT or SIGTERM, or an error.
#ifndef PAIRKV_CLI_SERVERS_H_
#define PAIRKV_CLI_SERVERS_H_

#include <optional>
#include <string>
#include <vector>

#include "cli/front_end.h"
#include "cluster/security_options.h"
#include "controller/controller.h"
#include "node/node.h"
#include "runtime/etcd_store.h"

namespace pairkv {

struct ServerFlags {
  SecurityOptions security;
  EventLoopOptions loop;     // Its TLS files come from `security`.
  std::string http_address;  // Empty for no HTTP port.
  std::string log_level = "info";
  uint32_t stall_log_ms = 20;

  EventLoopOptions GetLoopOptions() const {
    EventLoopOptions options = loop;
    options.max_poll_interval = Duration::zero();
    options.tls = security.tls;
    return options;
  }
};

struct NodeFlags {
  ServerFlags server;
  NodeOptions node;
  FrontEndFlags front_end;
  std::string data_directory;
  size_t max_memory_bytes = 0;          // 0 for ReadDefaultMemoryLimit.
  uint32_t shard_count = 0;             // 0 for one node in this process.
  std::optional<uint32_t> shard_index;  // Set in the children of the supervisor.
  // They spare the targets of a failover most page faults. See journal/failover-time.md.
  bool use_huge_pages = true;
};

struct ControllerFlags {
  ServerFlags server;
  ControllerOptions controller;
  EtcdOptions etcd;
  std::string etcd_password_file;
};

// A gateway runs beside a game server, so it needs no password but the application's.
struct GatewayFlags {
  ServerFlags server;
  FrontEndFlags front_end;
  std::string cluster_directory;
  std::vector<std::string> seeds;
  size_t max_thread_count = 0;  // 0 for the cores that the process may use.
};

absl::Status RunNode(const NodeFlags& flags);
absl::Status RunController(const ControllerFlags& flags);
absl::Status RunGateway(const GatewayFlags& flags);

}  // namespace pairkv

#endif  // PAIRKV_CLI_SERVERS_H_
