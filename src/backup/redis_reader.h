// Reads the strings and hashes of a running Redis or Valkey server.
#ifndef PAIRKV_BACKUP_REDIS_READER_H_
#define PAIRKV_BACKUP_REDIS_READER_H_

#include <string>
#include <string_view>
#include <vector>

#include "backup/import_spool.h"

namespace pairkv {

struct RedisSource {
  std::string url;  // redis://[USER@]HOST[:PORT][/DATABASE], or rediss:// for TLS.
  std::string password;
  std::string tls_ca_file;
};

struct UnsupportedKey {
  std::string key;
  std::string reason;
};

struct RedisReport {
  std::vector<UnsupportedKey> unsupported_keys;  // Of another type, or above a limit.
  std::vector<std::string> warnings;             // About keys that the URL does not cover.
};

bool IsRedisUrl(std::string_view text);

// Adds the keys to `spool`. The source must get no writes, because a key may take several
// commands to read.
absl::StatusOr<RedisReport> ReadRedisKeys(const RedisSource& source, ImportSpool& spool);

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_REDIS_READER_H_
