// The flags of `pairkv node`, `pairkv controller` and `pairkv gateway`.
#include <fmt/core.h>

#include "absl/strings/numbers.h"
#include "cli/commands.h"
#include "cli/config_file.h"
#include "cli/servers.h"
#include "cluster/cpu_limit.h"
#include "protocol/failure_domain.h"

namespace pairkv {
namespace {

std::string ValidateAddress(const std::string& address) {
  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  const bool is_valid = colon != std::string::npos && colon > 0 &&
                        absl::SimpleAtoi(address.substr(colon + 1), &port) && port > 0 &&
                        port <= UINT16_MAX;
  return is_valid ? "" : fmt::format("expected HOST:PORT, found \"{}\"", address);
}

CLI::Option* AddAddress(CLI::App& command, const std::string& name, std::string& address,
                        const std::string& help) {
  return command.add_option(name, address, help)->check(ValidateAddress)->type_name("HOST:PORT");
}

CLI::Option* AddAddressList(CLI::App& command, const std::string& name,
                            std::vector<std::string>& addresses, const std::string& help) {
  return command.add_option(name, addresses, help + ", comma-separated")
      ->delimiter(',')
      ->transform([](const std::string& address) { return CLI::detail::trim_copy(address); })
      ->check(ValidateAddress)
      ->type_name("HOST:PORT");
}

CLI::Option* AddByteCount(CLI::App& command, const std::string& name, size_t& byte_count,
                          const std::string& help) {
  return command.add_option(name, byte_count, help + "; KB, MB and GB are powers of 1024")
      ->check(CLI::Range(size_t{1} << 16U, size_t{1} << 40U).description(""))
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false).description(""))
      ->type_name("SIZE");
}

void AddServerFlags(CLI::App& command, ServerFlags& flags) {
  AddAddress(command, "--http-address", flags.http_address,
             "Serve /metrics, /livez and /readyz here");
  command.add_option("--source-host", flags.loop.source_host,
                     "The local IP address of outgoing connections");
  command.add_option("--log-level", flags.log_level, "The least severe level to log")
      ->check(CLI::IsMember({"debug", "info", "warn", "error"}));
  command.add_option("--stall-log-ms", flags.stall_log_ms,
                     "Log the stack of an event loop that stalls for this long; 0 for never");
  AddSecurityOptions(command, flags.security);
}

void AddFrontEndFlags(CLI::App& command, FrontEndFlags& flags) {
  AddAddress(command, "--resp-address", flags.resp.listen_address, "Serve Redis clients here");
  command
      .add_option("--resp-socket", flags.resp.socket_path,
                  "Also serve them on this Unix socket, which takes less CPU time than TCP")
      ->check([](const std::string& path) {
        return path.starts_with('/') ? ""
                                     : fmt::format("expected an absolute path, found \"{}\"", path);
      })
      ->type_name("PATH");
  command
      .add_option("--max-resp-connections", flags.resp.max_connection_count,
                  "Further RESP connections are refused")
      ->check(CLI::PositiveNumber);
  AddByteCount(
      command, "--max-resp-buffer-bytes", flags.resp.max_buffer_bytes,
      "The limit on the buffers of all RESP connections; at most a quarter of the free memory");
  command.add_flag("--require-tokens", flags.resp.requires_tokens,
                   "Refuse a RESP write without a token, and WATCH; on unless set to false");
  command
      .add_option("--tokenless-prefix", flags.resp.tokenless_prefixes,
                  "Keys with this prefix need no token, and a resent write of one may apply twice; "
                  "repeatable")
      ->check([](const std::string& prefix) {
        return prefix.empty() ? "the prefix is empty; use --require-tokens=false for all keys" : "";
      })
      ->allow_extra_args(false)
      ->default_str("")
      ->type_name("PREFIX");
  command
      .add_option_function<uint32_t>(
          "--reply-timeout-ms",
          [&flags](uint32_t count) { flags.resp.reply_timeout = std::chrono::milliseconds(count); },
          "How long a RESP command waits for an outage to end; keep it below the clients' timeout")
      ->check(CLI::Range(500, 2500))
      ->default_str(std::to_string(ToMilliseconds(flags.resp.reply_timeout)));
  command
      .add_option_function<uint32_t>(
          "--slow-log-ms",
          [&flags](uint32_t count) {
            flags.resp.slow_threshold = std::chrono::milliseconds(count);
          },
          "SLOWLOG lists the RESP requests that take at least this long")
      ->default_str(std::to_string(ToMilliseconds(flags.resp.slow_threshold)));
  command.add_flag("--order-by-key", flags.resp.order_by_key,
                   "By default, order a connection's commands only where they share a key");
  command
      .add_option("--max-merged-commands", flags.resp.max_merged_command_count,
                  "The most pipelined commands that run as one transaction")
      ->check(CLI::PositiveNumber);
  command.add_option("--merge-reads-with-writes", flags.resp.merge_reads_with_writes,
                     "Whether a merged mix of reads and writes locks the keys that it reads");
  command
      .add_option("--token-retention-seconds", flags.token_retention_seconds,
                  "How long a TXN.ID token is remembered")
      ->check(CLI::PositiveNumber);
}

