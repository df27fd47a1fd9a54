// The node's side of the control protocol: registration, heartbeats, map updates and reports.
#ifndef PAIRKV_AGENT_CONTROL_AGENT_H_
#define PAIRKV_AGENT_CONTROL_AGENT_H_

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "common/disk_origin.h"
#include "common/format_version.h"
#include "policy/growth_limits.h"
#include "protocol/cluster_map.h"
#include "protocol/credentials.h"
#include "runtime/runtime.h"

namespace pairkv {

struct AgentOptions {
  NodeId node = kNoNode;
  std::string address;
  std::string host;
  std::vector<std::string> controller_addresses;
  Password cluster_password;
  // What the write-ahead log held at start-up; all 0 for an empty disk.
  ClusterId disk_cluster_id = 0;
  Incarnation disk_incarnation = 0;
  LogPosition disk_position = 0;
  DiskOrigin disk_origin;
  uint32_t max_format_version = kMaxFormatVersion;
  std::string machine_id;  // See Registration in control.proto.
  uint32_t disk_incarnation_tag = 0;
  std::string zone;
  // Whether a node without data waits briefly for the controllers that it has not reached, to
  // compare their cluster IDs. Only a simulation with one configuration store turns it off.
  bool waits_for_all_controllers = true;
};

struct DiskHealth {
  // The incarnation in the last durable identity record. A node is only given buckets once this
  // is its current incarnation.
  Incarnation durable_incarnation = 0;
  LogPosition durable_position = 0;
  Duration stall_duration{};
  bool has_failed = false;
  uint32_t marked_format_version = 1;  // See WriteAheadLog::MarkFormatVersion.
  size_t pending_image_bytes = 0;
};

struct MemoryUsage {
  size_t capacity_bytes = kUnlimitedMemoryBytes;  // See MemoryBudget.
  size_t used_bytes = 0;
};

class ControlAgent {
 public:
  static constexpr Duration kMaxReconnectDelay = std::chrono::milliseconds(500);

  class Delegate {
   public:
    virtual ~Delegate() = default;
    // Called when a version rises; for the format at registration, before OnRegistered.
    virtual void OnFormatRaised(const ClusterFormat& format) = 0;
    // Called once, before the first OnMapDelta, whose version is at least the registration's.
    virtual void OnRegistered(ClusterId cluster_id, Incarnation incarnation) = 0;
    // Applies `delta` to the map that the agent was created with.
    virtual void OnMapDelta(const MapDelta& delta) = 0;
    // The controller refused this process for good: another cluster, a removed or replaced node,
    // or a program that is too old.
    virtual void OnRejected(const absl::Status& reason) = 0;
    virtual DiskHealth GetDiskHealth() const = 0;
    virtual std::vector<InventoryItem> ListCopies() const = 0;
    virtual MemoryUsage GetMemoryUsage() const { return {}; }
    // Returns the number of clients' requests that the node has run since its start.
    virtual uint64_t GetRequestCount() const { return 0; }
    // Returns the memory bytes of each complete copy.
    virtual std::vector<std::pair<BucketId, size_t>> ListCopySizes() const { return {}; }
    // Returns the highest version offset of any copy. It is 0 unless the cluster was restored.
    virtual uint64_t GetVersionOffset() const { return 0; }
  };

  static std::unique_ptr<ControlAgent> Create(Runtime& runtime, AgentOptions options,
                                              const ClusterMap& map, Delegate& delegate);
  virtual ~ControlAgent() = default;

  // From OnRegistered on, returns what the log must store with the incarnation.
  virtual uint32_t GetIncarnationTag() const = 0;
  // Each ping of a controller updates the returned object.
  virtual const GrowthLimits& GetGrowthLimits() const = 0;

  // The agent batches these five, and repeats them to each new controller until the map shows
  // that they are obsolete.
  // From the source: both members hold the marker of the inactive `epoch` durably.
  virtual void ReportCopyReady(BucketId bucket, Epoch epoch) = 0;
  // As ReportCopyReady, but the target has only the entries after `position`, which `base` has.
  virtual void ReportSuffixReady(BucketId bucket, Epoch epoch, Member base,
                                 CopyPosition position) = 0;
  // From a holder that was log-only: it has a complete, durable copy with `marker_epoch`.
  virtual void ReportImageInstalled(BucketId bucket, Epoch marker_epoch) = 0;
  // From the move source: `target` holds an image from the active `epoch`.
  virtual void ReportMoveReady(BucketId bucket, Epoch epoch, Member target) = 0;
  // This node is a member of `epoch` but cannot continue in it; the bucket needs a new one.
  virtual void ReportBrokenEpoch(BucketId bucket, Epoch epoch) = 0;

  // A key of `bucket` has reservations. The primary repeats this every second while it lasts.
  virtual void ReportContention(BucketId bucket, Epoch epoch) = 0;

  // The controller learns each change of the suspected peers at once. See PeerMonitor::Delegate.
  virtual void AddSuspect(NodeId peer, Duration unanswered_duration) = 0;
  virtual void RemoveSuspect(NodeId peer) = 0;
  // Several clients have just reported that `node` does not answer them.
  virtual void ReportUnreachableByClients(NodeId node) = 0;
  // The bytes of this node's copies that are in flight may occupy its link for `delay` from now.
  virtual void SetCopyQueueDelay(Duration delay) = 0;
  // Sends a heartbeat now, because durable_incarnation, has_failed or marked_format_version has
  // changed.
  virtual void ReportDiskHealth() = 0;

  // A restore has given a bucket `version_offset`, which must outlast the loss of all its copies.
  virtual void ReportVersionOffset(uint64_t version_offset) = 0;

  // Calls `done` once every node that the map shows as up has answered a controller since this
  // call. Only one call may be pending. It needs format version 4.
  virtual void ConfirmLiveNodes(Callback done) = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_AGENT_CONTROL_AGENT_H_
