#include "snapshot/node_cut.h"

#include <algorithm>

#include "common/planted_bug.h"

namespace pairkv {
namespace {
constexpr size_t kMaxPageBytes = size_t{4} << 20U;
}  // namespace

NodeCut::NodeCut(NodeContext& context, Replicator& replicator, Duration hold_timeout)
    : context_(context), replicator_(replicator), hold_timer_(context.runtime, [this] {
        context_.CountEvent("backup_hold_timeouts");
        ReleaseCommits();
      }) {
  context.CountEvent("backup_holds");
  if (!IsPlanted(PlantedBug::kCutWithoutHold)) replicator.HoldBatches();
  hold_timer_.Start(hold_timeout);
  for (const Bucket* listed : context.buckets.ListBuckets()) {
    if (Bucket* bucket = context.buckets.FindPrimary(listed->id)) {
      buckets_[bucket->id] = {
          bucket->primary_epoch,
          BucketSnapshot::Create(bucket->state, context.runtime.GenerateRandom() | 1U,
                                 preserved_bytes_)};
    }
  }
}

NodeCut::~NodeCut() {
  ReleaseCommits();
  buckets_.clear();
  context_.buckets.FreeRetainedStates();
}

bool NodeCut::ReleaseCommits() {
  hold_timer_.Stop();
  return replicator_.ReleaseBatches() || IsPlanted(PlantedBug::kCutWithoutHold) ||
         IsPlanted(PlantedBug::kCutIgnoresHoldTimeout);
}

std::vector<Bucket*> NodeCut::ListCurrentBuckets() const {
  std::vector<Bucket*> buckets;
  for (const auto& [id, cut] : buckets_) {
    if (Bucket* bucket = context_.buckets.FindPrimary(id, cut.epoch)) buckets.push_back(bucket);
  }
  return buckets;
}

ByteBuffer NodeCut::ReadPage(const PageRequest& request) {
  unread_items_.insert(unread_items_.end(), request.items.begin(), request.items.end());
  const size_t page_bytes = std::clamp<size_t>(request.page_bytes, 1, kMaxPageBytes);
  ByteBuffer page;
  while (page.size() < page_bytes && !unread_items_.empty()) {
    if (AppendChunk(unread_items_.front(), page_bytes - page.size(), page)) {
      buckets_.erase(unread_items_.front().bucket);
      unread_items_.pop_front();
    }
  }
  return page;
}

const BucketState* NodeCut::FindState(BucketId bucket, const BucketSnapshot& snapshot) const {
  const Bucket* current = context_.buckets.Find(bucket);
  if (current != nullptr && snapshot.IsReadable(current->state)) return &current->state;
  for (const BucketState& state : context_.buckets.retained_states()) {
    if (!snapshot.IsReadable(state)) continue;
    context_.CountEvent("backup_reads_of_dropped_copies");
    return &state;
  }
  return nullptr;
}

bool NodeCut::AppendChunk(const PageRequest::Item& item, size_t max_record_bytes,
                          ByteBuffer& page) {
  const auto cut = buckets_.find(item.bucket);
  const BucketState* state =
      cut == buckets_.end() ? nullptr : FindState(item.bucket, *cut->second.snapshot);
  if (state == nullptr) {
    context_.CountEvent("backup_snapshots_lost");
    Encoder(page).Write(SnapshotChunk{.bucket = item.bucket, .is_lost = true});
    return true;
  }
  BucketSnapshot& snapshot = *cut->second.snapshot;
  snapshot.StartReading(*state, item.base);
  records_.Reset(kMaxIdleBufferBytes);
  const bool is_last = snapshot.ReadRecords(state->table(), max_record_bytes, records_);
  SnapshotChunk chunk{item.bucket, false, snapshot.is_delta(), records_.view()};
  if (is_last) chunk.summary = snapshot.summary();
  Encoder(page).Write(chunk);
  return is_last;
}

}  // namespace pairkv
