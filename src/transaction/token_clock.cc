#include "transaction/token_clock.h"

#include <algorithm>

#include "protocol/keys.h"

namespace pairkv {
namespace {

// After a longer time without a sample, the process was paused or its clock has jumped.
constexpr uint64_t kMaxSampleIntervalMs = 2000;
constexpr uint64_t kMaxExtensionMs = 3'600'000;
constexpr size_t kMaxOutageCount = 8;

uint64_t ComputeElapsedMs(uint64_t start_ms, uint64_t now_ms) {
  return now_ms - std::min(start_ms, now_ms);
}

}  // namespace

void TokenClock::BucketHistory::AddOutage(const Outage& outage) {
  outages.push_back(outage);
  if (outages.size() <= kMaxOutageCount) return;
  outages[1] = {std::max(outages[0].last_index, outages[1].last_index),
                outages[0].duration_ms + outages[1].duration_ms};
  outages.erase(outages.begin());
}

// Only the stamp of a result shows when an earlier primary last served.
void TokenClock::OnPrimaryStarted(const Bucket& bucket) {
  const uint64_t now_ms = node_.GetUnixTimeMs();
  const LogIndex index = bucket.state.position().index;
  BucketHistory& history = histories_[bucket.id] = {now_ms, index};
  const uint64_t idle_ms =
      ComputeElapsedMs(bucket.state.results().GetNewestStamp().node_time_ms, now_ms);
  if (idle_ms > kMaxSampleIntervalMs) history.AddOutage({index, idle_ms});
  // Nothing shows the age of an inherited lock.
  for (const auto& [attempt, prepared] : bucket.state.prepared_writes()) {
    history.inherited_indexes.push_back(prepared.index);
  }
}

void TokenClock::SampleBucket(Bucket& bucket) {
  BucketHistory& history = histories_[bucket.id];
  const uint64_t now_ms = node_.GetUnixTimeMs();
  const LogIndex index = bucket.state.position().index;
  Outage outage{0, ComputeElapsedMs(history.sample_time_ms, now_ms)};
  for (const auto& [attempt, prepared] : bucket.state.prepared_writes()) {
    if (prepared.index <= history.sample_index) {
      outage.last_index = std::max(outage.last_index, prepared.index);
    }
  }
  if (outage.duration_ms > kMaxSampleIntervalMs || history.is_awaiting_commit ||
      replicator_.IsBackupSuspect(bucket) || replicator_.IsOverloaded(bucket)) {
    outage.last_index = index;
  }
  if (outage.last_index != 0) {
    history.AddOutage(outage);
    history.outage_time_ms = now_ms;
  } else if (ComputeElapsedMs(history.outage_time_ms, now_ms) > kMaxExtensionMs) {
    history.outages.clear();
  }
  history.sample_time_ms = now_ms;
  history.sample_index = index;
  if (history.is_awaiting_commit || replicator_.IsCommitted(bucket)) return;
  history.is_awaiting_commit = true;
  replicator_.WhenEntriesCommitted(
      bucket, {}, [this, id = bucket.id](CommitStatus /*status*/, std::string_view /*payload*/) {
        histories_[id].is_awaiting_commit = false;
      });
}

Mutation TokenClock::BuildExpiryMutation(const Bucket& bucket, std::string_view key) {
  if (!IsTokenKey(key)) return {MutationType::kDelete, key};
  const BucketHistory& history = histories_[bucket.id];
  const uint64_t now_ms = node_.GetUnixTimeMs();
  const RecordView token = bucket.state.table().Find(key);
  const LogIndex index = bucket.state.table().ToLogIndex(token.version);
  uint64_t expiry_ms = token.expiry_ms;
  for (const Outage& outage : history.outages) {
    if (index <= outage.last_index) expiry_ms += outage.duration_ms;
  }
  // After a pause, a request may come before the next sample.
  const uint64_t unsampled_ms = ComputeElapsedMs(history.sample_time_ms, now_ms);
  if (unsampled_ms > kMaxSampleIntervalMs) expiry_ms += unsampled_ms;
  if (std::ranges::count(history.inherited_indexes, index) > 0) expiry_ms = UINT64_MAX;
  if (expiry_ms <= now_ms) return {MutationType::kDelete, key};
  return {.type = MutationType::kSetExpiry,
          .key = key,
          .expiry_ms = std::min(expiry_ms, now_ms + kMaxExtensionMs)};
}

}  // namespace pairkv
