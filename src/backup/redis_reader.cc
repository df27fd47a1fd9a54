#include "backup/redis_reader.h"

#include <fmt/core.h>

#include <regex>
#include <utility>

#include "absl/strings/str_split.h"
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
                  match.length(5) > 0 ? match.str(5) : "0"};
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
    // A user who may not run INFO gets no warnings.
    connection_.AddCommand({"INFO"});
    PAIRKV_TRY_VALUE(info, connection_.ReadReply());
    for (const std::string& line : std::vector<std::string>(absl::StrSplit(info.text, "\r\n"))) {
      if (line == "cluster_enabled:1") {
        report_.warnings.emplace_back("the source is one node of a cluster; import each primary");
      } else if (line.starts_with("db") && line.find(":keys=") != std::string::npos &&
                 !line.starts_with("db" + url_.database + ":")) {
        report_.warnings.push_back(fmt::format("database {} also has keys, which are not imported",
                                               line.substr(2, line.find(':') - 2)));
      }
    }
    return absl::OkStatus();
  }

  absl::StatusOr<RedisReport> ReadAllKeys() {
    std::string cursor = "0";
    do {
      connection_.AddCommand({"SCAN", cursor, "COUNT", "1000"});
      PAIRKV_TRY_VALUE(page, connection_.ReadReply(Type::kArray, "SCAN"));
      if (page.elements.size() != 2) return absl::InternalError("the reply to SCAN is malformed");
      cursor = page.elements[0].text;
      std::vector<std::string> keys;
      for (resp::Value& element : page.elements[1].elements)
        keys.push_back(std::move(element.text));
      for (size_t count = 0; !keys.empty(); ++count) {
        if (count == kMaxTypeChangeCount) {
          return absl::AbortedError(
              fmt::format("key {} keeps changing its type", FormatJsonBytes(keys.front())));
        }
        PAIRKV_TRY_VALUE(selected, SelectKeys(std::exchange(keys, {})));
        PAIRKV_TRY(ReadValues(selected, keys));
      }
    } while (cursor != "0");
    return std::move(report_);
  }

 private:
  struct TypedKey {
    std::string key;
    bool is_hash = false;
  };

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
      if (static_cast<size_t>(length.integer) <= kMaxValueBytes / element_bytes) {
        selected.push_back(std::move(key));
      } else {
        report_.unsupported_keys.push_back(
            {std::move(key.key), fmt::format("the value exceeds {} bytes", kMaxValueBytes)});
      }
    }
    return selected;
  }

  // Adds the keys whose type has changed since SelectKeys to `changed_keys`.
  absl::Status ReadValues(std::vector<TypedKey>& keys, std::vector<std::string>& changed_keys) {
    for (const TypedKey& key : keys) {
      connection_.AddCommand({"MULTI"});
      connection_.AddCommand({key.is_hash ? "HGETALL" : "GET", key.key});
      connection_.AddCommand({"PTTL", key.key});
      connection_.AddCommand({"EXEC"});
    }
    for (TypedKey& key : keys) {
      for (const char* command : {"MULTI", key.is_hash ? "HGETALL" : "GET", "PTTL"}) {
        PAIRKV_TRY(connection_.ReadReply(Type::kStatus, command).status());
      }
      PAIRKV_TRY_VALUE(results, connection_.ReadReply(Type::kArray, "EXEC"));
      if (results.elements.size() != 2)
        return absl::InternalError("the reply to EXEC is malformed");
      if (results.elements[0].type == Type::kError) {
        changed_keys.push_back(std::move(key.key));
      } else {
        PAIRKV_TRY(AddKey(std::move(key.key), results.elements[0], results.elements[1].integer));
      }
    }
    return absl::OkStatus();
  }

  absl::Status AddKey(std::string name, resp::Value& value, int64_t ttl_ms) {
    if (value.type != Type::kString && value.elements.empty()) return absl::OkStatus();  // Deleted.
    ImportedKey key{std::move(name),
                    ttl_ms < 0 ? 0 : static_cast<uint64_t>(loop_.GetUnixTimeMs() + ttl_ms),
                    std::move(value.text)};
    for (size_t index = 0; index + 1 < value.elements.size(); index += 2) {
      key.fields.push_back(
          {std::move(value.elements[index].text), std::move(value.elements[index + 1].text)});
    }
    absl::Status status = spool_.AddKey(key);
    if (!absl::IsOutOfRange(status)) return status;
    report_.unsupported_keys.push_back({std::move(key.key), std::string(status.message())});
    return absl::OkStatus();
  }

  EventLoop& loop_;
  const RedisUrl& url_;
  ImportSpool& spool_;
  RedisConnection connection_;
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
