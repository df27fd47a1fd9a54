#include "replication/copy_receiver.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {
constexpr size_t kMaxImageBytes = size_t{512} << 20U;
// Bounds the memory that a chunk can claim for bytes that have not arrived.
constexpr size_t kMaxReserveBytes = size_t{4} << 20U;
}  // namespace

void CopyReceiver::Adopt(std::unique_ptr<Channel> channel) {
  channel->set_handler(*this);
  const NodeId node = channel->peer_node();
  sources_[node] = Source{std::move(channel), {}, {}};
}

void CopyReceiver::OnDurable() {
  for (auto& [node, source] : sources_) SendDurableResults(source);
}

bool CopyReceiver::OnMessage(Channel& channel, MessageType type, std::string_view payload) {
  Source& source = sources_.at(channel.peer_node());
  if (type == MessageType::kImageChunk) {
    return DecodeAndHandle<ImageChunk>(payload, [&](const ImageChunk& chunk) {
      if (chunk.image_bytes > kMaxImageBytes ||
          source.image.size() + chunk.bytes.size() > chunk.image_bytes) {
        return false;
      }
      source.image.Reserve(
          std::min<size_t>(chunk.image_bytes - source.image.size(), kMaxReserveBytes));
      source.image.Append(chunk.bytes);
      return true;
    });
  }
  return type == MessageType::kCopyEnd &&
         DecodeAndHandle<CopyEnd>(payload,
                                  [&](const CopyEnd& end) { return OnCopyEnd(source, end); });
}

void CopyReceiver::OnClose(Channel& channel, const absl::Status& /*reason*/) {
  sources_.erase(channel.peer_node());
}

bool CopyReceiver::OnCopyEnd(Source& source, const CopyEnd& end) {
  if (end.route.bucket >= context_.map.bucket_count()) return false;
  context_.learn_route(end.route);
  const std::optional<CopyCode> code = InstallCopy(end, source.image.view());
  source.image.Reset(0);
  if (!code) return false;
  context_.log.RequestSync();
  source.results.push_back(
      {context_.log.GetAppendedPosition(), {end.copy_id, end.route.bucket, *code}});
  SendDurableResults(source);
  return true;
}

std::optional<CopyCode> CopyReceiver::InstallCopy(const CopyEnd& end, std::string_view image) {
  const Route& route = context_.map.GetRoute(end.route.bucket);
  if (route.epoch != end.route.epoch) return CopyCode::kRefused;
  Bucket* bucket = context_.buckets.Find(route.bucket);
  if (end.route.is_active) {
    if (route.move_target != context_.self || route.IsHolder(context_.self.node)) {
      return CopyCode::kRefused;
    }
  } else if (end.route.target() != context_.self) {
    return CopyCode::kRefused;
  } else if (bucket != nullptr && bucket->state.position().marker_epoch == route.epoch) {
    // A repeated copy must not replace one that may already have newer entries.
    context_.CountEvent("copies_repeated");
    return CopyCode::kInstalled;
  }

  if (bucket != nullptr && (bucket->primary_epoch != 0 || bucket->backup_epoch != 0)) {
    return std::nullopt;
  }
  if (!image.empty()) {
    bucket = context_.buckets.Install(route.bucket, image);
    if (bucket == nullptr) return std::nullopt;
  } else if (bucket == nullptr || bucket->state.position() != end.base) {
    return CopyCode::kNeedsImage;
  }
  Decoder decoder(end.tail);
  for (std::string_view entry; !decoder.empty();) {
    if (!decoder.Read(entry) || !context_.buckets.Append(*bucket, entry)) return std::nullopt;
  }
  // The primary may hear of the activation first, so the backup is ready before it.
  if (!end.route.is_active && route.backup == context_.self) bucket->backup_epoch = route.epoch;
  return CopyCode::kInstalled;
}

void CopyReceiver::SendDurableResults(Source& source) {
  while (!source.results.empty() &&
         source.results.front().log_position <= context_.log.GetDurablePosition()) {
    source.channel->Send(source.results.front().result);
    source.results.pop_front();
  }
}

}  // namespace pairkv
