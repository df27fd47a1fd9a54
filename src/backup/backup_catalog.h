// The state of every backup in a directory.
#ifndef PAIRKV_BACKUP_BACKUP_CATALOG_H_
#define PAIRKV_BACKUP_BACKUP_CATALOG_H_

#include <optional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "backup/backup_format.h"
#include "backup/backup_storage.h"

namespace pairkv {

enum class BackupState : uint8_t {
  kComplete,
  kIncomplete,  // It has no manifest: it is being written, or was interrupted.
  kDamaged,     // One of its files, or of the earlier files that it may use, is wrong or missing.
};

struct CatalogItem {
  BackupNumber number = 0;
  BackupState state = BackupState::kComplete;
  std::string problem;
  std::optional<BackupManifest> manifest;  // Without `entries`, `overlays` and `data_files`.
  uint64_t stored_bytes = 0;               // Of its own two files.
};

enum class CatalogCheck : uint8_t { kFileSizes, kFileChecksums };

// Returns the backups in order. `on_progress` receives the number of bytes read so far.
absl::StatusOr<std::vector<CatalogItem>> ListBackups(BackupStorage& storage, CatalogCheck check,
                                                     absl::FunctionRef<void(uint64_t)> on_progress);

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_BACKUP_CATALOG_H_
