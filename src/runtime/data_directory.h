// The two files of a data directory that tell an original log from a restored copy.
// See docs/guarantees.md. The caller holds the directory's lock, by having opened it as a Disk.
#ifndef PAIRKV_RUNTIME_DATA_DIRECTORY_H_
#define PAIRKV_RUNTIME_DATA_DIRECTORY_H_

#include <string>

#include "absl/status/statusor.h"
#include "common/disk_origin.h"

namespace pairkv {

struct FileTimes {
  int64_t birth_ns = 0;
  int64_t modification_ns = 0;
  int64_t change_ns = 0;
};

// Returns true for a copy with a preserved modification time. A Disk sets the modification time
// and the change time together, so no clock step puts the birth of its own files between them.
bool IsCopiedFile(const FileTimes& times);

// These block, so they are only for the start and the end of a process.
absl::StatusOr<DiskOrigin> LoadDiskOrigin(const std::string& directory);
// The node must acknowledge no record beyond `end` afterwards.
absl::Status RecordCleanStop(const std::string& directory, const LogEnd& end,
                             int64_t unix_time_ms = 0);
// As RecordCleanStop for a process that never registered, and so left its log at `end`. A copy of
// the directory is then as trusted as the files that had `origin`.
absl::Status RecordUnregisteredStop(const std::string& directory, DiskOrigin origin,
                                    const LogEnd& end);
// As LoadDiskOrigin, but changes no file. `files_id` is 0 if that would create or renew it.
DiskOrigin InspectDiskOrigin(const std::string& directory);

// Returns the latest modification time of the log files, or 0 without one.
int64_t ReadLogModificationTimeMs(const std::string& directory);

// Stores the next process's DiskOrigin::last_swap.
absl::Status RecordLastSwap(const std::string& directory, const StoreSwap& swap);

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_DATA_DIRECTORY_H_
