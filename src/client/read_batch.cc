#include "client/read_batch.h"

#include <algorithm>
#include <utility>

#include "protocol/batched_read.h"

namespace pairkv {
namespace {
constexpr size_t kInitialBodyBytes = 256;
}  // namespace

bool ReadBatch::CanRead(CallContext& context, BucketId bucket) {
  const Route& route = context.dispatcher.map().GetRoute(bucket);
  const auto is_usable = [&](NodeId node) {
    const NodeLink* link = context.dispatcher.links().GetLink(node);
    return link != nullptr && !link->has_failed() && context.now() >= link->batch_resume_time();
  };
  return route.is_active && is_usable(route.primary.node) && is_usable(route.backup.node);
}

ReadBatch::ReadBatch(CallContext& context, Handler& handler, Reads reads)
    : context_(context),
      handler_(handler),
      reads_(std::move(reads)),
      requests_(AssignNodes()),
      pending_count_(requests_.size()) {
  for (uint32_t index = 0; index < reads_.size(); ++index) {
    const Read& read = reads_[index];
    const Route& route = context.dispatcher.map().GetRoute(read.bucket);
    AddItem(requests_[read.primary_index], route.primary.node, read, read.operations);
    AddItem(requests_[read.backup_index], route.backup.node, read, {});
    requests_[read.primary_index].read_indexes.push_back(index);
  }
  for (NodeRequest& request : requests_) {
    request.batch = this;
    context.dispatcher.Submit(request.request, request.content);
  }
}

void ReadBatch::Cancel() {
  for (NodeRequest& request : requests_) context_.dispatcher.Cancel(request.request);
}

size_t ReadBatch::AssignNodes() {
  const ClusterMap& map = context_.dispatcher.map();
  uint16_t node_count = 0;
  absl::FixedArray<uint16_t, 256> numbers(map.nodes().size(), 0);  // By node ID: its index plus 1.
  const auto assign_index = [&](NodeId node) {
    if (numbers[node] == 0) numbers[node] = ++node_count;
    return static_cast<uint16_t>(numbers[node] - 1);
  };
  for (Read& read : reads_) {
    const Route& route = map.GetRoute(read.bucket);
    read.epoch = route.epoch;
    read.primary_index = assign_index(route.primary.node);
    read.backup_index = assign_index(route.backup.node);
  }
  return node_count;
}

void ReadBatch::AddItem(NodeRequest& request, NodeId node, const Read& read,
                        std::string_view operations) {
  request.content = {RequestKind::kReadBuckets,  read.bucket, operations, /*is_idempotent=*/true,
                     /*is_single_attempt=*/true, node};
  if (reads_.size() == 1 && !operations.empty()) {
    // A read on its own may wait for a lock or a sync, which saves it a second request.
    request.content.kind = RequestKind::kExecute;
    request.content.mode = ExecuteMode::kUnconfirmed;
    request.content.node = kNoNode;
    return;
  }
  if (reads_.size() > 1 && request.body.empty()) request.body.reserve(kInitialBodyBytes);
  Encoder(context_.encode_buffer).Write(BatchedReadItem{read.bucket, read.epoch, operations});
  request.content.body = request.body.append(context_.encode_buffer.view());
  context_.encode_buffer.Clear();
}

void ReadBatch::HandleReply(NodeRequest& request, const Reply& reply) {
  request.is_confirmed = reply.code == ReplyCode::kOk;
  if (request.is_confirmed) {
    Decoder decoder(reply.body);
    ReplySource source = request.request.GetSource();
    for (const uint32_t index : request.read_indexes) {
      Read& read = reads_[index];
      source.epoch = read.epoch;
      BatchedReadResult result{reply.settled_distance, reply.read_stamp, reply.body};
      read.is_answered = (reads_.size() == 1 || decoder.Read(result)) && !result.body.empty() &&
                         handler_.OnBatchedReply(read.id, source,
                                                 {.settled_distance = result.settled_distance,
                                                  .read_stamp = result.read_stamp,
                                                  .body = result.body});
    }
  } else if (NodeLink* link = context_.dispatcher.links().FindLink(request.content.node)) {
    // The primaries may still reach a backup that this client cannot.
    context_.CountEvent("client_confirmations_abandoned");
    link->set_batch_resume_time(context_.now() + context_.tuning().suspension_duration);
  }
  if (--pending_count_ > 0) return;
  absl::InlinedVector<uint32_t, 8> failed_ids;
  for (const Read& read : reads_) {
    if (!read.is_answered || !requests_[read.backup_index].is_confirmed)
      failed_ids.push_back(read.id);
  }
  handler_.OnBatchEnded(failed_ids);
}

}  // namespace pairkv
