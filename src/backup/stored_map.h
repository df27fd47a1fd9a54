// The file `last-map` of a data directory, which stands in for etcd in a recovery from disks.
#ifndef PAIRKV_BACKUP_STORED_MAP_H_
#define PAIRKV_BACKUP_STORED_MAP_H_

#include <future>
#include <optional>
#include <string>

#include "protocol/cluster_map.h"
#include "runtime/runtime.h"

namespace pairkv {

struct StoredMap {
  uint64_t files_id = 0;  // The DiskOrigin::files_id with which the node started.
  MapDelta map;           // The whole map.
  PAIRKV_FIELDS(files_id, map)
};

// Returns nullopt if the file is missing or torn.
std::optional<StoredMap> ReadStoredMap(const std::string& directory);

// Rewrites the file whenever a node of `map` starts or is removed, without blocking the loop.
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
  std::future<void> running_write_;
  Timer poll_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_STORED_MAP_H_
