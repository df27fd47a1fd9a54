#include "replication/copy_transport.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace pairkv {
namespace {

constexpr size_t kChunkBytes = size_t{32} << 10U;
// Encoding stops for one loop iteration after this much, so that requests are served in between.
constexpr size_t kMaxBytesPerIteration = size_t{256} << 10U;
constexpr size_t kMaxBackgroundBytesPerIteration = 2 * kChunkBytes;
constexpr size_t kMaxBurstBytes = size_t{2} << 20U;
// One chunk is on the link while the other's acknowledgement returns. Also the least size of a
// move's burst.
constexpr size_t kMinNetworkWindowBytes = 4 * kChunkBytes;
// While requests wait for a copy. Keeps the link busy while round trips vary between 3 and 20 ms.
constexpr size_t kMinUrgentWindowBytes = size_t{1} << 20U;
// One target cannot take this part of that window, so that neither a slow target nor the slow start
// of a new connection stops the other copies. Nor can all background copies together.
constexpr size_t kReservedWindowBytes = size_t{640} << 10U;
// Above those round trips, so that only a slow link reduces the window of background copies.
constexpr Duration kMaxBackgroundQueueDelay = std::chrono::milliseconds(25);
constexpr int kQueueGrowthDivisor = 32;
// The first window of a channel's background copies, which is 13 ms of a link of 10 Mbit/s. It
// grows by the bytes that are acknowledged promptly, and by a fraction of the others, so that the
// controller learns of a queue while it is short.
constexpr size_t kInitialWindowBytes = size_t{16} << 10U;
constexpr size_t kSlowStartDivisor = 16;
constexpr Duration kPromptAckInterval = std::chrono::milliseconds(4);
constexpr size_t kMinCopyWindowBytes = size_t{1} << 20U;
// This many copies overlap, however large they are.
constexpr size_t kMinCopyCount = 3;
constexpr size_t kCopyOverheadBytes = 512;
// If more targets are stalled, this node is probably congested itself. Further images would share
// its link, so that none of them finishes before the controller's timeout.
constexpr size_t kMaxIgnoredTargetCount = 2;
// An acknowledgement by the target's host is no event, so it is polled.
constexpr int kStallPerPollInterval = 8;

}  // namespace

void CopyTransport::Load::Add(const Target& target) {
  unacknowledged_bytes += target.unacknowledged.byte_count();
  // The targets share the queue of this node's link, so their bytes leave it in the same period.
  drain_duration = std::max(drain_duration, target.unacknowledged.EstimateDrainDuration());
  // A small window may hold a single chunk, which gives that estimate no sample.
  if (!target.unacknowledged.empty() && target.window_growth_bytes < 2 * kChunkBytes) {
    drain_duration = std::max(drain_duration, target.last_ack_interval);
  }
  copy_count += target.unanswered.size() + (target.stream ? 1 : 0);
  copy_bytes +=
      target.unanswered.byte_count() + (target.stream ? target.stream->GetByteCount() : 0);
  is_awaiting_target |= !target.unacknowledged.empty() || !target.unanswered.empty();
}

CopyTransport::CopyTransport(NodeContext& context, Delegate& delegate)
    : context_(context),
      delegate_(delegate),
      network_window_(kMinNetworkWindowBytes, context.tuning.replication.min_poll_interval),
      copy_window_(kMinCopyWindowBytes, context.tuning.replication.copy_queue_delay),
      burst_bytes_(kMinNetworkWindowBytes),
      send_timer_(context.runtime, [this] { SendWithinWindows(); }) {}

void CopyTransport::Enqueue(NodeId target, const CopyTicket& ticket) {
  targets_[target].queue.insert(ticket);
  RequestSend();
}

bool CopyTransport::Dequeue(NodeId target, const CopyTicket& ticket) {
  return targets_[target].queue.erase(ticket) > 0;
}

void CopyTransport::Cancel(NodeId target, const CopyTicket& ticket) {
  const std::optional<Stream>& stream = targets_[target].stream;
  Dequeue(target, ticket);
  if (!stream || stream->ticket.bucket != ticket.bucket) return;
  context_.CountEvent("partial_images_cancelled");
  CloseChannel(target, /*is_failure=*/false);
}

