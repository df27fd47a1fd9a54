// A directory in memory, with failing operations and power losses.
#ifndef PAIRKV_TESTS_UNIT_ARCHIVE_FAULTY_STORAGE_H_
#define PAIRKV_TESTS_UNIT_ARCHIVE_FAULTY_STORAGE_H_

#include <functional>
#include <map>
#include <random>
#include <set>
#include <string>

#include "backup/backup_storage.h"

namespace pairkv {

class FaultyStorage final : public BackupStorage {
 public:
  struct File {
    std::string bytes;
    size_t synced_bytes = 0;
    bool has_failed_sync = false;  // No later byte reaches the disk, although a sync succeeds.
  };

  explicit FaultyStorage(uint64_t seed = 1) : random_(seed) {}

  std::string GetPath() const override { return "memory"; }
  absl::StatusOr<FileSizes> ListFiles() override {
    FileSizes sizes;
    for (const auto& [name, file] : files) sizes[name] = file.bytes.size();
    return sizes;
  }
  absl::StatusOr<std::string> ReadBytes(const std::string& name, uint64_t offset,
                                        uint64_t byte_count) override {
    const auto file = files.find(name);
    if (file == files.end() || offset + byte_count > file->second.bytes.size()) {
      return absl::DataLossError(name + " is missing or too short");
    }
    read_bytes += byte_count;
    return file->second.bytes.substr(offset, byte_count);
  }
  absl::Status AppendBytes(const std::string& name, std::string_view bytes) override {
    if (!RunStep()) return absl::UnavailableError("the process has ended");
    const bool fails = !bytes.empty() && DrawFailure();
    files[name].bytes.append(bytes.substr(0, fails ? random_() % bytes.size() : bytes.size()));
    return fails ? absl::UnavailableError("no space left") : absl::OkStatus();
  }
  absl::Status SyncFile(const std::string& name) override {
    if (!RunStep()) return absl::UnavailableError("the process has ended");
    File& file = files[name];
    if (DrawFailure()) {
      file.has_failed_sync = true;
      // An archiver cannot record the failure if it ends at once.
      if (remaining_step_count < 2) remaining_step_count = 2;
      return absl::UnavailableError("I/O error");
    }
    if (!file.has_failed_sync) file.synced_bytes = file.bytes.size();
    synced_names_.clear();
    for (const auto& [other_name, other] : files) synced_names_.insert(other_name);
    return absl::OkStatus();
  }
  absl::Status RenameFile(const std::string& from, const std::string& to) override {
    if (!RunStep()) return absl::UnavailableError("the process has ended");
    files[to] = std::move(files.extract(from).mapped());
    synced_names_.insert(to);
    return absl::OkStatus();
  }
  absl::Status RemoveFile(const std::string& name) override {
    if (!RunStep()) return absl::UnavailableError("the process has ended");
    files.erase(name);
    return absl::OkStatus();
  }

  // Unsynced files may vanish. Of unsynced bytes, any prefix remains, with any range zeroed.
  void LosePower() {
    std::erase_if(files, [&](const auto& item) {
      return !synced_names_.contains(item.first) && random_() % 2 == 0;
    });
    for (auto& [name, file] : files) {
      const auto draw_offset = [&, &file = file] {
        return file.synced_bytes + random_() % (file.bytes.size() - file.synced_bytes + 1);
      };
      if (random_() % 2 == 0) file.bytes.resize(draw_offset());
      for (size_t offset = draw_offset(), end = draw_offset(); offset < end; ++offset) {
        file.bytes[offset] = '\0';
      }
      file = {file.bytes, file.bytes.size()};
      synced_names_.insert(name);
    }
  }

  std::map<std::string, File> files;
  size_t remaining_step_count = SIZE_MAX;  // After this many changes, all others fail.
  unsigned failure_percent = 0;
  std::function<void()> before_step = [] {};
  uint64_t read_bytes = 0;

 private:
  bool RunStep() {
    if (remaining_step_count == 0) return false;
    --remaining_step_count;
    before_step();
    return true;
  }
  bool DrawFailure() { return random_() % 100 < failure_percent; }

  std::mt19937_64 random_;
  std::set<std::string> synced_names_;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_UNIT_ARCHIVE_FAULTY_STORAGE_H_
