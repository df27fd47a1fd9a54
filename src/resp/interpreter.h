// Turns commands into tasks: lookup, permissions, limits and queueing between MULTI and EXEC.
#ifndef PAIRKV_RESP_INTERPRETER_H_
#define PAIRKV_RESP_INTERPRETER_H_

#include <string_view>

#include "resp/command.h"

namespace pairkv::resp {

SessionState CreateSessionState(const ServerState& server, uint64_t id);

// Changes to `session` take effect at once; only the task's operations and reply are deferred.
// `arguments` is not empty.
Task InterpretCommand(ServerState& server, SessionState& session, Arguments& arguments);

// Returns a task that replies with `error`, and aborts an open transaction.
Task RejectCommand(ServerState& server, SessionState& session, std::string_view error);

// For a command that gets an error without being interpreted. No block that depends on it applies:
// after a MULTI its commands are still queued, and after a WATCH the next EXEC fails.
void SkipCommand(SessionState& session, std::string_view command_name);

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_INTERPRETER_H_