bool CopyTransport::OnMessage(Channel& channel, MessageType type, std::string_view payload) {
  Target& target = targets_[channel.peer_node()];
  if (type == CopyPause::kType) {
    return DecodeAndHandle<CopyPause>(payload, [&](const CopyPause& pause) {
      target.resume_time = context_.runtime.GetTime() + Duration(pause.duration_us);
    });
  }
  return type == MessageType::kCopyResult && !target.unanswered.empty() &&
         DecodeAndHandle<CopyResult>(payload, [&](const CopyResult& result) {
           target.unanswered.CompleteOldest(copy_window_, context_.runtime.GetTime());
           target.is_staged.pop_front();
           has_burst_result_ = true;
           RequestSend();
           delegate_.OnCopyResult(result);
         });
}

void CopyTransport::OnClose(Channel& channel, const absl::Status& /*reason*/) {
  CloseChannel(channel.peer_node(), /*is_failure=*/true);
}

void CopyTransport::CloseChannel(NodeId node, bool is_failure) {
  Target& target = targets_[node];
  target = {.queue = std::move(target.queue),
            .next_dial_time =
                is_failure ? context_.runtime.GetTime() + context_.tuning.replication.retry_interval
                           : Time::min()};
  RequestSend();
  delegate_.OnChannelLost(node);
}

void CopyTransport::RequestSend() {
  send_timer_.Stop();
  send_timer_.Defer();
}

void CopyTransport::SendWithinWindows() {
  for (auto& [node, target] : targets_) {
    const Incarnation incarnation = context_.GetRegisteredIncarnation(node);
    const bool is_image_cancelled = target.stream && target.stream->content.image != nullptr &&
                                    target.stream->content.image->is_cancelled();
    if (is_image_cancelled || (target.channel != nullptr && target.incarnation != incarnation)) {
      CloseChannel(node, /*is_failure=*/false);
    }
    target.incarnation = incarnation;
    CollectAcknowledgements(target);
    if (target.has_work() && target.channel == nullptr &&
        context_.runtime.GetTime() >= target.next_dial_time) {
      target.channel = context_.Dial({node, incarnation}, ChannelKind::kBulk, *this);
    }
  }
  RenewBurstBudget();
  size_t sent_bytes = 0;
  while (sent_bytes < kMaxBytesPerIteration) {
    Target* target = ChooseTarget();
    if (target == nullptr) break;
    const CopyPriority pace = ChoosePace(*target);
    const size_t byte_count = SendNextPart(*target);
    sent_bytes += byte_count;
    if (pace == CopyPriority::kMove) {
      if (std::cmp_equal(burst_budget_bytes_, burst_bytes_)) has_burst_result_ = false;
      burst_budget_bytes_ -= static_cast<int64_t>(byte_count);
      last_move_send_time_ = context_.runtime.GetTime();
    }
    if (pace < CopyPriority::kBaseImage) continue;
    resume_time_ =
        context_.copy_pacer.ChargeBytes(context_.runtime.GetTime(), resume_time_, byte_count);
    if (sent_bytes >= kMaxBackgroundBytesPerIteration) break;
  }
  context_.agent.SetCopyQueueDelay(MeasureLoad().drain_duration);
  ScheduleNextAttempt(sent_bytes > 0);
}

void CopyTransport::CollectAcknowledgements(Target& target) {
  if (target.unacknowledged.empty()) return;
  const size_t previous_bytes = target.unacknowledged.byte_count();
  const Duration interval = target.unacknowledged.GetStallDuration(context_.runtime.GetTime());
  target.unacknowledged.CompleteAllBut(target.channel->connection().GetUnacknowledgedBytes(),
                                       network_window_, context_.runtime.GetTime());
  const size_t byte_count = previous_bytes - target.unacknowledged.byte_count();
  if (byte_count == 0) return;
  target.last_ack_interval = interval;
  target.window_growth_bytes +=
      byte_count / (interval <= kPromptAckInterval ? 1 : kSlowStartDivisor);
}

void CopyTransport::RenewBurstBudget() {
  if (burst_budget_bytes_ > 0) return;
  const Time now = context_.runtime.GetTime();
  if (!next_burst_time_) {
    if (MeasureLoad().is_awaiting_target) return;
    const ReplicationTuning& tuning = context_.tuning.replication;
    const Duration duration = now - last_move_send_time_;
    // Only a result shows that the target's loop and disk have kept up.
    const bool is_prompt =
        has_burst_result_ && duration <= network_window_.min_delay() + tuning.prompt_burst_delay;
    burst_bytes_ = std::clamp(is_prompt ? 2 * burst_bytes_ : burst_bytes_ / 2,
                              kMinNetworkWindowBytes, kMaxBurstBytes);
    const auto pause = (is_prompt ? 0 : tuning.move_pause_factor) * duration;
    next_burst_time_ =
        now + std::min(std::chrono::duration_cast<Duration>(pause), tuning.retry_interval);
  }
  if (now < *next_burst_time_) return;
  next_burst_time_.reset();
  burst_budget_bytes_ = static_cast<int64_t>(burst_bytes_);
}

