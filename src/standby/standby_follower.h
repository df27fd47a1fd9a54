// Applies the events of a feed archive to a standby cluster.
#ifndef PAIRKV_STANDBY_STANDBY_FOLLOWER_H_
#define PAIRKV_STANDBY_STANDBY_FOLLOWER_H_

#include <optional>
#include <vector>

#include "archive/archive_reader.h"
#include "standby/standby_client.h"

namespace pairkv {

struct FollowOptions {
  bool stops_at_end = false;  // Of the archive. An unavailable cluster is then a failure too.
  size_t max_batch_bytes = size_t{4} << 20U;
  Duration poll_interval = std::chrono::milliseconds(50);
};

// Each batch of consecutive events is one transaction of the standby, which also compares and
// advances its position. So any number of followers may run or crash at once.
class StandbyFollower {
 public:
  // `archive` outlives the follower. `done` runs at most once, and must not destroy it.
  StandbyFollower(Runtime& runtime, ClientCoreOptions client_options, FollowOptions options,
                  BackupStorage& archive, absl::AnyInvocable<void(absl::Status)> done);

  FeedTimestamp position() const { return marker_.position; }
  uint64_t transaction_count() const { return transaction_count_; }
  // Why the last step is being repeated, or OK.
  const absl::Status& last_error() const { return last_error_; }

 private:
  struct Batch {
    BucketMutations mutations;
    size_t byte_count = 0;
    uint64_t transaction_count = 0;
  };

  void Synchronize();
  absl::Status StartReading(const StandbyState& state);
  void FillBatch();
  void SendBatch();
  void RetryLater(absl::Status error);

  Runtime& runtime_;
  const FollowOptions options_;
  BackupStorage& archive_;
  absl::AnyInvocable<void(absl::Status)> done_;
  StandbyMarker marker_;  // Of kStandbyHome.
  std::vector<uint64_t> cut_;
  std::optional<ArchiveReader> reader_;
  Batch batch_;  // All that follows the last sent batch, up to `read_position_`.
  FeedTimestamp read_position_ = 0;
  absl::Status read_status_;                       // Why no event can follow `batch_`.
  size_t batch_bytes_ = options_.max_batch_bytes;  // A failure halves it.
  uint64_t transaction_count_ = 0;
  absl::Status last_error_;
  Time progress_time_ = runtime_.GetTime();
  Timer send_timer_{runtime_, [this] { SendBatch(); }};
  Timer fill_timer_{runtime_, [this] { FillBatch(); }};
  Timer retry_timer_{runtime_, [this] { Synchronize(); }};
  const Duration timeout_;
  StandbyClient client_;
};

}  // namespace pairkv

#endif  // PAIRKV_STANDBY_STANDBY_FOLLOWER_H_
