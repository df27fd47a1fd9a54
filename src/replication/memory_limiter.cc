#include "replication/memory_limiter.h"

#include <algorithm>
#include <map>
#include <set>
#include <string_view>

#include "replication/reserve_shares.h"

namespace pairkv {
namespace {

// A count visits every bucket. It is repeated once the suffixes could have reached their lowest
// limit at kMaxSuffixBytesPerMs, which exceeds the speed of one core.
constexpr Duration kMinSuffixCountInterval = std::chrono::milliseconds(10);
constexpr Duration kMaxSuffixCountInterval = std::chrono::milliseconds(500);
constexpr size_t kMaxSuffixBytesPerMs = size_t{4} << 20U;
constexpr size_t kQueueLimitDivisor = 16;
constexpr uint64_t kLargeSuffixesFlag = 4;
constexpr uint64_t kMoveBehindFlag = 8;
// The higher bits have the pool's capacity in units of kPoolUnitBytes, rounded up. They are 0 above
// kMaxPoolUnitCount, which no link can fill, and in the state of a node of 0.2.1.
constexpr uint64_t kPoolUnitFactor = 16;
constexpr size_t kPoolUnitBytes = size_t{8} << 20U;
constexpr size_t kMaxPoolUnitCount = 1023;
constexpr Duration kBacklogLimitTimeout = std::chrono::seconds(8);
constexpr size_t kSmallImageDivisor = 32;
// A trim copies them into an undo record, and into each image that is being encoded.
constexpr size_t kMaxStoredResultBytes = size_t{16} << 20U;

size_t CountLogOnlyPrimaries(const ClusterMap& map, NodeId backup) {
  std::set<NodeId> primaries;
  for (const Route& route : map.routes()) {
    if (route.backup.node == backup && (route.has_log_only_holder() || route.has_early_backup())) {
      primaries.insert(route.primary.node);
    }
  }
  return primaries.size();
}

}  // namespace

MemoryLimiter::MemoryLimiter(Runtime& runtime, const BucketTable& buckets, const ClusterMap& map,
                             NodeId node, ProcessMemoryMeter meter)
    : runtime_(runtime),
      buckets_(buckets),
      map_(map),
      node_(node),
      meter_(std::move(meter)),
      meter_timer_(runtime, [this] { MeasureOverhead(); }) {}

void MemoryLimiter::SetLimit(size_t limit_bytes) {
  budget_ = MemoryBudget(limit_bytes);
  runtime_.memory_pool().set_limit_bytes(limit_bytes);
  MeasureOverhead();
}

void MemoryLimiter::MeasureOverhead() {
  overhead_bytes_ = 0;
  if (meter_ && budget_.limit_bytes() >= kMinProcessLimitBytes) {
    const size_t process_bytes = meter_(budget_.GetCapacityBytes());
    runtime_.memory_pool().RecordProcessBytes(process_bytes);
    overhead_bytes_ = process_bytes - std::min(process_bytes, buckets_.memory_bytes());
    meter_timer_.Start(ComputeMeasurementInterval(budget_.limit_bytes()));
  }
  UpdateBudget();
}

void MemoryLimiter::UpdateReserve() {
  const NodeInfo* self = map_.FindNode(node_);
  if (self == nullptr) return;
  shares_ = ComputeReserveShares(map_.nodes(), *self);
  UpdateBudget();
}

void MemoryLimiter::UpdateBudget() {
  min_growth_limit_bytes_ =
      overhead_bytes_ > 0 ? 0 : budget_.GetGrowthLimitBytes(shares_, /*current_share=*/0);
}

uint64_t MemoryLimiter::EncodeBackupState() const {
  const bool has_large_suffixes = 2 * suffix_bytes_ > GetQueueLimitBytes();
  if (has_large_suffixes) CountSuffixBytes();
  const bool is_move_behind = std::ranges::any_of(
      backlog_limits_, [this](const auto& entry) { return ExceedsBacklogLimit(entry.first); });
  const size_t unit_count =
      (runtime_.memory_pool().GetMaxCapacityBytes() + kPoolUnitBytes - 1) / kPoolUnitBytes;
  return static_cast<uint64_t>(GetGrowthLevel()) | (is_move_behind ? kMoveBehindFlag : 0) |
         (has_large_suffixes ? kLargeSuffixesFlag : 0) |
         (unit_count <= kMaxPoolUnitCount ? unit_count * kPoolUnitFactor : 0);
}

void MemoryLimiter::SetBackupState(NodeId backup, uint64_t state) {
  if (backup >= backup_states_.size()) backup_states_.resize(backup + 1);
  if ((state & ~GetBackupState(backup) & kLargeSuffixesFlag) != 0) suffix_count_time_ = {};
  backup_states_[backup] = state;
}

std::optional<size_t> MemoryLimiter::FindBackupPoolBytes(NodeId backup) const {
  if (backup >= backup_states_.size() || !backup_states_[backup]) return std::nullopt;
  const size_t unit_count = GetBackupState(backup) / kPoolUnitFactor;
  return unit_count == 0 ? kUnlimitedMemoryBytes : unit_count * kPoolUnitBytes;
}

size_t MemoryLimiter::GetGrowthLimitBytes() const {
  const size_t process_limit_bytes = budget_.GetReceiveLimitBytes();
  return std::min(GetDataGrowthLimitBytes(),
                  process_limit_bytes - std::min(overhead_bytes_, process_limit_bytes));
}

bool MemoryLimiter::HasProcessRoom(size_t byte_count) const {
  return buckets_.memory_bytes() + overhead_bytes_ + byte_count <=
         (budget_.GetReceiveLimitBytes() + budget_.limit_bytes()) / 2;
}

size_t MemoryLimiter::GetDataGrowthLimitBytes() const {
  const auto bucket_count = static_cast<double>(std::max<size_t>(map_.bucket_count(), 1));
  return std::min(controller_limits_->node_bytes,
                  budget_.GetGrowthLimitBytes(
                      shares_, static_cast<double>(buckets_.copy_count()) / bucket_count));
}

GrowthLevel MemoryLimiter::GetGrowthLevel() const {
  const size_t used_bytes = buckets_.memory_bytes();
  if (used_bytes <= std::min(min_growth_limit_bytes_, controller_limits_->node_bytes))
    return GrowthLevel::kAll;
  if (used_bytes <= GetGrowthLimitBytes()) return GrowthLevel::kAll;
  const bool has_token_room =
      used_bytes <= budget_.GetTokenLimitBytes(GetDataGrowthLimitBytes()) && HasProcessRoom(0);
  return has_token_room ? GrowthLevel::kOnlyTokens : GrowthLevel::kNone;
}

GrowthLevel MemoryLimiter::GetBackupLevel(const Bucket& bucket) const {
  return std::min(static_cast<GrowthLevel>(GetBackupState(bucket.backup_node) % kLargeSuffixesFlag),
                  GrowthLevel::kNone);
}

GrowthErrors MemoryLimiter::GetGrowthErrors(const Bucket& bucket, bool is_restore) const {
  GrowthLevel level = std::max(GetGrowthLevel(), GetBackupLevel(bucket));
  if (const auto limit = controller_limits_->bucket_bytes.find(bucket.id);
      !is_restore && limit != controller_limits_->bucket_bytes.end() &&
      bucket.state.GetMemoryBytes() > limit->second) {
    level = std::max(level, GrowthLevel::kOnlyTokens);
  }
  return {.data = level >= GrowthLevel::kOnlyTokens ? ErrorCode::kBucketFull : ErrorCode::kNone,
          .tokens = level >= GrowthLevel::kNone ? ErrorCode::kBucketFull : ErrorCode::kNone};
}

bool MemoryLimiter::IsSmallImage(size_t image_bytes) const {
  return image_bytes <= budget_.limit_bytes() / kSmallImageDivisor;
}

bool MemoryLimiter::CanBufferImage(size_t image_bytes, size_t pending_bytes) const {
  if (IsSmallImage(image_bytes)) return true;
  // A decoded image is larger than the encoded one.
  return image_bytes <= budget_.limit_bytes() &&
         buckets_.memory_bytes() + (pending_bytes + image_bytes) / 2 * 3 <=
             budget_.GetReceiveLimitBytes() &&
         HasProcessRoom(image_bytes / 2 * 3);
}

// `overhead_bytes_` may include the image by now, and CanBufferImage found room for a large one.
bool MemoryLimiter::HasRoomForImage(size_t image_bytes, bool is_base_image) const {
  // Only a base image frees its suffix, so it may take the process up to its whole limit.
  const bool has_process_room =
      is_base_image
          ? buckets_.memory_bytes() + overhead_bytes_ + image_bytes <= budget_.limit_bytes()
          : HasProcessRoom(image_bytes);
  return buckets_.memory_bytes() + image_bytes <= budget_.GetReceiveLimitBytes() &&
         (!IsSmallImage(image_bytes) || has_process_room);
}

size_t MemoryLimiter::GetQueueLimitBytes() const {
  return std::max(budget_.limit_bytes(), kMinProcessLimitBytes) / kQueueLimitDivisor;
}

size_t MemoryLimiter::GetResultLimitBytes(const Bucket& bucket) const {
  const size_t max_bytes = std::min(kMaxStoredResultBytes, GetQueueLimitBytes() / 4);
  if (buckets_.result_bytes() <= GetQueueLimitBytes() &&
      GetBackupLevel(bucket) != GrowthLevel::kNone) {
    return max_bytes;
  }
  return std::min(max_bytes, GetQueueLimitBytes() / std::max<size_t>(buckets_.copy_count(), 1));
}

// The entries for a returning base have their own limit.
bool MemoryLimiter::HasMoveSuffix(const Bucket& bucket) const {
  const Route& route = map_.GetRoute(bucket.id);
  return route.move_source == node_ && !route.has_log_only_holder() &&
         route.move_target.node != route.base.member.node;
}

void MemoryLimiter::CountSuffixBytes() const {
  if (runtime_.GetTime() < suffix_count_time_) return;
  suffix_bytes_ = move_suffix_bytes_ = 0;
  std::map<NodeId, size_t> bytes_by_backup;
  for (const Bucket* bucket : buckets_.ListBuckets()) {
    if (bucket->suffix == nullptr) continue;
    const size_t byte_count = bucket->suffix->byte_count();
    if (bucket->is_log_only) {
      suffix_bytes_ += byte_count;
    } else if (bucket->cursor.is_early ||
               (bucket->primary_epoch != 0 && map_.GetRoute(bucket->id).has_log_only_holder())) {
      suffix_bytes_ += byte_count;
      bytes_by_backup[bucket->backup_node] += byte_count;
    } else if (HasMoveSuffix(*bucket)) {
      move_suffix_bytes_ += byte_count;
    }
  }
  full_backups_.clear();
  const size_t lowest_limit_bytes = GetQueueLimitBytes() / 4;
  size_t free_bytes =
      lowest_limit_bytes - std::min(lowest_limit_bytes, suffix_bytes_ + move_suffix_bytes_);
  for (const auto& [backup, byte_count] : bytes_by_backup) {
    if ((GetBackupState(backup) & kLargeSuffixesFlag) == 0) continue;
    free_bytes = 0;
    if (byte_count * CountLogOnlyPrimaries(map_, backup) > GetQueueLimitBytes()) {
      full_backups_.push_back(backup);
    }
  }
  suffix_count_time_ =
      runtime_.GetTime() +
      std::clamp<Duration>(std::chrono::milliseconds(free_bytes / kMaxSuffixBytesPerMs),
                           kMinSuffixCountInterval, kMaxSuffixCountInterval);
}

bool MemoryLimiter::HasRoomForSuffixes(NodeId backup) const {
  CountSuffixBytes();
  // A suffix allocates up to twice its size.
  return 2 * suffix_bytes_ <= GetQueueLimitBytes() &&
         std::ranges::count(full_backups_, backup) == 0;
}

bool MemoryLimiter::HasRoomForPreimages() const {
  CountSuffixBytes();
  return 4 * suffix_bytes_ <= GetQueueLimitBytes();
}

void MemoryLimiter::SetBacklogLimit(BucketId bucket, size_t max_bytes) {
  backlog_limits_[bucket] = {max_bytes, runtime_.GetTime() + kBacklogLimitTimeout};
}

bool MemoryLimiter::ExceedsBacklogLimit(BucketId bucket) const {
  const auto limit = backlog_limits_.find(bucket);
  if (limit == backlog_limits_.end() || runtime_.GetTime() >= limit->second.expiry_time)
    return false;
  const Bucket* copy = buckets_.Find(bucket);
  return copy != nullptr && copy->suffix != nullptr &&
         copy->suffix->byte_count() > limit->second.max_bytes;
}

bool MemoryLimiter::IsMoveBehind(const Bucket& bucket) const {
  return ExceedsBacklogLimit(bucket.id) ||
         ((GetBackupState(bucket.backup_node) & kMoveBehindFlag) != 0 &&
          map_.GetRoute(bucket.id).move_source == bucket.backup_node);
}

bool MemoryLimiter::HasExcessMoveSuffix(const Bucket& bucket) const {
  if (!HasMoveSuffix(bucket)) return false;
  CountSuffixBytes();
  return move_suffix_bytes_ > GetQueueLimitBytes();
}

}  // namespace pairkv
