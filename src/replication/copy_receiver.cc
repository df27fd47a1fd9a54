#include "replication/copy_receiver.h"

#include <spdlog/spdlog.h>

#include <utility>
#include <vector>

#include "common/planted_bug.h"

namespace pairkv {
namespace {

using Action = CopyInstaller::Action;

// Passes the messages of `queue` whose log position is durable to `send`, and removes them.
void SendDurableMessages(const WriteAheadLog& log, auto& queue, const auto& send) {
  for (; !queue.empty() && queue.front().log_position <= log.GetDurablePosition();
       queue.pop_front()) {
    send(queue.front().message);
  }
}

}  // namespace

CopyReceiver::CopyReceiver(NodeContext& context, PeerNetwork& peers, Backup& backup,
                           CopySender& copy_sender)
    : context_(context),
      peers_(peers),
      installer_(context, backup, copy_sender),
      early_image_timer_(context.runtime, [this] { ResumeEarlyImages(); }) {}

void CopyReceiver::Adopt(std::unique_ptr<Channel> channel) {
  channel->set_handler(*this);
  const NodeId node = channel->peer_node();
  sources_.erase(node);
  sources_[node].channel = std::move(channel);
}

bool CopyReceiver::OnPeerCopy(NodeId peer, MessageType type, std::string_view payload) {
  const std::optional<ReceivedCopy> copy = DecodeCopy(type, payload);
  const auto result = copy ? InstallCopy(installer_.ChooseAction(*copy), *copy) : std::nullopt;
  if (!result) return false;
  peer_results_.push_back({result->log_position, {peer, result->message}});
  OnDurable();
  return true;
}

void CopyReceiver::ReportCompleteCopy(const Route& route) {
  const Bucket* bucket = context_.buckets.Find(route.bucket);
  const NodeId self = context_.self.node;
  if (!route.has_log_only_holder() || bucket == nullptr ||
      (route.second_holder.node != self &&
       !route.IsSpareCopy(self, bucket->position().marker_epoch)) ||
      (bucket->is_log_only && !IsPlanted(PlantedBug::kReportLogOnlyAsComplete))) {
    return;
  }
  context_.log.RequestSync();
  complete_copies_.push_back(
      {context_.log.GetAppendedPosition(), {bucket->id, bucket->position().marker_epoch}});
  OnDurable();
}

void CopyReceiver::OnDurable() {
  const WriteAheadLog& log = context_.log;
  for (auto& entry : sources_) {
    Source& source = entry.second;
    SendDurableMessages(log, source.results,
                        [&](const CopyResult& result) { source.channel->Send(result); });
  }
  SendDurableMessages(log, peer_results_,
                      [&](const auto& result) { peers_.Send(result.first, result.second); });
  SendDurableMessages(log, complete_copies_, [&](const BucketEpoch& copy) {
    context_.agent.ReportImageInstalled(copy.bucket, copy.epoch);
  });
}

bool CopyReceiver::OnMessage(Channel& channel, MessageType type, std::string_view payload) {
  Source& source = sources_.at(channel.peer_node());
  PaceSource(source, payload.size());
  if (type == MessageType::kImageChunk) {
    return DecodeAndHandle<ImageChunk>(
        payload, [&](const ImageChunk& chunk) { return OnImageChunk(source, chunk); });
  }
  if (type == MessageType::kSuffixChunk) {
    return DecodeAndHandle<SuffixChunk>(
        payload, [&](const SuffixChunk& chunk) { source.partial_entries += chunk.bytes; });
  }
  if (source.partial_image != nullptr && !source.partial_image->IsComplete()) return false;
  std::optional<ReceivedCopy> copy = DecodeCopy(type, payload);
  if (!copy) return false;
  if (!source.partial_entries.empty()) {
    copy->entries = std::exchange(source.partial_entries, {}) + copy->entries;
  }
  copy->image = std::move(source.partial_image);
  copy->lacks_memory = std::exchange(source.is_discarding_image, false) || !HasRoomForCopy(*copy);
  if (copy->lacks_memory) {
    spdlog::warn("refusing an image of bucket {}, which does not fit within the memory limit",
                 copy->route.bucket);
    context_.CountEvent("images_refused_for_memory");
  }
  source.copies.push_back(*std::move(copy));
  if (source.copies.size() == 1) return InstallCopies(source);
  source.channel->connection().SetReadingPaused(true);
  return true;
}

void CopyReceiver::PaceSource(Source& source, size_t byte_count) {
  const Time now = context_.runtime.GetTime();
  resume_time_ = context_.copy_pacer.ChargeBytes(now, resume_time_, byte_count);
  if (context_.cluster_format_version < kVersion5FormatVersion ||
      resume_time_ - std::max(now, source.resume_time) <
          context_.tuning.replication.min_poll_interval) {
    return;
  }
  source.resume_time = resume_time_;
  context_.CountEvent("copy_pauses_sent");
  source.channel->Send(CopyPause{static_cast<uint32_t>((resume_time_ - now).count())});
}

bool CopyReceiver::HasRoomForCopy(const ReceivedCopy& copy) const {
  const Bucket* bucket = context_.buckets.Find(copy.route.bucket);
  return copy.image == nullptr || (bucket != nullptr && !bucket->is_log_only) ||
         context_.memory.HasRoomForImage(copy.image->byte_count(),
                                         /*is_base_image=*/bucket != nullptr);
}

size_t CopyReceiver::CountPendingImageBytes() const {
  size_t byte_count = 0;
  for (const auto& [node, source] : sources_) {
    if (source.partial_image != nullptr) byte_count += source.partial_image->announced_bytes();
    for (const ReceivedCopy& copy : source.copies) {
      if (copy.image != nullptr) byte_count += copy.image->announced_bytes();
    }
  }
  return byte_count;
}

void CopyReceiver::OnClose(Channel& channel, const absl::Status& /*reason*/) {
  sources_.erase(channel.peer_node());
}

bool CopyReceiver::OnImageChunk(Source& source, const ImageChunk& chunk) {
  std::unique_ptr<ImageInstaller>& image = source.partial_image;
  if (source.is_discarding_image) return true;
  if (image == nullptr &&
      !context_.memory.CanBufferImage(chunk.image_bytes, CountPendingImageBytes())) {
    source.is_discarding_image = true;
    return true;
  }
  if (image == nullptr) image = std::make_unique<ImageInstaller>(context_, chunk.image_bytes);
  if (image->byte_count() + chunk.bytes.size() > chunk.image_bytes) {
    return false;
  }
  image->AddChunk(chunk.bytes);
  return true;
}

std::optional<ReceivedCopy> CopyReceiver::DecodeCopy(MessageType type, std::string_view payload) {
  CopyEnd end;
  if ((type != CopyEnd::kType && type != LogOnlyCopy::kType) || !Decode(payload, end) ||
      end.route.bucket >= context_.map.bucket_count()) {
    return std::nullopt;
  }
  context_.learn_route(end.route);
  return ReceivedCopy{nullptr,
                      end.copy_id,
                      end.route,
                      end.start,
                      std::string(end.entries),
                      type == LogOnlyCopy::kType};
}

bool CopyReceiver::InstallCopies(Source& source) {
  for (; !source.copies.empty(); source.copies.pop_front()) {
    const ReceivedCopy& copy = source.copies.front();
    // The route can change while the log writes an image, so it is checked before and after.
    const Action action = installer_.ChooseAction(copy);
    const bool is_staged = std::exchange(source.is_staging, false);
    if (action == Action::kAwaitEntries) {
      early_image_timer_.Start(context_.tuning.replication.min_poll_interval);
      break;
    }
    if (copy.image != nullptr && !is_staged && action != Action::kRefuse &&
        action != Action::kKeepCopy) {
      source.is_staging =
          !copy.image->Prepare(copy.route.bucket, /*is_base_image=*/action == Action::kCompleteCopy,
                               [this, node = source.channel->peer_node()] { ResumeCopies(node); });
      if (source.is_staging) break;
    }
    const std::optional<Pending<CopyResult>> result = InstallCopy(action, copy);
    if (!result) return false;
    source.results.push_back(*result);
  }
  OnDurable();
  return true;
}

void CopyReceiver::ResumeCopies(NodeId node) {
  Source& source = sources_.at(node);
  if (!InstallCopies(source)) {
    sources_.erase(node);
  } else if (source.copies.size() <= 1) {
    source.channel->connection().SetReadingPaused(false);
  }
}

void CopyReceiver::ResumeEarlyImages() {
  std::vector<NodeId> nodes;
  for (const auto& [node, source] : sources_) {
    if (!source.copies.empty() && !source.is_staging) nodes.push_back(node);
  }
  for (const NodeId node : nodes) ResumeCopies(node);
}

std::optional<CopyReceiver::Pending<CopyResult>> CopyReceiver::InstallCopy(
    Action action, const ReceivedCopy& copy) {
  const std::optional<CopyCode> code = installer_.RunAction(action, copy);
  if (!code) return std::nullopt;
  if (action == Action::kCompleteCopy) ReportCompleteCopy(context_.map.GetRoute(copy.route.bucket));
  context_.log.RequestSync();
  return Pending<CopyResult>{context_.log.GetAppendedPosition(),
                             {copy.id, copy.route.bucket, *code}};
}

}  // namespace pairkv
