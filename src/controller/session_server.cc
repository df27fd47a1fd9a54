#include "controller/session_server.h"

#include <utility>

namespace pairkv {
namespace {

constexpr size_t kMaxSessionCount = 16'000;
constexpr size_t kCongestionBytes = size_t{256} << 10U;
constexpr size_t kMaxUnsentBytes = size_t{64} << 20U;

}  // namespace

class SessionServer::Session final : private Channel::Handler {
 public:
  Session(SessionServer& server, SessionId id, std::unique_ptr<Connection> connection)
      : server_(server),
        id_(id),
        channel_(
            server.runtime_, std::move(connection),
            Hello{.kind = ChannelKind::kControl, .cluster_id = server.delegate_.GetClusterId()},
            server.credentials_, *this) {
    channel_.connection().SetAwaitingAuthentication(true);
  }

  Channel& channel() { return channel_; }
  bool IsNode() const {
    return channel_.is_open() && channel_.remote().kind == ChannelKind::kControl;
  }

 private:
  void OnOpen(Channel& /*channel*/) override {
    channel_.connection().SetAwaitingAuthentication(false);
    if (IsNode()) {
      server_.delegate_.OnNodeSessionOpen(id_);
    } else if (channel_.role() < Role::kAdmin) {
      channel_.SendRefusal(absl::PermissionDeniedError("a controller requires the admin role"));
      server_.Close(id_);
    }
  }

  bool OnMessage(Channel& /*channel*/, MessageType type, std::string_view payload) override {
    control::ToController message;
    if (type != MessageType::kControl || !DecodeControl(payload, message) ||
        message.has_admin_request() == IsNode() ||
        channel_.connection().GetUnsentBytes() > kMaxUnsentBytes) {
      return false;
    }
    if (IsNode()) {
      server_.delegate_.OnNodeMessage(id_, std::move(message));
    } else {
      server_.delegate_.OnAdminRequest(id_, message.admin_request());
    }
    return true;
  }

  void OnClose(Channel& /*channel*/, const absl::Status& /*reason*/) override {
    Delegate& delegate = server_.delegate_;
    const SessionId id = id_;
    server_.Close(id);
    delegate.OnSessionClose(id);
  }

  SessionServer& server_;
  SessionId id_;
  Channel channel_;
};

SessionServer::SessionServer(Runtime& runtime, const Credentials& credentials, Delegate& delegate)
    : runtime_(runtime), credentials_(credentials), delegate_(delegate) {}

SessionServer::~SessionServer() = default;

absl::Status SessionServer::Listen(const std::string& address) {
  auto listener = runtime_.Listen(address, [this](std::unique_ptr<Connection> connection) {
    if (sessions_.size() >= kMaxSessionCount) {
      runtime_.counters().Increment("controller_refused_connections");
      return;
    }
    const SessionId id = ++last_session_id_;
    sessions_.emplace(id, std::make_unique<Session>(*this, id, std::move(connection)));
  });
  if (!listener.ok()) return listener.status();
  listener_ = *std::move(listener);
  return absl::OkStatus();
}

void SessionServer::Send(SessionId session, control::FromController message) {
  SendEncoded(session, EncodeControl(std::move(message)));
}

void SessionServer::SendEncoded(SessionId session, std::string_view payload) {
  if (const auto entry = sessions_.find(session); entry != sessions_.end()) {
    entry->second->channel().SendPayload(MessageType::kControl, payload);
  }
}

void SessionServer::Close(SessionId session) { sessions_.erase(session); }

void SessionServer::CloseAll() { sessions_.clear(); }

bool SessionServer::IsCongested(SessionId session) const {
  const auto entry = sessions_.find(session);
  return entry != sessions_.end() &&
         entry->second->channel().connection().GetUnsentBytes() > kCongestionBytes;
}

std::vector<SessionId> SessionServer::ListNodeSessions() const {
  std::vector<SessionId> ids;
  for (const auto& [id, session] : sessions_) {
    if (session->IsNode()) ids.push_back(id);
  }
  return ids;
}

}  // namespace pairkv
