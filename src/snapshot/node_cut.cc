#include "snapshot/node_cut.h"

#include <algorithm>

#include "common/planted_bug.h"
#include "pairkv/operation.h"

namespace pairkv {
namespace {
constexpr size_t kMaxPageBytes = size_t{4} << 20U;
constexpr size_t kMinBudgetBytes = 2 * kMaxValueBytes;
constexpr size_t kMemoryLimitDivisor = 16;
}  // namespace

NodeCut::NodeCut(NodeContext& context, Replicator& replicator, Duration hold_timeout)
    : context_(context), replicator_(replicator), hold_timer_(context.runtime, [this] {
        context_.CountEvent("backup_hold_timeouts");
        ReleaseCommits();
      }) {
  context.CountEvent("backup_holds");
  budget_.max_bytes = std::clamp(context.memory.budget().limit_bytes() / kMemoryLimitDivisor,
                                 kMinBudgetBytes, budget_.max_bytes);
  if (!IsPlanted(PlantedBug::kCutWithoutHold)) replicator.HoldBatches();
  context.cut_release_time = Time::max();
  hold_timer_.Start(hold_timeout);
  for (const Bucket* listed : context.buckets.ListBuckets()) {
    if (Bucket* bucket = context.buckets.FindPrimary(listed->id)) {
      buckets_[bucket->id] = {
          bucket->primary_epoch,
          BucketSnapshot::Create(bucket->state, context.runtime.GenerateRandom() | 1U, budget_)};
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
  context_.cut_release_time = std::min(context_.cut_release_time, context_.runtime.GetTime());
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
    Encoder(page).Write(SnapshotChunk{.bucket = item.bucket, .kind = ChunkKind::kLost});
    return true;
  }
  BucketSnapshot& snapshot = *cut->second.snapshot;
  snapshot.StartReading(*state, item.base);
  ByteBuffer& unsent_summary = cut->second.unsent_summary;
  if (!unsent_summary.empty()) {
    const std::string_view part = unsent_summary.view().substr(0, max_record_bytes);
    const bool is_last = part.size() == unsent_summary.size();
    Encoder(page).Write(
        SnapshotChunk{item.bucket, is_last ? ChunkKind::kLastSummaryPart : ChunkKind::kSummaryPart,
                      snapshot.is_delta(), part});
    unsent_summary.Consume(part.size());
    return is_last;
  }
  records_.Reset(kMaxIdleBufferBytes);
  const bool has_all_records = snapshot.ReadRecords(state->table(), max_record_bytes, records_);
  SnapshotChunk chunk{item.bucket, ChunkKind::kRecords, snapshot.is_delta(), records_.view()};
  if (has_all_records && snapshot.has_small_summary()) {
    chunk.summary = snapshot.summary();
  } else if (has_all_records) {
    Encoder(unsent_summary).Write(LargeSummary{snapshot.summary()});
  }
  Encoder(page).Write(chunk);
  return chunk.summary.has_value();
}

}  // namespace pairkv
