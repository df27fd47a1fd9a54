#include "agent/control_agent.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <optional>

#include "absl/container/btree_map.h"
#include "agent/controller_monitor.h"
#include "agent/messages.h"
#include "policy/machine_delay.h"
#include "protocol/erased_addresses.h"
#include "protocol/incarnation_tags.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;
using control::BucketReport;

constexpr Duration kMinReconnectDelay = 20ms;
// Every link to a running controller has connected after this long.
constexpr Duration kConnectTimeout = ControlAgent::kMaxReconnectDelay + 100ms;
constexpr Duration kReportRepeatInterval = 1s;
constexpr Duration kIdleProbeInterval = 500ms;
constexpr Duration kWarningInterval = 10s;
constexpr Duration kMaxMemoryReportAge = 10s;
constexpr size_t kMemoryChangeDivisor = 64;
constexpr size_t kMaxUnsentBytes = size_t{16} << 20U;

uint32_t ToSaturatedMilliseconds(Duration duration) {
  return static_cast<uint32_t>(
      std::clamp<int64_t>(ToMilliseconds(duration), 0, std::numeric_limits<uint32_t>::max()));
}

// The agent stays connected to every controller, and serves each one that announces itself. That
// is safe because a controller only sends what is stored, and it makes a takeover immediate.
class Agent final : public ControlAgent, private ControllerMonitor::Delegate {
 public:
  Agent(Runtime& runtime, AgentOptions options, const ClusterMap& map,
        ControlAgent::Delegate& delegate)
      : runtime_(runtime),
        options_(std::move(options)),
        map_(map),
        delegate_(delegate),
        process_id_(runtime.GenerateRandom() | 1U),
        cluster_id_(options_.disk_cluster_id),
        flush_timer_(runtime, [this] { Flush(); }),
        join_timer_(runtime, [this] {
          has_join_timed_out_ = true;
          JoinCluster();
        }) {
    for (const std::string& address : options_.controller_addresses) {
      links_.push_back(std::make_unique<Link>(*this, address));
    }
  }

  uint32_t GetIncarnationTag() const override { return incarnation_tag_; }
  const GrowthLimits& GetGrowthLimits() const override { return growth_limits_; }

  void ReportCopyReady(BucketId bucket, Epoch epoch) override {
    AddReport(BucketReport::COPY_READY, bucket, epoch, {});
  }
  void ReportSuffixReady(BucketId bucket, Epoch epoch, Member base,
                         CopyPosition position) override {
    BucketReport report;
    report.set_base_node(base.node);
    report.set_base_incarnation(base.incarnation);
    report.set_base_marker_epoch(position.marker_epoch);
    report.set_base_index(position.index);
    AddReport(BucketReport::SUFFIX_READY, bucket, epoch, {}, std::move(report));
  }
  void ReportImageInstalled(BucketId bucket, Epoch marker_epoch) override {
    AddReport(BucketReport::IMAGE_INSTALLED, bucket, marker_epoch, {});
  }
  void ReportMoveReady(BucketId bucket, Epoch epoch, Member target) override {
    AddReport(BucketReport::MOVE_READY, bucket, epoch, target);
  }
  void ReportBrokenEpoch(BucketId bucket, Epoch epoch) override {
    AddReport(BucketReport::BROKEN_EPOCH, bucket, epoch, {});
  }

  void ReportContention(BucketId bucket, Epoch epoch) override {
    AddReport(BucketReport::CONTENDED, bucket, epoch, {});
  }

  void AddSuspect(NodeId peer, Duration unanswered_duration) override {
    const NodeInfo* info = map_.FindNode(peer);
    if (info == nullptr) return;
    const bool is_first = suspects_.empty();
    suspects_[peer] = {info->incarnation, runtime_.GetTime() - unanswered_duration};
    if (is_first) controller_monitor_.RecordFirstSuspect();
    flush_timer_.Defer();
  }
  void RemoveSuspect(NodeId peer) override {
    if (suspects_.erase(peer) > 0) flush_timer_.Defer();
  }
  void ReportUnreachableByClients(NodeId node) override {
    outbox_.add_nodes_unreachable_by_clients(node);
    flush_timer_.Defer();
  }

