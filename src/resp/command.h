// The table of commands, and what a command's handler works with.
#ifndef PAIRKV_RESP_COMMAND_H_
#define PAIRKV_RESP_COMMAND_H_

#include <algorithm>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "resp/buffer_pool.h"
#include "resp/command_parser.h"
#include "resp/group_scheduler.h"
#include "resp/reply_budget.h"
#include "resp/reservation_credits.h"
#include "resp/resp_server.h"
#include "resp/task.h"

namespace pairkv::resp {

inline constexpr size_t kMaxTransactionCommandCount = 1000;
// The Redis release whose commands and replies are followed; clients select features by it.
inline constexpr std::string_view kCompatibleRedisVersion = "7.0.0";

// What the commands of one connection share.
struct SessionState {
  uint64_t id = 0;
  Time start_time{};
  Time last_command_time{};
  Role role = Role::kNone;
  std::string password;     // Of the last successful AUTH.
  bool is_revoked = false;  // A reload has removed `password`.
  Protocol protocol = Protocol::kResp2;
  Ordering ordering = Ordering::kConnection;
  std::string name;
  std::string library_name;
  std::string library_version;
  std::optional<Plan> transaction;  // Between MULTI and EXEC.
  bool is_transaction_aborted = false;
  std::shared_ptr<WatchList> watch_list;
  bool is_quitting = false;
  // Until its first MULTI, the connection may carry the rest of a block that began on a broken one.
  bool has_seen_multi = false;
  bool is_inside_block_remainder = false;  // From a command that shows this, to EXEC or DISCARD.

  // From release 9.24, go-redis discards its connection after any error of EXEC but -EXECABORT.
  bool NeedsExecAbort() const;
  void EndTransaction() {
    transaction.reset();
    is_transaction_aborted = false;
    watch_list.reset();
  }
};

struct CommandContext;

enum CommandFlag : uint8_t {
  kReadOnlyCommand = 1U << 0U,
  kWriteCommand = 1U << 1U,
  kAllowedBeforeAuth = 1U << 2U,
  kNotInMulti = 1U << 3U,
  kOnlyInMulti = 1U << 4U,
  kNeverQueued = 1U << 5U,  // Runs at once, even between MULTI and EXEC.
};

// The fields after `handler` are in the form that COMMAND reports.
struct CommandSpec {
  std::string_view name;  // Lower case.
  void (*handler)(CommandContext& context) = nullptr;
  int arity = 0;  // Counts the name. -n means at least n.
  unsigned flags = 0;
  int first_key = 0;
  int last_key = 0;  // -1 means the last argument.
  int key_step = 0;
};

absl::Span<const CommandSpec> GetStringCommands();
absl::Span<const CommandSpec> GetKeyCommands();
absl::Span<const CommandSpec> GetHashCommands();
absl::Span<const CommandSpec> GetTransactionCommands();
absl::Span<const CommandSpec> GetConnectionCommands();
absl::Span<const CommandSpec> GetServerCommands();

class CommandTable {
 public:
  CommandTable();

  // Ignores case. Returns null for an unknown name.
  const CommandSpec* FindCommand(std::string_view name) const;
  const std::vector<const CommandSpec*>& commands() const { return commands_; }

 private:
  std::vector<const CommandSpec*> commands_;
  absl::flat_hash_map<std::string_view, const CommandSpec*, std::hash<std::string_view>,
                      std::equal_to<>>
      commands_by_name_;
};

// What all connections of one server share.
struct ServerState {
  Runtime& runtime;
  ClientCore& client;
  RespOptions options;
  Time start_time{};
  CommandTable table;
  std::map<uint64_t, const SessionState*> sessions;
  GroupScheduler group_scheduler{runtime, client, options.tuning.stall_timeout};
  ReplyBudget reply_budget{runtime, options.tuning};
  BufferPool buffers{runtime, options};
  ReservationCredits reservation_credits;
  bool is_stopping = false;
  uint64_t command_count = 0;
  double scan_buckets_per_key = 0;  // In the latest SCAN.
  ByteBuffer scratch;               // For encoding one reply. Empty between uses.

  bool NeedsSuspectBucket(const Plan& plan) const;
  // Returns each connection's equal share of `buffers`.
  size_t GetBufferShare() const {
    return buffers.limit_bytes() / std::max<size_t>(sessions.size(), 1);
  }
  // Returns the content of `scratch`, and clears it.
  std::string TakeScratch();
};

// A handler either adds operations and sets `formatter`, or writes `reply`, or calls Fail.
struct CommandContext {
  ServerState& server;
  SessionState& session;
  const CommandSpec* spec;  // TXN.RUN replaces it with that of its inner command.
  Arguments& arguments;
  Task& task;
  Plan& plan;  // The open transaction's if the command is queued, else task.plan.
  ReplyWriter reply;
  ReplyFormatter formatter;
  std::string error;

  // Keeps the first error. The command's operations and reply are discarded.
  void Fail(std::string_view message);
  void FailArity();
  void FailSubcommand();
  // `problem` says what is refused, and how a client does without it.
  void FailWithServerFlags(std::string_view problem);
  // Outside MULTI, replaces the operations with a `lookup_code` of the key. If that is absent the
  // reply comes from `formatter`, and otherwise it is `error`. Redis validates in that order.
  void FailOnlyIfKeyExists(OpCode lookup_code);
  Operation& AddOperation(OpCode code, size_t key_index = 1);
  // Adds one operation for each argument after the name, and moves from those arguments.
  void AddOperationPerKey(OpCode code, uint8_t flags = 0);
  void ReserveOperations(size_t count);
  std::string TakeArgument(size_t index) { return std::move(arguments[index]); }
  // Ignores case. False if there is no such argument.
  bool IsArgument(size_t index, std::string_view keyword) const;
  // Calls Fail and returns 0 unless the argument is an integer.
  int64_t ReadInteger(size_t index);
  // Reads a time in units of `unit_ms` and returns it in milliseconds, or calls Fail.
  int64_t ReadExpiryMs(size_t index, int64_t unit_ms, bool is_absolute, bool must_be_positive);
};

// These read the cursor of SCAN or HSCAN and the options after it, or call Fail.
uint64_t ReadScanCursor(CommandContext& context, size_t cursor_index);
KeyspaceQuery ReadScanOptions(CommandContext& context, size_t cursor_index);

// Formatters that several groups of commands use.
void FormatOk(Results results, ReplyWriter& writer);
void FormatNumber(Results results, ReplyWriter& writer);
void FormatValue(Results results, ReplyWriter& writer);
void FormatValueArray(Results results, ReplyWriter& writer);
void FormatFoundCount(Results results, ReplyWriter& writer);

// Returns a prefix of `text` that is safe to quote in an error.
std::string QuoteArgument(std::string_view text);
bool EqualsIgnoreCase(std::string_view left, std::string_view right);

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_COMMAND_H_
