// Commands that read or change the state of their own connection.
#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "resp/client_list.h"
#include "resp/command.h"
#include "resp/errors.h"
#include "resp/interpreter.h"

namespace pairkv::resp {
namespace {

constexpr size_t kMaxClientNameBytes = 256;

// The password alone selects the role; a user name is accepted and ignored.
bool Authenticate(CommandContext& context, size_t password_index) {
  const Role role =
      context.server.options.credentials.Authenticate(context.arguments[password_index]);
  if (role == Role::kNone) {
    context.server.runtime.counters().Increment("resp_authentication_failures");
    context.Fail("WRONGPASS invalid username-password pair or user is disabled.");
    return false;
  }
  context.session.role = role;
  context.session.is_revoked = false;
  if (!context.server.options.credentials.empty())
    context.session.password = context.arguments[password_index];
  return true;
}

// The restriction keeps the lines of CLIENT LIST unambiguous.
bool SetClientAttribute(CommandContext& context, size_t index, std::string& attribute) {
  const std::string& text = context.arguments[index];
  if (text.size() > kMaxClientNameBytes ||
      std::any_of(text.begin(), text.end(), [](char byte) { return byte < '!' || byte > '~'; })) {
    context.Fail(
        "ERR Client names cannot contain spaces, newlines or special characters, or "
        "exceed 256 bytes.");
    return false;
  }
  attribute = text;
  return true;
}

void WriteHelloReply(const SessionState& session, ReplyWriter& reply) {
  const auto write_pair = [&](std::string_view name, std::string_view value) {
    reply.WriteString(name);
    reply.WriteString(value);
  };
  reply.set_protocol(session.protocol);
  reply.WriteMapHeader(7);
  write_pair("server", "redis");
  write_pair("version", kCompatibleRedisVersion);
  reply.WriteString("proto");
  reply.WriteInteger(static_cast<int64_t>(session.protocol));
  reply.WriteString("id");
  reply.WriteInteger(static_cast<int64_t>(session.id));
  write_pair("mode", "standalone");
  write_pair("role", "master");
  reply.WriteString("modules");
  reply.WriteArrayHeader(0);
}

void HandleHello(CommandContext& context) {
  SessionState& session = context.session;
  const size_t argument_count = context.arguments.size();
  if (argument_count > 1 && !context.IsArgument(1, "2") && !context.IsArgument(1, "3")) {
    return context.Fail("NOPROTO unsupported protocol version");
  }
  size_t password_index = 0;
  size_t name_index = 0;
  for (size_t index = 2; index < argument_count; ++index) {
    if (context.IsArgument(index, "auth") && index + 2 < argument_count) {
      password_index = index += 2;
    } else if (context.IsArgument(index, "setname") && index + 1 < argument_count) {
      name_index = ++index;
    } else {
      return context.Fail(kSyntaxError);
    }
  }
  if (password_index != 0 && !Authenticate(context, password_index)) return;
  if (session.role == Role::kNone) {
    return context.Fail(
        "NOAUTH HELLO must be called with the client already authenticated, or "
        "with its AUTH <user> <password> option");
  }
  if (name_index != 0 && !SetClientAttribute(context, name_index, session.name)) return;
  if (argument_count > 1) {
    session.protocol = context.IsArgument(1, "3") ? Protocol::kResp3 : Protocol::kResp2;
  }
  WriteHelloReply(session, context.reply);
}

void HandleAuth(CommandContext& context) {
  if (context.arguments.size() > 3) return context.Fail(kSyntaxError);
  if (Authenticate(context, context.arguments.size() - 1)) context.reply.WriteOk();
}

void HandlePing(CommandContext& context) {
  if (context.arguments.size() > 2) return context.FailArity();
  if (context.arguments.size() == 1) return context.reply.WriteStatus("PONG");
  context.reply.WriteString(context.arguments[1]);
}

void HandleEcho(CommandContext& context) { context.reply.WriteString(context.arguments[1]); }

void HandleSelect(CommandContext& context) {
  if (context.ReadInteger(1) != 0) return context.Fail("ERR DB index is out of range");
  context.reply.WriteOk();
}

void HandleClientList(CommandContext& context) {
  if (context.session.role < Role::kAdmin) {
    return context.Fail("NOPERM CLIENT LIST needs the admin password");
  }
  context.task.query = std::make_unique<KeyspaceQuery>(KeyspaceQuery{.command_name = context.name});
}

void HandleClient(CommandContext& context) {
  SessionState& session = context.session;
  ReplyWriter& reply = context.reply;
  const auto is_subcommand = [&](std::string_view name, size_t operand_count) {
    return context.IsArgument(1, name) && context.arguments.size() == 2 + operand_count;
  };
  if (is_subcommand("id", 0)) return reply.WriteInteger(static_cast<int64_t>(session.id));
  if (is_subcommand("info", 0)) {
    return reply.WriteVerbatimText(DescribeSession(session, context.server.runtime.GetTime()));
  }
  if (is_subcommand("list", 0)) return HandleClientList(context);
  if (is_subcommand("getname", 0)) {
    return session.name.empty() ? reply.WriteNull() : reply.WriteString(session.name);
  }
  if (is_subcommand("setname", 1)) {
    SetClientAttribute(context, 2, session.name);
  } else if (is_subcommand("setinfo", 2) && context.IsArgument(2, "lib-name")) {
    SetClientAttribute(context, 3, session.library_name);
  } else if (is_subcommand("setinfo", 2) && context.IsArgument(2, "lib-ver")) {
    SetClientAttribute(context, 3, session.library_version);
  } else if (is_subcommand("ordering", 1) && context.IsArgument(2, "key")) {
    session.ordering = Ordering::kKey;
  } else if (is_subcommand("ordering", 1) && context.IsArgument(2, "connection")) {
    session.ordering = Ordering::kConnection;
  } else if (is_subcommand("overload", 1) && context.IsArgument(2, "refuse")) {
    session.prefers_refusals = true;
  } else {
    context.FailSubcommand();
  }
  reply.WriteOk();
}

// Every read is current, so allowing stale ones changes nothing.
void HandleReadMode(CommandContext& context) { context.reply.WriteOk(); }

void HandleQuit(CommandContext& context) {
  context.session.is_quitting = true;
  context.reply.WriteOk();
}

void HandleReset(CommandContext& context) {
  context.session = CreateSessionState(context.server, context.session.id);
  context.reply.WriteStatus("RESET");
}

constexpr auto kConnectionCommands = std::to_array<CommandSpec>({
    {"hello", HandleHello, -1, kAllowedBeforeAuth | kNotInMulti},
    {"auth", HandleAuth, -2, kAllowedBeforeAuth | kNotInMulti},
    {"ping", HandlePing, -1},
    {"echo", HandleEcho, 2},
    {"select", HandleSelect, 2},
    {"readonly", HandleReadMode, 1},
    {"readwrite", HandleReadMode, 1},
    {"client", HandleClient, -2, kNotInMulti},
    {"quit", HandleQuit, -1, kAllowedBeforeAuth | kNeverQueued},
    {"reset", HandleReset, 1, kAllowedBeforeAuth | kNeverQueued},
});

}  // namespace

absl::Span<const CommandSpec> GetConnectionCommands() { return kConnectionCommands; }

}  // namespace pairkv::resp