  void SetCopyQueueDelay(Duration delay) override {
    copy_queue_end_time_ = runtime_.GetTime() + delay;
  }

  void ReportDiskHealth() override { flush_timer_.Defer(); }

  void ReportVersionOffset(uint64_t version_offset) override {
    outbox_.set_version_offset(version_offset);
    flush_timer_.Defer();
  }

  void ConfirmLiveNodes(Callback done) override {
    ++liveness_request_;
    on_liveness_confirmed_ = std::move(done);
    flush_timer_.Defer();
  }

 private:
  struct Suspect {
    Incarnation incarnation = 0;
    Time first_ping_time{};
  };

  // The connection to one controller.
  struct Link final : Channel::Handler {
    Link(Agent& owner, std::string controller_address)
        : agent(owner),
          address(std::move(controller_address)),
          reconnect_timer(owner.runtime_, [this] { Connect(); }),
          probe_timer(owner.runtime_, [this] { ProbeIfIdle(); }) {
      reconnect_timer.Start({});
      probe_timer.Start(kIdleProbeInterval);
    }

    // Only output reveals that the controller has closed its end during a partition.
    void ProbeIfIdle() {
      probe_timer.Start(kIdleProbeInterval);
      if (std::exchange(has_traffic, false) || !IsOpen()) return;
      has_traffic = true;
      agent.Send(*this, {});
    }

    bool IsOpen() const { return channel && channel->is_open(); }
    // A handshake has none before the controller has read the store, and none in release 0.2.1.
    ClusterId GetClusterId() const { return IsOpen() ? channel->remote().cluster_id : 0; }

    void Connect() {
      if (agent.is_rejected_) return;
      channel = std::make_unique<Channel>(agent.runtime_, address,
                                          Hello{.kind = ChannelKind::kControl,
                                                .password = agent.options_.cluster_password,
                                                .node = agent.options_.node},
                                          *this);
    }

    void Disconnect() {
      channel.reset();
      is_welcomed = false;
      if (agent.announcing_link_ == this) agent.controller_monitor_.RecordDisconnect();
      announcement.reset();
      const Duration jitter(agent.runtime_.GenerateRandom() % reconnect_delay.count());
      reconnect_timer.Start((reconnect_delay + jitter) / 2);
      reconnect_delay = std::min(2 * reconnect_delay, kMaxReconnectDelay);
    }

    void OnOpen(Channel& /*channel*/) override { agent.JoinClusterOrWait(); }

    bool OnMessage(Channel& /*channel*/, MessageType type, std::string_view payload) override {
      has_traffic = true;
      control::FromController message;
      return type == MessageType::kControl && DecodeControl(payload, message) &&
             agent.HandleMessage(*this, message);
    }

    void OnClose(Channel& /*channel*/, const absl::Status& reason) override {
      if (absl::IsPermissionDenied(reason) || absl::IsInvalidArgument(reason) ||
          absl::IsFailedPrecondition(reason)) {
        agent.LogRefusal(address, reason);
      }
      Disconnect();
    }

    Agent& agent;
    std::string address;
    std::unique_ptr<Channel> channel;
    bool is_welcomed = false;
    std::optional<control::Announcement> announcement;  // Until a registration answers it.
    Time next_repeat_time{};
    MemoryUsage reported_memory;
    Time memory_report_time{};
    Duration reconnect_delay = kMinReconnectDelay;
    bool has_traffic = false;  // Input or a probe, since the previous ProbeIfIdle.
    Timer reconnect_timer;
    Timer probe_timer;
  };