void AddNativeAddresses(CLI::App& command, std::string& listen_address,
                        std::string& advertise_address) {
  AddAddress(command, "--listen-address", listen_address, "Serve the native protocol here");
  AddAddress(command, "--advertise-address", advertise_address,
             "The address that others connect to; by default the listen address");
}

void AddNodeCommand(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand("node", "Run a storage node");
  NodeFlags& flags = BindCommand(command, exit_code, RunNode);
  NodeOptions& node = flags.node;
  node.listen_address = "127.0.0.1:7412";
  flags.front_end.resp.listen_address = "127.0.0.1:7413";
  AddConfigFileOption(command);
  command.add_option("--id", node.node, "Unique in the cluster, and kept across restarts")
      ->required()
      ->default_str("")
      ->check(CLI::Range(NodeId{0}, kMaxNodeId));
  command.add_option("--data-dir", flags.data_directory, "Directory of the log")->required();
  command
      .add_option("--shards", flags.shard_count,
                  "Run this many nodes, one for each core, with the IDs from --id on")
      ->check(CLI::Range(1, 256))
      ->default_str("");
  command.add_option("--shard-index", flags.shard_index)->configurable(false)->group("");
  AddAddressList(command, "--controllers", node.controller_addresses, "Every controller")
      ->required();
  command.add_option("--host-label", node.host,
                     "The copies of a bucket never share a label; by default one for each machine");
  command
      .add_option(
          "--zone", node.zone,
          "Hosts that may fail together; a bucket's copies are in different zones where possible")
      ->check([](const std::string& zone) {
        const auto is_valid = [](char c) {
          return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_';
        };
        return !zone.empty() && zone.size() <= kMaxZoneBytes && std::ranges::all_of(zone, is_valid)
                   ? std::string()
                   : fmt::format("expected 1 to {} letters, digits, '.', '-' or '_'",
                                 kMaxZoneBytes);
      });
  AddNativeAddresses(command, node.listen_address, node.advertise_address);
  command
      .add_option("--max-connections", node.max_connection_count,
                  "Further native connections are refused")
      ->check(CLI::PositiveNumber);
  AddByteCount(command, "--max-memory-bytes", flags.max_memory_bytes,
               "The memory of this process, or of all shards; by default its share of the cgroup "
               "or the machine")
      ->default_str("automatic");
  AddByteCount(command, "--min-log-bytes", node.log.min_log_bytes,
               "The log is not compacted below this size");
  AddByteCount(command, "--max-segment-bytes", node.log.max_segment_bytes,
               "The size of the largest log file, unless a bucket's image is larger");
  command.add_option("--huge-pages", flags.use_huge_pages, "Ask for transparent huge pages");
  EventLoopOptions& loop = flags.server.loop;
  // Spinning would use up a CPU quota.
  loop.max_spin_duration = FindThrottlingCpuLimit() ? Duration::zero() : Duration(200);
  command
      .add_option_function<uint32_t>(
          "--spin-us", [&loop](uint32_t count) { loop.max_spin_duration = Duration(count); },
          "A busy node that is pinned to a core of its own polls this long before it sleeps")
      ->check(CLI::Range(0, 1000))
      ->default_str(std::to_string(loop.max_spin_duration.count()));
  command.add_option("--datagrams", loop.use_datagrams,
                     "If false, the node opens no UDP port and sends everything over TCP");
  command
      .add_option_function<uint32_t>(
          "--max-packet-spacing-ms",
          [&loop](uint32_t count) { loop.max_packet_spacing = std::chrono::milliseconds(count); },
          "Limit on the time between packets to one process under congestion; half without losses")
      ->check(CLI::Range(0, 50))
      ->default_str(std::to_string(ToMilliseconds(loop.max_packet_spacing)));
  command.add_option("--io-uring-disk", loop.use_io_uring_for_disk,
                     "If false, a thread writes the log");
  AddFrontEndFlags(command, flags.front_end);
  AddServerFlags(command, flags.server);
}

