#include "transaction/token_clock.h"

#include <algorithm>
#include <utility>

#include "protocol/keys.h"
#include "snapshot/restore_handler.h"
#include "store/token_horizon.h"
#include "store/token_time_estimate.h"

namespace pairkv {
namespace {

// After a longer time without a sample of any bucket, the process was paused.
constexpr Duration kMaxSampleInterval = std::chrono::seconds(2);
// Under a steady load, a change of the primary prolongs tokens by at most this part of their TTL.
constexpr uint64_t kStoreIntervalDivisor = 16;

std::optional<TokenTime> ReadStoredTime(const Bucket& bucket) {
  return DecodeTokenTime(bucket.state.table().Find(kTokenTimeKey).value);
}

}  // namespace

void TokenClock::BucketClock::RecordPrepares(const BucketState& state,
                                             uint64_t new_prepare_time_ms) {
  const auto previous_times_ms = std::exchange(prepare_times_ms, {});
  for (const auto& [attempt, prepared] : state.prepared_writes()) {
    if (std::ranges::none_of(prepared.entry.keys, IsTokenKey)) continue;
    const auto previous = previous_times_ms.find(prepared.index);
    prepare_times_ms[prepared.index] =
        previous != previous_times_ms.end() ? previous->second : new_prepare_time_ms;
  }
}

void TokenClock::OnPrimaryStarted(const Bucket& bucket) {
  const std::optional<TokenTime> stored = ReadStoredTime(bucket);
  const TokenTime time = stored ? *stored : EstimateTokenTime(bucket.state, node_.GetUnixTimeMs());
  BucketClock& clock = clocks_[bucket.id] = {time.time_ms, MeasureRunningDuration()};
  clock.RecordPrepares(bucket.state, time.min_prepare_time_ms);
  clock.was_restoring = IsLockedByRestore(bucket.state.table());
}

void TokenClock::SampleBucket(Bucket& bucket) {
  const KeyTable& table = bucket.state.table();
  if (table.is_standby()) return;
  BucketClock& clock = clocks_[bucket.id];
  clock.RecordPrepares(bucket.state, clock.time_ms);
  const bool admits_requests =
      std::exchange(clock.has_new_token, false) ||
      (!replicator_.IsBackupSuspect(bucket) && !replicator_.IsOverloaded(bucket));
  const bool was_restoring = std::exchange(clock.was_restoring, IsLockedByRestore(table));
  if (admits_requests && !was_restoring && !clock.was_restoring && !clock.is_awaiting_commit)
    clock.time_ms = MeasureTimeMs(clock);
  clock.running_duration = MeasureRunningDuration();

  const bool has_stored_time = ReadStoredTime(bucket).has_value();
  if (table.token_expiries().empty() && clock.prepare_times_ms.empty()) {
    clock.time_ms = node_.GetUnixTimeMs();
    if (has_stored_time) {
      const std::string deletion = EncodeToString(Mutation{MutationType::kDelete, kTokenTimeKey});
      replicator_.Append(bucket, WriteEntry{deletion}, Urgency::kLazy);
    }
  } else if (!has_stored_time) {
    StoreTime(bucket, clock);
  }

  // Only a confirmation shows that a bucket without writes could answer a resend.
  if (clock.is_awaiting_commit || table.token_expiries().empty()) return;
  clock.is_awaiting_commit = true;
  replicator_.WhenCommitted(
      bucket, {}, [this, id = bucket.id](CommitStatus /*status*/, std::string_view /*payload*/) {
        clocks_[id].is_awaiting_commit = false;
      });
}

// The time is stored only with new tokens. A new primary repeats the time since, in which the
// bucket has not grown.
uint64_t TokenClock::StartRetention(Bucket& bucket, uint64_t ttl_ms) {
  BucketClock& clock = clocks_[bucket.id];
  clock.has_new_token = true;
  const std::optional<TokenTime> stored = ReadStoredTime(bucket);
  if (!stored || clock.time_ms - stored->time_ms > ttl_ms / kStoreIntervalDivisor) {
    StoreTime(bucket, clock);
  }
  return MeasureTimeMs(clock);
}

uint64_t TokenClock::StartRestoredRetention(Bucket& bucket, uint64_t ttl_ms) {
  StartRetention(bucket, ttl_ms);
  BucketClock& clock = clocks_[bucket.id];
  clock.was_restoring = true;
  return clock.time_ms;
}

ByteBuffer TokenClock::BuildExtensions(const Bucket& bucket, const PreparedWrite& prepared) {
  ByteBuffer extensions;
  // The lookup of the clock is a cache miss.
  if (std::ranges::none_of(prepared.entry.keys, IsTokenKey) || bucket.state.table().is_standby())
    return extensions;
  const BucketClock& clock = clocks_[bucket.id];
  const auto prepare_time = clock.prepare_times_ms.find(prepared.index);
  if (prepare_time == clock.prepare_times_ms.end()) return extensions;
  const uint64_t locked_ms =
      std::max(MeasureTimeMs(clock), prepare_time->second) - prepare_time->second;
  Decoder decoder(prepared.entry.mutations);
  for (Mutation put; !decoder.empty() && decoder.Read(put);) {
    if (!IsTokenKey(put.key) || put.expiry_ms == 0) continue;
    Encoder(extensions)
        .Write(Mutation{MutationType::kSetExpiry, put.key, {}, {}, put.expiry_ms + locked_ms});
  }
  return extensions;
}

size_t TokenClock::DeleteExpiredTokens(Bucket& bucket, size_t max_count) {
  if (bucket.state.table().is_standby()) return 0;
  const uint64_t time_ms = clocks_[bucket.id].time_ms;
  ByteBuffer deletions;
  size_t token_count = 0;
  TokenHorizon horizon;
  for (const auto& [expiry_ms, key] : bucket.state.table().token_expiries()) {
    if (expiry_ms > time_ms || token_count == max_count) break;
    if (bucket.state.FindLock(key) != nullptr) continue;
    Encoder(deletions).Write(Mutation{MutationType::kDelete, key});
    ++token_count;
    if (const auto record = TokenRecord::Parse(bucket.state.table().Find(key).value)) {
      horizon = horizon.Merge(TokenHorizon::FromIssue(record->issue));
    }
  }
  if (horizon != TokenHorizon()) AppendHorizonMutation(bucket.state.table(), horizon, deletions);
  if (token_count > 0) replicator_.Append(bucket, WriteEntry{deletions.view()});
  return token_count;
}

Duration TokenClock::MeasureRunningDuration() {
  const Time now = node_.runtime.GetTime();
  const Duration elapsed = now - std::exchange(measurement_time_, now);
  if (elapsed <= kMaxSampleInterval) running_duration_ += elapsed;
  return running_duration_;
}

uint64_t TokenClock::MeasureTimeMs(const BucketClock& clock) {
  return clock.time_ms +
         static_cast<uint64_t>(ToMilliseconds(MeasureRunningDuration() - clock.running_duration));
}

void TokenClock::StoreTime(Bucket& bucket, const BucketClock& clock) {
  TokenTime time{clock.time_ms, clock.time_ms};
  for (const auto& [index, prepare_time_ms] : clock.prepare_times_ms) {
    time.min_prepare_time_ms = std::min(time.min_prepare_time_ms, prepare_time_ms);
  }
  const std::string put =
      EncodeToString(Mutation{MutationType::kPut, kTokenTimeKey, {}, EncodeToString(time)});
  replicator_.Append(bucket, WriteEntry{put}, Urgency::kLazy);
}

}  // namespace pairkv
