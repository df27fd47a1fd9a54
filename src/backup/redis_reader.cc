#include "backup/redis_reader.h"

#include <fmt/core.h>

#include <algorithm>
#include <regex>
#include <span>
#include <utility>

#include "backup/eviction_guard.h"
#include "backup/json_lines.h"
#include "backup/redis_connection.h"
#include "cluster/status_macros.h"
#include "pairkv/operation.h"
#include "store/hash_value.h"

namespace pairkv {
namespace {

using Type = resp::Value::Type;

constexpr size_t kMaxUrlBytes = 1024;
constexpr size_t kMaxTypeChangeCount = 10;
// The values that one round trip asks for, unless a single string or field is larger.
constexpr size_t kWindowBytes = size_t{1} << 20U;
constexpr size_t kMaxScanFieldCount = 5000;
// PTTL and HPTTL answer with a lower number for an absent key or field.
constexpr int64_t kNoTtl = -1;

// Bounds the MEMORY USAGE of a hash of kMaxValueBytes, with twice the overhead that Redis has.
// A hash that once had more fields can exceed it, because Redis may keep its table.
constexpr size_t GetMaxHashMemoryBytes(size_t field_count) {
  return 4 * kMaxValueBytes + 512 * field_count;
}

struct RedisUrl {
  bool uses_tls = false;
  std::string user;
  std::string address;
  std::string database;
};

absl::StatusOr<RedisUrl> ParseRedisUrl(const std::string& url) {
  const std::regex pattern(
      R"(redis(s?)://(?:([^:@/]+)@)?([^:@/\[]+|\[[^\]]+\])(?::(\d{1,5}))?(?:/(\d{0,9}))?)");
  std::smatch match;
  if (url.size() > kMaxUrlBytes || !std::regex_match(url, match, pattern)) {
    return absl::InvalidArgumentError(
        "--from must have the form redis://[USER@]HOST[:PORT][/DATABASE]; a password belongs in "
        "--source-password-file");
  }
  return RedisUrl{match.length(1) > 0, match[2],
                  fmt::format("{}:{}", match.str(3), match[4].matched ? match.str(4) : "6379"),
                  match.length(5) > 0 ? std::to_string(std::stoi(match.str(5))) : "0"};
}

class RedisReader {
 public:
  RedisReader(EventLoop& loop, const RedisUrl& url, ImportSpool& spool)
      : loop_(loop), url_(url), spool_(spool), connection_(loop, url.address) {}

  absl::Status OpenDatabase(const std::string& password) {
    if (!password.empty()) {
      url_.user.empty() ? connection_.AddCommand({"AUTH", password})
                        : connection_.AddCommand({"AUTH", url_.user, password});
      PAIRKV_TRY(connection_.ReadReply(Type::kStatus, "AUTH").status());
    }
    if (url_.database != "0") {
      connection_.AddCommand({"SELECT", url_.database});
      PAIRKV_TRY(connection_.ReadReply(Type::kStatus, "SELECT").status());
    }
    PAIRKV_TRY_VALUE(state, ReadRedisState(connection_));
    initial_state_ = std::move(state);
    PAIRKV_TRY(CheckSourceIsCurrent(initial_state_, initial_state_));
    for (const auto& [name, value] : initial_state_.info) {
      if (name == "cluster_enabled" && value == "1") {
        report_.warnings.emplace_back("the source is one node of a cluster; import each primary");
      } else if (name.starts_with("db") && value.starts_with("keys=") &&
                 name != "db" + url_.database) {
        report_.warnings.push_back(
            fmt::format("database {} also has keys, which are not imported", name.substr(2)));
      }
    }
    // A server that knows the command answers with another error.
    connection_.AddCommand({"HPTTL"});
    PAIRKV_TRY_VALUE(error, connection_.ReadReply());
    has_field_ttls_ = !error.text.starts_with("ERR unknown command");
    return CheckReplyFits(initial_state_, /*reply_bytes=*/0);
  }

