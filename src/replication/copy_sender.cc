#include "replication/copy_sender.h"

#include <utility>

#include "protocol/client_messages.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;

constexpr Duration kSupervisionInterval = milliseconds(40);
constexpr Duration kSuspectSilence = milliseconds(200);
// At about 20 writes per second, a request arrives before the first image has been sent.
constexpr int64_t kMinBusyResultCount = 20 * (kResultRetention / std::chrono::seconds(1));
constexpr size_t kMaxShortTailBytes = size_t{64} << 10U;

}  // namespace

CopySender::CopySender(NodeContext& context)
    : context_(context),
      transport_(context, *this),
      supervision_timer_(context.runtime, [this] { SuperviseCopies(); }) {}

void CopySender::StartEpochCopy(Bucket& bucket, const Route& route) {
  const auto move = move_targets_.find(bucket.id);
  const bool continues_move = move != move_targets_.end() && move->second == route.target();
  std::unique_ptr<CopyTail> tail = std::move(bucket.tail);
  const auto previous = copies_.find(bucket.id);
  if (continues_move && tail != nullptr && previous != copies_.end() &&
      previous->second.phase == Phase::kStarted) {
    // The transport finishes the move's image, and the tail follows it on the same channel.
    context_.CountEvent("move_images_continued");
    copies_.erase(previous);
  }
  Cancel(bucket.id);
  const bool is_target_holder = route.IsHolder(route.target().node);
  if (tail != nullptr && (continues_move || is_target_holder)) {
    bucket.tail = std::move(tail);
  } else if (is_target_holder) {
    // The other holder is usually at the same position, and then only needs the marker.
    bucket.tail = std::make_unique<CopyTail>(CopyTail{bucket.state.position(), {}});
  }
  context_.buckets.AppendLocal(bucket, MarkerEntry{route.epoch, route.origin == Origin::kForced});
  context_.log.RequestSync();
  const Copy copy{.route = route,
                  .target = route.target(),
                  .priority = CopyPriority::kShortTail,
                  .needs_image = bucket.tail == nullptr,
                  .marker_position = context_.log.GetAppendedPosition()};
  if (continues_move && !copy.needs_image && bucket.tail->entries.size() <= kMaxShortTailBytes) {
    Enqueue(copies_[bucket.id] = copy);
  } else {
    EnqueueUrgently(bucket, copy);
  }
}

void CopySender::StartMoveCopy(Bucket& bucket, const Route& route) {
  const auto move = move_targets_.find(bucket.id);
  if (move != move_targets_.end() && move->second == route.move_target) return;
  Cancel(bucket.id);
  move_targets_[bucket.id] = route.move_target;
  const Copy copy{.route = route, .target = route.move_target, .priority = CopyPriority::kMove};
  const Member& other = route.primary == context_.self ? route.backup : route.primary;
  if (context_.agent.IsPresumedDown(other.node)) {
    EnqueueUrgently(bucket, copy);
  } else {
    Enqueue(copies_[bucket.id] = copy);
  }
}

void CopySender::EnqueueUrgently(const Bucket& bucket, Copy copy) {
  // Both members store the result of each recent write, so a former backup knows the load too.
  const auto result_count = static_cast<int64_t>(bucket.state.results().size());
  const bool is_busy = result_count >= kMinBusyResultCount;
  copy.priority = is_busy ? CopyPriority::kBusy : CopyPriority::kNewEpoch;
  copy.rank = is_busy ? -result_count : 0;
  Enqueue(copies_[bucket.id] = copy);
}

void CopySender::Cancel(BucketId bucket_id) {
  if (const auto entry = copies_.extract(bucket_id)) {
    installed_.erase(bucket_id);
    transport_.Cancel(entry.mapped().target.node, entry.mapped().GetTicket());
  }
  move_targets_.erase(bucket_id);
  if (Bucket* bucket = context_.buckets.Find(bucket_id)) bucket->tail.reset();
}

