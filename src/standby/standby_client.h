// The requests that inspect, advance and promote a standby cluster.
#ifndef PAIRKV_STANDBY_STANDBY_CLIENT_H_
#define PAIRKV_STANDBY_STANDBY_CLIENT_H_

#include <memory>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "client/client_core.h"
#include "protocol/standby_marker.h"

namespace pairkv {

using BucketMutations = absl::flat_hash_map<BucketId, ByteBuffer>;

struct StandbyState {
  // Fails unless every bucket is a restored standby that has lost nothing.
  absl::Status CheckIntact() const;
  size_t CountMarkers() const;

  std::vector<StandbyReport> buckets;
};

// It runs one call at a time. A callback may start the next, but must not destroy the client.
class StandbyClient {
 public:
  using StateCallback = absl::AnyInvocable<void(absl::StatusOr<StandbyState>)>;
  // Receives the marker of kStandbyHome before the transaction, if it had one.
  using CommitCallback = absl::AnyInvocable<void(absl::StatusOr<std::optional<StandbyMarker>>)>;

  StandbyClient(Runtime& runtime, ClientCoreOptions options)
      : client_(ClientCore::Create(runtime, std::move(options))) {}

  void Inspect(StateCallback done);
  // These two need an earlier Inspect. Each is one transaction, whose outcome is unknown after a
  // failure. Replay applies the `mutations` of each bucket and stores `position`, if kStandbyHome
  // still has `expected`.
  void Replay(const StandbyMarker& expected, uint64_t position, BucketMutations mutations,
              CommitCallback done);
  void Promote(CommitCallback done);

 private:
  void InspectNextBucket();
  void OnReport(BucketId bucket, const absl::StatusOr<std::string>& body);
  void Commit(const std::vector<OperationView>& operations, CommitCallback done);

  StateCallback on_state_;
  StandbyState state_;
  absl::Status inspection_status_;
  BucketId next_bucket_ = 0;
  size_t running_count_ = 0;
  std::unique_ptr<ClientCore> client_;
};

}  // namespace pairkv

#endif  // PAIRKV_STANDBY_STANDBY_CLIENT_H_
