// The table of commands, and what a command's handler works with.
#ifndef PAIRKV_RESP_COMMAND_H_
#define PAIRKV_RESP_COMMAND_H_

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "commands/command_table.h"
#include "policy/script_throttle.h"
#include "resp/backlog_scheduler.h"
#include "resp/buffer_pool.h"
#include "resp/command_parser.h"
#include "resp/group_scheduler.h"
#include "resp/latency_recorder.h"
#include "resp/reply_budget.h"
#include "resp/resp_server.h"
#include "resp/task.h"
#include "script/script_engine.h"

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
  bool prefers_refusals = false;  // CLIENT OVERLOAD REFUSE.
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

using commands::EqualsIgnoreCase;
using commands::kOnlyInMulti;
using commands::kReadOnlyCommand;
using commands::kWriteCommand;

// Further bits of CommandSpec::flags.
inline constexpr unsigned kAllowedBeforeAuth = 1U << 3U;
inline constexpr unsigned kNotInMulti = 1U << 4U;
inline constexpr unsigned kNeverQueued = 1U << 5U;  // Runs at once, even between MULTI and EXEC.
inline constexpr unsigned kRunsScript = 1U << 6U;

// As commands::CommandSpec. It has either a `handler` or a `data_handler`.
struct CommandSpec {
  std::string_view name;
  void (*handler)(CommandContext& context) = nullptr;
  int arity = 0;
  unsigned flags = 0;
  int first_key = 0;
  int last_key = 0;
  int key_step = 0;
  void (*data_handler)(commands::CommandContext& context) = nullptr;
};

absl::Span<const CommandSpec> GetTransactionCommands();
absl::Span<const CommandSpec> GetConnectionCommands();
absl::Span<const CommandSpec> GetServerCommands();
absl::Span<const CommandSpec> GetScriptCommands();
// Returns the commands of those groups, and the data commands.
std::vector<CommandSpec> ListCommands();

// What all connections of one server share.
struct ServerState {
  Runtime& runtime;
  ClientCore& client;
  RespOptions options;
  ServerGroup& group;
  size_t member_index = 0;
  Time start_time{};
  commands::CommandTable<CommandSpec> table{ListCommands()};
  std::map<uint64_t, const SessionState*> sessions;
  GroupScheduler group_scheduler{runtime, client, options.tuning.stall_timeout};
  ReplyBudget reply_budget{runtime, options.tuning};
  BufferPool buffers{runtime, options, group.buffered_bytes()};
  LatencyRecorder latencies{runtime, group.slow_log(), options.slow_threshold};
  script::ScriptEngine script_compiler;  // Only checks the syntax. Nodes run the scripts.
  ScriptThrottle compile_throttle;
  LoadShedder shedder{options.shedding};
  uint64_t& shed_count = runtime.counters().Get("resp_overload_refusals");
  const DurationHistogram& iterations = runtime.counters().GetHistogram("event_loop_iteration");
  BacklogScheduler backlog_scheduler{runtime, iterations};
  bool is_stopping = false;
  uint64_t command_count = 0;       // That ServerGroup::command_count lacks.
  double scan_buckets_per_key = 0;  // In the latest SCAN.
  ByteBuffer scratch;               // For encoding one reply. Empty between uses.

  bool NeedsSuspectBucket(const Plan& plan) const;
  // Returns each connection's equal share of `buffers`.
  size_t GetBufferShare() const {
    return buffers.limit_bytes() / std::max<size_t>(group.GetConnectionCount(), 1);
  }
  // Returns the content of `scratch`, and clears it.
  std::string TakeScratch();
};

// A handler may also write `reply` instead of adding operations.
struct CommandContext : commands::CommandContext {
  ServerState& server;
  SessionState& session;
  const CommandSpec* spec;  // TXN.RUN replaces it with that of its inner command.
  Task& task;
  Plan&
      plan;  // Owns `operations`. The open transaction's if the command is queued, else task.plan.
  ReplyWriter reply;

  void FailSubcommand();
  // `problem` says what is refused, and how a client does without it.
  void FailWithServerFlags(std::string_view problem);
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_COMMAND_H_
