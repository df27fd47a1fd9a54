#include "client/key_count_call.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "protocol/key_count_pass.h"

namespace pairkv {

KeyCountCall::KeyCountCall(CallContext& context, uint64_t max_bucket_key_count,
                           ClientCore::KeyCountCallback done)
    : Call(context, Duration::zero()),
      body_(EncodeToString(max_bucket_key_count)),
      done_(std::move(done)) {}

void KeyCountCall::Start() {
  for (const NodeInfo& node : dispatcher().map().nodes()) {
    if (!node.is_up) continue;
    dispatcher().Submit(requests_.emplace_back(static_cast<Handler&>(*this), this),
                        {.kind = RequestKind::kCountNodeKeys,
                         .body = body_,
                         .is_single_attempt = true,
                         .node = node.node});
  }
  FinishIfAnswered();
}

void KeyCountCall::Abort(ErrorCode /*error*/) {
  context().CountEvent("client_key_count_fallbacks");
  total_.primaries = {0, std::vector<BucketId>(dispatcher().map().bucket_count())};
  std::vector<BucketId>& buckets = total_.primaries.uncounted_buckets;
  std::iota(buckets.begin(), buckets.end(), BucketId{0});
  Finish();
}

void KeyCountCall::OnReply(const Reply& reply) {
  ++reply_count_;
  // A node that fails to answer matters only if it has a bucket, which the digests reveal.
  if (NodeKeyCount count; reply.code == ReplyCode::kOk && Decode(reply.body, count)) {
    total_.primaries.key_count += count.primaries.key_count;
    std::ranges::copy(count.primaries.uncounted_buckets,
                      std::back_inserter(total_.primaries.uncounted_buckets));
    total_.bucket_digest += count.bucket_digest;
    total_.epoch_digest += count.epoch_digest;
  }
  FinishIfAnswered();
}

void KeyCountCall::CancelRequests() {
  for (BucketRequest& request : requests_) dispatcher().Cancel(request);
}

void KeyCountCall::FinishIfAnswered() {
  if (reply_count_ < requests_.size()) return;
  const uint64_t expected_digest = ComputeBucketDigest(dispatcher().map().bucket_count());
  if (total_.bucket_digest != expected_digest || total_.epoch_digest != 0) {
    return Abort(ErrorCode::kNone);
  }
  std::ranges::sort(total_.primaries.uncounted_buckets);
  Finish();
}

}  // namespace pairkv
