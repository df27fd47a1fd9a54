// The file `last-map` of a data directory, which stands in for etcd in a recovery from disks.
#ifndef PAIRKV_BACKUP_STORED_MAP_H_
#define PAIRKV_BACKUP_STORED_MAP_H_

#include <future>
#include <optional>
#include <string>
#include <vector>

#include "protocol/cluster_map.h"
#include "runtime/runtime.h"

namespace pairkv {

struct TaggedMember {
  Member member;
  uint32_t incarnation_tag = 0;
  PAIRKV_FIELDS(member, incarnation_tag)
};

struct StoredMap {
  uint64_t files_id = 0;                // The DiskOrigin::files_id with which the node started.
  MapDelta map;                         // The whole map.
  std::vector<TaggedMember> processes;  // The latest of each node in this map and earlier ones.
  PAIRKV_FIELDS(files_id, map, processes)
};

// Returns nullopt if the file is missing or torn.
std::optional<StoredMap> ReadStoredMap(const std::string& directory);

// Rewrites the file whenever a node of `map` starts or is removed, without blocking the loop.
// After any change of a node, such as an eviction, it also records the swap of `map`. It repeats a
// write that fails.
class StoredMapWriter {
 public:
  // `map` outlives the writer.
  StoredMapWriter(Runtime& runtime, const ClusterMap& map, std::string directory,
                  uint64_t files_id);
  // Blocks until the file is current.
  ~StoredMapWriter();

 private:
  void PollMap();
  // Returns false if the file is current.
  bool StartWrite();

  const ClusterMap& map_;
  const std::string directory_;
  const uint64_t files_id_;
  uint64_t written_node_event_count_ = 0;  // Starts and removals.
  MapVersion written_node_version_ = 0;    // The highest NodeInfo::version.
  // These two belong to `running_write_` until it ends.
  bool has_write_failed_ = false;
  std::optional<StoredMap> previous_map_;  // Its cluster ID and processes outlive a torn file.
  std::future<void> running_write_;
  Timer poll_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_STORED_MAP_H_
