#include "replication/copy_sender.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {

using std::chrono::milliseconds;

constexpr size_t kChunkBytes = size_t{256} << 10U;
// Encoding stops for one loop iteration after this much, so that requests are served in between.
constexpr size_t kMaxBytesPerIteration = size_t{512} << 10U;
// Unanswered bytes, over all targets that are not silent.
constexpr size_t kWindowBytes = size_t{6} << 20U;
constexpr size_t kMoveWindowBytes = size_t{1} << 20U;
constexpr size_t kCopyOverheadBytes = 512;
constexpr Duration kSupervisionInterval = milliseconds(40);
constexpr Duration kSilentTargetDelay = milliseconds(100);
constexpr Duration kSuspectSilence = milliseconds(200);
constexpr Duration kRedialDelay = milliseconds(30);

}  // namespace

CopySender::CopySender(NodeContext& context)
    : context_(context),
      send_timer_(context.runtime, [this] { SendQueuedCopies(); }),
      supervision_timer_(context.runtime, [this] { SuperviseCopies(); }) {}

void CopySender::StartEpochCopy(Bucket& bucket, const Route& route) {
  const auto move = move_targets_.find(bucket.id);
  const bool continues_move =
      move != move_targets_.end() && move->second == route.target() && bucket.tail != nullptr;
  std::unique_ptr<CopyTail> tail = std::move(bucket.tail);
  Cancel(bucket.id);
  if (continues_move) {
    bucket.tail = std::move(tail);
  } else if (route.IsHolder(route.target().node)) {
    // The other holder is usually at the same position, and then only needs the marker.
    bucket.tail = std::make_unique<CopyTail>(CopyTail{bucket.state.position(), {}});
  }
  context_.buckets.AppendLocal(bucket, MarkerEntry{route.epoch, route.origin == Origin::kForced});
  context_.log.RequestSync();
  // The lease is extended by a quarter for clocks that run at different rates.
  Enqueue(copies_[bucket.id] = {
              .route = route,
              .target = route.target(),
              .needs_image = bucket.tail == nullptr,
              .marker_position = context_.log.GetAppendedPosition(),
              .ready_time = context_.runtime.GetTime() + context_.read_lease * 5 / 4});
}

void CopySender::StartMoveCopy(Bucket& bucket, const Route& route) {
  const auto move = move_targets_.find(bucket.id);
  if (move != move_targets_.end() && move->second == route.move_target) return;
  Cancel(bucket.id);
  move_targets_[bucket.id] = route.move_target;
  Enqueue(copies_[bucket.id] = {
              .route = route, .target = route.move_target, .priority = Priority::kMove});
}

void CopySender::Cancel(BucketId bucket_id) {
  if (const auto iterator = copies_.find(bucket_id); iterator != copies_.end()) {
    queue_.erase({iterator->second.priority, iterator->second.id, bucket_id});
    installed_.erase(bucket_id);
    copies_.erase(iterator);
  }
  move_targets_.erase(bucket_id);
  if (Bucket* bucket = context_.buckets.Find(bucket_id)) bucket->tail.reset();
}

void CopySender::Prioritize(BucketId bucket) {
  const auto iterator = copies_.find(bucket);
  if (iterator == copies_.end() || iterator->second.priority != Priority::kNewEpoch) return;
  Copy& copy = iterator->second;
  const bool is_queued = queue_.erase({copy.priority, copy.id, bucket}) > 0;
  copy.priority = Priority::kAwaited;
  if (!is_queued) return;
  context_.CountEvent("copies_prioritized");
  Enqueue(copy);
}

bool CopySender::OnMessage(Channel& channel, MessageType type, std::string_view payload) {
  return type == MessageType::kCopyResult &&
         DecodeAndHandle<CopyResult>(payload, [&](const CopyResult& result) {
           return OnCopyResult(targets_[channel.peer_node()], result);
         });
}

void CopySender::OnClose(Channel& channel, const absl::Status& /*reason*/) {
  const NodeId node = channel.peer_node();
  targets_[node] = Target{.next_dial_time = context_.runtime.GetTime() + kRedialDelay};
  bool has_copies = false;
  for (auto& [bucket, copy] : copies_) {
    if (copy.target.node != node || copy.phase != Phase::kSent) continue;
    has_copies = true;
    Enqueue(copy);
  }
  if (!has_copies) return;
  context_.CountEvent("copies_interrupted");
  context_.agent.ReportSuspect(node, Duration::zero());
}

void CopySender::Enqueue(Copy& copy) {
  copy.phase = Phase::kQueued;
  copy.id = next_copy_id_++;
  queue_.emplace(copy.priority, copy.id, copy.route.bucket);
  send_timer_.Start(Duration::zero());
  supervision_timer_.Start(kSupervisionInterval);
}