  bool HasSuspects() const override { return !suspects_.empty(); }
  void OnControllerLossChange() override { loss_timer_.Defer(); }

  // Unlike the other reports, this one is for the standbys.
  void ReportControllerLoss() {
    for (const auto& link : links_) {
      if (link->channel && link->channel->is_open() && !link->is_welcomed) Send(*link, {});
    }
  }

  bool HandleMessage(Link& link, const control::FromController& message) {
    if (message.has_announcement()) {
      announcing_link_ = &link;
      controller_monitor_.RecordAnnouncement();
      HandleAnnouncement(link, message.announcement());
    }
    if (message.is_ping()) {
      controller_monitor_.RecordPing(
          std::chrono::milliseconds(message.ping_interval_ms()),
          std::chrono::milliseconds(message.reporter_ping_interval_ms()));
    }
    if (!message.wait_reason().empty()) spdlog::warn("{}", message.wait_reason());
    if (message.has_rejection()) {
      is_duplicate_ |= message.is_duplicate();
      HandleRejection(link, DecodeResult(message.rejection()));
      return true;
    }
    if (const uint32_t version = DecodeFormat(message.cluster_format()).active_version;
        message.has_welcome() && version < kMinWritableFormatVersion) {
      HandleRejection(
          link, absl::FailedPreconditionError(fmt::format(
                    "the controller runs the cluster in format version {}, and this program writes "
                    "version {} or later; stop every process, then upgrade the controllers first",
                    version, kMinWritableFormatVersion)));
      return true;
    }
    if (message.has_cluster_format()) AdoptFormat(DecodeFormat(message.cluster_format()));
    if (message.has_welcome() && !HandleWelcome(link, message.welcome())) return false;
    if (link.is_welcomed && message.history().sequence() > history_.sequence()) {
      history_ = message.history();
    }
    if (!message.map_delta().empty()) {
      MapDelta delta;
      if (!link.is_welcomed || !DecodeMapDelta(message, delta)) return false;
      DecodeIncarnationTags(message.incarnation_tags(), delta.nodes);
      delta.swap = {cluster_id_, history_.term_id(), history_.sequence()};
      RestoreErasedAddresses(map_, delta);
      delegate_.OnMapDelta(delta);
    }
    if (const auto& confirmation = message.liveness_confirmation();
        on_liveness_confirmed_ && confirmation.request() == liveness_request_ &&
        confirmation.map_version() <= map_.version()) {
      std::exchange(on_liveness_confirmed_, nullptr)();
    }
    if (message.is_ping()) growth_limits_ = DecodeGrowthLimits(message);
    if (link.channel && (message.is_ping() || message.requests_inventory())) {
      control::ToController reply;
      reply.set_is_pong(message.is_ping());
      if (const auto delay = message.is_ping() ? machine_delay_.TakeDelay() : std::nullopt) {
        reply.set_machine_delay_us(static_cast<uint32_t>(delay->count()));
      }
      if (message.requests_inventory()) *reply.mutable_inventory() = BuildInventory();
      if (message.requests_inventory() || runtime_.GetTime() >= link.next_repeat_time) {
        RepeatReports(link, reply);
      }
      if (IsMemoryReportDue(link)) AddMemoryReport(link, reply);
      Send(link, std::move(reply));
    }
    return true;
  }

  // A node without data would join any cluster, so it first compares the IDs of all controllers.
  void HandleAnnouncement(Link& link, const control::Announcement& announcement) {
    link.announcement = announcement;
    JoinClusterOrWait();
  }

  void JoinClusterOrWait() {
    const auto has_announcement = [](const auto& link) { return link->announcement.has_value(); };
    if (!join_timer_.is_running() && std::ranges::none_of(links_, has_announcement)) return;
    if (cluster_id_ != 0 || !options_.waits_for_all_controllers || has_join_timed_out_ ||
        std::ranges::all_of(links_, &Link::GetClusterId)) {
      return JoinCluster();
    }
    join_timer_.Start(kConnectTimeout);
    for (const auto& link : links_) {
      if (!link->IsOpen() || link->GetClusterId() != 0) continue;
      link->reconnect_delay = kMinReconnectDelay;
      link->Disconnect();  // The next handshake may have the ID.
    }
  }

