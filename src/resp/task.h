// What a command asks of the cluster, and how the result becomes its reply.
#ifndef PAIRKV_RESP_TASK_H_
#define PAIRKV_RESP_TASK_H_

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "client/client_core.h"
#include "commands/command.h"
#include "protocol/transaction_size.h"
#include "resp/reply_writer.h"

namespace pairkv::resp {

using commands::ReplyFormatter;
using commands::Results;

// Which earlier commands of its connection a command takes effect after.
enum class Ordering : uint8_t { kConnection, kKey };

// One command of a plan. It owns the next `operation_count` operations.
struct Step {
  std::string_view command_name;
  size_t operation_count = 0;
  ReplyFormatter formatter;
  std::string encoded_reply;  // Used without a formatter.
};

// The keys of a connection's WATCH commands, in order. Each version is set when its WATCH ends.
struct WatchList {
  std::vector<std::string> keys;
  std::vector<uint64_t> versions;
  std::vector<std::string> stamps;  // Of absent keys; see KeyTable::WatchAbsentKey.
  std::shared_ptr<VersionOrigin> origin = std::make_shared<VersionOrigin>();
  size_t key_bytes = 0;
  bool has_failed = false;
  bool is_acknowledged = false;  // One of its WATCH commands has succeeded.
};

// The MATCH option of an HSCAN.
struct FieldPattern {
  size_t operation_index = 0;  // Among those of the steps.
  std::string pattern;
};

// What a check of a block tests, for the error that names it.
struct CheckTarget {
  size_t operation_index = 0;  // Among those of the steps.
  std::string key;
  std::optional<std::string> field;
};

// One atomic transaction: a single command, or the commands between MULTI and EXEC.
struct Plan {
  std::vector<Operation> operations;
  absl::InlinedVector<Step, 1> steps;
  std::vector<FieldPattern> field_patterns;  // For a FieldFilter, before the formatters run.
  std::vector<CheckTarget> check_targets;    // `operations` may have been moved into the call.
  size_t byte_count = 0;                     // Of keys, fields, values and encoded replies.
  size_t value_count = 0;                    // Of the operations whose result has a stored value.
  TransactionSize size;
  bool has_writes = false;
  bool reads_versions = false;  // The client will rely on the versions in the results.
  bool is_multi = false;
  bool is_script = false;
  bool retry_conflicts = true;
  bool prefixes_check_failure = false;  // With EXECABORT; see SessionState::NeedsExecAbort.
  bool looks_up_token = false;          // TXN.RESULT, which has no operations and applies nothing.
  std::string token;
  TokenOptions token_options;
  // WATCH stores its results in watch_list->versions, from `watch_offset`. The operations of an
  // EXEC start with one kCheckVersion for each key of `watch_list`, which belongs to no step.
  std::shared_ptr<WatchList> watch_list;
  size_t watch_offset = 0;

  // A token is recorded even without operations.
  bool NeedsCall() const { return !operations.empty() || !token.empty(); }
  // With those that the client adds for a token, at most.
  size_t GetCallOperationCount() const { return operations.size() + (token.empty() ? 0 : 3); }
  size_t GetWatchCheckCount() const { return is_multi && watch_list ? watch_list->keys.size() : 0; }
};

// SCAN, DBSIZE or CLIENT LIST.
struct KeyspaceQuery {
  std::string_view command_name;
  bool is_count = false;
  uint64_t cursor = 0;
  commands::ScanOptions options;
};

// Without a call and without a query, `encoded_reply` is the reply.
struct Task {
  Plan plan;
  std::unique_ptr<KeyspaceQuery> query;
  std::string encoded_reply;
  Protocol protocol = Protocol::kResp2;
  Ordering ordering = Ordering::kConnection;
  Time receive_time{};           // When the server read the command from its socket.
  Time socket_time{};            // See InputTimes::GetSocketTime.
  bool is_inside_block = false;  // MULTI, or a command that it has queued.
  // The command belongs to a block whose MULTI was sent on an earlier connection.
  bool is_block_remainder = false;
};

inline bool HasFailedIndex(const Result& result) {
  return result.outcome == Outcome::kInvalid || result.outcome == Outcome::kCheckFailed;
}

// The versions are filled in when the plan starts, after its WATCH commands have ended.
void PrependWatchChecks(Plan& plan);

size_t CountValueBytes(Results results);

// Writes the reply of a plan that committed with `results`.
void WriteCommittedReply(const Plan& plan, Results results, ReplyWriter& writer);
// Writes the reply of a plan whose outcome is not kCommitted, or of a token's lookup.
void WriteFailedReply(const Plan& plan, const Result& result, ReplyWriter& writer);

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_TASK_H_
