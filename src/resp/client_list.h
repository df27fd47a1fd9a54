// CLIENT INFO, and CLIENT LIST over all members of a ServerGroup.
#ifndef PAIRKV_RESP_CLIENT_LIST_H_
#define PAIRKV_RESP_CLIENT_LIST_H_

#include <memory>
#include <string>

#include "resp/command.h"
#include "resp/keyspace_reader.h"

namespace pairkv::resp {

// Each of these returns whole lines.
std::string DescribeSession(const SessionState& session, Time now);
std::string DescribeLocalSessions(const ServerState& server);

// Calls `done` later, unless the result is destroyed first.
std::shared_ptr<void> StartClientList(ServerState& server, Protocol protocol,
                                      KeyspaceReader::ReplyCallback done);

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_CLIENT_LIST_H_