  absl::StatusOr<RedisReport> ReadAllKeys() {
    std::string cursor = "0";
    do {
      connection_.AddCommand({"SCAN", cursor, "COUNT", "1000"});
      PAIRKV_TRY_VALUE(page, ReadScanPage("SCAN", cursor));
      std::vector<std::string> keys;
      for (resp::Value& element : page) keys.push_back(std::move(element.text));
      for (size_t count = 0; !keys.empty(); ++count) {
        if (count == kMaxTypeChangeCount) {
          return absl::AbortedError(
              fmt::format("key {} keeps changing its type", FormatJsonBytes(keys.front())));
        }
        PAIRKV_TRY_VALUE(selected, SelectKeys(std::exchange(keys, {})));
        PAIRKV_TRY(ReadValues(selected, keys));
      }
    } while (cursor != "0");
    PAIRKV_TRY_VALUE(final_state, ReadRedisState(connection_));
    PAIRKV_TRY(CheckSourceIsCurrent(initial_state_, final_state));
    PAIRKV_TRY(CheckNoEviction(initial_state_, final_state));
    return std::move(report_);
  }

 private:
  struct TypedKey {
    std::string key;
    bool is_hash = false;
    size_t length = 0;      // From STRLEN or HLEN.
    size_t byte_count = 0;  // An estimate for a hash.

    bool IsScanned() const { return is_hash && byte_count > kWindowBytes; }
    bool ExceedsMemoryBound() const { return byte_count > GetMaxHashMemoryBytes(length); }
  };

  // Returns the elements of a reply to SCAN or HSCAN, and advances `cursor`.
  absl::StatusOr<std::vector<resp::Value>> ReadScanPage(std::string_view command,
                                                        std::string& cursor) {
    PAIRKV_TRY_VALUE(page, connection_.ReadReply(Type::kArray, command));
    if (page.elements.size() != 2) {
      return absl::InternalError(fmt::format("the reply to {} is malformed", command));
    }
    cursor = page.elements[0].text;
    return std::move(page.elements[1].elements);
  }

  void ReportOversizedKey(std::string key) {
    report_.unsupported_keys.push_back(
        {std::move(key), fmt::format("the value exceeds {} bytes", kMaxValueBytes)});
  }

  // Returns the strings and hashes among `keys`, except those whose length already exceeds a limit.
  absl::StatusOr<std::vector<TypedKey>> SelectKeys(std::vector<std::string> keys) {
    for (const std::string& key : keys) connection_.AddCommand({"TYPE", key});
    std::vector<TypedKey> typed_keys;
    for (std::string& key : keys) {
      PAIRKV_TRY_VALUE(type, connection_.ReadReply(Type::kStatus, "TYPE"));
      if (type.text == "string" || type.text == "hash") {
        connection_.AddCommand({type.text == "hash" ? "HLEN" : "STRLEN", key});
        typed_keys.push_back({std::move(key), type.text == "hash"});
      } else if (type.text != "none") {
        report_.unsupported_keys.push_back({std::move(key), "its type is " + type.text});
      }
    }
    std::vector<TypedKey> selected;
    for (TypedKey& key : typed_keys) {
      PAIRKV_TRY_VALUE(length, connection_.ReadReply());
      const size_t element_bytes = key.is_hash ? HashValue::ComputeFieldBytes("", "") : 1;
      key.byte_count = key.length = static_cast<size_t>(length.integer);
      if (key.length <= kMaxValueBytes / element_bytes) {
        selected.push_back(std::move(key));
      } else {
        ReportOversizedKey(std::move(key.key));
      }
    }
    return MeasureHashes(std::move(selected));
  }

  // Returns `keys` without the hashes whose measured fields exceed the limit.
  absl::StatusOr<std::vector<TypedKey>> MeasureHashes(std::vector<TypedKey> keys) {
    for (const TypedKey& key : keys) {
      if (key.is_hash) connection_.AddCommand({"MEMORY", "USAGE", key.key, "SAMPLES", "0"});
    }
    for (TypedKey& key : keys) {
      if (key.is_hash) {
        PAIRKV_TRY_VALUE(usage, connection_.ReadReply());
        key.byte_count =
            usage.type == Type::kError ? kMaxValueBytes : static_cast<size_t>(usage.integer);
      }
    }
    std::vector<TypedKey> selected;
    for (TypedKey& key : keys) {
      // ScanHash finds the size of a hash with more fields.
      if (key.ExceedsMemoryBound() && key.length <= kMaxScanFieldCount) {
        PAIRKV_TRY(CheckReplyFits(initial_state_, key.length * kMaxKeyBytes));
        PAIRKV_TRY_VALUE(byte_count, MeasureFields(key.key));
        key.byte_count = byte_count;
        if (byte_count > kMaxValueBytes) {
          ReportOversizedKey(std::move(key.key));
          continue;
        }
      }
      selected.push_back(std::move(key));
    }
    return selected;
  }

