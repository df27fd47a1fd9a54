// A backup directory in memory.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_MEMORY_BACKUP_STORAGE_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_MEMORY_BACKUP_STORAGE_H_

#include <map>
#include <string>

#include "backup/backup_storage.h"

namespace pairkv {

class MemoryBackupStorage final : public BackupStorage {
 public:
  std::string GetPath() const override { return "memory"; }
  absl::StatusOr<FileSizes> ListFiles() override {
    FileSizes sizes;
    for (const auto& [name, bytes] : files) sizes[name] = bytes.size();
    return sizes;
  }
  absl::StatusOr<std::string> ReadBytes(const std::string& name, uint64_t offset,
                                        uint64_t byte_count) override {
    const auto file = files.find(name);
    if (file == files.end() || offset + byte_count > file->second.size()) {
      return absl::DataLossError(name + " is missing or too short");
    }
    return file->second.substr(offset, byte_count);
  }
  absl::Status AppendBytes(const std::string& name, std::string_view bytes) override {
    files[name].append(bytes);
    return absl::OkStatus();
  }
  absl::Status SyncFile(const std::string& /*name*/) override { return absl::OkStatus(); }
  absl::Status RenameFile(const std::string& from, const std::string& to) override {
    files[to] = std::move(files.extract(from).mapped());
    return absl::OkStatus();
  }
  absl::Status RemoveFile(const std::string& name) override {
    files.erase(name);
    return absl::OkStatus();
  }

  std::map<std::string, std::string> files;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_MEMORY_BACKUP_STORAGE_H_
