#include "node/node.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "node/data_plane.h"
#include "protocol/incarnation_tags.h"
#include "replication/record_replay.h"

namespace pairkv {
namespace {

constexpr size_t kMaxListedHotKeys = 20;
constexpr Duration kMaxReadyStallDuration = std::chrono::seconds(1);

class NodeImpl final : public Node,
                       private WriteAheadLog::Delegate,
                       private ControlAgent::Delegate,
                       private Channel::Handler {
 public:
  NodeImpl(Runtime& runtime, NodeOptions options, FatalCallback on_fatal)
      : runtime_(runtime), options_(std::move(options)), on_fatal_(std::move(on_fatal)) {}

  absl::Status Open(std::unique_ptr<Disk> disk) {
    runtime_.memory_pool().set_limit_bytes(options_.get_memory_limit(map_));  // For the replay.
    auto log = WriteAheadLog::Open(runtime_, std::move(disk), options_.log, *this);
    if (!log.ok()) return log.status();
    log_ = *std::move(log);
    buckets_.set_log(*log_);
    memory_.SetLimit(options_.get_memory_limit(map_));
    const LogIdentity identity = log_->GetIdentity();
    if (identity.cluster_id != 0 && identity.node != options_.node) {
      return absl::FailedPreconditionError(fmt::format(
          "the data directory belongs to node {}, not to node {}", identity.node, options_.node));
    }
    auto listener = runtime_.Listen(options_.listen_address, [this](auto connection) {
      AcceptConnection(std::move(connection));
    });
    if (!listener.ok()) return listener.status();
    listener_ = *std::move(listener);
    durable_incarnation_ = identity.incarnation;
    options_.disk_origin.CompareWithLog(GetLogEnd());
    agent_ = ControlAgent::Create(
        runtime_,
        {options_.node,
         options_.advertise_address.empty() ? options_.listen_address : options_.advertise_address,
         options_.host, options_.controller_addresses, options_.credentials.cluster_password,
         identity.cluster_id, identity.incarnation, log_->GetDurablePosition(),
         options_.disk_origin, kMaxFormatVersion, options_.machine_id, identity.incarnation_tag,
         options_.zone, options_.waits_for_all_controllers},
        map_, *this);
    return absl::OkStatus();
  }

  void BeginShutdown(Callback on_idle) override {
    if (data_plane_) return data_plane_->BeginShutdown(std::move(on_idle));
    runtime_.Defer(std::move(on_idle));
  }

  NodeStatus GetStatus() override {
    NodeStatus status{{options_.node, incarnation_},
                      data_plane_.has_value() && !has_disk_failed_ &&
                          durable_incarnation_ == incarnation_ &&
                          log_->GetStallDuration() < kMaxReadyStallDuration,
                      options_.controller_addresses,
                      MeasureGauges()};
    for (const auto& [name, value] : runtime_.counters().values()) {
      status.counters.push_back({name, value});
    }
    if (data_plane_) {
      status.hot_keys = data_plane_->write_rate_tracker().ListHotKeys(kMaxListedHotKeys,
                                                                      context_->GetUnixTimeMs());
    }
    return status;
  }

  bool HasDiskFailed() const override { return has_disk_failed_; }
  const ClusterMap& GetMap() const override { return map_; }

  LogEnd GetLogEnd() const override {
    return {log_->GetIdentity().incarnation, log_->GetDurablePosition()};
  }

  std::vector<CopySummary> SummarizeCopies() const override {
    std::vector<CopySummary> summaries;
    for (const Bucket* bucket : buckets_.ListBuckets()) {
      const BucketState& state = bucket->state;
      summaries.push_back({bucket->id, bucket->position(), state.ComputeDigest(),
                           state.prepared_writes().size(), state.outcomes().size(),
                           state.results().size()});
    }
    return summaries;
  }

 private:
  // WriteAheadLog::Delegate.
  bool RestoreImage(BucketId bucket, std::string_view image) override {
    return buckets_.Restore(bucket, image) != nullptr;
  }
  size_t ReplayEntries(BucketId bucket, std::span<const std::string_view> entries) override {
    return ReplayRecords(buckets_, bucket, entries);
  }
  void DropBucket(BucketId bucket) override { buckets_.Discard(bucket); }
  std::unique_ptr<ImageSource> StartImage(BucketId bucket) override {
    return buckets_.StartImage(*buckets_.Find(bucket), memory_.budget().GetMaxPreservedBytes());
  }
  absl::Cord EncodeImageTrailer(BucketId bucket) override {
    return buckets_.EncodeImageTrailer(*buckets_.Find(bucket), format_.active_version);
  }
  size_t GetLiveBytes() const override { return buckets_.live_bytes(); }
  void OnDurable() override {
    // Until it registers, this process would vouch for the log of an earlier incarnation.
    if (incarnation_ != 0) options_.on_synced(GetLogEnd());
    UpdateDurableIncarnation();
    if (data_plane_) data_plane_->OnDurable();
  }
  void OnLogFailure(const absl::Status& reason) override {
    spdlog::error("node {} cannot write its log, and needs a restart with a working disk: {}",
                  options_.node, reason.ToString());
    has_disk_failed_ = true;
    agent_->ReportDiskHealth();
  }

  // ControlAgent::Delegate.
  void OnFormatRaised(const ClusterFormat& format) override {
    format_ = format;
    if (context_) context_->cluster_format_version = format.active_version;
    log_->MarkFormatVersion(format.required_version, [this] {
      UpdateDurableIncarnation();
      agent_->ReportDiskHealth();
    });
  }
  void OnRegistered(ClusterId cluster_id, Incarnation incarnation) override {
    spdlog::info("node {} registered as incarnation {}", options_.node, incarnation);
    incarnation_ = incarnation;
    identity_position_ =
        log_->AppendIdentity({cluster_id, options_.node, incarnation, agent_->GetIncarnationTag()});
    log_->RequestSync();
    log_->StartIdleProbes();
  }
  void OnMapDelta(const MapDelta& delta) override {
    const std::optional<std::vector<BucketId>> changed_buckets = map_.Apply(delta);
    if (!changed_buckets) return;
    if (!delta.nodes.empty()) UpdateMemoryLimit();
    for (const NodeInfo& node : delta.nodes) runtime_.PrefetchAddress(node.address);
    if (!data_plane_) StartDataPlane();
    data_plane_->OnRoutesChanged(*changed_buckets);
  }
  void OnRejected(const absl::Status& reason) override {
    if (on_fatal_) std::exchange(on_fatal_, nullptr)(reason);
  }
  DiskHealth GetDiskHealth() const override {
    return {durable_incarnation_, log_->GetDurablePosition(),     log_->GetStallDuration(),
            has_disk_failed_,     log_->GetMarkedFormatVersion(), log_->GetPendingImageBytes()};
  }
  std::vector<InventoryItem> ListCopies() const override {
    std::vector<InventoryItem> copies;
    for (const Bucket* bucket : buckets_.ListBuckets()) {
      copies.push_back({bucket->id, bucket->position(), bucket->is_log_only});
    }
    return copies;
  }
  uint64_t GetRequestCount() const override {
    return runtime_.counters().Get("requests") + runtime_.counters().Get("batched_reads");
  }
  MemoryUsage GetMemoryUsage() const override {
    return {memory_.budget().GetCapacityBytes(), buckets_.memory_bytes()};
  }
  std::vector<std::pair<BucketId, size_t>> ListCopySizes() const override {
    std::vector<std::pair<BucketId, size_t>> sizes;
    for (const Bucket* bucket : buckets_.ListBuckets()) {
      if (!bucket->is_log_only) sizes.emplace_back(bucket->id, bucket->state.GetMemoryBytes());
    }
    return sizes;
  }
  uint64_t GetVersionOffset() const override {
    uint64_t version_offset = 0;
    for (const Bucket* bucket : buckets_.ListBuckets()) {
      version_offset = std::max(version_offset, bucket->state.table().ToClientVersion(0));
    }
    return version_offset;
  }

  // Channel::Handler, for channels that have not finished their handshake.
  void OnOpen(Channel& channel) override {
    auto entry = new_channels_.extract(&channel);
    channel.connection().SetAwaitingAuthentication(false);
    // Other nodes are admitted past the limit, so that clients cannot block a repair.
    if (channel.remote().kind == ChannelKind::kClient &&
        (data_plane_->client_count() >= options_.max_connection_count ||
         channel.connection().IsNearDescriptorLimit())) {
      RefuseExcessConnection(channel);
    } else {
      data_plane_->Adopt(std::move(entry.mapped()));
    }
  }
  bool OnMessage(Channel& /*channel*/, MessageType /*type*/,
                 std::string_view /*payload*/) override {
    return false;
  }
  void OnClose(Channel& channel, const absl::Status& /*reason*/) override {
    new_channels_.erase(&channel);
  }

  // The controller gives the node no bucket before this, so the version marker precedes all data.
  void UpdateDurableIncarnation() {
    if (durable_incarnation_ != incarnation_ && incarnation_ != 0 &&
        log_->GetDurablePosition() >= identity_position_ &&
        log_->GetMarkedFormatVersion() >= format_.active_version) {
      durable_incarnation_ = incarnation_;
      agent_->ReportDiskHealth();
    }
  }

  void UpdateMemoryLimit() {
    memory_.UpdateReserve();
    // The limit may be read from files, which should not delay a failover.
    const auto node_count = std::ranges::count_if(
        map_.nodes(), [](const NodeInfo& info) { return !info.host.empty(); });
    if (std::exchange(node_count_, node_count) != node_count) {
      memory_.SetLimit(options_.get_memory_limit(map_));
    }
  }

  void AcceptConnection(std::unique_ptr<Connection> connection) {
    connection->SetAwaitingAuthentication(true);
    auto channel = std::make_unique<Channel>(
        runtime_, std::move(connection),
        Hello{.cluster_id = map_.cluster_id(),
              .node = options_.node,
              .client_id = PackIncarnation(incarnation_, agent_->GetIncarnationTag()),
              .node_time_ms = context_ ? context_->GetNodeTimeMs() : 0},
        options_.credentials, static_cast<Channel::Handler&>(*this));
    if (!data_plane_) {
      channel->SendRefusal(absl::UnavailableError("the node has not reached a controller yet"));
    } else {
      Channel* key = channel.get();
      new_channels_.emplace(key, std::move(channel));
    }
  }

  void RefuseExcessConnection(Channel& channel) {
    runtime_.counters().Increment("connections_refused");
    channel.SendRefusal(absl::ResourceExhaustedError(
        fmt::format("the node has reached its limit of {} connections, or of open files",
                    options_.max_connection_count)));
  }

  void StartDataPlane() {
    context_.emplace(NodeContext{
        runtime_, *log_, buckets_, memory_, map_, *agent_,
        [this](const Route& route) {
          if (map_.LearnRoute(route)) data_plane_->OnRoutesChanged({&route.bucket, 1});
        },
        Member{options_.node, incarnation_}, options_.credentials.cluster_password, options_.tuning,
        std::chrono::milliseconds(runtime_.GetUnixTimeMs()) - runtime_.GetTime()});
    context_->cluster_format_version = format_.active_version;
    data_plane_.emplace(*context_, [this] { return GetStatus(); });
  }

  std::vector<NodeStatus::Metric> MeasureGauges() const {
    std::map<std::string, uint64_t> gauges{
        {"copying_buckets", data_plane_ ? data_plane_->copy_count() : 0},
        {"client_connections", data_plane_ ? data_plane_->client_count() : 0},
        {"data_bytes", buckets_.live_bytes()},
        {"memory_used_bytes", buckets_.memory_bytes()},
        {"memory_growth_limit_bytes", memory_.GetGrowthLimitBytes()},
        {"memory_capacity_bytes", memory_.budget().GetCapacityBytes()},
        {"memory_limit_bytes", memory_.budget().limit_bytes()},
        {"memory_pool_capacity_bytes", runtime_.memory_pool().GetCapacityBytes()},
        {"memory_pool_used_bytes", runtime_.memory_pool().GetUsedBytes()},
        {"log_bytes", log_->GetTotalBytes()},
        {"format_version", format_.active_version},
        {"map_version", map_.version()}};
    AddFeedGauges(buckets_, runtime_, gauges);
    uint64_t& primary_count = gauges["primary_buckets"];
    uint64_t& backup_count = gauges["backup_buckets"];
    uint64_t& log_only_count = gauges["log_only_buckets"];
    uint64_t& key_count = gauges["keys"];
    uint64_t& result_count = gauges["result_records"];
    uint64_t& outcome_count = gauges["outcome_records"];
    uint64_t& prepared_count = gauges["prepared_transactions"];
    gauges["oldest_prepared_ms"] =
        data_plane_ ? ToMilliseconds(data_plane_->GetOldestLockAge()) : 0;
    for (const Bucket* bucket : buckets_.ListBuckets()) {
      const BucketState& state = bucket->state;
      backup_count += bucket->backup_epoch != 0 ? 1 : 0;
      log_only_count += bucket->is_log_only ? 1 : 0;
      key_count += state.table().user_key_count();
      result_count += state.results().size();
      if (bucket->primary_epoch == 0) continue;
      ++primary_count;
      outcome_count += state.outcomes().size();
      prepared_count += state.prepared_writes().size();
    }
    std::vector<NodeStatus::Metric> metrics;
    metrics.reserve(gauges.size());
    for (const auto& [name, value] : gauges) metrics.push_back({name, value});
    return metrics;
  }

  Runtime& runtime_;
  NodeOptions options_;
  FatalCallback on_fatal_;
  ClusterMap map_;
  BucketTable buckets_{runtime_};
  MemoryLimiter memory_{runtime_, buckets_, map_, options_.node, options_.measure_process_memory};
  int64_t node_count_ = 0;  // In `map_`, without removed nodes.
  std::unique_ptr<WriteAheadLog> log_;
  std::unique_ptr<ControlAgent> agent_;
  Incarnation incarnation_ = 0;
  Incarnation durable_incarnation_ = 0;
  LogPosition identity_position_ = 0;
  bool has_disk_failed_ = false;
  ClusterFormat format_;
  std::optional<NodeContext> context_;
  std::optional<DataPlane> data_plane_;
  std::map<Channel*, std::unique_ptr<Channel>> new_channels_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Node>> Node::Start(Runtime& runtime, std::unique_ptr<Disk> disk,
                                                  NodeOptions options, FatalCallback on_fatal) {
  if (options.node > kMaxNodeId) {
    return absl::InvalidArgumentError(
        fmt::format("node ID {} is above the limit of {}", options.node, kMaxNodeId));
  }
  auto node = std::make_unique<NodeImpl>(runtime, std::move(options), std::move(on_fatal));
  if (absl::Status status = node->Open(std::move(disk)); !status.ok()) return status;
  return node;
}

}  // namespace pairkv