  void JoinCluster() {
    join_timer_.Stop();
    if (cluster_id_ == 0 && !DoControllersAgree()) {
      has_join_timed_out_ = false;
      for (const auto& link : links_) link->Disconnect();
      return;
    }
    for (const auto& link : links_) {
      if (const auto announcement = std::exchange(link->announcement, std::nullopt)) {
        SendRegistration(*link, *announcement);
      }
    }
  }

  bool DoControllersAgree() {
    absl::btree_map<ClusterId, std::string> addresses;
    for (const auto& link : links_) {
      if (link->GetClusterId() != 0) addresses[link->GetClusterId()] = link->address;
    }
    if (addresses.size() <= 1) return true;
    if (IsWarningDue()) {
      const auto& [first_id, first_address] = *addresses.begin();
      const auto& [second_id, second_address] = *addresses.rbegin();
      spdlog::error(
          "node {} joins no cluster, because controller {} has cluster ID {:016x}, and controller "
          "{} has {:016x}; give all controllers the same --etcd and --etcd-prefix",
          options_.node, first_address, first_id, second_address, second_id);
    }
    return false;
  }

  void SendRegistration(Link& link, const control::Announcement& announcement) {
    control::ToController message;
    control::Registration& registration = *message.mutable_registration();
    registration.set_node(options_.node);
    registration.set_process_id(process_id_);
    registration.set_incarnation(incarnation_);
    registration.set_address(options_.address);
    registration.set_host(options_.host);
    registration.set_zone(options_.zone);
    registration.set_machine_id(options_.machine_id);
    registration.set_cluster_id(cluster_id_);
    registration.set_disk_incarnation(options_.disk_incarnation);
    registration.set_disk_incarnation_tag(options_.disk_incarnation_tag);
    registration.set_is_duplicate(is_duplicate_);
    registration.set_disk_position(options_.disk_position);
    registration.set_files_id(options_.disk_origin.files_id);
    registration.set_stopped_files_id(options_.disk_origin.stopped_files_id);
    registration.set_clean_stop_incarnation(options_.disk_origin.clean_stop.incarnation);
    registration.set_clean_stop_position(options_.disk_origin.clean_stop.position);
    registration.set_has_complete_log(options_.disk_origin.has_complete_log);
    registration.set_addresses_hash(std::hash<std::string>()(
        fmt::format("{} {}", options_.address, fmt::join(options_.controller_addresses, " "))));
    registration.set_max_format_version(options_.max_format_version);
    registration.set_announced_version(announcement.map_version());
    registration.set_map_version(map_.version());
    *registration.mutable_history() = history_;
    if (const StoreSwap& swap = options_.disk_origin.last_swap;
        swap.cluster_id != 0 && swap.cluster_id == options_.disk_cluster_id) {
      registration.mutable_disk_history()->set_term_id(swap.term_id);
      registration.mutable_disk_history()->set_sequence(swap.sequence);
    }
    *registration.mutable_inventory() = BuildInventory();
    AddMemoryReport(link, message);
    Send(link, std::move(message));
  }

  // A deposed controller's message may arrive after a later one.
  void AdoptFormat(const ClusterFormat& format) {
    if (format.required_version > format_.required_version ||
        format.active_version > format_.active_version) {
      format_ = format;
      delegate_.OnFormatRaised(format);
    }
  }

