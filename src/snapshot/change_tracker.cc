#include "snapshot/change_tracker.h"

#include <algorithm>
#include <utility>

#include "common/planted_bug.h"

namespace pairkv {
namespace {

// Past this limit the next backup reads the whole bucket.
size_t ComputeMaxKeyBytes(const KeyTable& table) {
  return std::clamp(table.byte_count() / 16, size_t{1} << 10U, size_t{4} << 20U);
}

}  // namespace

ChangeTracker& ChangeTracker::StartTracking(BucketState& state, uint64_t new_id) {
  if (const ChangeTracker* tracker = FindTracker(state);
      tracker == nullptr || !tracker->is_recording_) {
    state.set_key_observer(std::make_unique<ChangeTracker>(new_id));
  }
  return *FindTracker(state);
}

ChangeCursor ChangeTracker::AttachSnapshot(std::weak_ptr<KeyObserver> snapshot) {
  snapshot_ = std::move(snapshot);
  last_snapshot_offset_ = first_offset_ + keys_.size();
  return {id_, last_snapshot_offset_};
}

std::optional<std::string_view> ChangeTracker::FindChangedKeys(ChangeCursor begin,
                                                               ChangeCursor end) const {
  const bool is_same_tracker =
      begin.tracker_id == id_ ||
      (begin.tracker_id != 0 && IsPlanted(PlantedBug::kDeltaIgnoresTrackerId));
  if (!is_recording_ || !is_same_tracker || begin.offset < first_offset_ ||
      begin.offset > end.offset) {
    return std::nullopt;
  }
  return keys_.view().substr(begin.offset - first_offset_, end.offset - begin.offset);
}

void ChangeTracker::OnKeyChanging(const KeyTable& table, const Mutation& mutation) {
  if (const std::shared_ptr<KeyObserver> snapshot = snapshot_.lock()) {
    snapshot->OnKeyChanging(table, mutation);
  }
  if (!is_recording_) return;
  Encoder(keys_).Write(mutation.key);
  if (keys_.size() <= ComputeMaxKeyBytes(table)) return;
  keys_.Consume(last_snapshot_offset_ - std::exchange(first_offset_, last_snapshot_offset_));
  if (keys_.size() <= ComputeMaxKeyBytes(table)) return;
  is_recording_ = false;
  keys_ = ByteBuffer();
}

}  // namespace pairkv
