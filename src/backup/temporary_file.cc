#include "backup/temporary_file.h"

#include <cstdlib>
#include <filesystem>

#include "cluster/files.h"
#include "cluster/status_macros.h"
#include "runtime/file_operations.h"

namespace pairkv {

absl::StatusOr<TemporaryFile> CreateTemporaryFile() {
  std::error_code error;
  const std::filesystem::path directory = std::filesystem::temp_directory_path(error);
  PAIRKV_TRY(ConvertFileError(error, "use the directory in", "TMPDIR"));
  std::string path = directory / "pairkv-XXXXXX";
  TemporaryFile file(fdopen(mkstemp(path.data()), "w+"), std::fclose);
  if (file == nullptr) return MakeFileError("create a temporary file in", directory);
  unlink(path.c_str());
  return file;
}

}  // namespace pairkv
