#include "client/read_batch.h"

#include <algorithm>

#include "protocol/batched_read.h"

namespace pairkv {
namespace {
constexpr size_t kInitialBodyBytes = 256;
}  // namespace

ReadBatch::ReadBatch(Dispatcher& dispatcher, Handler& handler)
    : dispatcher_(dispatcher), handler_(handler), nodes_(dispatcher.map().nodes().size()) {
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    nodes_[node].batch = this;
    nodes_[node].is_usable = dispatcher.MayConfirm(node);
  }
}

bool ReadBatch::TryAdd(uint32_t read_id, BucketId bucket, std::string_view operations) {
  const Route& route = dispatcher_.map().GetRoute(bucket);
  const auto is_usable = [this](NodeId node) {
    return node < nodes_.size() && nodes_[node].is_usable;
  };
  if (!route.is_active || !is_usable(route.primary.node) || !is_usable(route.backup.node)) {
    return false;
  }
  AddItem(nodes_[route.primary.node], route, operations);
  AddItem(nodes_[route.backup.node], route, {});
  nodes_[route.primary.node].reads.push_back({read_id, route.epoch, route.backup.node});
  return true;
}

void ReadBatch::AddItem(NodeRequest& node, const Route& route, std::string_view operations) {
  if (node.body.empty()) node.body.Reserve(kInitialBodyBytes);
  Encoder(node.body).Write(BatchedReadItem{route.bucket, route.epoch, operations});
  node.last_bucket = route.bucket;
}

bool ReadBatch::Submit() {
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    NodeRequest& node = nodes_[id];
    if (node.body.empty()) continue;
    ++pending_count_;
    dispatcher_.Submit(node.request, {.kind = RequestKind::kReadBuckets,
                                      .bucket = node.last_bucket,
                                      .body = node.body.view(),
                                      .is_single_attempt = true,
                                      .node = id});
  }
  return pending_count_ > 0;
}

void ReadBatch::Cancel() {
  for (NodeRequest& node : nodes_) dispatcher_.Cancel(node.request);
}

void ReadBatch::HandleReply(NodeRequest& node, const Reply& reply) {
  node.is_confirmed = reply.code == ReplyCode::kOk;
  if (node.is_confirmed) {
    Decoder decoder(reply.body);
    for (Read& read : node.reads) {
      BatchedReadResult result;
      read.is_answered = decoder.Read(result) && !result.body.empty() &&
                         handler_.OnBatchedReply(read.id, read.epoch,
                                                 {.failed_index = result.settled_index,
                                                  .read_stamp = result.read_stamp,
                                                  .body = result.body});
    }
  } else {
    node.is_usable = false;
    dispatcher_.SuspendConfirmations(static_cast<NodeId>(&node - nodes_.data()));
  }
  if (--pending_count_ == 0) Finish();
}

void ReadBatch::Finish() {
  absl::InlinedVector<uint32_t, 8> failed_ids;
  for (NodeRequest& node : nodes_) {
    for (const Read& read : node.reads) {
      if (!read.is_answered || !nodes_[read.backup].is_confirmed) failed_ids.push_back(read.id);
    }
    node.reads.clear();
    node.body.Clear();
  }
  handler_.OnBatchEnded(failed_ids);
}

}  // namespace pairkv
