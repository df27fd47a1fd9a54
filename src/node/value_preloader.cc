#include "node/value_preloader.h"

#include "protocol/client_messages.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

// Further messages run at once, and the limit of their link then refuses the excess.
constexpr size_t kMaxDelayedBytes = size_t{128} << 20U;
// A shorter value than this part of the limit on small frames is not worth a search.
constexpr size_t kValueBytesDivisor = 32;

}  // namespace

void ValuePreloader::RunAfterPreload(BucketId bucket, std::string_view operations,
                                     std::string_view message, uint64_t session_id,
                                     RunCallback run) {
  const Bucket* found = context_.buckets.Find(bucket);
  if (found == nullptr || found->primary_epoch == 0 || delayed_bytes_ > kMaxDelayedBytes) {
    return run(message);
  }
  const std::vector<std::string_view> values = ListLargeValues(bucket, operations);
  Channel* channel = peers_.FindChannel(found->backup_node);
  const uint64_t id = ++last_id_;
  if (values.empty() || channel == nullptr ||
      !channel->PreloadValues(values, [self = std::weak_ptr(self_), id] {
        if (const auto preloader = self.lock()) (*preloader)->RunDelayedMessage(id);
      })) {
    return run(message);
  }
  delayed_bytes_ += message.size();
  messages_[id] = {session_id, std::string(message), std::move(run)};
}

void ValuePreloader::RunDelayedMessages(uint64_t session_id) {
  std::vector<uint64_t> ids;
  for (const auto& [id, message] : messages_) {
    if (message.session_id == session_id) ids.push_back(id);
  }
  for (const uint64_t id : ids) RunDelayedMessage(id);
}

std::vector<std::string_view> ValuePreloader::ListLargeValues(BucketId bucket,
                                                              std::string_view operations) const {
  std::vector<std::string_view> values;
  std::vector<OperationView> views;
  if (!Decode(operations, views)) return values;
  for (const OperationView& operation : views) {
    if (IsWrite(operation.code) && operation.value.size() > max_small_bytes_ / kValueBytesDivisor &&
        ComputeBucket(operation.key, context_.map.bucket_count()) == bucket) {
      values.push_back(operation.value);
    }
  }
  return values;
}

void ValuePreloader::RunDelayedMessage(uint64_t id) {
  auto entry = messages_.extract(id);
  if (entry.empty()) return;
  delayed_bytes_ -= entry.mapped().bytes.size();
  entry.mapped().run(entry.mapped().bytes);
}

}  // namespace pairkv
