// Holds the keys of an import in a temporary file, so that all are checked before any is written.
#ifndef PAIRKV_BACKUP_IMPORT_SPOOL_H_
#define PAIRKV_BACKUP_IMPORT_SPOOL_H_

#include <cstdio>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "backup/temporary_file.h"
#include "common/codec.h"

namespace pairkv {

struct ImportedKey {
  struct Field {
    std::string name;
    std::string value;
    PAIRKV_FIELDS(name, value)
  };
  std::string key;            // A user key, not escaped.
  uint64_t expiry_ms = 0;     // Unix time; 0 for none.
  std::string value;          // Of a string.
  std::vector<Field> fields;  // Not empty for a hash.
  bool is_absent = false;     // The write deletes the key.
  PAIRKV_FIELDS(key, expiry_ms, value, fields, is_absent)
};

class ImportSpool {
 public:
  // `on_progress` receives key_count() after each AddKey of an unexpired record.
  static absl::StatusOr<ImportSpool> Create(std::function<void(size_t)> on_progress,
                                            std::function<int64_t()> get_unix_time_ms);

  size_t key_count() const { return key_count_; }
  // The keys whose last record had expired at its AddKey. ReadKeys omits all of their records: the
  // last one would delete a live key, and the others are superseded.
  const std::set<std::string>& expired_keys() const { return expired_keys_; }

  // Fails with absl::StatusCode::kOutOfRange if `key` exceeds a limit of the cluster.
  absl::Status AddKey(const ImportedKey& key);
  // Returns the next keys in the order of AddKey, about `max_bytes` of them, and none at the end.
  // No AddKey may follow.
  absl::StatusOr<std::vector<ImportedKey>> ReadKeys(size_t max_bytes);
  // Makes ReadKeys start again at the first key.
  void Rewind() { read_count_ = 0; }

 private:
  ImportSpool() = default;

  TemporaryFile file_{nullptr, std::fclose};
  std::string directory_;
  std::function<void(size_t)> on_progress_;
  std::function<int64_t()> get_unix_time_ms_;
  std::set<std::string> expired_keys_;
  size_t key_count_ = 0;
  size_t read_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_IMPORT_SPOOL_H_
