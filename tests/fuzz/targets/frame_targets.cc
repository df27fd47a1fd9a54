// Native frames into real nodes, controllers and clients. Each part of an input is one frame: its
// MessageType in one byte, then its payload. The seeds are recorded from the same cluster.
#include <algorithm>
#include <functional>
#include <set>
#include <utility>

#include "agent/packed_routes.h"
#include "common/check.h"
#include "protocol/channel.h"
#include "protocol/incarnation_tags.h"
#include "protocol/liveness_messages.h"
#include "protocol/packed_delta.h"
#include "tests/fuzz/targets/fuzz_target.h"
#include "tests/fuzz/targets/target_cluster.h"
#include "transaction/messages.h"

namespace pairkv::fuzz {
namespace {

using std::chrono::milliseconds;

// Long enough for the timers of replication, transactions and copies.
constexpr Duration kRunDuration = milliseconds(350);
constexpr size_t kFramesPerSeed = 4;

std::string MakePart(MessageType type, std::string_view payload) {
  return static_cast<char>(type) + std::string(payload);
}

template <typename Message>
std::string MakePart(const Message& message) {
  return MakePart(Message::kType, EncodeToString(message));
}

std::string EncodeFrames(const Hello& hello, std::string_view input) {
  ByteBuffer output;
  AppendFrame(output, hello);
  for (const std::string_view part : SplitParts(input)) {
    if (part.empty()) continue;
    const size_t frame_offset = BeginFrame(output, static_cast<MessageType>(part.front()));
    output.Append(part.substr(1));
    EndFrame(output, frame_offset);
  }
  return std::string(output.view());
}

// Leaves every bucket with prepared writes and a running attempt, until ReleaseHeldFrames.
void StartStalledTransactions(TargetCluster& target,
                              const std::function<void(const SimFrame&)>& record_frame = nullptr) {
  target.cluster().set_frame_hook([record_frame](const SimFrame& frame) {
    if (record_frame) record_frame(frame);
    Request request;
    const bool is_finish = frame.type == Request::kType && Decode(frame.payload, request) &&
                           request.kind == RequestKind::kFinish;
    return frame.type == MessageType::kVote || is_finish ? FrameAction::kHold
                                                         : FrameAction::kDeliver;
  });
  for (size_t key_group = 0; key_group < TargetCluster::kBucketCount; ++key_group) {
    // A token rules out a one-round commit.
    target.StartWriteToAllBuckets(key_group, [](const Result&) {},
                                  {.token = fmt::format("token:{}", key_group)});
    target.StartWriteToAllBuckets(TargetCluster::kBucketCount + key_group, [](const Result&) {});
  }
  target.cluster().RunFor(milliseconds(10));
}

void SendAndRun(TargetCluster& target, const std::string& address, std::string_view bytes) {
  StartStalledTransactions(target);
  const auto connection = target.Connect(address);
  connection->Send(bytes);
  target.cluster().RunFor(milliseconds(5));
  target.cluster().set_frame_hook(nullptr);
  target.cluster().network().ReleaseHeldFrames();
  target.cluster().RunFor(kRunDuration);
}

void RunHandshake(std::string_view input) {
  TargetCluster target;
  const auto node_connection = target.Connect(TargetCluster::kNodeAddress);
  const auto controller_connection = target.Connect(TargetCluster::kControllerAddress);
  node_connection->Send(input);
  controller_connection->Send(input);
  target.cluster().RunFor(milliseconds(20));
}

void RunClientChannel(std::string_view input) {
  TargetCluster target;
  SendAndRun(target, TargetCluster::kNodeAddress, EncodeFrames({.client_id = 1}, input));
  target.CheckAvailability();
}

// A sender with the cluster password can change any data, so only crashes and hangs are failures.
template <ChannelKind kKind>
void RunNodeChannel(std::string_view input) {
  TargetCluster target;
  const ClusterMap& map = target.cluster().GetMap();
  const Hello hello{.kind = kKind,
                    .cluster_id = map.cluster_id(),
                    .node = 1,
                    .client_id = map.FindNode(1)->incarnation,
                    .generation = map.FindNode(0)->incarnation,
                    .node_time_ms = kAcceptsIncarnationTags};
  SendAndRun(target, TargetCluster::kNodeAddress, EncodeFrames(hello, input));
}

template <ChannelKind kKind>
void RunControllerChannel(std::string_view input) {
  TargetCluster target;
  SendAndRun(target, TargetCluster::kControllerAddress, EncodeFrames({.kind = kKind}, input));
}

// Answers every connection to `address` with `bytes`, while `run_cluster` runs.
void ServeBytes(TargetCluster& target, const std::string& address, const std::string& bytes,
                absl::FunctionRef<void()> run_cluster) {
  SimProcess server(target.cluster().network(), address.substr(0, address.find(':')));
  std::vector<std::unique_ptr<RawConnection>> connections;
  const auto listener = server.Listen(address, [&](std::unique_ptr<Connection> connection) {
    connections.emplace_back(std::make_unique<RawConnection>(std::move(connection)))->Send(bytes);
  });
  PAIRKV_CHECK(listener.ok(), "{}", listener.status().ToString());
  run_cluster();
}

// The input replaces the controller's messages to its nodes.
void RunControlAgent(std::string_view input) {
  TargetCluster target;
  target.cluster().KillProgram(*target.cluster().controllers()[0]);
  ServeBytes(target, TargetCluster::kControllerAddress, EncodeFrames({}, input),
             [&] { target.cluster().RunFor(kRunDuration); });
}

// The input replaces the replies of node 0 to a client. Every call must still end.
void RunClientLibrary(std::string_view input) {
  TargetCluster target;
  target.cluster().KillProgram(*target.cluster().nodes()[0]);
  ServeBytes(target, TargetCluster::kNodeAddress, EncodeFrames({.node = 0}, input), [&] {
    size_t running_call_count = 0;
    for (std::vector<Operation>& operations : ListSampleTransactions()) {
      ++running_call_count;
      target.cluster().MakeExecutor(0)(std::move(operations), {.timeout = milliseconds(100)},
                                       [&](const Result&) { --running_call_count; });
    }
    PAIRKV_CHECK(
        target.cluster().RunUntil([&] { return running_call_count == 0; }, std::chrono::seconds(2)),
        "running_call_count={} after the timeout", running_call_count);
  });
}

void RunMapDeltas(std::string_view input) {
  ClusterMap map;
  for (const std::string_view part : SplitParts(input)) {
    if (const std::optional<MapDelta> delta = UnpackDelta(part)) map.Apply(*delta);
  }
  const MapDelta expected = map.BuildDelta(0);
  for (const DeltaFormat format : {DeltaFormat::kAbsolute, DeltaFormat::kRelative}) {
    const std::optional<MapDelta> copy = UnpackDelta(PackDelta(expected, format));
    PAIRKV_CHECK(copy && copy->routes == expected.routes && copy->nodes == expected.nodes,
                 "a delta changed when it was packed");
  }
}

void RunWholeRoutes(std::string_view input) {
  ClusterMap map;
  for (const std::string_view part : SplitParts(input)) {
    if (const std::optional<MapDelta> delta = UnpackWholeRoutes(part)) map.Apply(*delta);
  }
  // The plain codec defines which fields of a route are kept.
  const MapDelta expected = map.BuildDelta(0);
  const std::optional<MapDelta> copy = UnpackWholeRoutes(PackWholeRoutes(expected));
  PAIRKV_CHECK(copy && EncodeToString(*copy) == EncodeToString(expected),
               "a delta changed when its whole routes were packed");
}

// Returns the maps before and during a failover.
Inputs GenerateWholeRouteSeeds() {
  TargetCluster target;
  SimCluster& cluster = target.cluster();
  Inputs seeds = {PackWholeRoutes(cluster.GetMap().BuildDelta(0))};
  uint64_t version = cluster.GetMap().version();
  cluster.KillProgram(*cluster.nodes()[2]);
  cluster.RunUntil(
      [&] {
        if (std::exchange(version, cluster.GetMap().version()) != cluster.GetMap().version()) {
          seeds.push_back(PackWholeRoutes(cluster.GetMap().BuildDelta(0)));
        }
        return false;
      },
      kRunDuration);
  return seeds;
}

// Returns the frames in [first_type, last_type] to the processes whose name starts with
// `receiver`, during transactions, a restart of node 2 and an admin request.
Inputs RecordSeeds(std::string_view receiver, MessageType first_type, MessageType last_type) {
  Inputs parts;
  std::set<std::string> unique_parts;
  const auto record_frame = [&](const SimFrame& frame) {
    if (!frame.receiver.starts_with(receiver) || frame.type < first_type ||
        frame.type > last_type) {
      return;
    }
    std::string part = MakePart(frame.type, frame.payload);
    if (unique_parts.insert(part).second) parts.push_back(std::move(part));
  };
  TargetCluster target;
  SimCluster& cluster = target.cluster();
  StartStalledTransactions(target, record_frame);
  cluster.set_frame_hook([&](const SimFrame& frame) {
    record_frame(frame);
    return FrameAction::kDeliver;
  });
  cluster.network().ReleaseHeldFrames();
  for (std::vector<Operation>& operations : ListSampleTransactions()) {
    cluster.MakeExecutor(0)(std::move(operations), {}, [](const Result&) {});
    cluster.RunFor(milliseconds(20));
  }
  cluster.KillProgram(*cluster.nodes()[2]);
  cluster.RunFor(kRunDuration);
  cluster.StartProgram(*cluster.nodes()[2]);
  cluster.RunFor(kRunDuration);
  target.CheckAvailability();
  PAIRKV_CHECK(cluster.FetchStatus().ok(), "the controller gave no status");

  Inputs seeds;
  for (auto begin = parts.begin(); begin != parts.end();) {
    const auto end = begin + std::min<ptrdiff_t>(kFramesPerSeed, parts.end() - begin);
    seeds.push_back(JoinParts({std::exchange(begin, end), end}));
  }
  return seeds;
}

Inputs GenerateHandshakeSeeds() {
  Inputs seeds;
  for (const ChannelKind kind :
       {ChannelKind::kClient, ChannelKind::kPeer, ChannelKind::kBulk, ChannelKind::kControl}) {
    seeds.push_back(EncodeFrames({.kind = kind, .password = "password", .node = 1, .client_id = 1},
                                 MakePart(MapRequest{})));
  }
  return seeds;
}

Inputs GeneratePeerSeeds() {
  Inputs seeds = RecordSeeds("node0", MessageType::kBatch, MessageType::kVoteQuery);
  for (BucketId bucket = 0; bucket < TargetCluster::kBucketCount; ++bucket) {
    const AttemptId attempt{.home = bucket, .sequence = 1, .client_id = 1};
    seeds.push_back(
        JoinParts({MakePart(VoteQuery{attempt, bucket}), MakePart(DecisionQuery{attempt, bucket}),
                   MakePart(Vote{attempt, bucket}), MakePart(PartialVote{attempt, bucket})}));
  }
  return seeds;
}

Inputs GenerateClientSeeds() {
  Inputs seeds = RecordSeeds("node0", MessageType::kMapRequest, MessageType::kRequest);
  seeds.push_back(JoinParts({MakePart(StatusRequest{}), MakePart(MapRequest{1000, true})}));
  for (BucketId bucket = 0; bucket < TargetCluster::kBucketCount; ++bucket) {
    const auto make_request = [bucket](RequestKind kind, const std::string& body,
                                       ExecuteMode mode = ExecuteMode::kPlain) {
      return MakePart(Request{1, kind, bucket, 1, body, mode});
    };
    Inputs parts = {make_request(RequestKind::kResolve, EncodeToString(ResolveBody{1, 1, 1})),
                    make_request(RequestKind::kScanKeys, EncodeToString(ListKeysBody{})),

                    make_request(RequestKind::kVerify, ""), MakePart(UnreachableReport{bucket})};
    for (const std::vector<Operation>& operations : ListSampleTransactions()) {
      parts.push_back(make_request(RequestKind::kExecute, EncodeRequestBody(operations)));
    }
    seeds.push_back(JoinParts(parts));
    // A one-round prepare whose other bucket never prepares, with and without a commit.
    const PrepareHeader header{0, 1, bucket == 0 ? BucketList{0, 1} : BucketList{}};
    const std::string prepare = make_request(
        RequestKind::kPrepare,
        EncodeToString(header) +
            EncodeRequestBody(
                {{OpCode::kSet, 0, TargetCluster::FindKey("one-round", bucket), "", "value"}}));
    seeds.push_back(JoinParts({prepare}));
    seeds.push_back(JoinParts(
        {prepare, make_request(RequestKind::kFinish, EncodeToString(FinishBody{0, 1, true}))}));
    // Version checks that fail, queue for the key and are retried.
    parts.clear();
    for (const int64_t version : {1, 2, 2, 3}) {
      parts.push_back(
          make_request(RequestKind::kExecute,
                       EncodeRequestBody({{OpCode::kCheckVersion, 0, "a", "", "", version},
                                          {OpCode::kIncrement, 0, "a", "", "", 1},
                                          {OpCode::kDelete, 0, "b"},
                                          {OpCode::kGet, 0, "c"}}),
                       ExecuteMode::kRetriesFailedCheck));
    }
    seeds.push_back(JoinParts(parts));
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> ListFrameTargets() {
  using enum MessageType;
  constexpr auto kRecordControlSeeds = [] { return RecordSeeds("controller", kControl, kControl); };
  return {
      {"map_deltas", RunMapDeltas,
       [] {
         const MapDelta delta = TargetCluster().cluster().GetMap().BuildDelta(0);
         return Inputs{PackDelta(delta), PackDelta(delta, DeltaFormat::kRelative)};
       }},
      {"whole_routes", RunWholeRoutes, GenerateWholeRouteSeeds},
      {"handshake", RunHandshake, GenerateHandshakeSeeds},
      {"client_channel", RunClientChannel, GenerateClientSeeds},
      {"peer_channel", RunNodeChannel<ChannelKind::kPeer>, GeneratePeerSeeds},
      {"bulk_channel", RunNodeChannel<ChannelKind::kBulk>,
       [] { return RecordSeeds("node", kImageChunk, kCopyEnd); }},
      {"control_channel", RunControllerChannel<ChannelKind::kControl>, kRecordControlSeeds},
      {"admin_channel", RunControllerChannel<ChannelKind::kClient>, kRecordControlSeeds},
      {"control_agent", RunControlAgent, [] { return RecordSeeds("node", kControl, kControl); }},
      {"client_library", RunClientLibrary, [] { return RecordSeeds("client", kMapReply, kReply); }},
  };
}

}  // namespace pairkv::fuzz
