#include "cluster/cluster_probe.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>

#include "cluster/status_macros.h"
#include "protocol/channel.h"
#include "protocol/packed_delta.h"

namespace pairkv {
namespace {

constexpr Duration kQueryTimeout = std::chrono::seconds(1);
constexpr size_t kSeedGroupSize = 3;

// One query on its own channel. `on_done` runs once, after `result` is set.
template <typename Response>
class Exchange final : public Channel::Handler {
 public:
  template <typename Query>
  Exchange(Runtime& runtime, const std::string& address, Hello hello, const Query& query,
           absl::StatusOr<Response>& result, Callback on_done)
      : address_(address),
        result_(result),
        on_done_(std::move(on_done)),
        timeout_(runtime, [this] { Fail(absl::DeadlineExceededError("no reply within 1 s")); }),
        channel_(std::make_unique<Channel>(runtime, address, std::move(hello), *this)) {
    channel_->Send(query);
    timeout_.Start(kQueryTimeout);
  }

  bool OnMessage(Channel& /*channel*/, MessageType type, std::string_view payload) override {
    Response response;
    if (type != Response::kType || !Decode(payload, response)) return false;
    Finish(std::move(response));
    return true;
  }
  void OnClose(Channel& /*channel*/, const absl::Status& reason) override { Fail(reason); }

 private:
  void Fail(const absl::Status& reason) {
    Finish(absl::Status(reason.code(),
                        fmt::format("{}: {}", address_, std::string(reason.message()))));
  }
  void Finish(absl::StatusOr<Response> result) {
    result_ = std::move(result);
    timeout_.Stop();
    channel_.reset();
    on_done_();
  }

  std::string address_;
  absl::StatusOr<Response>& result_;
  Callback on_done_;
  Timer timeout_;
  std::unique_ptr<Channel> channel_;
};

bool IsCurrentMember(const ClusterMap& map, const Member& member) {
  const NodeInfo* node = map.FindNode(member.node);
  return node != nullptr && node->is_up && node->incarnation == member.incarnation;
}

}  // namespace

absl::StatusOr<ClusterProbe> ClusterProbe::Create(ConnectionSettings settings) {
  PAIRKV_TRY_VALUE(loop, EventLoop::Create({.tls = settings.tls}));
  return ClusterProbe(std::move(loop), std::move(settings));
}

absl::StatusOr<ClusterProbe> ClusterProbe::Connect(const ConnectionOptions& options) {
  PAIRKV_TRY_VALUE(settings, ResolveConnection(options));
  return Create(std::move(settings));
}

template <typename Response, typename Query>
std::vector<absl::StatusOr<Response>> ClusterProbe::QueryAll(
    const std::vector<std::string>& addresses, const Query& query) {
  std::vector<absl::StatusOr<Response>> results(addresses.size());
  std::deque<Exchange<Response>> exchanges;
  size_t pending_count = addresses.size();
  const auto start_exchanges = [&] {
    for (size_t index = 0; index < addresses.size(); ++index) {
      Hello hello{.password = settings_.password, .client_id = loop_->GenerateRandom()};
      exchanges.emplace_back(*loop_, addresses[index], std::move(hello), query, results[index],
                             [&] {
                               if (--pending_count == 0) loop_->Stop();
                             });
    }
  };
  // The loop's clock is only current while it runs.
  if (pending_count > 0) loop_->Post(start_exchanges);
  while (pending_count > 0) loop_->Run();
  return results;
}

absl::StatusOr<ClusterMap> ClusterProbe::FetchMap(const std::vector<std::string>& seeds) {
  absl::Status error = absl::UnavailableError("there is no seed address");
  for (size_t begin = 0; begin < seeds.size(); begin += kSeedGroupSize) {
    std::vector<std::string> group;
    for (size_t index = begin; index < std::min(seeds.size(), begin + kSeedGroupSize); ++index) {
      group.push_back(seeds[index]);
    }
    ClusterMap map;
    for (const absl::StatusOr<MapReply>& reply : QueryAll<MapReply>(group, MapRequest{})) {
      if (absl::IsPermissionDenied(reply.status())) return reply.status();
      error = reply.ok() ? absl::UnavailableError("no controller has sent the nodes a map yet")
                         : reply.status();
      if (!reply.ok()) continue;
      if (const auto delta = UnpackDelta(reply->packed_delta)) map.Apply(*delta);
    }
    if (map.bucket_count() > 0) return map;
  }
  return absl::UnavailableError("no node returned a map: " + std::string(error.message()));
}

std::vector<NodeId> ClusterProbe::ListUnavailableNodes(const ClusterMap& map,
                                                       const std::vector<NodeId>& nodes) {
  std::vector<std::string> addresses;
  addresses.reserve(nodes.size());
  for (const NodeId node : nodes) addresses.push_back(map.nodes()[node].address);
  const auto replies = QueryAll<MapReply>(addresses, MapRequest{map.version()});
  std::vector<NodeId> unavailable_nodes;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!replies[index].ok() || replies[index]->version == 0) {
      unavailable_nodes.push_back(nodes[index]);
    }
  }
  return unavailable_nodes;
}

std::vector<absl::StatusOr<NodeStatus>> ClusterProbe::FetchStatuses(
    const std::vector<std::string>& addresses) {
  return QueryAll<NodeStatus>(addresses, StatusRequest{});
}

std::vector<absl::StatusOr<KeyStatistics>> ClusterProbe::FetchKeyStatistics(
    const std::vector<std::string>& addresses) {
  return QueryAll<KeyStatistics>(addresses, KeyStatisticsRequest{});
}

absl::StatusOr<std::vector<std::string>> ClusterProbe::FindControllers() {
  if (!settings_.controller_addresses.empty()) return settings_.controller_addresses;
  absl::Status error = absl::UnavailableError("there is no seed address");
  for (const absl::StatusOr<NodeStatus>& status : FetchStatuses(settings_.seed_addresses)) {
    if (status.ok()) return status->controller_addresses;
    if (!absl::IsPermissionDenied(error)) error = status.status();
  }
  return error;
}

bool IsBucketServing(const ClusterMap& map, const Route& route) {
  return route.is_active && IsCurrentMember(map, route.primary) &&
         IsCurrentMember(map, route.backup);
}

uint64_t GetMetric(const std::vector<NodeStatus::Metric>& metrics, std::string_view name) {
  const auto iterator = std::find_if(metrics.begin(), metrics.end(),
                                     [&](const auto& metric) { return metric.name == name; });
  return iterator == metrics.end() ? 0 : iterator->value;
}

}  // namespace pairkv
