#include "backup/backup_catalog.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "backup/backup_reader.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

class CatalogChecker {
 public:
  CatalogChecker(BackupStorage& storage, const BackupStorage::FileSizes& files, CatalogCheck check,
                 absl::FunctionRef<void(uint64_t)> on_progress)
      : storage_(storage), files_(files), check_(check), on_progress_(on_progress) {}

  // Is called in ascending order of `item.number`.
  absl::Status CheckBackup(CatalogItem& item) {
    PAIRKV_TRY_VALUE(manifest, ReadManifest(storage_, files_, item.number));
    const std::vector<DataFileInfo> data_files = std::exchange(manifest.data_files, {});
    manifest.entries = std::vector<BucketEntry>();
    manifest.overlays.clear();
    item.manifest = manifest;
    if (manifest.parent_id != 0 && readable_ids_[item.number - 1] != manifest.parent_id) {
      return absl::DataLossError(fmt::format("it needs {}, which is missing, damaged or replaced",
                                             FormatManifestFileName(item.number - 1)));
    }
    readable_ids_[item.number] = manifest.id;
    for (const DataFileInfo& info : data_files) {
      const auto [result, is_new] = data_file_results_.try_emplace(info);
      if (is_new) result->second = CheckDataFile(info);
      PAIRKV_TRY(result->second);
    }
    return absl::OkStatus();
  }

 private:
  absl::Status CheckDataFile(const DataFileInfo& info) {
    PAIRKV_TRY(CheckDataFileSize(files_, info));
    if (check_ == CatalogCheck::kFileSizes) return absl::OkStatus();
    return CheckDataFileChecksum(
        storage_, info, [this](uint64_t byte_count) { on_progress_(read_bytes_ += byte_count); });
  }

  BackupStorage& storage_;
  const BackupStorage::FileSizes& files_;
  CatalogCheck check_;
  absl::FunctionRef<void(uint64_t)> on_progress_;
  uint64_t read_bytes_ = 0;
  std::map<BackupNumber, uint64_t> readable_ids_;  // Of the manifests whose parents are readable.
  std::map<DataFileInfo, absl::Status> data_file_results_;
};

}  // namespace

absl::StatusOr<std::vector<CatalogItem>> ListBackups(
    BackupStorage& storage, CatalogCheck check, absl::FunctionRef<void(uint64_t)> on_progress) {
  PAIRKV_TRY_VALUE(files, storage.ListFiles());
  std::map<BackupNumber, uint64_t> stored_bytes;
  for (const auto& [name, byte_count] : files) {
    if (const auto number = ParseBackupNumber(name)) stored_bytes[*number] += byte_count;
  }
  const BackupNumber newest = FindNewestBackup(files);
  CatalogChecker checker(storage, files, check, on_progress);
  std::vector<CatalogItem> items;
  for (const auto& [number, byte_count] : stored_bytes) {
    CatalogItem& item =
        items.emplace_back(CatalogItem{.number = number, .stored_bytes = byte_count});
    if (number > newest) {
      item.state = BackupState::kIncomplete;
      item.problem = "it is being written, or was interrupted";
    } else if (const absl::Status status = checker.CheckBackup(item); absl::IsDataLoss(status)) {
      item.state = BackupState::kDamaged;
      item.problem = std::string(status.message());
    } else if (!status.ok()) {
      return status;
    }
  }
  return items;
}

}  // namespace pairkv
