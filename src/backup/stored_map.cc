#include "backup/stored_map.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <utility>

#include "cluster/status_macros.h"
#include "protocol/keys.h"
#include "runtime/data_directory.h"
#include "runtime/file_operations.h"

namespace pairkv {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
constexpr Duration kMinWriteInterval = std::chrono::seconds(1);
constexpr Incarnation kMaxProcessCountPerNode = 32;

std::string GetFilePath(const std::string& directory) { return directory + "/last-map"; }

std::vector<TaggedMember> MergeProcesses(const StoredMap& previous, const MapDelta& map) {
  std::vector<TaggedMember> processes;
  for (const TaggedMember& process : previous.processes) {
    const auto [node, incarnation] = process.member;
    const auto info = std::ranges::lower_bound(map.nodes, node, {}, &NodeInfo::node);
    if (previous.map.cluster_id == map.cluster_id && info != map.nodes.end() &&
        info->node == node && incarnation < info->incarnation &&
        info->incarnation - incarnation < kMaxProcessCountPerNode) {
      processes.push_back(process);
    }
  }
  for (const NodeInfo& info : map.nodes) {
    if (info.incarnation_tag == 0) continue;
    processes.push_back({{info.node, info.incarnation}, info.incarnation_tag});
  }
  return processes;
}

// Overwrites the file's blocks, which a full disk allows. A failure may tear the file, which makes
// a recovery prove less, whereas an outdated file could make it prove too much.
absl::Status WriteMapFile(const std::string& directory, const StoredMap& stored) {
  const std::string body = EncodeToString(stored);
  const std::string bytes = EncodeToString(HashBytes(body), body);
  const std::string path = GetFilePath(directory);
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open() || write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) {
    return MakeFileError("write", path);
  }
  PAIRKV_TRY(CheckResult(ftruncate(file.get(), std::ssize(bytes)), "truncate", path));
  PAIRKV_TRY(CheckResult(fsync(file.get()), "sync", path));
  return SyncDirectory(directory);
}

}  // namespace

std::optional<StoredMap> ReadStoredMap(const std::string& directory) {
  std::ostringstream bytes;
  bytes << std::ifstream(GetFilePath(directory), std::ios::binary).rdbuf();
  uint64_t checksum = 0;
  std::string_view body;
  StoredMap stored;
  const bool is_valid =
      Decode(bytes.view(), checksum, body) && checksum == HashBytes(body) && Decode(body, stored);
  return is_valid ? std::optional(std::move(stored)) : std::nullopt;
}

StoredMapWriter::StoredMapWriter(Runtime& runtime, const ClusterMap& map, std::string directory,
                                 uint64_t files_id)
    : map_(map),
      directory_(std::move(directory)),
      files_id_(files_id),
      poll_timer_(runtime, [this] { PollMap(); }) {
  poll_timer_.Start(kPollInterval);
}

// The destructor of `running_write_` waits for the last write.
StoredMapWriter::~StoredMapWriter() {
  if (running_write_.valid()) running_write_.wait();
  StartWrite();
}

void StoredMapWriter::PollMap() {
  const bool is_idle = !running_write_.valid() ||
                       running_write_.wait_for(Duration::zero()) == std::future_status::ready;
  poll_timer_.Start(is_idle && StartWrite() ? kMinWriteInterval : kPollInterval);
}

bool StoredMapWriter::StartWrite() {
  if (std::exchange(has_write_failed_, false)) {
    written_node_event_count_ = 0;
    written_node_version_ = 0;
  }
  uint64_t node_event_count = 0;
  MapVersion node_version = 0;
  for (const NodeInfo& node : map_.nodes()) {
    node_version = std::max(node_version, node.version);
    const bool is_removed = node.incarnation != 0 && node.host.empty();
    node_event_count += node.incarnation + (is_removed ? 1 : 0);
  }
  if (std::exchange(written_node_version_, node_version) == node_version) return false;
  std::shared_ptr<StoredMap> stored;
  if (std::exchange(written_node_event_count_, node_event_count) != node_event_count) {
    stored = std::make_shared<StoredMap>(StoredMap{files_id_, map_.BuildDelta(0)});
  }
  const auto write_file = [this, stored, swap = map_.last_swap()] {
    if (const absl::Status status = RecordLastSwap(directory_, swap); !status.ok()) {
      spdlog::warn("a restore of etcd may go undetected: {}", status.ToString());
      has_write_failed_ = true;
    }
    if (stored == nullptr) return;
    if (!previous_map_) previous_map_ = ReadStoredMap(directory_).value_or(StoredMap());
    stored->processes = MergeProcesses(*previous_map_, stored->map);
    previous_map_ = {.map = {.cluster_id = stored->map.cluster_id}, .processes = stored->processes};
    if (const absl::Status status = WriteMapFile(directory_, *stored); !status.ok()) {
      spdlog::warn("`backup recover` may not trust this directory: {}", status.ToString());
      has_write_failed_ = true;
    }
  };
  // If no thread can start, the default launch policy defers the write to the destructor.
  running_write_ = std::async(write_file);
  return true;
}

}  // namespace pairkv
