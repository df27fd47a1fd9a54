// Commands that describe the server or its whole key space, in the form that Redis clients expect.
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <utility>

#include "absl/strings/ascii.h"
#include "commands/glob.h"
#include "resp/command.h"

namespace pairkv::resp {
namespace {

using NamedText = std::pair<std::string_view, std::string>;

std::vector<NamedText> BuildInfoSections(const ServerState& server) {
  const std::string& address = server.options.listen_address;
  const ClusterMap& map = server.client.GetMap();
  return {
      {"Server", fmt::format("redis_version:{}\r\nserver_name:pairkv\r\nredis_mode:standalone\r\n"
                             "tcp_port:{}\r\nuptime_in_seconds:{}\r\n",
                             kCompatibleRedisVersion, address.substr(address.rfind(':') + 1),
                             ToMilliseconds(server.runtime.GetTime() - server.start_time) / 1000)},
      {"Clients",
       fmt::format("connected_clients:{}\r\nmaxclients:{}\r\n", server.group.GetConnectionCount(),
                   server.options.max_connection_count)},
      {"Persistence", "loading:0\r\n"},
      {"Stats", fmt::format("total_commands_processed:{}\r\n",
                            server.group.command_count() + server.command_count)},
      {"Replication", "role:master\r\n"},
      {"Cluster", "cluster_enabled:0\r\n"},
      {"Pairkv", fmt::format("bucket_count:{}\r\nmap_version:{}\r\nthread_count:{}\r\n",
                             map.bucket_count(), map.version(), server.group.GetMemberCount())},
  };
}

void HandleInfo(CommandContext& context) {
  const auto is_requested = [&](std::string_view section) {
    return std::any_of(context.arguments.begin() + 1, context.arguments.end(),
                       [&](const std::string& name) { return EqualsIgnoreCase(name, section); });
  };
  const bool is_complete = context.arguments.size() == 1 || is_requested("all") ||
                           is_requested("default") || is_requested("everything");
  std::string text;
  for (const auto& [name, fields] : BuildInfoSections(context.server)) {
    if (!is_complete && !is_requested(name)) continue;
    text += fmt::format("{}# {}\r\n{}", text.empty() ? "" : "\r\n", name, fields);
  }
  context.reply.WriteVerbatimText(text);
}

void HandleConfig(CommandContext& context) {
  if (!context.IsArgument(1, "get") || context.arguments.size() < 3) {
    return context.FailSubcommand();
  }
  std::vector<NamedText> parameters = {
      {"appendfsync", "always"},
      {"appendonly", "yes"},
      {"cluster-enabled", "no"},
      {"databases", "1"},
      {"maxclients", std::to_string(context.server.options.max_connection_count)},
      {"maxmemory", "0"},
      {"maxmemory-policy", "noeviction"},
      {"proto-max-bulk-len", std::to_string(kMaxValueBytes)},
      {"save", ""},
      {"slowlog-log-slower-than", std::to_string(context.server.options.slow_threshold.count())},
      {"slowlog-max-len", std::to_string(SlowLog::kMaxEntryCount)},
      {"timeout", "0"},
  };
  std::vector<NamedText> matches;
  size_t pattern_bytes = 0;
  for (const std::string& pattern : absl::MakeSpan(context.arguments).subspan(2)) {
    pattern_bytes += std::max<size_t>(pattern.size(), 1);
    if (pattern_bytes > kMaxKeyBytes) return context.Fail("ERR the patterns exceed 1 KiB in total");
    const commands::GlobPattern glob(absl::AsciiStrToLower(pattern));
    std::erase_if(parameters, [&](const NamedText& parameter) {
      const auto& [name, value] = parameter;
      if (!glob.Matches(name)) return false;
      // Redis spells an exact name as the client did.
      matches.emplace_back(EqualsIgnoreCase(pattern, name) ? std::string_view(pattern) : name,
                           value);
      return true;
    });
  }
  context.reply.WriteMapHeader(matches.size());
  for (const auto& [name, value] : matches) {
    context.reply.WriteString(name);
    context.reply.WriteString(value);
  }
}

void WriteCommandInfo(const CommandSpec* spec, ReplyWriter& reply) {
  if (spec == nullptr) return reply.WriteNull();
  // The ACL categories, tips, key specifications and subcommands of Redis 7.
  constexpr size_t kEmptyListCount = 4;
  reply.WriteArrayHeader(6 + kEmptyListCount);
  reply.WriteString(spec->name);
  reply.WriteInteger(spec->arity);
  reply.WriteArrayHeader(1);
  if ((spec->flags & kWriteCommand) != 0) {
    reply.WriteStatus("write");
  } else {
    reply.WriteStatus((spec->flags & kReadOnlyCommand) != 0 ? "readonly" : "fast");
  }
  for (const int position : {spec->first_key, spec->last_key, spec->key_step}) {
    reply.WriteInteger(position);
  }
  for (size_t index = 0; index < kEmptyListCount; ++index) reply.WriteArrayHeader(0);
}

void HandleCommand(CommandContext& context) {
  const auto& table = context.server.table;
  const size_t argument_count = context.arguments.size();
  ReplyWriter& reply = context.reply;
  if (argument_count == 1 || (argument_count == 2 && context.IsArgument(1, "info"))) {
    reply.WriteArrayHeader(table.commands().size());
    for (const CommandSpec& spec : table.commands()) WriteCommandInfo(&spec, reply);
  } else if (context.IsArgument(1, "info")) {
    reply.WriteArrayHeader(argument_count - 2);
    for (size_t index = 2; index < argument_count; ++index) {
      WriteCommandInfo(table.FindCommand(context.arguments[index]), reply);
    }
  } else if (context.IsArgument(1, "count")) {
    reply.WriteInteger(static_cast<int64_t>(table.commands().size()));
  } else if (argument_count == 2 && context.IsArgument(1, "list")) {
    reply.WriteArrayHeader(table.commands().size());
    for (const CommandSpec& spec : table.commands()) reply.WriteString(spec.name);
  } else if (context.IsArgument(1, "docs")) {
    reply.WriteMapHeader(0);
  } else {
    context.FailSubcommand();
  }
}

void HandleTime(CommandContext& context) {
  const int64_t unix_time_ms = context.server.runtime.GetUnixTimeMs();
  context.reply.WriteArrayHeader(2);
  context.reply.WriteString(std::to_string(unix_time_ms / 1000));
  context.reply.WriteString(std::to_string(unix_time_ms % 1000 * 1000));
}

void WriteSlowEntry(const SlowLog::Entry& entry, ReplyWriter& reply) {
  reply.WriteArrayHeader(6);
  reply.WriteInteger(entry.id);
  reply.WriteInteger(entry.unix_time_ms / 1000);
  reply.WriteInteger(entry.duration.count());
  reply.WriteArrayHeader(entry.words.size());
  for (const std::string& word : entry.words) reply.WriteString(word);
  reply.WriteString("?:0");  // The address, as in CLIENT LIST.
  reply.WriteString(entry.client_name);
}

void HandleSlowlog(CommandContext& context) {
  constexpr int64_t kDefaultEntryCount = 10;
  SlowLog& slow_log = context.server.group.slow_log();
  const size_t argument_count = context.arguments.size();
  if (context.IsArgument(1, "get") && argument_count <= 3) {
    const int64_t count = argument_count == 3 ? context.ReadInteger(2) : kDefaultEntryCount;
    if (count < -1) return context.Fail("ERR count should be greater than or equal to -1");
    std::deque<SlowLog::Entry> entries = slow_log.CopyEntries();
    if (count >= 0 && count < std::ssize(entries)) entries.resize(static_cast<size_t>(count));
    context.reply.WriteArrayHeader(entries.size());
    for (const SlowLog::Entry& entry : entries) WriteSlowEntry(entry, context.reply);
  } else if (context.IsArgument(1, "len") && argument_count == 2) {
    context.reply.WriteInteger(std::ssize(slow_log.CopyEntries()));
  } else if (context.IsArgument(1, "reset") && argument_count == 2) {
    slow_log.Clear();
    context.reply.WriteOk();
  } else {
    context.FailSubcommand();
  }
}

void HandleScan(CommandContext& context) {
  const uint64_t cursor = ReadScanCursor(context, 1);
  context.task.query = std::make_unique<KeyspaceQuery>(KeyspaceQuery{
      .command_name = context.name, .cursor = cursor, .options = ReadScanOptions(context, 1)});
}

void HandleDbsize(CommandContext& context) {
  context.task.query = std::make_unique<KeyspaceQuery>(
      KeyspaceQuery{.command_name = context.name, .is_count = true});
}

constexpr auto kServerCommands = std::to_array<CommandSpec>({
    {"info", HandleInfo, -1},
    {"config", HandleConfig, -2},
    {"command", HandleCommand, -1},
    {"time", HandleTime, 1},
    {"slowlog", HandleSlowlog, -2, kNotInMulti},
    {"scan", HandleScan, -2, kReadOnlyCommand | kNotInMulti},
    {"dbsize", HandleDbsize, 1, kReadOnlyCommand | kNotInMulti},
});

}  // namespace

absl::Span<const CommandSpec> GetServerCommands() { return kServerCommands; }

}  // namespace pairkv::resp