  bool HandleWelcome(Link& link, const control::Welcome& welcome) {
    if (incarnation_ == 0) {
      incarnation_ = welcome.incarnation();
      cluster_id_ = welcome.cluster_id();
      incarnation_tag_ = welcome.incarnation_tag();
      delegate_.OnRegistered(cluster_id_, incarnation_);
    } else if (welcome.incarnation() != incarnation_ || welcome.cluster_id() != cluster_id_) {
      return false;
    }
    link.is_welcomed = true;
    link.reconnect_delay = kMinReconnectDelay;
    control::ToController message;
    RepeatReports(link, message);
    Send(link, std::move(message));
    return true;
  }

  void HandleRejection(Link& link, const absl::Status& reason) {
    if (absl::IsUnavailable(reason)) {
      LogRefusal(link.address, reason);
      link.Disconnect();
      return;
    }
    is_rejected_ = true;
    for (const auto& any_link : links_) any_link->Disconnect();
    delegate_.OnRejected(reason);
  }

  bool IsWarningDue() {
    if (runtime_.GetTime() < next_warning_time_) return false;
    next_warning_time_ = runtime_.GetTime() + kWarningInterval;
    return true;
  }

  void LogRefusal(const std::string& address, const absl::Status& reason) {
    if (!IsWarningDue()) return;
    spdlog::warn("controller {} refused node {}: {}", address, options_.node, reason.ToString());
  }

  control::Inventory BuildInventory() const {
    control::Inventory inventory;
    for (const auto& [bucket, position, is_log_only] : delegate_.ListCopies()) {
      control::Inventory::Copy& copy = *inventory.add_copies();
      copy.set_bucket(bucket);
      copy.set_marker_epoch(position.marker_epoch);
      copy.set_index(position.index);
      copy.set_is_log_only(is_log_only);
    }
    return inventory;
  }

  bool IsMemoryReportDue(const Link& link) const {
    const MemoryUsage usage = delegate_.GetMemoryUsage();
    const auto [low_bytes, high_bytes] =
        std::minmax(usage.used_bytes, link.reported_memory.used_bytes);
    const Duration age = runtime_.GetTime() - link.memory_report_time;
    // The older the last report, the smaller the change that replaces it.
    const size_t reference_bytes = age >= kMaxMemoryReportAge     ? 0
                                   : age >= kReportRepeatInterval ? high_bytes
                                                                  : usage.capacity_bytes;
    return usage.capacity_bytes != link.reported_memory.capacity_bytes ||
           high_bytes - low_bytes > reference_bytes / kMemoryChangeDivisor;
  }

  void AddMemoryReport(Link& link, control::ToController& message) const {
    link.reported_memory = delegate_.GetMemoryUsage();
    link.memory_report_time = runtime_.GetTime();
    control::MemoryReport& report = *message.mutable_memory();
    report.set_capacity_bytes(link.reported_memory.capacity_bytes);
    for (const auto& [bucket, byte_count] : delegate_.ListCopySizes()) {
      control::MemoryReport::Copy& copy = *report.add_copies();
      copy.set_bucket(bucket);
      copy.set_memory_bytes(byte_count);
    }
  }

  void AddReport(BucketReport::Kind kind, BucketId bucket, Epoch epoch, Member target,
                 BucketReport report = {}) {
    report.set_kind(kind);
    report.set_bucket(bucket);
    report.set_epoch(epoch);
    report.set_target_node(target.node);
    report.set_target_incarnation(target.incarnation);
    *outbox_.add_bucket_reports() = reports_[{bucket, kind}] = std::move(report);
    flush_timer_.Defer();
  }

  bool IsObsolete(const BucketReport& report) const {
    if (report.kind() == BucketReport::CONTENDED) return true;  // The primary repeats it.
    if (report.bucket() >= map_.bucket_count()) return false;
    const Route& route = map_.GetRoute(report.bucket());
    if (report.kind() == BucketReport::IMAGE_INSTALLED) {
      return !route.has_log_only_holder() || route.second_holder.node != options_.node ||
             (route.is_active && route.epoch > report.epoch());
    }
    if (route.epoch != report.epoch()) return route.epoch > report.epoch();
    if (report.kind() == BucketReport::MOVE_READY) {
      return route.move_target != Member{report.target_node(), report.target_incarnation()};
    }
    return report.kind() != BucketReport::BROKEN_EPOCH && route.is_active;
  }

