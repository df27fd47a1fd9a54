// The controller's port: the channels of nodes and of admin clients.
#ifndef PAIRKV_CONTROLLER_SESSION_SERVER_H_
#define PAIRKV_CONTROLLER_SESSION_SERVER_H_

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "agent/messages.h"

namespace pairkv {

using SessionId = uint64_t;  // Never 0, and never reused.

class SessionServer {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;
    virtual ClusterId GetClusterId() const = 0;  // 0 before the first read of the store.
    virtual void OnNodeSessionOpen(SessionId session) = 0;
    virtual void OnNodeMessage(SessionId session, control::ToController message) = 0;
    virtual void OnAdminRequest(SessionId session, const control::AdminRequest& request) = 0;
    virtual void OnSessionClose(SessionId session) = 0;
  };

  // `credentials` outlives the server.
  SessionServer(Runtime& runtime, const Credentials& credentials, Delegate& delegate);
  ~SessionServer();

  absl::Status Listen(const std::string& address);

  // These ignore a session that has closed, and never call the delegate.
  void Send(SessionId session, control::FromController message);
  void SendEncoded(SessionId session, std::string_view payload);
  void Close(SessionId session);
  void CloseAll();

  bool IsOpen(SessionId session) const { return sessions_.contains(session); }
  // True if earlier messages have not been sent yet, so that later ones should be coalesced.
  bool IsCongested(SessionId session) const;
  std::vector<SessionId> ListNodeSessions() const;

 private:
  class Session;

  Runtime& runtime_;
  const Credentials& credentials_;
  Delegate& delegate_;
  SessionId last_session_id_ = 0;
  std::map<SessionId, std::unique_ptr<Session>> sessions_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace pairkv

#endif  // PAIRKV_CONTROLLER_SESSION_SERVER_H_