CopyTransport::Target* CopyTransport::ChooseTarget() {
  const Load total_load = MeasureLoad();
  Target* best_target = nullptr;
  std::tuple<bool, bool, CopyTicket> best_rank;
  for (auto& [node, target] : targets_) {
    if (!target.has_work() || target.channel == nullptr || target.MayHavePausedReading()) continue;
    if (!target.stream && target.queue.begin()->priority == CopyPriority::kShortSuffix)
      return &target;
    const CopyPriority pace = ChoosePace(target);
    const bool is_paused = pace >= CopyPriority::kBaseImage &&
                           context_.runtime.GetTime() < std::max(resume_time_, target.resume_time);
    if (is_paused || (pace == CopyPriority::kMove && burst_budget_bytes_ <= 0) ||
        !FitsWindows(total_load, target))
      continue;
    // Finishing an image comes before starting another, which minimizes the mean wait.
    const std::tuple rank(
        pace >= CopyPriority::kBaseImage, !target.stream,
        target.stream ? CopyTicket{.id = target.stream->ticket.id} : *target.queue.begin());
    if (best_target == nullptr || rank < best_rank) {
      best_target = &target;
      best_rank = rank;
    }
  }
  return best_target;
}

CopyTransport::Load CopyTransport::MeasureLoad() const {
  Load responsive_load;
  Load total_load{.includes_stalled_targets = true};
  size_t stalled_count = 0;
  for (const auto& [node, target] : targets_) {
    total_load.Add(target);
    if (IsStalled(target)) {
      ++stalled_count;
    } else {
      responsive_load.Add(target);
    }
  }
  return stalled_count > kMaxIgnoredTargetCount ? total_load : responsive_load;
}

bool CopyTransport::IsStalled(const Target& target) const {
  return target.GetStallDuration(context_.runtime.GetTime()) >=
         context_.tuning.replication.stalled_target_delay;
}

// The rest of a large image is urgent, so that it ends before the controller's timeout.
CopyPriority CopyTransport::ChoosePace(const Target& target) const {
  const CopyPriority priority = GetPriority(target);
  return GetOverdueDuration(target) ? std::min(priority, CopyPriority::kNewEpoch) : priority;
}

// An image inherits the priority of the copies that wait behind it for the same channel. A move
// whose bucket has had many writes is urgent, so that it ends before their suffix is dropped.
CopyPriority CopyTransport::GetPriority(const Target& target) const {
  const CopyPriority queued_priority =
      target.queue.empty() ? CopyPriority::kMove : target.queue.begin()->priority;
  if (!target.stream) return queued_priority;
  const CopyTicket& ticket = target.stream->ticket;
  const Bucket* bucket = context_.buckets.Find(ticket.bucket);
  const bool has_backlog = ticket.priority == CopyPriority::kMove && bucket != nullptr &&
                           bucket->suffix != nullptr &&
                           bucket->suffix->byte_count() > kMaxMoveBacklogBytes;
  return std::min(queued_priority, has_backlog ? CopyPriority::kNewEpoch : ticket.priority);
}

std::optional<Duration> CopyTransport::GetOverdueDuration(const Target& target) const {
  if (!target.stream) return std::nullopt;
  const Duration duration = context_.runtime.GetTime() - target.stream->start_time -
                            context_.tuning.planner.copy_timeout / 2;
  return duration >= Duration::zero() ? std::optional(duration) : std::nullopt;
}

// On a slow link, even the smallest window delays requests until their votes time out. An overdue
// image's queue grows gradually, because a sudden rise of the delay is taken for a failure.
Duration CopyTransport::GetQueueDelayLimit(const Target& target) const {
  if (GetPriority(target) < CopyPriority::kBaseImage) return Duration::max();
  return network_window_.min_delay() + kMaxBackgroundQueueDelay +
         GetOverdueDuration(target).value_or(Duration::zero()) / kQueueGrowthDivisor;
}

size_t CopyTransport::GetSlowStartBytes(const Target& target) const {
  if (ChoosePace(target) < CopyPriority::kBaseImage) return SIZE_MAX;
  return kInitialWindowBytes + target.window_growth_bytes;
}

