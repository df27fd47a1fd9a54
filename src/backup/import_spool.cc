#include "backup/import_spool.h"

#include <fmt/core.h>

#include <filesystem>
#include <utility>

#include "cluster/status_macros.h"
#include "pairkv/operation.h"
#include "runtime/file_operations.h"
#include "store/hash_value.h"

namespace pairkv {
namespace {

absl::Status CheckSize(std::string_view name, size_t byte_count, size_t max_bytes) {
  if (byte_count <= max_bytes) return absl::OkStatus();
  return absl::OutOfRangeError(
      fmt::format("{} has {} bytes, above the limit of {}", name, byte_count, max_bytes));
}

absl::Status CheckLimits(const ImportedKey& key) {
  PAIRKV_TRY(CheckSize("the key", key.key.size(), kMaxKeyBytes));
  size_t value_bytes = key.value.size();
  for (const auto& [name, value] : key.fields) {
    PAIRKV_TRY(CheckSize("a field name", name.size(), kMaxKeyBytes));
    value_bytes += HashValue::ComputeFieldBytes(name, value);
  }
  return CheckSize("the value", value_bytes, kMaxValueBytes);
}

}  // namespace

absl::StatusOr<ImportSpool> ImportSpool::Create(std::function<void(size_t)> on_progress,
                                                std::function<int64_t()> get_unix_time_ms) {
  ImportSpool spool;
  spool.on_progress_ = std::move(on_progress);
  spool.get_unix_time_ms_ = std::move(get_unix_time_ms);
  PAIRKV_TRY_VALUE(file, CreateTemporaryFile());
  spool.file_ = std::move(file);
  std::error_code error;
  spool.directory_ = std::filesystem::temp_directory_path(error);
  return spool;
}

absl::Status ImportSpool::AddKey(const ImportedKey& key) {
  PAIRKV_TRY(CheckLimits(key));
  if (key.expiry_ms != 0 && std::cmp_less_equal(key.expiry_ms, get_unix_time_ms_())) {
    expired_keys_.insert(key.key);
    return absl::OkStatus();
  }
  expired_keys_.erase(key.key);
  const std::string bytes = EncodeToString(key);
  const size_t byte_count = bytes.size();
  if (std::fwrite(&byte_count, sizeof(byte_count), 1, file_.get()) != 1 ||
      std::fwrite(bytes.data(), byte_count, 1, file_.get()) != 1) {
    return MakeFileError("write a temporary file (see TMPDIR) in", directory_);
  }
  on_progress_(++key_count_);
  return absl::OkStatus();
}

absl::StatusOr<std::vector<ImportedKey>> ImportSpool::ReadKeys(size_t max_bytes) {
  if (read_count_ == 0 && std::fseek(file_.get(), 0, SEEK_SET) != 0) {
    return MakeFileError("write a temporary file (see TMPDIR) in", directory_);
  }
  std::vector<ImportedKey> keys;
  std::string bytes;
  for (size_t total_bytes = 0; total_bytes < max_bytes && read_count_ < key_count_; ++read_count_) {
    size_t byte_count = 0;
    const bool has_size = std::fread(&byte_count, sizeof(byte_count), 1, file_.get()) == 1;
    bytes.resize(byte_count);
    if (!has_size || std::fread(bytes.data(), byte_count, 1, file_.get()) != 1 ||
        !Decode(bytes, keys.emplace_back())) {
      return MakeFileError("read a temporary file in", directory_);
    }
    if (expired_keys_.contains(keys.back().key)) {
      keys.pop_back();
      continue;
    }
    total_bytes += byte_count + sizeof(ImportedKey) + keys.back().fields.size() * sizeof(Operation);
  }
  return keys;
}

}  // namespace pairkv
