#include "backup/eviction_guard.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "absl/strings/str_split.h"
#include "cluster/status_macros.h"
#include "common/integer_text.h"

namespace pairkv {
namespace {

// Holds the commands and replies for a page of keys, apart from their values.
constexpr size_t kConnectionBytes = size_t{2} << 20U;

// A primary pings its replicas every 10 s by default, but they report a silent link as up for 60 s.
constexpr int64_t kMaxPrimarySilenceSeconds = 20;

// Returns "" for an absent field.
std::string GetInfoField(const RedisState& state, const std::string& name) {
  const auto field = state.info.find(name);
  return field == state.info.end() ? "" : field->second;
}

std::optional<int64_t> FindNumber(const RedisState& state, const std::string& name) {
  return ParseInteger(GetInfoField(state, name));
}

}  // namespace

absl::StatusOr<RedisState> ReadRedisState(RedisConnection& connection) {
  connection.AddCommand({"INFO"});
  connection.AddCommand({"DBSIZE"});
  PAIRKV_TRY_VALUE(info, connection.ReadReply());
  PAIRKV_TRY_VALUE(key_count, connection.ReadReply(resp::Value::Type::kInteger, "DBSIZE"));
  RedisState state{.key_count = key_count.integer};
  if (info.type != resp::Value::Type::kString) {
    connection.AddCommand({"HELLO", "2"});  // No ACL can forbid it.
    PAIRKV_TRY_VALUE(hello, connection.ReadReply());
    for (size_t index = 0; index + 1 < hello.elements.size(); index += 2) {
      if (hello.elements[index].text == "role") state.info["role"] = hello.elements[index + 1].text;
    }
    return state;
  }
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(info.text, "\r\n"))) {
    const size_t colon = line.find(':');
    if (colon != std::string::npos) state.info[line.substr(0, colon)] = line.substr(colon + 1);
  }
  return state;
}

absl::Status CheckReplyFits(const RedisState& state, size_t reply_bytes) {
  const int64_t max_bytes = FindNumber(state, "maxmemory").value_or(0);
  const auto policy = state.info.find("maxmemory_policy");
  if (max_bytes <= 0 || policy == state.info.end() || policy->second == "noeviction") {
    return absl::OkStatus();
  }
  const int64_t used_bytes =
      std::clamp<int64_t>(FindNumber(state, "used_memory").value_or(0), 0, max_bytes);
  const auto free_bytes = static_cast<size_t>(max_bytes - used_bytes);
  const size_t required_bytes = kConnectionBytes + 2 * reply_bytes;
  if (free_bytes >= required_bytes) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "the source may evict keys to answer: it has {} bytes left below maxmemory, and its replies "
      "need {}; raise its maxmemory, or set its maxmemory-policy to noeviction",
      free_bytes, required_bytes));
}

absl::Status CheckSourceIsCurrent(const RedisState& before, const RedisState& after) {
  if (GetInfoField(before, "role") == "master" && GetInfoField(after, "role") == "master") {
    return absl::OkStatus();
  }
  const std::string link_status = GetInfoField(after, "master_link_status");
  const int64_t silence_seconds = FindNumber(after, "master_last_io_seconds_ago").value_or(0);
  std::string problem;
  if (GetInfoField(before, "master_replid") != GetInfoField(after, "master_replid")) {
    problem = "its master_replid changed while it was read";
  } else if (link_status.empty()) {
    problem = "it may be a replica, and the user may not run INFO to check its link";
  } else if (link_status != "up") {
    problem = "it is a replica whose master_link_status is " + link_status;
  } else if (silence_seconds > kMaxPrimarySilenceSeconds) {
    problem =
        fmt::format("it is a replica whose primary has been silent for {} s", silence_seconds);
  } else {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "the source may have old data or none: {}. Import from the primary, or run REPLICAOF NO ONE "
      "on the source to accept its data",
      problem));
}

absl::Status CheckNoEviction(const RedisState& before, const RedisState& after) {
  const std::optional<int64_t> first_count = FindNumber(before, "evicted_keys");
  const std::optional<int64_t> last_count = FindNumber(after, "evicted_keys");
  if (first_count && last_count) {
    if (*first_count == *last_count) return absl::OkStatus();
    return absl::DataLossError(
        fmt::format("the source's evicted_keys went from {} to {} while it was read; stop its "
                    "writes, and set its maxmemory-policy to noeviction",
                    *first_count, *last_count));
  }
  if (after.key_count >= before.key_count) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("the source's DBSIZE fell from {} to {} while it was read; allow the user to run "
                  "INFO, which tells expired keys from evicted ones",
                  before.key_count, after.key_count));
}

}  // namespace pairkv
