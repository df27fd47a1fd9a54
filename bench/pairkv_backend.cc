#include "bench/pairkv_backend.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/keys.h"

namespace pairkv::bench {
namespace {

absl::Status InterpretVerifyReply(size_t bucket, const absl::StatusOr<std::string>& body) {
  if (!body.ok()) return body.status();
  VerifyReport report;
  if (!Decode(*body, report)) {
    return absl::DataLossError(fmt::format("the verify report of bucket {} is malformed", bucket));
  }
  if (!report.is_equal) {
    return absl::DataLossError(fmt::format("the two copies of bucket {} differ", bucket));
  }
  return absl::OkStatus();
}

class PairkvBackend final : public Backend {
 public:
  PairkvBackend(Runtime& runtime, ClientCoreOptions options, bool uses_reservations)
      : client_(ClientCore::Create(runtime, std::move(options))),
        uses_reservations_(uses_reservations) {}

  void WaitUntilReady(StatusCallback done) override { client_->WaitForMap(std::move(done)); }

  void Execute(std::vector<Operation> operations, ResultCallback done) override {
    client_->Execute(std::move(operations), {}, std::move(done));
  }

  void ExecuteWithOptions(CallRequest request, ResultCallback done) override {
    request.options.retries_failed_check &= uses_reservations_;
    client_->Execute(std::move(request.operations), std::move(request.options), std::move(done));
  }

  size_t GetPartitionCount() const override { return client_->GetMap().bucket_count(); }

  size_t GetPartition(std::string_view key) const override {
    return ComputeBucket(key, GetPartitionCount());
  }

  Placement GetPlacement(size_t partition) const override {
    const Route& route = client_->GetMap().GetRoute(static_cast<BucketId>(partition));
    return {route.bucket, route.epoch, route.primary.node, route.backup.node, route.is_active};
  }

  size_t GetServerCount() const override {
    const std::vector<NodeInfo>& nodes = client_->GetMap().nodes();
    return static_cast<size_t>(std::count_if(
        nodes.begin(), nodes.end(), [](const NodeInfo& node) { return node.incarnation != 0; }));
  }

  bool HasOrderedVersions() const override { return true; }
  bool HasReservations() const override { return uses_reservations_; }

  void CompareCopies(size_t partition, StatusCallback done) override {
    client_->QueryBucket(
        RequestKind::kVerify, static_cast<BucketId>(partition), "",
        [partition, done = std::move(done)](const absl::StatusOr<std::string>& body) mutable {
          done(InterpretVerifyReply(partition, body));
        });
  }

 private:
  std::unique_ptr<ClientCore> client_;
  bool uses_reservations_;
};

}  // namespace

std::unique_ptr<Backend> CreatePairkvBackend(Runtime& runtime, ClientCoreOptions options,
                                             bool uses_reservations) {
  return std::make_unique<PairkvBackend>(runtime, std::move(options), uses_reservations);
}

}  // namespace pairkv::bench
