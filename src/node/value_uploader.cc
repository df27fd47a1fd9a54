#include "node/value_uploader.h"

#include <algorithm>

#include "protocol/client_messages.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

// A delayed message, its upload, and the undo record of the values that it replaces.
constexpr size_t kUploadCopyCount = 3;
constexpr size_t kMaxUnusedBytes = size_t{64} << 20U;
// A shorter value than this part of the limit on small frames stays in the entry of its write.
constexpr size_t kValueBytesDivisor = 32;
// Bounds the latency of a large write, in commits.
constexpr size_t kMaxRoundCount = 32;
// A round may take this percentage of the duration of the link's fastest one.
constexpr size_t kMaxRoundPercent = 150;
// In multiples of TransactionTuning::max_wait. A home has its votes before that.
constexpr int kUploadLifetime = 10;

}  // namespace

void ValueUploader::RunAfterUpload(BucketId bucket, std::string_view operations,
                                   std::string_view message, uint64_t session_id, RunCallback run) {
  // A message that does not fit runs at once, and the admission of its entry then refuses it.
  const bool has_memory =
      message.size() <=
      GetAdmissibleBytes(account_.pool(), account_.byte_count(), kUploadCopyCount);
  const Bucket* primary = context_.buckets.FindPrimary(bucket);
  if (primary == nullptr || !has_memory) {
    return run(message);
  }
  std::deque<std::string_view> values = ListLargeValues(bucket, operations);
  if (values.empty()) return run(message);
  ByteBuffer bytes;
  bytes.Append(message);
  size_t value_bytes = 0;
  for (std::string_view& value : values) {
    value_bytes += value.size();
    value = {bytes.data() + (value.data() - message.data()), value.size()};
  }
  account_.AddBytes(message.size());
  links_[primary->backup_node].messages.push_back(
      {{bucket, primary->primary_epoch},
       session_id,
       std::move(run),
       std::move(bytes),
       std::move(values),
       std::max(max_small_bytes_, value_bytes / kMaxRoundCount)});
  round_timer_.Start(Duration::zero());
}

void ValueUploader::RunDelayedMessages(uint64_t session_id) {
  for (auto& [backup, link] : links_) {
    for (auto message = link.messages.begin(); message != link.messages.end();) {
      if (message->session_id != session_id) {
        ++message;
        continue;
      }
      RunMessage(std::move(*message));
      message = link.messages.erase(message);
    }
  }
}

std::deque<std::string_view> ValueUploader::ListLargeValues(BucketId bucket,
                                                            std::string_view operations) const {
  std::deque<std::string_view> values;
  std::vector<OperationView> views;
  if (!Decode(operations, views)) return values;
  for (const OperationView& operation : views) {
    if (IsWrite(operation.code) && operation.code != OpCode::kRunScript &&
        operation.value.size() > max_small_bytes_ / kValueBytesDivisor &&
        operation.value.size() <= kMaxValueBytes &&
        ComputeBucket(operation.key, context_.map.bucket_count()) == bucket) {
      values.push_back(operation.value);
    }
  }
  return values;
}

void ValueUploader::StartRounds() {
  for (auto& [backup, link] : links_) {
    while (!link.is_committing && !link.messages.empty()) {
      DelayedMessage& message = link.messages.front();
      Bucket* bucket = context_.buckets.FindPrimary(message.bucket.bucket, message.bucket.epoch);
      if (bucket != nullptr && !replicator_.IsOverloaded(*bucket)) {
        StartRound(link, *bucket);
        if (!message.values.empty()) break;
      }
      RunMessage(std::move(message));
      link.messages.pop_front();
    }
  }
}

void ValueUploader::StartRound(Link& link, Bucket& bucket) {
  DelayedMessage& message = link.messages.front();
  const size_t max_bytes = std::max(link.round_bytes, message.min_round_bytes);
  size_t byte_count = 0;
  while (byte_count < max_bytes && !message.values.empty()) {
    byte_count += AppendPart(bucket, message, max_bytes - byte_count);
  }
  link.is_committing = true;
  // The duration of the last round includes the write itself.
  const size_t measured_bytes = message.values.empty() ? 0 : byte_count;
  replicator_.WhenEntriesCommitted(
      bucket, {},
      [this, &link, measured_bytes, start_time = context_.runtime.GetTime()](
          CommitStatus status, std::string_view /*payload*/) {
        FinishRound(link, status == CommitStatus::kCommitted ? measured_bytes : 0,
                    context_.runtime.GetTime() - start_time);
      });
}

void ValueUploader::FinishRound(Link& link, size_t byte_count, Duration duration) {
  link.is_committing = false;
  round_timer_.Start(Duration::zero());
  if (byte_count == 0 || duration <= Duration::zero()) return;
  link.min_round_duration = std::min(link.min_round_duration, duration);
  link.round_bytes = byte_count * kMaxRoundPercent / 100 * link.min_round_duration / duration;
}

size_t ValueUploader::AppendPart(Bucket& bucket, DelayedMessage& message, size_t max_bytes) {
  if (message.uploaded_bytes == 0) message.upload_id = bucket.position().index + 1;
  const std::string_view value = message.values.front();
  const std::string_view part = value.substr(message.uploaded_bytes, max_bytes);
  replicator_.Append(bucket, UploadEntry{message.upload_id, value.size(), part});
  context_.CountEvent("upload_parts");
  message.uploaded_bytes += part.size();
  if (message.uploaded_bytes == value.size()) EndUpload(message);
  return part.size();
}

void ValueUploader::RunMessage(DelayedMessage message) {
  if (message.uploaded_bytes > 0) EndUpload(message);
  account_.RemoveBytes(message.bytes.size());
  message.run(message.bytes.view());
  DropUnusedUploads();
}

void ValueUploader::EndUpload(DelayedMessage& message) {
  ended_uploads_.push_back(
      {message.bucket, message.upload_id, message.values.front().size(),
       context_.runtime.GetTime() + kUploadLifetime * context_.tuning.transaction.max_wait});
  message.values.pop_front();
  message.uploaded_bytes = 0;
}

void ValueUploader::DropUnusedUploads() {
  const auto find_bucket = [this](const EndedUpload& upload) {
    return context_.buckets.FindPrimary(upload.bucket.bucket, upload.bucket.epoch);
  };
  // The marker of the next epoch drops the uploads of an ended one.
  std::erase_if(ended_uploads_, [&](const EndedUpload& upload) {
    const Bucket* bucket = find_bucket(upload);
    return bucket == nullptr || !bucket->state.uploads().Find(upload.id);
  });
  size_t unused_bytes = 0;
  for (const EndedUpload& upload : ended_uploads_) unused_bytes += upload.value_bytes;
  for (const Time now = context_.runtime.GetTime(); !ended_uploads_.empty();
       ended_uploads_.pop_front()) {
    const EndedUpload& oldest = ended_uploads_.front();
    if (unused_bytes <= kMaxUnusedBytes && oldest.expiry_time > now) {
      return expiry_timer_.Start(oldest.expiry_time - now);
    }
    context_.CountEvent("uploads_dropped");
    replicator_.Append(*find_bucket(oldest), DropUploadEntry{oldest.id}, Urgency::kLazy);
    unused_bytes -= oldest.value_bytes;
  }
}

}  // namespace pairkv
