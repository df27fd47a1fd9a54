#include "replication/copy_sender.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/planted_bug.h"
#include "replication/preimage_tracker.h"

namespace pairkv {
namespace {

// The bits of a copy ID above these hold the incarnation, because the peer channel may deliver a
// CopyResult that was meant for an earlier process of this node.
constexpr unsigned kCopySequenceBits = 32;
// The primary's suffix measures that of its log-only backup, so it must not be dropped.
constexpr size_t kUnlimitedSuffixBytes = SIZE_MAX;
constexpr Duration kRouteChangeTimeout = std::chrono::milliseconds(300);

// Returns the shortest prefix of the entries of `suffix` that has `min_bytes`, or all of them.
std::string_view GetEntryPrefix(SuffixView suffix, size_t min_bytes) {
  const std::string_view entries = suffix.entries;
  size_t byte_count = 0;
  while (byte_count < min_bytes && suffix.PopEntry()) {
    byte_count = entries.size() - suffix.entries.size();
  }
  return entries.substr(0, byte_count);
}

}  // namespace

CopySender::CopySender(NodeContext& context, PeerNetwork& peers,
                       absl::AnyInvocable<void(Bucket&)> on_suffix_synced)
    : context_(context),
      peers_(peers),
      on_suffix_synced_(std::move(on_suffix_synced)),
      next_copy_id_((uint64_t{context.self.incarnation} << kCopySequenceBits) + 1),
      transport_(context, *this),
      image_timer_(context.runtime, [this] { StartDelayedImages(); }),
      suffix_timer_(context.runtime, [this] { DropSuffixesOfInstalledImages(); }),
      move_pause_timer_(context.runtime, [this] { ResumeMoveReports(); }) {}

void CopySender::StartEpochCopy(Bucket& bucket, const Route& route) {
  // The base may have been the source of an epoch that this node missed. That epoch's marker is
  // irrevocable wherever it was copied, so no copy is known to continue with this node's entries.
  if (route.has_base() && bucket.position().marker_epoch + 1 != route.epoch) {
    bucket.suffix.reset();
    bucket.stable_point.reset();
  }
  Copy copy{.route = route, .target = route.target(), .start = GuessTargetPosition(bucket, route)};
  // A holder that is log-only continues no copy, and takes the whole suffix again.
  if (!copy.start ||
      (route.has_log_only_holder() && copy.target.node == route.second_holder.node)) {
    copy.base = ChooseBase(bucket, route);
    if (copy.base) copy.start = copy.base->position;
  }
  CancelCopy(bucket.id);
  BucketTable::RetainSuffix(bucket, copy.base ? kUnlimitedSuffixBytes : kMaxSuffixBytes);
  PAIRKV_CHECK(bucket.primary_epoch == 0, "the marker of bucket={} would join a batch", bucket.id);
  context_.buckets.AppendLocal(bucket, MarkerEntry{route.epoch, route.is_forced()});
  context_.log.RequestSync();
  copy.marker_position = context_.log.GetAppendedPosition();
  SendUrgently(bucket, copy);
}

std::optional<CopyPosition> CopySender::GuessTargetPosition(const Bucket& bucket,
                                                            const Route& route) const {
  const Member& target = route.target();
  const auto move = moves_.find(bucket.id);
  if (move != moves_.end() && move->second.target == target && move->second.is_installed) {
    return move->second.position;
  }
  if (target.node == route.base.member.node) return route.base.position;
  if (!route.IsHolder(target.node)) return std::nullopt;
  return bucket.stable_point && bucket.FindSuffix(bucket.stable_point->position)
             ? bucket.stable_point->position
             : bucket.position();
}

// Only a holder that has not restarted offers a base. Whatever the base has received since it was a
// member then came from this process, so the base can roll back to the suffix or continue it.
std::optional<StablePoint> CopySender::ChooseBase(const Bucket& bucket, const Route& route) const {
  const bool is_first_holder = route.first_holder == context_.self;
  if (route.is_backup_source || route.is_forced() || route.has_suffix_holder() ||
      (!is_first_holder && route.second_holder != context_.self)) {
    return std::nullopt;
  }
  std::optional<StablePoint> base = bucket.stable_point;
  if (route.has_log_only_holder() && !IsPlanted(PlantedBug::kLogOnlyHolderAsBase)) {
    base = StablePoint{route.base.member, route.base.position};
  } else if (!base ||
             base->partner != (is_first_holder ? route.second_holder : route.first_holder)) {
    return std::nullopt;
  }
  const std::optional<SuffixView> suffix = bucket.FindSuffix(base->position);
  if (!suffix || suffix->entries.size() > kMaxLogOnlyBytes) return std::nullopt;
  // The new epoch answers the writes that are prepared or in flight, so its backup needs them
  // whole.
  if (!PreimageTracker::CanCoverSuffix(bucket.state, *suffix)) {
    return std::nullopt;
  }
  return base;
}

void CopySender::SendSuffixToSource(const Bucket& bucket, const Route& route) {
  if (HasCopy(route, Purpose::kSuffixToSource)) return;
  CancelCopy(bucket.id);
  SendUrgently(bucket, {.purpose = Purpose::kSuffixToSource,
                        .route = route,
                        .target = route.source(),
                        .start = bucket.is_log_only ? std::optional(bucket.suffix->view().start)
                                                    : std::nullopt});
}

void CopySender::ApplyActiveRoute(Bucket& bucket, const Route& route) {
  if (route.move_source == context_.self.node && route.move_target.node != kNoNode) {
    StartMoveCopy(route);
  } else if (route.primary != context_.self || !route.has_log_only_holder()) {
    CancelCopy(bucket.id);
  } else if (!HasCopy(route, Purpose::kBaseImage)) {
    CancelCopy(bucket.id);
    copies_[bucket.id] = {.purpose = Purpose::kBaseImage,
                          .route = route,
                          .target = route.backup,
                          .priority = CopyPriority::kBaseImage};
    image_timer_.Start(context_.tuning.replication.image_delay);
  }
  TrimSuffix(bucket, route);
}

void CopySender::StartMoveCopy(const Route& route) {
  const auto move = moves_.find(route.bucket);
  if (move != moves_.end() && move->second.target == route.move_target) return;
  CancelCopy(route.bucket);
  moves_[route.bucket] = {route.move_target};
  // While the backup is log-only, the move replaces the image that would restore the redundancy.
  const CopyPriority priority =
      route.has_log_only_holder() ? CopyPriority::kBaseImage : CopyPriority::kMove;
  Copy& copy = copies_[route.bucket] = {
      .purpose = Purpose::kMove, .route = route, .target = route.move_target, .priority = priority};
  if (route.move_target.node == route.base.member.node) copy.start = route.base.position;
  EnqueueCopy(copy);
}

// The target keeps an undo record for each entry, and had room for the image twice. A suffix
// allocates up to twice its size.
size_t CopySender::GetMoveSuffixLimitBytes(const Bucket& bucket) const {
  return std::max(kMaxSuffixBytes,
                  std::min(bucket.state.GetImageBytes(), context_.memory.GetQueueLimitBytes() / 2));
}

// The backlog may grow from an eighth to half of its space during the image. The other half is for
// the writes whose delay ends while the target installs the image.
void CopySender::OnImageProgress(BucketId bucket, double sent_fraction) {
  if (!moves_.contains(bucket)) return;
  const Bucket& copy = *context_.buckets.Find(bucket);
  const size_t space_bytes =
      std::min(GetMoveSuffixLimitBytes(copy), context_.memory.GetQueueLimitBytes() / moves_.size());
  LimitBacklog(copy,
               static_cast<size_t>(static_cast<double>(space_bytes) * (1 + 3 * sent_fraction) / 8));
}

void CopySender::LimitBacklog(const Bucket& bucket, size_t max_bytes) {
  // A second image of a small bucket takes no longer than the last part of a backlog.
  if (bucket.state.GetImageBytes() <= kMaxMoveBacklogBytes) return;
  max_bytes = std::max(max_bytes, kMaxMoveBacklogBytes / 2);
  moves_.at(bucket.id).max_backlog_bytes = max_bytes;
  context_.memory.SetBacklogLimit(bucket.id, max_bytes);
}

bool CopySender::ContinueMove(Copy& copy) {
  context_.memory.ClearBacklogLimit(copy.route.bucket);
  const BucketId bucket = copy.route.bucket;
  const Bucket& source = *context_.buckets.Find(bucket);
  const std::optional<SuffixView> backlog = source.FindSuffix(moves_.at(bucket).position);
  if (!backlog || backlog->entries.size() <= kMaxMoveBacklogBytes) return false;
  // Writes may add half of each part, so that the move ends.
  const size_t max_bytes =
      std::min(moves_.at(bucket).max_backlog_bytes, backlog->entries.size() + kMaxMoveBacklogBytes);
  LimitBacklog(source, max_bytes - kMaxMoveBacklogBytes / 2);
  source.suffix->TrimEntries(backlog->start);
  copy.start = backlog->start;
  copy.is_backlog = true;
  moves_.at(bucket).is_installed = false;
  copy.priority = CopyPriority::kNewEpoch;
  EnqueueCopy(copy);
  return true;
}

void CopySender::TrimSuffix(Bucket& bucket, const Route& route) {
  bucket.stable_point.reset();
  if (bucket.is_log_only || bucket.suffix == nullptr) return;
  const bool is_for_base = route.has_base() && route.primary == context_.self &&
                           bucket.suffix->TrimEntries(route.base.position);
  if (is_for_base && route.has_log_only_holder()) {
    bucket.max_suffix_bytes = kUnlimitedSuffixBytes;
  } else if (moves_.contains(bucket.id)) {
    bucket.max_suffix_bytes = GetMoveSuffixLimitBytes(bucket);
  } else if (is_for_base) {
    const ReplicationTuning& tuning = context_.tuning.replication;
    bucket.max_suffix_bytes =
        std::clamp(bucket.state.GetImageBytes() / tuning.image_bytes_per_suffix_byte,
                   tuning.min_suffix_bytes, kMaxSuffixBytes);
  } else {
    bucket.suffix.reset();
  }
}

bool CopySender::HasCopy(const Route& route, Purpose purpose) const {
  const auto copy = copies_.find(route.bucket);
  return copy != copies_.end() && copy->second.purpose == purpose &&
         copy->second.route.epoch == route.epoch;
}

void CopySender::SendUrgently(const Bucket& bucket, const Copy& new_copy) {
  Copy& copy = copies_[bucket.id] = new_copy;
  const std::optional<SuffixView> suffix =
      copy.start ? bucket.FindSuffix(*copy.start) : std::nullopt;
  if (suffix && suffix->entries.size() <= context_.tuning.replication.max_short_suffix_bytes) {
    copy.priority = CopyPriority::kShortSuffix;
    copy.id = next_copy_id_++;
    const CopyTransport::Content content = StartCopy(copy.GetTicket());
    copy.phase = Phase::kOnPeerChannel;
    peers_.ExpectAnswer(copy.target.node);
    if (content.VisitEnd([&](const auto& end) { return peers_.Send(copy.target.node, end); }))
      return;
  }
  EnqueueCopy(copy);
}

void CopySender::CancelCopy(BucketId bucket) {
  if (const auto entry = copies_.extract(bucket)) {
    installed_.erase(bucket);
    transport_.Cancel(entry.mapped().target.node, entry.mapped().GetTicket());
  }
  moves_.erase(bucket);
  context_.memory.ClearBacklogLimit(bucket);
}

void CopySender::Prioritize(BucketId bucket) {
  const auto iterator = copies_.find(bucket);
  if (iterator == copies_.end() || iterator->second.priority != CopyPriority::kNewEpoch) return;
  Copy& copy = iterator->second;
  const bool is_queued = transport_.Dequeue(copy.target.node, copy.GetTicket());
  copy.priority = CopyPriority::kAwaited;
  if (!is_queued) return;
  context_.CountEvent("copies_prioritized");
  EnqueueCopy(copy);
}

void CopySender::PauseMoveReports(Duration duration) {
  move_pause_timer_.Stop();
  move_pause_timer_.Start(duration);
}

void CopySender::ResumeMoveReports() {
  std::erase_if(installed_, [this](BucketId bucket) {
    Copy& copy = copies_.at(bucket);
    return copy.purpose == Purpose::kMove && ContinueMove(copy);
  });
  ReportFinishedCopies();
}

void CopySender::OnPeerReset(NodeId peer) { ResendCopies(peer, Phase::kOnPeerChannel); }

void CopySender::ResendCopies(NodeId target, Phase phase) {
  for (auto& [bucket, copy] : copies_) {
    if (copy.target.node != target || copy.phase != phase) continue;
    context_.CountEvent("copies_interrupted");
    EnqueueCopy(copy);
  }
}

void CopySender::EnqueueCopy(Copy& copy) {
  copy.phase = Phase::kQueued;
  copy.id = next_copy_id_++;
  transport_.Enqueue(copy.target.node, copy.GetTicket());
}

void CopySender::StartDelayedImages() {
  for (auto& [bucket, copy] : copies_) {
    if (copy.phase == Phase::kDelayed) EnqueueCopy(copy);
  }
}

// The route calls a backup log-only until a controller changes it, which ends the copy. Without a
// controller, the suffix would grow until its size refused requests.
void CopySender::DropSuffixesOfInstalledImages() {
  for (const auto& [bucket, copy] : copies_) {
    Bucket* primary = context_.buckets.FindPrimary(bucket, copy.route.epoch);
    if (!copy.install_time || primary == nullptr) continue;
    if (context_.runtime.GetTime() - *copy.install_time >= kRouteChangeTimeout) {
      primary->suffix.reset();
    } else {
      suffix_timer_.Start(kRouteChangeTimeout);
    }
  }
}

CopyTransport::Content CopySender::StartCopy(const CopyTicket& ticket) {
  Copy& copy = copies_.at(ticket.bucket);
  Bucket& bucket = *context_.buckets.Find(ticket.bucket);
  copy.phase = Phase::kInTransport;
  if (copy.purpose == Purpose::kMove) {
    BucketTable::RetainSuffix(bucket, GetMoveSuffixLimitBytes(bucket));
    moves_.at(bucket.id).position = bucket.position();
  }
  if (auto suffix = copy.start ? bucket.FindSuffix(*copy.start) : std::nullopt) {
    if (copy.is_backlog) {
      suffix->entries = GetEntryPrefix(*suffix, kMaxMoveBacklogBytes);
      moves_.at(bucket.id).position = suffix->ComputeEnd().value_or(CopyPosition());
    }
    context_.CountEvent("copy_suffixes_sent");
    return {nullptr, {copy.id, copy.route, suffix->start, suffix->entries}, copy.base.has_value()};
  }
  context_.CountEvent(copy.purpose == Purpose::kMove        ? "move_images_sent"
                      : copy.purpose == Purpose::kBaseImage ? "base_images_sent"
                                                            : "epoch_images_sent");
  return {std::make_unique<ImageEncoder>(bucket.state, context_.runtime.memory_pool(),
                                         context_.memory.budget().GetMaxPreservedBytes()),
          {copy.id, copy.route}};
}

void CopySender::OnCopyResult(const CopyResult& result) {
  const auto iterator = copies_.find(result.bucket);
  if (iterator == copies_.end() || iterator->second.id != result.copy_id) return;
  Copy& copy = iterator->second;
  const bool is_reported = copy.purpose == Purpose::kEpoch || copy.purpose == Purpose::kMove;
  if (result.code == CopyCode::kInstalled) {
    copy.base.reset();
    if (copy.purpose == Purpose::kMove) {
      moves_.at(result.bucket).is_installed = true;
      if (ContinueMove(copy)) return;
    }
  }
  if (is_reported && (result.code == CopyCode::kInstalled ||
                      (result.code == CopyCode::kInstalledLogOnly && copy.base))) {
    copy.phase = Phase::kInstalled;
    if (!TryReportCopy(result.bucket)) installed_.insert(result.bucket);
  } else if (is_reported && result.code == CopyCode::kNeedsImage) {
    context_.CountEvent("copy_suffixes_refused");
    copy.start.reset();
    if (copy.priority == CopyPriority::kShortSuffix) copy.priority = CopyPriority::kAwaited;
    EnqueueCopy(copy);
  } else if (copy.purpose == Purpose::kBaseImage && result.code == CopyCode::kInstalled) {
    copy.phase = Phase::kInstalled;
    copy.install_time = context_.runtime.GetTime();
    suffix_timer_.Start(kRouteChangeTimeout);
  } else {
    // A target refuses if it has a newer route or incarnation, which this node will also learn.
    if (result.code == CopyCode::kRefused) context_.CountEvent("copies_refused");
    // That route may name the same move again, if this node has missed its cancellation.
    if (copy.purpose == Purpose::kMove) moves_.erase(result.bucket);
    copies_.erase(iterator);
  }
}

void CopySender::ReportFinishedCopies() {
  // The start of an epoch runs its parked requests, which may cancel other copies.
  for (auto next = installed_.begin(); next != installed_.end();) {
    const BucketId bucket = *next;
    TryReportCopy(bucket);
    next = installed_.upper_bound(bucket);
  }
}

bool CopySender::TryReportCopy(BucketId bucket) {
  const auto entry = copies_.find(bucket);
  const Copy& copy = entry->second;
  if (copy.marker_position > context_.log.GetDurablePosition() ||
      (copy.purpose == Purpose::kMove && move_pause_timer_.is_running())) {
    return false;
  }
  const bool is_log_only = copy.purpose != Purpose::kMove && copy.base;
  if (copy.purpose == Purpose::kMove) {
    // The new epoch would drop a suffix above kMaxSuffixBytes.
    if (LogSuffix* suffix = context_.buckets.Find(bucket)->suffix.get();
        copy.is_backlog && suffix != nullptr) {
      suffix->TrimEntries(moves_.at(bucket).position);
    }
    context_.agent.ReportMoveReady(bucket, copy.route.epoch, copy.target);
  } else if (copy.base) {
    context_.agent.ReportSuffixReady(bucket, copy.route.epoch, copy.base->partner,
                                     copy.base->position);
  } else {
    context_.agent.ReportCopyReady(bucket, copy.route.epoch);
  }
  copies_.erase(entry);
  installed_.erase(bucket);
  if (is_log_only) on_suffix_synced_(*context_.buckets.Find(bucket));
  return true;
}

}  // namespace pairkv
