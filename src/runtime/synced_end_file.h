// The end of a node's synced log, in shared memory. It outlasts the process until the machine
// restarts, and neither damage to the disk nor its rollback changes it.
#ifndef PAIRKV_RUNTIME_SYNCED_END_FILE_H_
#define PAIRKV_RUNTIME_SYNCED_END_FILE_H_

#include <string>

#include "absl/status/status.h"
#include "common/disk_origin.h"
#include "runtime/file_descriptor.h"
#include "runtime/runtime.h"

namespace pairkv {

// There is one for each data directory and DiskOrigin::files_id.
class SyncedEndFile {
 public:
  // Returns {} if there is no file.
  static LogEnd ReadEnd(const std::string& directory, uint64_t files_id);

  // Removes the least recently written files of `directory` beyond `max_count`, unless they are
  // open.
  static void RemoveOldestFiles(const std::string& directory, size_t max_count);

  explicit SyncedEndFile(Runtime& runtime) : check_timer_(runtime, [this] { CheckFile(); }) {}

  // WriteEnd does nothing until the file is open. If Open fails, or another program removes the
  // file, as logind does at a logout, it is created again within 100 ms.
  absl::Status Open(const std::string& directory, uint64_t files_id);
  void WriteEnd(const LogEnd& end) const;

 private:
  absl::Status CreateFile();
  void CheckFile();

  std::string name_;
  FileDescriptor file_;
  Timer check_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_SYNCED_END_FILE_H_