  // Returns the size of the hash `key` without reading its values.
  absl::StatusOr<size_t> MeasureFields(const std::string& key) {
    connection_.AddCommand({"HKEYS", key});
    PAIRKV_TRY_VALUE(names, connection_.ReadReply(Type::kArray, "HKEYS"));
    for (const resp::Value& name : names.elements) {
      connection_.AddCommand({"HSTRLEN", key, name.text});
    }
    size_t byte_count = 0;
    for (const resp::Value& name : names.elements) {
      PAIRKV_TRY_VALUE(length, connection_.ReadReply(Type::kInteger, "HSTRLEN"));
      byte_count +=
          HashValue::ComputeFieldBytes(name.text, "") + static_cast<size_t>(length.integer);
    }
    return byte_count;
  }

  // Adds the keys whose type has changed since SelectKeys to `changed_keys`.
  absl::Status ReadValues(std::span<TypedKey> keys, std::vector<std::string>& changed_keys) {
    while (!keys.empty()) {
      size_t key_count = 1;
      size_t byte_count = keys.front().byte_count;
      while (key_count < keys.size() && byte_count + keys[key_count].byte_count <= kWindowBytes) {
        byte_count += keys[key_count++].byte_count;
      }
      if (!keys.front().ExceedsMemoryBound()) {
        byte_count = std::min(byte_count, GetMaxHashMemoryBytes(0));
      }
      PAIRKV_TRY(CheckReplyFits(initial_state_, byte_count));
      PAIRKV_TRY(keys.front().IsScanned() ? ScanHash(keys.front())
                                          : ReadWholeValues(keys.first(key_count), changed_keys));
      PAIRKV_TRY(SpoolReadKeys(changed_keys));
      keys = keys.subspan(key_count);
    }
    return absl::OkStatus();
  }

  // Uses no MULTI, which a server refuses above its maxmemory.
  absl::Status ReadWholeValues(std::span<TypedKey> keys, std::vector<std::string>& changed_keys) {
    for (const TypedKey& key : keys) {
      connection_.AddCommand({key.is_hash ? "HGETALL" : "GET", key.key});
      connection_.AddCommand({"PTTL", key.key});
    }
    for (TypedKey& key : keys) {
      PAIRKV_TRY_VALUE(value, connection_.ReadReply());
      PAIRKV_TRY_VALUE(expiry_ms, ReadExpiry());
      if (value.type == Type::kError && !value.text.starts_with("WRONGTYPE")) {
        return absl::FailedPreconditionError(
            fmt::format("the source answered the read of key {} with {}", FormatJsonBytes(key.key),
                        value.text));
      }
      if (value.type == Type::kError) {
        changed_keys.push_back(std::move(key.key));
      } else if (expiry_ms && (value.type == Type::kString || !value.elements.empty())) {
        read_keys_.push_back({std::move(key.key), *expiry_ms, std::move(value.text)});
        for (size_t index = 0; index + 1 < value.elements.size(); index += 2) {
          read_keys_.back().fields.push_back(
              {std::move(value.elements[index].text), std::move(value.elements[index + 1].text)});
        }
      }
    }
    return absl::OkStatus();
  }

  absl::Status ScanHash(TypedKey& key) {
    const std::string page_field_count = std::to_string(
        std::clamp<size_t>(key.length * kWindowBytes / key.byte_count, 1, kMaxScanFieldCount));
    HashValue hash;  // A scan may repeat a field.
    std::string cursor = "0";
    do {
      connection_.AddCommand({"HSCAN", key.key, cursor, "COUNT", page_field_count});
      PAIRKV_TRY_VALUE(page, ReadScanPage("HSCAN", cursor));
      for (size_t index = 0; index + 1 < page.size(); index += 2) {
        hash.Put(page[index].text, page[index + 1].text);
      }
      if (hash.byte_count() > kMaxValueBytes) {
        ReportOversizedKey(std::move(key.key));
        return absl::OkStatus();
      }
    } while (cursor != "0");
    connection_.AddCommand({"PTTL", key.key});
    PAIRKV_TRY_VALUE(expiry_ms, ReadExpiry());
    if (!expiry_ms || hash.fields().empty()) return absl::OkStatus();
    read_keys_.push_back({std::move(key.key), *expiry_ms});
    for (const auto& [name, value] : hash.fields())
      read_keys_.back().fields.push_back({name, value});
    return absl::OkStatus();
  }

