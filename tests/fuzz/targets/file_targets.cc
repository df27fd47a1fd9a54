// Stored data: log segments, the controller's state and history files.
#include <algorithm>

#include "checker/checker.h"
#include "common/check.h"
#include "controller/cluster_state.h"
#include "persistence/log_format.h"
#include "store/bucket_state.h"
#include "tests/fuzz/targets/fuzz_target.h"
#include "tests/fuzz/targets/target_cluster.h"

namespace pairkv::fuzz {
namespace {

constexpr size_t kChecksumBytes = 16;  // At the end of a history file.

// Returns the digests of the buckets that a node recovers, or nullopt if it refuses to start.
std::optional<std::vector<uint64_t>> RecoverBuckets(Simulation& simulation, SimStorage& storage) {
  SimNetwork network(simulation);
  SimProcess process(network, "host");
  const auto node = Node::Start(process, storage.OpenDisk(process),
                                {.node = 0,
                                 .listen_address = "host:1",
                                 .controller_addresses = {"controller:1"},
                                 .log = {4 << 10, 8 << 10, 4 << 10}},
                                nullptr);
  if (!node.ok()) return std::nullopt;
  simulation.RunFor(std::chrono::milliseconds(30));
  std::vector<uint64_t> digests;
  for (const CopySummary& copy : (*node)->SummarizeCopies()) digests.push_back(copy.digest);
  return digests;
}

void CheckRecovery(SimStorage::Files files) {
  Simulation simulation(1);
  SimStorage storage(simulation);
  storage.files() = std::move(files);
  const auto expected = RecoverBuckets(simulation, storage);
  PAIRKV_CHECK(RecoverBuckets(simulation, storage) == expected, "a second recovery differs");
}

// The parts are the names and contents of files, in turn.
void RunLogSegments(std::string_view input) {
  const std::vector<std::string_view> parts = SplitParts(input);
  SimStorage::Files files;
  for (size_t index = 0; index + 1 < parts.size(); index += 2) {
    files.emplace(parts[index], parts[index + 1]);
  }
  CheckRecovery(std::move(files));
}

// One batch of a log, before its checksums are computed.
struct BatchDescription {
  uint8_t sequence = 1;  // Of its segment.
  int64_t position_gap = 0;
  LogPosition retained_position = 0;
  NodeId node = 0;
  std::vector<LogRecord> records;
  PAIRKV_FIELDS(sequence, position_gap, retained_position, node, records)
};

SimStorage::Files BuildSegments(std::string_view input) {
  SimStorage::Files files;
  LogPosition position = 0;
  for (const std::string_view part : SplitParts(input)) {
    BatchDescription batch;
    if (!Decode(part, batch) || batch.records.empty()) continue;
    BatchBuilder builder;
    builder.header() = {.start_position = position + static_cast<uint64_t>(batch.position_gap),
                        .retained_position = batch.retained_position,
                        .cluster_id = 1,
                        .node = batch.node,
                        .incarnation = 1};
    for (const LogRecord& record : batch.records) builder.AppendRecord(record);
    const SegmentName name{.sequence = batch.sequence, .salt = 1};
    std::string& content = files[name.ToString()];
    content += builder.Finish(name, content.size());
    position = builder.header().GetEndPosition();
  }
  return files;
}

Inputs GenerateRecordSeeds() {
  ByteBuffer image;
  BucketState().EncodeImage(image);
  const LogRecord first_image{RecordType::kImage, 1, image.view()};
  const LogRecord second_image{RecordType::kImage, 2, image.view()};
  const Inputs entries = ListSampleEntries();
  BatchDescription batch{.sequence = 2};
  for (const std::string& entry : entries) batch.records.push_back({RecordType::kEntry, 1, entry});
  return {JoinParts(
      {EncodeToString(BatchDescription{.records = {{RecordType::kIdentity}, first_image}}),
       EncodeToString(BatchDescription{.records = {second_image, {RecordType::kDrop, 2}}}),
       EncodeToString(batch)})};
}

Inputs GenerateSegmentSeeds() {
  Inputs parts;
  for (const auto& [name, content] : BuildSegments(GenerateRecordSeeds().front())) {
    parts.push_back(name);
    parts.push_back(content);
  }
  return {JoinParts(parts)};
}

void RunControllerState(std::string_view input) {
  ClusterState state(1, TargetCluster::kBucketCount);
  for (const std::string_view part : SplitParts(input)) {
    control::StateDelta delta;
    if (!delta.ParseFromString(std::string(part)) || !state.Apply(delta)) return;
  }
  ClusterState copy(1, TargetCluster::kBucketCount);
  for (size_t index = 0; index < state.GetCheckpointChunkCount(); ++index) {
    state.AddCheckpointChunk(index);
    PAIRKV_CHECK(copy.Apply(state.TakeDelta()), "checkpoint chunk {} is malformed", index);
  }
}

Inputs GenerateControllerStateSeeds() {
  ClusterState state(1, TargetCluster::kBucketCount);
  for (NodeId node = 0; node < 2; ++node) {
    control::NodeRecord record;
    record.set_node(node);
    state.SetRecord(record);
    state.SetNodeInfo({node, 0, 1, true, "host:1", "host"});
  }
  const std::string nodes = state.TakeDelta().SerializeAsString();
  state.SetRoute({.epoch = 1, .is_active = true, .primary = {0, 1}, .backup = {1, 1}});
  return {JoinParts({nodes, state.TakeDelta().SerializeAsString()})};
}

// The input is tried as a whole file, and then with a valid checksum appended.
void RunHistoryFile(std::string_view input) {
  checker::DecodeHistory(input).IgnoreError();
  const auto history =
      checker::DecodeHistory(fmt::format("{}{:016x}", input, checker::ComputeDigest(input).hash));
  if (!history.ok()) return;
  checker::CheckHistory(*history, {.max_clock_skew = Duration(5),
                                   .max_lock_retention = Duration(100),
                                   .max_outage = Duration(100)})
      .ToString();
}

Inputs GenerateHistorySeeds() {
  checker::History history{.faults = {{5, 10, "fault"}}};
  std::vector<std::vector<Operation>> calls = ListSampleTransactions();
  calls.push_back({{OpCode::kAppend, 0, "list:a", "", "1 "}, {OpCode::kGet, 0, "list:a"}});
  Inputs seeds;
  int64_t time_us = 0;
  for (const std::vector<Operation>& operations : calls) {
    checker::Transaction transaction = checker::DescribeCall(operations, 0, time_us);
    Result result{.outcome = Outcome::kCommitted};
    result.results.resize(operations.size(), {true, seeds.size() + 1, 1, "1 "});
    checker::RecordResult(result, time_us += 10, transaction);
    history.transactions.push_back(std::move(transaction));
    const std::string file = checker::EncodeHistory(history);
    seeds.push_back(file.substr(0, file.size() - kChecksumBytes));
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> ListFileTargets() {
  return {{"log_segments", RunLogSegments, GenerateSegmentSeeds},
          {"log_records", [](std::string_view input) { CheckRecovery(BuildSegments(input)); },
           GenerateRecordSeeds},
          {"controller_state", RunControllerState, GenerateControllerStateSeeds},
          {"history_file", RunHistoryFile, GenerateHistorySeeds}};
}

}  // namespace pairkv::fuzz