void CopySender::Prioritize(BucketId bucket) {
  const auto iterator = copies_.find(bucket);
  if (iterator == copies_.end() || iterator->second.priority != CopyPriority::kNewEpoch) return;
  Copy& copy = iterator->second;
  const bool is_queued = transport_.Dequeue(copy.target.node, copy.GetTicket());
  copy.priority = CopyPriority::kAwaited;
  if (!is_queued) return;
  context_.CountEvent("copies_prioritized");
  Enqueue(copy);
}

void CopySender::OnChannelLost(NodeId target, bool is_failure) {
  bool has_copies = false;
  for (auto& [bucket, copy] : copies_) {
    if (copy.target.node != target || copy.phase != Phase::kStarted) continue;
    has_copies = true;
    Enqueue(copy);
  }
  if (!has_copies || !is_failure) return;
  context_.CountEvent("copies_interrupted");
  context_.agent.ReportSuspect(target, Duration::zero());
}

void CopySender::Enqueue(Copy& copy) {
  copy.phase = Phase::kQueued;
  copy.id = next_copy_id_++;
  transport_.Enqueue(copy.target.node, copy.GetTicket());
  supervision_timer_.Start(kSupervisionInterval);
}

CopyTransport::Content CopySender::StartCopy(const CopyTicket& ticket) {
  Copy& copy = copies_.at(ticket.bucket);
  Bucket& bucket = *context_.buckets.Find(ticket.bucket);
  copy.phase = Phase::kStarted;
  if (!copy.needs_image && bucket.tail != nullptr) {
    context_.CountEvent("copy_tails_sent");
    return {nullptr, {copy.id, copy.route, bucket.tail->base, bucket.tail->entries.view()}};
  }
  bucket.tail = copy.route.is_active
                    ? std::make_unique<CopyTail>(CopyTail{bucket.state.position(), {}})
                    : nullptr;
  context_.CountEvent(copy.route.is_active ? "move_images_sent" : "epoch_images_sent");
  return {std::make_unique<ImageEncoder>(bucket.state), {copy.id, copy.route}};
}

void CopySender::OnCopyResult(const CopyResult& result) {
  const auto iterator = copies_.find(result.bucket);
  if (iterator == copies_.end() || iterator->second.id != result.copy_id) return;
  Copy& copy = iterator->second;
  if (result.code == CopyCode::kInstalled) {
    copy.phase = Phase::kInstalled;
    installed_.insert(result.bucket);
    ReportFinishedCopies();
  } else if (result.code == CopyCode::kNeedsImage) {
    context_.CountEvent("copy_tails_refused");
    copy.needs_image = true;
    if (copy.priority == CopyPriority::kShortTail) copy.priority = CopyPriority::kAwaited;
    Enqueue(copy);
  } else {
    // The target has a newer route or a newer incarnation, which this node will also learn.
    context_.CountEvent("copies_refused");
    copies_.erase(iterator);
  }
}

void CopySender::ReportFinishedCopies() {
  for (auto iterator = installed_.begin(); iterator != installed_.end();) {
    const BucketId bucket = *iterator;
    const Copy& copy = copies_.at(bucket);
    if (copy.marker_position > context_.log.GetDurablePosition()) {
      ++iterator;
      continue;
    }
    if (copy.route.is_active) {
      context_.agent.ReportMoveReady(bucket, copy.route.epoch, copy.target);
    } else {
      context_.agent.ReportCopyReady(bucket, copy.route.epoch);
      context_.buckets.Find(bucket)->tail.reset();
    }
    copies_.erase(bucket);
    iterator = installed_.erase(iterator);
  }
}

void CopySender::SuperviseCopies() {
  ReportFinishedCopies();
  std::set<NodeId> awaited_nodes;
  for (const auto& [bucket, copy] : copies_) awaited_nodes.insert(copy.target.node);
  for (const NodeId node : awaited_nodes) {
    const Duration silence = transport_.MeasureSilence(node);
    if (silence >= kSuspectSilence) context_.agent.ReportSuspect(node, silence);
  }
  if (!copies_.empty()) supervision_timer_.Start(kSupervisionInterval);
}

}  // namespace pairkv
