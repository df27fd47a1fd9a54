// Remembers which keys of one copy of a bucket have changed, so that a backup reads only those.
#ifndef PAIRKV_SNAPSHOT_CHANGE_TRACKER_H_
#define PAIRKV_SNAPSHOT_CHANGE_TRACKER_H_

#include <memory>
#include <optional>
#include <string_view>

#include "snapshot/messages.h"
#include "store/bucket_state.h"

namespace pairkv {

// It is neither replicated nor stored, and ends with its BucketState. So a cursor can only refer to
// an earlier state of the same copy, whatever failovers and recoveries have happened since.
class ChangeTracker final : public KeyObserver {
 public:
  // Returns null if `state` has no tracker.
  static ChangeTracker* FindTracker(const BucketState& state) {
    return static_cast<ChangeTracker*>(state.key_observer());
  }
  // Attaches a tracker with `new_id` to `state` unless it has one that is still recording.
  static ChangeTracker& StartTracking(BucketState& state, uint64_t new_id);

  explicit ChangeTracker(uint64_t id) : id_(id) {}

  uint64_t id() const { return id_; }
  // Returns the current position, and forwards all changes to `snapshot` while that exists.
  ChangeCursor AttachSnapshot(std::weak_ptr<KeyObserver> snapshot);
  // Returns the encoded keys, with repetitions, that changed between the cursors. Returns nullopt
  // if they are not known.
  std::optional<std::string_view> FindChangedKeys(ChangeCursor begin, ChangeCursor end) const;

  void OnKeyChanging(const KeyTable& table, const Mutation& mutation) override;
  bool IsStateNeeded() const override { return !snapshot_.expired(); }

 private:
  uint64_t id_;
  bool is_recording_ = true;
  ByteBuffer keys_;
  uint64_t first_offset_ = 0;  // Of `keys_`.
  uint64_t last_snapshot_offset_ = 0;
  std::weak_ptr<KeyObserver> snapshot_;
};

}  // namespace pairkv

#endif  // PAIRKV_SNAPSHOT_CHANGE_TRACKER_H_
