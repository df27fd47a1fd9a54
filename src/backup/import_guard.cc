#include "backup/import_guard.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "backup/foreign_key_finder.h"
#include "backup/json_lines.h"
#include "cluster/status_macros.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

using FieldViews = std::map<std::string_view, std::string_view>;

// Covers only the presence of a TTL: each read of a Redis source gives another expiry time.
uint64_t HashRecord(std::string_view key, bool has_ttl, std::string_view value,
                    const FieldViews& fields) {
  ByteBuffer bytes;
  Encoder(bytes).Write(key, has_ttl, value);
  for (const auto& [name, field_value] : fields) Encoder(bytes).Write(name, field_value);
  return HashBytes(bytes.view());
}

// Returns the results of HashRecord in ascending order.
absl::StatusOr<std::vector<uint64_t>> HashSpooledRecords(ImportSpool& spool) {
  constexpr size_t kHashedChunkBytes = size_t{1} << 20U;
  std::vector<uint64_t> hashes;
  hashes.reserve(spool.key_count());
  while (true) {
    PAIRKV_TRY_VALUE(keys, spool.ReadKeys(kHashedChunkBytes));
    if (keys.empty()) break;
    for (const ImportedKey& key : keys) {
      FieldViews fields;
      for (const auto& [name, value] : key.fields) fields[name] = value;
      hashes.push_back(HashRecord(key.key, key.expiry_ms != 0, key.value, fields));
    }
  }
  spool.Rewind();
  std::ranges::sort(hashes);
  return hashes;
}

}  // namespace

absl::Status CheckClusterHasOnlySpooledKeys(ClusterProbe& probe, ClientCore& client,
                                            ImportSpool& spool, Duration timeout) {
  ForeignKeySearch search{.is_own = [](const auto&...) { return false; }, .timeout = timeout};
  PAIRKV_TRY_VALUE(any_key, FindForeignKey(probe, client, search));
  if (!any_key) return absl::OkStatus();
  PAIRKV_TRY_VALUE(hashes, HashSpooledRecords(spool));
  search.is_own = [&](const std::string& key, const OperationResult& content, bool has_ttl) {
    FieldViews fields;
    for (size_t index = 0; index + 1 < content.items.size(); index += 2) {
      fields[content.items[index]] = content.items[index + 1];
    }
    return std::ranges::binary_search(hashes, HashRecord(key, has_ttl, content.value, fields));
  };
  PAIRKV_TRY_VALUE(foreign_key, FindForeignKey(probe, client, search));
  if (!foreign_key) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the cluster holds other data: the source lacks key {}, or has another value for "
                  "it. --overwrite imports anyway, and replaces keys of the same name",
                  FormatJsonBytes(*foreign_key)));
}

}  // namespace pairkv
