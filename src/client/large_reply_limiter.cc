#include "client/large_reply_limiter.h"

#include <utility>

#include "protocol/keys.h"

namespace pairkv {
namespace {

constexpr size_t kMinLargeReplyBytes = size_t{128} << 10U;
constexpr size_t kMaxExpectedBytes = size_t{16} << 20U;
constexpr size_t kMaxReplySizeCount = 16'384;

}  // namespace

bool LargeReplyLimiter::NodeState::HasRoom(const PairState& pair) const {
  return expected_bytes < kMaxExpectedBytes || pair.expected_bytes == 0;
}

bool LargeReplyLimiter::TryAdmit(BucketRequest& request) {
  if (reply_sizes_.empty() || !request.content_.is_idempotent ||
      request.expected_reply_bytes_ > 0) {
    return true;
  }
  const auto size = reply_sizes_.find(HashBytes(request.content_.body));
  if (size == reply_sizes_.end()) return true;
  NodeState& node = nodes_[request.GetTargetNode()];
  PairState& pair = node.pairs[request.backup_];
  if (!node.HasRoom(pair)) {
    pair.requests.PushBack(request.waiting_hook_);
    return false;
  }
  request.expected_reply_bytes_ = size->second;
  node.expected_bytes += size->second;
  pair.expected_bytes += size->second;
  return true;
}

bool LargeReplyLimiter::ReleaseRequest(BucketRequest& request) {
  if (request.expected_reply_bytes_ == 0) return false;
  NodeState& node = nodes_[request.GetTargetNode()];
  node.pairs[request.backup_].expected_bytes -= request.expected_reply_bytes_;
  node.expected_bytes -= std::exchange(request.expected_reply_bytes_, 0);
  return true;
}

BucketRequest* LargeReplyLimiter::TakeRequest() {
  for (auto& [id, node] : nodes_) {
    PairState* oldest = nullptr;
    for (auto& [backup, pair] : node.pairs) {
      if (!node.HasRoom(pair) || pair.requests.empty()) continue;
      if (oldest == nullptr ||
          pair.requests.front()->route_time_ < oldest->requests.front()->route_time_) {
        oldest = &pair;
      }
    }
    if (oldest != nullptr) return oldest->requests.PopFront();
  }
  return nullptr;
}

void LargeReplyLimiter::RecordReply(const BucketRequest& request, size_t reply_bytes) {
  const BucketRequest::Content& content = request.content_;
  if (reply_bytes < kMinLargeReplyBytes) {
    if (request.expected_reply_bytes_ > 0) reply_sizes_.erase(HashBytes(content.body));
  } else if (content.is_idempotent && content.kind == RequestKind::kExecute) {
    if (reply_sizes_.size() == kMaxReplySizeCount) reply_sizes_.clear();
    reply_sizes_[HashBytes(content.body)] = reply_bytes;
  }
}

}  // namespace pairkv