void CopySender::SendQueuedCopies() {
  const Time now = context_.runtime.GetTime();
  size_t window_bytes = 0;
  for (const auto& [node, target] : targets_) {
    if (now - target.last_progress_time < kSilentTargetDelay) {
      window_bytes += target.total_unanswered_bytes;
    }
  }
  size_t sent_bytes = 0;
  for (auto iterator = queue_.begin(); iterator != queue_.end();) {
    Copy& copy = copies_.at(std::get<BucketId>(*iterator));
    const size_t limit = copy.priority == Priority::kMove ? kMoveWindowBytes : kWindowBytes;
    if (window_bytes + sent_bytes >= limit) return;
    if (sent_bytes >= kMaxBytesPerIteration) {
      send_timer_.Start(Duration::zero());
      return;
    }
    if (Target* target = GetReadyTarget(copy.target.node)) {
      sent_bytes += SendCopy(copy, *target);
      iterator = queue_.erase(iterator);
    } else {
      ++iterator;
    }
  }
}

CopySender::Target* CopySender::GetReadyTarget(NodeId node) {
  Target& target = targets_[node];
  if (target.channel == nullptr && context_.runtime.GetTime() >= target.next_dial_time) {
    target.channel = context_.Dial(node, ChannelKind::kBulk, *this);
  }
  const bool is_ready = target.channel != nullptr && target.total_unanswered_bytes < kWindowBytes;
  return is_ready ? &target : nullptr;
}

size_t CopySender::SendCopy(Copy& copy, Target& target) {
  Bucket& bucket = *context_.buckets.Find(copy.route.bucket);
  CopyEnd end{copy.id, copy.route};
  size_t byte_count = kCopyOverheadBytes;
  if (copy.needs_image || bucket.tail == nullptr) {
    ByteBuffer image;
    bucket.state.EncodeImage(image);
    for (size_t offset = 0; offset < image.size(); offset += kChunkBytes) {
      target.channel->Send(ImageChunk{image.size(), image.view().substr(offset, kChunkBytes)});
    }
    byte_count += image.size();
    bucket.tail = copy.route.is_active
                      ? std::make_unique<CopyTail>(CopyTail{bucket.state.position(), {}})
                      : nullptr;
    context_.CountEvent(copy.route.is_active ? "move_images_sent" : "epoch_images_sent");
  } else {
    end.base = bucket.tail->base;
    end.tail = bucket.tail->entries.view();
    byte_count += end.tail.size();
    context_.CountEvent("copy_tails_sent");
  }
  target.channel->Send(end);
  copy.phase = Phase::kSent;
  if (target.unanswered_bytes.empty()) target.last_progress_time = context_.runtime.GetTime();
  target.unanswered_bytes.push_back(byte_count);
  target.total_unanswered_bytes += byte_count;
  return byte_count;
}

bool CopySender::OnCopyResult(Target& target, const CopyResult& result) {
  if (target.unanswered_bytes.empty()) return false;
  target.total_unanswered_bytes -= target.unanswered_bytes.front();
  target.unanswered_bytes.pop_front();
  target.last_progress_time = context_.runtime.GetTime();
  if (!queue_.empty()) send_timer_.Start(Duration::zero());

  const auto iterator = copies_.find(result.bucket);
  if (iterator == copies_.end() || iterator->second.id != result.copy_id) return true;
  Copy& copy = iterator->second;
  if (result.code == CopyCode::kInstalled) {
    copy.phase = Phase::kInstalled;
    installed_.insert(result.bucket);
    ReportFinishedCopies();
  } else if (result.code == CopyCode::kNeedsImage) {
    context_.CountEvent("copy_tails_refused");
    copy.needs_image = true;
    Enqueue(copy);
  } else {
    // The target has a newer route or a newer incarnation, which this node will also learn.
    context_.CountEvent("copies_refused");
    copies_.erase(iterator);
  }
  return true;
}

void CopySender::ReportFinishedCopies() {
  for (auto iterator = installed_.begin(); iterator != installed_.end();) {
    const BucketId bucket = *iterator;
    const Copy& copy = copies_.at(bucket);
    if (copy.marker_position > context_.log.GetDurablePosition() ||
        context_.runtime.GetTime() < copy.ready_time) {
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
    const Target& target = targets_[node];
    const Duration silence = context_.runtime.GetTime() - target.last_progress_time -
                             Duration(target.total_unanswered_bytes / kMinBytesPerMicrosecond);
    if (!target.unanswered_bytes.empty() && silence >= kSuspectSilence) {
      context_.agent.ReportSuspect(node, silence);
    }
  }
  if (!queue_.empty()) send_timer_.Start(Duration::zero());
  if (!copies_.empty()) supervision_timer_.Start(kSupervisionInterval);
}

}  // namespace pairkv