bool CopyTransport::FitsWindows(const Load& total_load, const Target& target) {
  if (target.unacknowledged.byte_count() >= GetSlowStartBytes(target) / 4 * 3) return false;
  const Time now = context_.runtime.GetTime();
  Load load = total_load;
  if (!load.includes_stalled_targets && IsStalled(target)) load.Add(target);
  const size_t measured_limit = network_window_.GetLimit(now);
  const size_t urgent_limit = std::max(measured_limit, kMinUrgentWindowBytes);
  // The next chunk must also fit, apart from its header.
  const size_t background_limit =
      std::min(measured_limit, kMinUrgentWindowBytes - kReservedWindowBytes) - kChunkBytes / 2;
  if (load.unacknowledged_bytes >=
          (ChoosePace(target) < CopyPriority::kBaseImage ? urgent_limit : background_limit) ||
      target.unacknowledged.byte_count() >= urgent_limit - kReservedWindowBytes) {
    return false;
  }
  // Two chunks keep any slow link busy.
  if (load.unacknowledged_bytes >= 3 * kChunkBytes / 2 &&
      load.drain_duration > GetQueueDelayLimit(target)) {
    return false;
  }
  return target.stream || load.copy_count < kMinCopyCount ||
         load.copy_bytes < copy_window_.GetLimit(now);
}

size_t CopyTransport::SendNextPart(Target& target) {
  const Time now = context_.runtime.GetTime();
  if (!target.stream) {
    const CopyTicket ticket = target.queue.extract(target.queue.begin()).value();
    target.stream = Stream{ticket, delegate_.StartCopy(ticket), now};
  }
  Content& content = target.stream->content;
  std::string_view& entries = content.end.entries;
  std::string& chunked_entries = target.stream->chunked_entries;
  if (entries.size() > kMaxSuffixBytes && chunked_entries.empty()) {
    entries = chunked_entries.assign(entries);
  }
  const Connection& connection = target.channel->connection();
  const size_t previous_bytes = connection.GetUnsentBytes();
  if (content.image != nullptr) {
    size_t slice_bytes = std::min(kChunkBytes, GetSlowStartBytes(target) / 2);
    if (ChoosePace(target) == CopyPriority::kMove && burst_budget_bytes_ > 0) {
      slice_bytes = std::min(slice_bytes, static_cast<size_t>(burst_budget_bytes_));
    }
    const ImageChunk chunk{content.image->image_bytes(), content.image->EncodeSlice(slice_bytes)};
    target.channel->Send(chunk);
    target.stream->sent_image_bytes += chunk.bytes.size();
    delegate_.OnImageProgress(target.stream->ticket.bucket,
                              static_cast<double>(target.stream->sent_image_bytes) /
                                  static_cast<double>(chunk.image_bytes));
  }
  if (!chunked_entries.empty() && entries.size() > kChunkBytes) {
    target.channel->Send(SuffixChunk{entries.substr(0, kChunkBytes)});
    entries.remove_prefix(kChunkBytes);
  } else if (content.image == nullptr || content.image->is_done()) {
    content.VisitEnd([&](const auto& end) { target.channel->Send(end); });
    target.unanswered.Add(kCopyOverheadBytes + target.stream->GetByteCount(), now);
    target.is_staged.push_back(content.image != nullptr &&
                               content.image->image_bytes() >
                                   context_.log.GetMaxUnstagedImageBytes());
    target.stream.reset();
  }
  const size_t byte_count = connection.GetUnsentBytes() - previous_bytes;
  target.unacknowledged.Add(byte_count, now);
  return std::max(byte_count, kCopyOverheadBytes);
}

void CopyTransport::ScheduleNextAttempt(bool has_sent) {
  const Time now = context_.runtime.GetTime();
  std::optional<Duration> delay;
  for (const auto& [node, target] : targets_) {
    if (!target.has_work()) continue;
    const Duration interval = std::clamp(target.GetStallDuration(now) / kStallPerPollInterval,
                                         context_.tuning.replication.min_poll_interval,
                                         context_.tuning.replication.retry_interval);
    delay = std::min(delay.value_or(interval), interval);
  }
  if (!delay) return;
  if (next_burst_time_ && *next_burst_time_ > now)
    delay = std::min(*delay, *next_burst_time_ - now);
  send_timer_.Stop();
  send_timer_.Start(has_sent ? Duration::zero() : *delay);
}

}  // namespace pairkv