void AddControllerCommand(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand("controller", "Run a controller");
  ControllerFlags& flags = BindCommand(command, exit_code, RunController);
  ControllerOptions& controller = flags.controller;
  controller.listen_address = "127.0.0.1:7402";
  AddConfigFileOption(command);
  AddAddressList(command, "--etcd", flags.etcd.endpoints, "The client port of every etcd member")
      ->required();
  command.add_option("--etcd-prefix", flags.etcd.key_prefix, "The prefix of this cluster's keys");
  command.add_option("--etcd-user", flags.etcd.user, "For an etcd with authentication enabled");
  command.add_option("--etcd-password-file", flags.etcd_password_file, "That user's password")
      ->type_name("FILE");
  AddNativeAddresses(command, controller.listen_address, controller.advertise_address);
  command
      .add_option("--initial-nodes", controller.initial_node_count,
                  "A new cluster places its buckets once this many nodes are up")
      ->check(CLI::Range(NodeId{2}, kNoNode));
  command.add_option("--buckets", controller.bucket_count, "The bucket count of a new cluster")
      ->check(CLI::Range(size_t{1}, kMaxBucketCount));
  command.add_option("--partners", controller.partner_count, "The nodes that one node pairs with")
      ->default_str("automatic")
      ->check(CLI::PositiveNumber);
  Duration& failure_timeout = controller.tuning.controller.failure_timeout.min;
  command
      .add_option_function<uint32_t>(
          "--failure-timeout-ms",
          [&failure_timeout](uint32_t count) {
            failure_timeout = std::chrono::milliseconds(count);
          },
          "The least time that a node may leave its partners unanswered before it fails over")
      ->check(CLI::Range(10, 1000))
      ->default_str(std::to_string(ToMilliseconds(failure_timeout)));
  command.add_option("--drain-slow-nodes", controller.drains_slow_nodes,
                     "Whether a node that is much slower than the others is drained");
  command
      .add_option("--max-format-version", controller.max_format_version,
                  "The cluster's format is not raised above this version")
      ->check(CLI::Range(kMinWritableFormatVersion, kMaxFormatVersion));
  AddServerFlags(command, flags.server);
}

void AddGatewayCommand(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand("gateway", "Run the RESP front end without a node");
  GatewayFlags& flags = BindCommand(command, exit_code, RunGateway);
  flags.front_end.resp.listen_address = "127.0.0.1:6379";
  AddConfigFileOption(command);
  CLI::Option* directory =
      command.add_option("--dir", flags.cluster_directory, "Take the seeds from this cluster");
  AddAddressList(command, "--seeds", flags.seeds, "The native port of some nodes")
      ->excludes(directory);
  command
      .add_option("--threads", flags.max_thread_count,
                  "The most event loops; each starts when the earlier ones are saturated")
      ->check(CLI::Range(1, 1024))
      ->default_str("the usable cores");
  AddFrontEndFlags(command, flags.front_end);
  AddServerFlags(command, flags.server);
}

}  // namespace

void AddSecurityOptions(CLI::App& command, SecurityOptions& options) {
  const auto add_file = [&](const std::string& name, std::string& path, const std::string& help) {
    command.add_option(name, path, help)->type_name("FILE")->group("Security");
  };
  add_file("--application-password-file", options.application_password_file,
           "Grants reads and writes");
  add_file("--admin-password-file", options.admin_password_file,
           "Also grants status, metrics and admin commands");
  add_file("--cluster-password-file", options.cluster_password_file,
           "Used between nodes and controllers");
  add_file("--metrics-password-file", options.metrics_password_file, "Grants only /metrics");
  add_file("--tls-ca-file", options.tls.ca_file, "Connect with TLS, and trust this authority");
  add_file("--tls-certificate-file", options.tls.certificate_file, "Require TLS on every port");
  add_file("--tls-key-file", options.tls.key_file, "The certificate's private key");
  command
      .add_flag("--allow-insecure", options.allow_insecure,
                "Go beyond loopback without passwords or TLS; only for an isolated network")
      ->group("Security");
}

void AddServerCommands(CLI::App& app, int& exit_code) {
  AddNodeCommand(app, exit_code);
  AddControllerCommand(app, exit_code);
  AddGatewayCommand(app, exit_code);
}

}  // namespace pairkv