  // Converts a reply to PTTL to ImportedKey::expiry_ms. Returns nullopt if the key is absent.
  absl::StatusOr<std::optional<uint64_t>> ReadExpiry() {
    PAIRKV_TRY_VALUE(ttl_ms, connection_.ReadReply(Type::kInteger, "PTTL"));
    if (ttl_ms.integer < 0)
      return ttl_ms.integer == kNoTtl ? std::optional<uint64_t>(0) : std::nullopt;
    const int64_t now_ms = loop_.GetUnixTimeMs();
    return std::optional<uint64_t>(now_ms + std::min(ttl_ms.integer, INT64_MAX - now_ms));
  }

  // Moves `read_keys_` to the spool, the unsupported keys or `changed_keys`.
  absl::Status SpoolReadKeys(std::vector<std::string>& changed_keys) {
    std::vector<size_t> query_counts;
    query_counts.reserve(read_keys_.size());
    for (const ImportedKey& key : read_keys_) query_counts.push_back(QueryFieldTtls(key));
    for (size_t index = 0; index < read_keys_.size(); ++index) {
      int64_t min_ttl_ms = kNoTtl;
      int64_t max_ttl_ms = kNoTtl;
      for (size_t count = 0; count < query_counts[index]; ++count) {
        PAIRKV_TRY_VALUE(ttls, connection_.ReadReply(Type::kArray, "HPTTL"));
        for (const resp::Value& ttl : ttls.elements) {
          min_ttl_ms = std::min(min_ttl_ms, ttl.integer);
          max_ttl_ms = std::max(max_ttl_ms, ttl.integer);
        }
      }
      ImportedKey& key = read_keys_[index];
      if (min_ttl_ms < kNoTtl && max_ttl_ms == kNoTtl) {  // A field has expired since its read.
        changed_keys.push_back(std::move(key.key));
        continue;
      }
      absl::Status status = max_ttl_ms > kNoTtl
                                ? absl::OutOfRangeError("one of its fields has a TTL")
                                : spool_.AddKey(key);
      if (absl::IsOutOfRange(status)) {
        report_.unsupported_keys.push_back({std::move(key.key), std::string(status.message())});
      } else if (!status.ok()) {
        return status;
      }
    }
    read_keys_.clear();
    return absl::OkStatus();
  }

  // Returns the number of commands that it has added.
  size_t QueryFieldTtls(const ImportedKey& key) {
    size_t command_count = 0;
    for (std::span fields = key.fields; has_field_ttls_ && !fields.empty(); ++command_count) {
      const size_t field_count = std::min(fields.size(), kMaxScanFieldCount);
      const std::string count_text = std::to_string(field_count);
      std::vector<std::string_view> arguments = {"HPTTL", key.key, "FIELDS", count_text};
      for (const auto& field : fields.first(field_count)) arguments.emplace_back(field.name);
      connection_.AddCommand(arguments);
      fields = fields.subspan(field_count);
    }
    return command_count;
  }

  EventLoop& loop_;
  const RedisUrl& url_;
  ImportSpool& spool_;
  RedisConnection connection_;
  RedisState initial_state_;
  bool has_field_ttls_ = false;  // The server supports them.
  std::vector<ImportedKey> read_keys_;
  RedisReport report_;
};

}  // namespace

bool IsRedisUrl(std::string_view text) {
  return text.starts_with("redis://") || text.starts_with("rediss://");
}

absl::StatusOr<RedisReport> ReadRedisKeys(const RedisSource& source, ImportSpool& spool) {
  PAIRKV_TRY_VALUE(url, ParseRedisUrl(source.url));
  if (url.uses_tls == source.tls_ca_file.empty()) {
    return absl::InvalidArgumentError("rediss:// and --source-tls-ca-file need each other");
  }
  PAIRKV_TRY_VALUE(loop, EventLoop::Create({.tls = {.ca_file = source.tls_ca_file}}));
  RedisReader reader(*loop, url, spool);
  PAIRKV_TRY(reader.OpenDatabase(source.password));
  return reader.ReadAllKeys();
}

}  // namespace pairkv
