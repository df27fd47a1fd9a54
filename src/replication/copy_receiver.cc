#include "replication/copy_receiver.h"

#include <utility>

namespace pairkv {
namespace {

constexpr size_t kMaxImageBytes = size_t{512} << 20U;

// Returns the entries of `tail`, which starts at `base`, that follow `position`. Returns nullopt
// unless the tail passes through `position`; only then is the copy there a prefix of the source's.
std::optional<std::string_view> FindEntriesAfter(CopyPosition position, CopyPosition base,
                                                 std::string_view tail) {
  Decoder decoder(tail);
  for (; base != position; ++base.index) {
    std::string_view entry;
    EntryType type{};
    if (!decoder.Read(entry) || !Decoder(entry).Read(type) || type == EntryType::kMarker) {
      return std::nullopt;
    }
  }
  return decoder.remaining();
}

}  // namespace

void CopyReceiver::Adopt(std::unique_ptr<Channel> channel) {
  channel->set_handler(*this);
  const NodeId node = channel->peer_node();
  sources_.erase(node);
  sources_[node].channel = std::move(channel);
}

void CopyReceiver::OnDurable() {
  for (auto& [node, source] : sources_) SendDurableResults(source);
}

bool CopyReceiver::OnMessage(Channel& channel, MessageType type, std::string_view payload) {
  Source& source = sources_.at(channel.peer_node());
  if (type == MessageType::kImageChunk) {
    return DecodeAndHandle<ImageChunk>(
        payload, [&](const ImageChunk& chunk) { return OnImageChunk(source, chunk); });
  }
  return type == MessageType::kCopyEnd &&
         DecodeAndHandle<CopyEnd>(payload,
                                  [&](const CopyEnd& end) { return OnCopyEnd(source, end); });
}

void CopyReceiver::OnClose(Channel& channel, const absl::Status& /*reason*/) {
  sources_.erase(channel.peer_node());
}

bool CopyReceiver::OnImageChunk(Source& source, const ImageChunk& chunk) {
  std::unique_ptr<ImageInstaller>& image = source.partial_image;
  if (image == nullptr) image = std::make_unique<ImageInstaller>(context_);
  if (chunk.image_bytes > kMaxImageBytes ||
      image->byte_count() + chunk.bytes.size() > chunk.image_bytes) {
    return false;
  }
  image->AddChunk(chunk.bytes);
  return true;
}

bool CopyReceiver::OnCopyEnd(Source& source, const CopyEnd& end) {
  if (end.route.bucket >= context_.map.bucket_count() ||
      (source.partial_image != nullptr && !source.partial_image->IsComplete())) {
    return false;
  }
  context_.learn_route(end.route);
  source.copies.push_back(
      {std::move(source.partial_image), end.copy_id, end.route, end.base, std::string(end.tail)});
  if (source.copies.size() == 1) return InstallCopies(source);
  source.channel->connection().SetReadingPaused(true);
  return true;
}

void CopyReceiver::OnImagePrepared(Source& source) {
  if (!InstallCopies(source)) {
    sources_.erase(source.channel->peer_node());
  } else if (source.copies.size() <= 1) {
    source.channel->connection().SetReadingPaused(false);
  }
}

bool CopyReceiver::InstallCopies(Source& source) {
  for (; !source.copies.empty(); source.copies.pop_front()) {
    ReceivedCopy& copy = source.copies.front();
    // The route can change while the log writes an image, so it is checked before and after.
    const std::optional<CopyCode> skip_code = CheckCopy(copy);
    if (!skip_code) {
      if (copy.image != nullptr && !std::exchange(copy.is_prepared, true) &&
          !copy.image->Prepare(copy.route.bucket, [this, &source] { OnImagePrepared(source); })) {
        break;
      }
      if (!InstallCopy(copy)) return false;
    }
    context_.log.RequestSync();
    source.results.push_back(
        {context_.log.GetAppendedPosition(),
         {copy.id, copy.route.bucket, skip_code.value_or(CopyCode::kInstalled)}});
  }
  SendDurableResults(source);
  return true;
}

std::optional<CopyCode> CopyReceiver::CheckCopy(ReceivedCopy& copy) const {
  const Route& route = context_.map.GetRoute(copy.route.bucket);
  const Bucket* bucket = context_.buckets.Find(route.bucket);
  if (copy.route.is_active) {
    if (!AwaitsMoveImage(route, copy.route, bucket)) return CopyCode::kRefused;
  } else if (route.epoch != copy.route.epoch || copy.route.target() != context_.self) {
    return CopyCode::kRefused;
  } else if (bucket != nullptr && bucket->state.position().marker_epoch == route.epoch) {
    // A repeated copy must not replace one that may already have newer entries.
    context_.CountEvent("copies_repeated");
    return CopyCode::kInstalled;
  }
  if (copy.image != nullptr) return std::nullopt;
  const std::optional<std::string_view> entries =
      bucket != nullptr ? FindEntriesAfter(bucket->state.position(), copy.base, copy.tail)
                        : std::nullopt;
  if (!entries) return CopyCode::kNeedsImage;
  copy.known_tail_bytes = copy.tail.size() - entries->size();
  return std::nullopt;
}

bool CopyReceiver::AwaitsMoveImage(const Route& route, const Route& move_route,
                                   const Bucket* bucket) const {
  if (route.IsHolder(context_.self.node)) return false;
  if (route.epoch == move_route.epoch) return route.move_target == context_.self;
  // A failover has overtaken the move, and continues it with a tail.
  return route.epoch == move_route.epoch + 1 && !route.is_active &&
         route.source().node == move_route.move_source && route.target() == context_.self &&
         (bucket == nullptr || bucket->state.position().marker_epoch != route.epoch);
}

bool CopyReceiver::InstallCopy(ReceivedCopy& copy) {
  const Route& route = context_.map.GetRoute(copy.route.bucket);
  Bucket* bucket = context_.buckets.Find(route.bucket);
  if (bucket != nullptr && (bucket->primary_epoch != 0 || bucket->backup_epoch != 0)) return false;
  if (copy.image != nullptr) bucket = &copy.image->Install();
  Decoder decoder(std::string_view(copy.tail).substr(copy.known_tail_bytes));
  for (std::string_view entry; !decoder.empty();) {
    if (!decoder.Read(entry) || !context_.buckets.Append(*bucket, entry)) return false;
  }
  // The primary may hear of the activation first, so the backup is ready before it.
  if (!copy.route.is_active && route.backup == context_.self) bucket->backup_epoch = route.epoch;
  return true;
}

void CopyReceiver::SendDurableResults(Source& source) {
  while (!source.results.empty() &&
         source.results.front().log_position <= context_.log.GetDurablePosition()) {
    source.channel->Send(source.results.front().result);
    source.results.pop_front();
  }
}

}  // namespace pairkv
