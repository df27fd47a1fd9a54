#include "resp/client_list.h"

#include <fmt/core.h>

namespace pairkv::resp {
namespace {

// Belongs to the thread of `server`.
struct ClientListQuery {
  void AddLines(const std::string& lines) {
    text += lines;
    if (--pending_count > 0) return;
    ReplyWriter(server.scratch, protocol).WriteVerbatimText(text);
    done(server.TakeScratch(), /*has_timed_out=*/false);
  }

  ServerState& server;
  Protocol protocol;
  KeyspaceReader::ReplyCallback done;
  std::string text;
  size_t pending_count = 0;
};

}  // namespace

// It has only fields of Redis, because go-redis refuses others, and all that redis-py converts.
std::string DescribeSession(const SessionState& session, Time now) {
  const auto count_seconds = [now](Time start) { return ToMilliseconds(now - start) / 1000; };
  return fmt::format(
      "id={} addr=?:0 laddr=?:0 fd=-1 name={} age={} idle={} flags={} db=0 sub=0 psub=0 ssub=0 "
      "multi={} qbuf=0 qbuf-free=0 argv-mem=0 multi-mem=0 obl=0 oll=0 omem=0 tot-mem=0 events=r "
      "cmd=NULL user=default redir=-1 resp={} lib-name={} lib-ver={}\n",
      session.id, session.name, count_seconds(session.start_time),
      count_seconds(session.last_command_time), session.transaction ? 'x' : 'N',
      session.transaction ? static_cast<int>(session.transaction->steps.size()) : -1,
      static_cast<int>(session.protocol), session.library_name, session.library_version);
}

std::string DescribeLocalSessions(const ServerState& server) {
  std::string text;
  for (const auto& [id, session] : server.sessions) {
    text += DescribeSession(*session, server.runtime.GetTime());
  }
  return text;
}

std::shared_ptr<void> StartClientList(ServerState& server, Protocol protocol,
                                      KeyspaceReader::ReplyCallback done) {
  const auto query =
      std::make_shared<ClientListQuery>(ClientListQuery{server, protocol, std::move(done)});
  const auto add_lines = [weak_query = std::weak_ptr(query)](const std::string& lines) {
    if (const auto own_query = weak_query.lock()) own_query->AddLines(lines);
  };
  server.runtime.Defer([add_lines, lines = DescribeLocalSessions(server)] { add_lines(lines); });
  const auto describe = [&group = server.group, origin = server.member_index,
                         add_lines](const ServerGroup::Member& member) {
    group.PostJob(origin, [add_lines, lines = member.DescribeSessions()](ServerGroup::Member&) {
      add_lines(lines);
    });
  };
  query->pending_count = 1 + server.group.PostToOthers(server.member_index, describe);
  return query;
}

}  // namespace pairkv::resp
