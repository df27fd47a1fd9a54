// A file without a name, which disappears with the process.
#ifndef PAIRKV_BACKUP_TEMPORARY_FILE_H_
#define PAIRKV_BACKUP_TEMPORARY_FILE_H_

#include <cstdio>
#include <memory>

#include "absl/status/statusor.h"

namespace pairkv {

using TemporaryFile = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

// Creates it in TMPDIR.
absl::StatusOr<TemporaryFile> CreateTemporaryFile();

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_TEMPORARY_FILE_H_
