// The files of one backup directory. The simulator has its own implementation.
#ifndef PAIRKV_BACKUP_BACKUP_STORAGE_H_
#define PAIRKV_BACKUP_BACKUP_STORAGE_H_

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace pairkv {

// Every method blocks.
class BackupStorage {
 public:
  using FileSizes = std::map<std::string, uint64_t>;

  virtual ~BackupStorage() = default;

  // For messages.
  virtual std::string GetPath() const = 0;
  virtual absl::StatusOr<FileSizes> ListFiles() = 0;
  // Fails with absl::StatusCode::kDataLoss if the file is missing or too short.
  virtual absl::StatusOr<std::string> ReadBytes(const std::string& name, uint64_t offset,
                                                uint64_t byte_count) = 0;
  // Creates `name` if needed.
  virtual absl::Status AppendBytes(const std::string& name, std::string_view bytes) = 0;
  // Makes the content and the name of the file durable.
  virtual absl::Status SyncFile(const std::string& name) = 0;
  // Atomic and durable.
  virtual absl::Status RenameFile(const std::string& from, const std::string& to) = 0;
  // Succeeds if the file is missing.
  virtual absl::Status RemoveFile(const std::string& name) = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_BACKUP_STORAGE_H_
