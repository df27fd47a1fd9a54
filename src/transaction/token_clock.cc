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
// Without a stored time, new tokens are kept longer by the lag of token time behind Unix time.
constexpr uint64_t kMaxUnstoredLagMs = 3'600'000;
// Under a steady load, a change of the primary prolongs tokens by at most this part of their TTL.
constexpr uint64_t kStoreIntervalDivisor = 16;

std::optional<TokenTime> ReadStoredTime(const Bucket& bucket) {
  return DecodeTokenTime(bucket.state.table().Find(kTokenTimeKey).value);
}

uint64_t LimitUnstoredTime(uint64_t time_ms, uint64_t unix_time_ms) {
  return std::clamp(time_ms, unix_time_ms - std::min(unix_time_ms, kMaxUnstoredLagMs),
                    unix_time_ms);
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
  // Without a stored time, only the stamp of a result shows when an earlier primary last served.
  uint64_t time_ms = node_.GetUnixTimeMs();
  if (!bucket.state.table().token_expiries().empty()) {
    time_ms = LimitUnstoredTime(bucket.state.results().GetNewestStamp().node_time_ms, time_ms);
  }
  const TokenTime time =
      ReadStoredTime(bucket).value_or(TokenTime{time_ms, LimitUnstoredTime(0, time_ms)});
  BucketClock& clock = clocks_[bucket.id] = {time.time_ms, MeasureRunningDuration()};
  clock.RecordPrepares(bucket.state, time.min_prepare_time_ms);
  clock.was_restoring = IsLockedByRestore(bucket.state.table());
  if (!ReadStoredTime(bucket)) InheritTokens(bucket, clock);
}

void TokenClock::InheritTokens(const Bucket& bucket, BucketClock& clock) const {
  const KeyTable::Expiries& expiries = bucket.state.table().token_expiries();
  if (expiries.empty()) return;
  const TokenTimeEstimate estimate = EstimateTokenTime(bucket.state, clock.time_ms, max_ttl_ms_);
  clock.inherited = {expiries.rbegin()->first, clock.time_ms - estimate.time.time_ms,
                     clock.time_ms + estimate.ttl_ms};
}

void TokenClock::SampleBucket(Bucket& bucket) {
  BucketClock& clock = clocks_[bucket.id];
  const KeyTable& table = bucket.state.table();
  clock.RecordPrepares(bucket.state, clock.time_ms);
  const bool admits_requests =
      std::exchange(clock.has_new_token, false) ||
      (!replicator_.IsBackupSuspect(bucket) && !replicator_.IsOverloaded(bucket));
  const bool was_restoring = std::exchange(clock.was_restoring, IsLockedByRestore(table));
  if (admits_requests && !was_restoring && !clock.was_restoring && !clock.is_awaiting_commit)
    clock.time_ms = MeasureTimeMs(clock);
  clock.running_duration = MeasureRunningDuration();
  if (clock.time_ms >= clock.inherited.deadline_ms || table.token_expiries().empty()) {
    clock.inherited = {};
  }

  const bool has_stored_time = ReadStoredTime(bucket).has_value();
  if (table.token_expiries().empty() && clock.prepare_times_ms.empty()) {
    clock.time_ms = node_.GetUnixTimeMs();
    if (has_stored_time) {
      const std::string deletion = EncodeToString(Mutation{MutationType::kDelete, kTokenTimeKey});
      replicator_.Append(bucket, WriteEntry{deletion}, Urgency::kLazy);
    }
  } else if (!has_stored_time) {
    const uint64_t now_ms = node_.GetUnixTimeMs();
    clock.time_ms = std::min(clock.time_ms, now_ms);
    if (now_ms - clock.time_ms > kMaxUnstoredLagMs) {
      clock.time_ms = now_ms;
      InheritTokens(bucket, clock);
    }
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
  max_ttl_ms_ = std::max(max_ttl_ms_, ttl_ms);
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
  const BucketClock& clock = clocks_[bucket.id];
  const InheritedTokens& inherited = clock.inherited;
  const KeyTable::Expiries& expiries = bucket.state.table().token_expiries();
  ByteBuffer deletions;
  size_t token_count = 0;
  TokenHorizon horizon;
  const auto delete_range = [&](uint64_t min_expiry_ms, uint64_t max_expiry_ms) {
    for (auto token = expiries.lower_bound({min_expiry_ms, {}}); token != expiries.end(); ++token) {
      const auto& [expiry_ms, key] = *token;
      if (expiry_ms > max_expiry_ms || token_count == max_count) break;
      if (bucket.state.FindLock(key) != nullptr) continue;
      Encoder(deletions).Write(Mutation{MutationType::kDelete, key});
      ++token_count;
      if (const auto record = TokenRecord::Parse(bucket.state.table().Find(key).value)) {
        horizon = horizon.Merge(TokenHorizon::FromIssue(record->issue));
      }
    }
  };
  const uint64_t delayed_time_ms = clock.time_ms - std::min(clock.time_ms, inherited.delay_ms);
  delete_range(0, std::min(inherited.max_expiry_ms, delayed_time_ms));
  delete_range(inherited.max_expiry_ms + 1, clock.time_ms);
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

void TokenClock::StoreTime(Bucket& bucket, BucketClock& clock) {
  // New tokens start at the stored time, so setting it back prolongs only the existing ones.
  const uint64_t delay_ms = std::exchange(clock.inherited, {}).delay_ms;
  clock.time_ms -= std::min(clock.time_ms, delay_ms);
  TokenTime time{clock.time_ms, clock.time_ms};
  for (auto& [index, prepare_time_ms] : clock.prepare_times_ms) {
    prepare_time_ms -= std::min(prepare_time_ms, delay_ms);
    time.min_prepare_time_ms = std::min(time.min_prepare_time_ms, prepare_time_ms);
  }
  const std::string put =
      EncodeToString(Mutation{MutationType::kPut, kTokenTimeKey, {}, EncodeToString(time)});
  replicator_.Append(bucket, WriteEntry{put}, Urgency::kLazy);
}

}  // namespace pairkv
