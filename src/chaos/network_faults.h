// Partitions between the processes of one machine: nftables rules that drop packets on the
// loopback interface of a private network namespace. A process is recognized by its listening
// ports, and by the address that --source-host gives its outgoing connections.
#ifndef PAIRKV_CHAOS_NETWORK_FAULTS_H_
#define PAIRKV_CHAOS_NETWORK_FAULTS_H_

#include <string>
#include <utility>
#include <vector>

#include "cluster/manifest.h"

namespace pairkv {

// For LayoutOptions::node_arguments and controller_arguments.
inline constexpr const char* kNodeSourceArgument = "--source-host=127.1.0.{id}";
inline constexpr const char* kControllerSourceArgument = "--source-host=127.2.0.{id}";

// Moves this process, which must have one thread, and its later children into a new network
// namespace. Without root it also enters a new user namespace.
absl::Status EnterNetworkNamespace();

// Explains why the nodes of `manifest` cannot be partitioned, if so.
absl::Status CheckPartitionSupport(const ClusterManifest& manifest);

// Lasts until it is healed or destroyed. Refused outside a private network namespace.
class Partition {
 public:
  using Side = std::vector<ProcessRecord>;  // If empty: every process, clients included.

  // Drops the packets from `senders` to `receivers`, and the reverse too unless `is_one_way`.
  static absl::StatusOr<Partition> Create(const Side& senders, const Side& receivers,
                                          bool is_one_way);
  static absl::StatusOr<Partition> Isolate(const ProcessRecord& process) {
    return Create({process}, {}, /*is_one_way=*/false);
  }

  Partition(Partition&& other) noexcept : table_(std::exchange(other.table_, {})) {}
  Partition& operator=(Partition&& other) noexcept {
    table_.swap(other.table_);
    return *this;
  }
  ~Partition() { Heal().IgnoreError(); }

  absl::Status Heal();

 private:
  explicit Partition(std::string table) : table_(std::move(table)) {}

  std::string table_;  // Empty once healed.
};

}  // namespace pairkv

#endif  // PAIRKV_CHAOS_NETWORK_FAULTS_H_
