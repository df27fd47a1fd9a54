#include "tests/unit/client/fake_cluster.h"

#include <algorithm>

#include "common/check.h"
#include "protocol/batched_read.h"
#include "protocol/credit.h"
#include "protocol/keys.h"
#include "protocol/packed_delta.h"

namespace pairkv {
namespace {

constexpr ClusterId kClusterId = 7;

std::string FormatAddress(NodeId node) { return fmt::format("node{}:1", node); }

}  // namespace

std::vector<OperationView> ReceivedRequest::DecodeOperations(bool may_be_unconfirmed) const {
  std::vector<OperationView> operations;
  EXPECT_EQ(kind, RequestKind::kExecute);
  if (!may_be_unconfirmed || mode != ExecuteMode::kUnconfirmed) {
    EXPECT_EQ(mode, ExecuteMode::kPlain);
  }
  EXPECT_TRUE(Decode(body, operations));
  return operations;
}

ResolveBody ReceivedRequest::DecodeResolve() const {
  ResolveBody resolve;
  EXPECT_EQ(kind, RequestKind::kResolve);
  EXPECT_TRUE(Decode(body, resolve));
  return resolve;
}

FakeNode::FakeNode(SimNetwork& network, NodeId id, const ClusterMap& map,
                   const Credentials& credentials, std::deque<ReceivedRequest>& requests)
    : id_(id), map_(map), requests_(requests), process_(network, fmt::format("node{}", id)) {
  listener_ = *process_.Listen(FormatAddress(id), [this, &credentials](auto connection) {
    const Hello hello{.cluster_id = kClusterId, .node = id_, .node_time_ms = GetNodeTimeMs()};
    channels_[++last_channel_id_] = std::make_unique<Channel>(
        process_, std::move(connection), hello, credentials, static_cast<Channel::Handler&>(*this));
  });
}

void FakeNode::SendReply(const ReceivedRequest& request, Reply reply) {
  reply.id = request.id;
  reply.map_version = map_.version();
  reply.node_time_ms = GetNodeTimeMs();
  if (channels_.contains(request.channel_id)) {
    channels_[request.channel_id]->Send(reply, FrameOrder::kBackgroundIfLarge);
  }
}

void FakeNode::SendCredit(const ReceivedRequest& request, uint32_t calls_per_second,
                          const BacklogState& backlog) {
  channels_.at(request.channel_id)->Send(Credit{calls_per_second, backlog});
}

void FakeNode::AnswerLongPolls() {
  while (!long_polls_.empty()) AnswerLongPoll(long_polls_.begin()->first);
}

void FakeNode::CloseChannels() {
  channels_.clear();
  long_polls_.clear();
}

bool FakeNode::OnMessage(Channel& channel, MessageType type, std::string_view payload) {
  const uint64_t channel_id = FindChannelId(channel);
  if (Request request; type == Request::kType && Decode(payload, request)) {
    BatchedReadItem item;
    const bool is_confirmation = Decode(request.body, item) && item.operations.empty();
    if (request.kind == RequestKind::kReadBuckets && (request.body.empty() || is_confirmation)) {
      ping_count_ += request.id == 0 ? 1 : 0;
      channel.Send(Reply{.id = request.id, .node_time_ms = GetNodeTimeMs()});
      return true;
    }
    requests_.push_back({id_, channel_id, channel.remote().generation, request.id, request.kind,
                         request.bucket, request.epoch, std::string(request.body), request.mode});
    return true;
  }
  if (LoadReport report; type == LoadReport::kType && Decode(payload, report)) {
    backlog_.AddReport(process_.GetTime(), report);
    return true;
  }
  if (type == MessageType::kRequestDeadline) return true;
  if (type == MessageType::kUnreachableReport) {
    ++report_count_;
    return true;
  }
  MapRequest request;
  PAIRKV_CHECK(type == MapRequest::kType && Decode(payload, request), "unexpected message");
  ++map_request_count_;
  long_polls_[channel_id] = request.base_version;
  if (request.wait_for_change && request.base_version >= map_.version()) {
    process_.Schedule(1s, [this, channel_id] { AnswerLongPoll(channel_id); });
  } else {
    AnswerLongPoll(channel_id);
  }
  return true;
}

void FakeNode::OnClose(Channel& channel, const absl::Status& /*reason*/) {
  const uint64_t channel_id = FindChannelId(channel);
  long_polls_.erase(channel_id);
  channels_.erase(channel_id);
}

uint64_t FakeNode::FindChannelId(const Channel& channel) const {
  return std::find_if(channels_.begin(), channels_.end(),
                      [&](const auto& entry) { return entry.second.get() == &channel; })
      ->first;
}

void FakeNode::AnswerLongPoll(uint64_t channel_id) {
  if (const auto poll = long_polls_.extract(channel_id)) {
    channels_[channel_id]->Send(
        MapReply{GetNodeTimeMs(), map_.version(), PackDelta(map_.BuildDelta(poll.mapped()))});
  }
}

ClientTest::ClientTest() {
  MapDelta delta{kClusterId, kBucketCount, 0, 1};
  for (NodeId node = 0; node < kNodeCount; ++node) {
    delta.nodes.push_back({node, 1, 1, true, FormatAddress(node)});
    nodes_.push_back(std::make_unique<FakeNode>(network_, node, map_, credentials_, requests_));
  }
  for (BucketId bucket = 0; bucket < kBucketCount; ++bucket) {
    delta.routes.push_back(
        {bucket, 1, 1, true, {bucket % kNodeCount, 1}, {(bucket + 1) % kNodeCount, 1}});
  }
  map_.Apply(delta);
}

std::string ClientTest::MakeKey(BucketId bucket, int ordinal) {
  for (int index = 0;; ++index) {
    std::string key = fmt::format("key{}", index);
    if (ComputeBucket(key, kBucketCount) == bucket && ordinal-- == 0) return key;
  }
}

ClientCore& ClientTest::GetClient() {
  if (client_ == nullptr) client_ = ClientCore::Create(process_, options_);
  return *client_;
}

ClientTest::ResultSlot ClientTest::Execute(std::vector<Operation> operations, CallOptions options) {
  auto slot = std::make_shared<std::optional<Result>>();
  GetClient().Execute(std::move(operations), std::move(options), [slot](Result result) {
    EXPECT_FALSE(slot->has_value()) << "the callback ran twice";
    *slot = std::move(result);
  });
  EXPECT_FALSE(slot->has_value()) << "the callback ran inside Execute";
  return slot;
}

Result ClientTest::AwaitResult(const ResultSlot& slot) {
  EXPECT_TRUE(simulation_.RunUntil([&] { return slot->has_value(); }, options_.timeout + 1ms));
  return slot->value();
}

absl::Status ClientTest::AwaitMap(ClientCore& client) {
  std::optional<absl::Status> result;
  client.WaitForMap([&](absl::Status status) { result = std::move(status); });
  EXPECT_TRUE(simulation_.RunUntil([&] { return result.has_value(); }, options_.timeout + 1ms));
  return result.value();
}

ReceivedRequest ClientTest::AwaitRequest(Duration timeout) {
  EXPECT_TRUE(simulation_.RunUntil([&] { return !requests_.empty(); }, timeout));
  ReceivedRequest request = requests_.at(0);
  requests_.pop_front();
  return request;
}

std::vector<ReceivedRequest> ClientTest::CollectRequests(Duration duration) {
  simulation_.RunFor(duration);
  std::vector<ReceivedRequest> requests(requests_.begin(), requests_.end());
  requests_.clear();
  std::stable_sort(requests.begin(), requests.end(),
                   [](const auto& left, const auto& right) { return left.bucket < right.bucket; });
  return requests;
}

void ClientTest::SendReply(const ReceivedRequest& request, const Reply& reply) {
  nodes_[request.node]->SendReply(request, reply);
}

void ClientTest::SendResults(const ReceivedRequest& request, size_t result_count, ResultView result,
                             uint64_t read_stamp) {
  std::string body;
  for (size_t index = 0; index < result_count; ++index) body += EncodeToString(result);
  SendReply(request, {.read_stamp = read_stamp, .body = body});
}

void ClientTest::MoveBucket(BucketId bucket, NodeId primary, NodeId backup, bool is_active) {
  const MapVersion version = map_.version() + 1;
  const Route route{bucket,    version,      map_.GetRoute(bucket).epoch + 1,
                    is_active, {primary, 1}, {backup, 1}};
  map_.Apply({kClusterId, kBucketCount, map_.version(), version, {}, {route}});
  for (const auto& node : nodes_) {
    if (node->process().is_alive() && !node->process().is_paused()) node->AnswerLongPolls();
  }
}

}  // namespace pairkv
