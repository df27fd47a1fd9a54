// A BackupStorage in a directory of the file system.
#ifndef PAIRKV_BACKUP_DIRECTORY_STORAGE_H_
#define PAIRKV_BACKUP_DIRECTORY_STORAGE_H_

#include <filesystem>
#include <memory>

#include "backup/backup_storage.h"
#include "runtime/clock.h"

namespace pairkv {

absl::StatusOr<std::unique_ptr<BackupStorage>> OpenStorageForReading(
    const std::filesystem::path& directory);
// Creates `directory` if needed, and locks it against other writers, for which it waits up to
// `lock_timeout`. Only the owner can read the files that it creates.
absl::StatusOr<std::unique_ptr<BackupStorage>> OpenStorageForWriting(
    const std::filesystem::path& directory, Duration lock_timeout = {});

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_DIRECTORY_STORAGE_H_
