#include "replication/bucket_table.h"

#include <utility>

#include "common/check.h"

namespace pairkv {
namespace {
constexpr size_t kMaxTailBytes = size_t{32} << 20U;
}  // namespace

std::vector<const Bucket*> BucketTable::ListBuckets() const {
  std::vector<const Bucket*> buckets;
  for (const auto& bucket : buckets_) {
    if (bucket != nullptr) buckets.push_back(bucket.get());
  }
  return buckets;
}

Bucket* BucketTable::Restore(BucketId id, std::string_view image) {
  const std::unique_ptr<BucketState> state = BucketState::DecodeImage(image);
  return state == nullptr || id >= kMaxBucketCount ? nullptr : &Replace(id, std::move(*state));
}

Bucket& BucketTable::Replace(BucketId id, BucketState state) {
  if (id >= buckets_.size()) buckets_.resize(id + 1);
  if (buckets_[id] == nullptr) buckets_[id] = std::make_unique<Bucket>();
  Bucket& bucket = *buckets_[id];
  PAIRKV_CHECK(bucket.primary_epoch == 0 && bucket.backup_epoch == 0,
               "replacing bucket={} in primary_epoch={} backup_epoch={}", id, bucket.primary_epoch,
               bucket.backup_epoch);
  live_bytes_ += state.GetImageBytes() - bucket.state.GetImageBytes();
  bucket.id = id;
  bucket.tail.reset();
  FreeLater(std::exchange(bucket.state, std::move(state)));
  return bucket;
}

void BucketTable::FreeLater(BucketState state) {
  if (state.table().element_count() == 0) return;
  unfreed_states_.push_back(std::move(state));
  free_timer_.Start(Duration::zero());
}

void BucketTable::FreeSlice() {
  constexpr size_t kSliceElementCount = 4096;
  for (size_t element_count = 0; element_count < kSliceElementCount && !unfreed_states_.empty();) {
    BucketState& state = unfreed_states_.front();
    element_count += state.table().element_count();
    if (state.FreeSlice(kSliceElementCount)) unfreed_states_.pop_front();
  }
  if (!unfreed_states_.empty()) free_timer_.Start(Duration::zero());
}

Bucket* BucketTable::Install(BucketId id, std::string_view image) {
  Bucket* bucket = Restore(id, image);
  if (bucket != nullptr) log_->AppendImage(id, image);
  return bucket;
}

bool BucketTable::Replay(Bucket& bucket, std::string_view entry) {
  const size_t previous_bytes = bucket.state.GetImageBytes();
  if (!bucket.state.Apply(entry)) return false;
  live_bytes_ += bucket.state.GetImageBytes() - previous_bytes;
  return true;
}

bool BucketTable::Append(Bucket& bucket, std::string_view entry) {
  if (!Replay(bucket, entry)) return false;
  log_->AppendEntry(bucket.id, entry);
  if (bucket.tail != nullptr) {
    Encoder(bucket.tail->entries).Write(entry);
    if (bucket.tail->entries.size() > kMaxTailBytes) bucket.tail.reset();
  }
  return true;
}

void BucketTable::AppendEntryBuffer(Bucket& bucket) {
  PAIRKV_CHECK(Append(bucket, entry_buffer_.view()), "invalid local entry in bucket={} epoch={}",
               bucket.id, bucket.state.position().marker_epoch);
}

Bucket& BucketTable::CreateEmpty(BucketId id) {
  ByteBuffer image;
  BucketState().EncodeImage(image);
  return *Install(id, image.view());
}

void BucketTable::Drop(BucketId id) {
  live_bytes_ -= buckets_[id]->state.GetImageBytes();
  FreeLater(std::move(buckets_[id]->state));
  buckets_[id].reset();
  log_->AppendDrop(id);
}

}  // namespace pairkv
