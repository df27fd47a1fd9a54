// A small simulated cluster that one input runs against.
#ifndef PAIRKV_TESTS_FUZZ_TARGETS_TARGET_CLUSTER_H_
#define PAIRKV_TESTS_FUZZ_TARGETS_TARGET_CLUSTER_H_

#include <memory>
#include <string>
#include <string_view>

#include "tests/simulation/cluster/sim_cluster.h"

namespace pairkv::fuzz {

// Sends bytes, and keeps what it receives.
class RawConnection final : private Connection::Handler {
 public:
  explicit RawConnection(std::unique_ptr<Connection> connection)
      : connection_(std::move(connection)) {
    connection_->SetHandler(this);
  }

  void Send(std::string_view bytes) { connection_->GetOutput().Append(bytes); }
  const std::string& received() const { return received_; }

 private:
  size_t OnData(std::string_view input) override {
    received_ += input;
    return input.size();
  }
  void OnClosed(const absl::Status& /*reason*/) override {}

  std::unique_ptr<Connection> connection_;
  std::string received_;
};

// Three nodes, one controller and one client. Every instance starts in the same state.
class TargetCluster {
 public:
  static constexpr uint32_t kBucketCount = 4;
  static constexpr const char* kNodeAddress = "host0:7000";
  static constexpr const char* kControllerAddress = "controller0:7000";

  // Returns once the first sample transaction is committed.
  TargetCluster();

  static std::string FindKey(std::string_view prefix, BucketId bucket);

  SimCluster& cluster() { return cluster_; }
  SimProgram& client() { return *cluster_.clients()[0]; }
  std::unique_ptr<RawConnection> Connect(const std::string& address);
  // Starts a transaction that writes one key in each bucket, and that no sample uses.
  void StartWriteToAllBuckets(size_t key_group, ClientCore::ResultCallback done,
                              CallOptions options = {});
  // Aborts unless a write to all buckets commits and no node has exited.
  void CheckAvailability();

 private:
  Simulation simulation_{1};
  SimCluster cluster_;
};

}  // namespace pairkv::fuzz

#endif  // PAIRKV_TESTS_FUZZ_TARGETS_TARGET_CLUSTER_H_
