#include "cluster/readiness.h"

#include <fmt/core.h>

#include <algorithm>
#include <asio/connect.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <deque>
#include <fstream>
#include <thread>

#include "cluster/security_options.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

std::string ReadLogTail(const std::filesystem::path& path) {
  constexpr size_t kLineCount = 3;
  std::ifstream input(path);
  std::deque<std::string> lines;
  for (std::string line; std::getline(input, line);) {
    lines.push_back(line);
    if (lines.size() > kLineCount) lines.pop_front();
  }
  std::string tail;
  for (const std::string& line : lines) tail += "\n  " + line;
  return tail;
}

}  // namespace

absl::Status CheckPortsFree(const std::string& host, const std::vector<uint16_t>& ports) {
  asio::io_context context;
  for (const uint16_t port : ports) {
    if (port == 0) continue;
    try {
      const asio::ip::tcp::acceptor acceptor(context, {asio::ip::make_address(host), port});
    } catch (const std::system_error& error) {
      return absl::FailedPreconditionError(
          fmt::format("cannot listen on {}:{}: {}", host, port, error.code().message()));
    }
  }
  return absl::OkStatus();
}

bool AcceptsConnections(const std::string& address) {
  asio::io_context context;
  asio::error_code error;
  const auto endpoints = asio::ip::tcp::resolver(context).resolve(
      std::string(GetAddressHost(address)), address.substr(address.rfind(':') + 1), error);
  asio::ip::tcp::socket socket(context);
  bool is_connected = false;
  asio::async_connect(socket, endpoints,
                      [&](const asio::error_code& result, const auto&) { is_connected = !result; });
  context.run_for(std::chrono::seconds(1));
  return is_connected;
}

absl::Status RetryUntilReady(Duration timeout, absl::FunctionRef<absl::Status()> check) {
  using Clock = std::chrono::steady_clock;
  const Clock::time_point deadline = Clock::now() + timeout;
  while (true) {
    const Clock::time_point start = Clock::now();
    absl::Status status = check();
    if (!absl::IsUnavailable(status) && !absl::IsDeadlineExceeded(status)) return status;
    if (Clock::now() > deadline) {
      return absl::DeadlineExceededError(fmt::format("timed out after {} s: {}",
                                                     ToMilliseconds(timeout) / 1000,
                                                     std::string(status.message())));
    }
    // A check that takes long is a load on the cluster, so it is repeated less often.
    std::this_thread::sleep_for(std::clamp<Clock::duration>(
        Clock::now() - start, std::chrono::milliseconds(50), std::chrono::milliseconds(500)));
  }
}

absl::Status CheckStillRunning(const std::filesystem::path& directory,
                               const std::vector<ProcessRecord>& records) {
  for (const ProcessRecord& record : records) {
    if (IsProcessRunning(record.identity)) continue;
    const std::filesystem::path log_file = directory / (record.GetName() + ".log");
    return absl::AbortedError(fmt::format("{} exited. {} ends with:{}", record.GetName(),
                                          log_file.string(), ReadLogTail(log_file)));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<NodeStatus>> CheckNodesReady(ClusterProbe& probe,
                                                        const std::vector<std::string>& addresses) {
  std::vector<NodeStatus> statuses;
  for (absl::StatusOr<NodeStatus>& status : probe.FetchStatuses(addresses)) {
    if (absl::IsPermissionDenied(status.status())) return status.status();
    if (!status.ok()) return absl::UnavailableError(status.status().message());
    if (!status->is_ready) {
      return absl::UnavailableError(
          fmt::format("node {} has not registered with a controller, or cannot write its log",
                      status->member.node));
    }
    statuses.push_back(*std::move(status));
  }
  return statuses;
}

absl::Status CheckAllBucketsServe(ClusterProbe& probe, const std::vector<std::string>& addresses) {
  PAIRKV_TRY_VALUE(statuses, CheckNodesReady(probe, addresses));
  PAIRKV_TRY_VALUE(map, probe.FetchMap());
  size_t waiting_count = 0;
  for (const Route& route : map.routes()) waiting_count += IsBucketServing(map, route) ? 0 : 1;
  if (waiting_count > 0) {
    return absl::UnavailableError(
        fmt::format("{} of {} buckets do not serve", waiting_count, map.bucket_count()));
  }
  for (const NodeStatus& status : statuses) {
    const NodeInfo* node = map.FindNode(status.member.node);
    if (node == nullptr || !node->is_up || node->incarnation != status.member.incarnation) {
      return absl::UnavailableError(
          fmt::format("node {} is not up in map version {}", status.member.node, map.version()));
    }
  }
  return absl::OkStatus();
}

}  // namespace pairkv