  void RepeatReports(Link& link, control::ToController& message) {
    link.next_repeat_time = runtime_.GetTime() + kReportRepeatInterval;
    message.set_version_offset(delegate_.GetVersionOffset());
    absl::erase_if(reports_, [this](const auto& entry) { return IsObsolete(entry.second); });
    for (const auto& entry : reports_) *message.add_bucket_reports() = entry.second;
  }

  void Flush() {
    const control::ToController message = std::exchange(outbox_, {});
    for (const auto& link : links_) {
      if (!link->is_welcomed) continue;
      if (link->channel->connection().GetUnsentBytes() > kMaxUnsentBytes) {
        link->Disconnect();
      } else {
        Send(*link, message);
      }
    }
  }

  // Every message carries the suspected peers, and the disk's health and position.
  void Send(Link& link, control::ToController message) {
    for (const auto& [peer, suspect] : suspects_) {
      control::SuspectReport& report = *message.add_suspects();
      report.set_node(peer);
      report.set_incarnation(suspect.incarnation);
      report.set_unanswered_ms(
          ToSaturatedMilliseconds(runtime_.GetTime() - suspect.first_ping_time));
    }
    const DiskHealth health = delegate_.GetDiskHealth();
    control::DiskReport& disk = *message.mutable_disk();
    disk.set_durable_incarnation(health.durable_incarnation);
    disk.set_durable_position(health.durable_position);
    disk.set_stall_ms(ToSaturatedMilliseconds(health.stall_duration));
    disk.set_pending_image_bytes(health.pending_image_bytes);
    disk.set_has_failed(health.has_failed);
    disk.set_marked_format_version(health.marked_format_version);
    message.set_copy_queue_ms(ToSaturatedMilliseconds(copy_queue_end_time_ - runtime_.GetTime()));
    message.set_has_lost_controller(controller_monitor_.has_lost_controller());
    message.set_request_count(delegate_.GetRequestCount());
    if (on_liveness_confirmed_) message.set_liveness_request(liveness_request_);
    SendControl(*link.channel, std::move(message));
  }

  Runtime& runtime_;
  const AgentOptions options_;
  const ClusterMap& map_;
  ControlAgent::Delegate& delegate_;
  const uint64_t process_id_;
  ClusterId cluster_id_;
  Incarnation incarnation_ = 0;
  uint32_t incarnation_tag_ = 0;
  bool is_rejected_ = false;
  bool is_duplicate_ = false;
  bool has_join_timed_out_ = false;
  uint64_t liveness_request_ = 0;
  Callback on_liveness_confirmed_;
  ClusterFormat format_;
  GrowthLimits growth_limits_;
  control::HistoryPoint history_;
  absl::btree_map<std::pair<BucketId, BucketReport::Kind>, BucketReport> reports_;
  absl::btree_map<NodeId, Suspect> suspects_;
  control::ToController outbox_;
  Time next_warning_time_{};
  Time copy_queue_end_time_{};
  MachineDelayReader machine_delay_{runtime_.counters()};
  std::vector<std::unique_ptr<Link>> links_;
  Timer flush_timer_;
  Timer join_timer_;
  const Link* announcing_link_ = nullptr;  // Of the last announcement.
  ControllerMonitor controller_monitor_{runtime_, *this};
  Timer loss_timer_{runtime_, [this] { ReportControllerLoss(); }};
};

}  // namespace

std::unique_ptr<ControlAgent> ControlAgent::Create(Runtime& runtime, AgentOptions options,
                                                   const ClusterMap& map, Delegate& delegate) {
  return std::make_unique<Agent>(runtime, std::move(options), map, delegate);
}

}  // namespace pairkv
