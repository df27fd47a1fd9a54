// A read-only HTTP server on a Runtime, with one request per connection. It shares the runtime's
// TLS settings, and it answers only while the event loop is responsive.
#ifndef PAIRKV_MONITORING_HTTP_SERVER_H_
#define PAIRKV_MONITORING_HTTP_SERVER_H_

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "protocol/credentials.h"
#include "runtime/runtime.h"

namespace pairkv {

struct HttpResponse {
  int status_code = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

class HttpServer {
 public:
  // May be called later on the loop, but not after the server is destroyed.
  using Responder = std::function<void(const HttpResponse&)>;
  using Handler = std::function<void(Responder)>;

  // Beyond this many connections, the oldest one is closed.
  static constexpr size_t kMaxConnectionCount = 64;
  static constexpr size_t kMaxRequestBytes = 16'384;
  static constexpr Duration kConnectionTimeout = std::chrono::seconds(10);

  HttpServer(Runtime& runtime, Credentials credentials);
  ~HttpServer();

  absl::Status Listen(const std::string& address);
  // Serves GET and HEAD of `path` to requests whose Basic or Bearer password grants `role`, or
  // matches `route_password`.
  void AddRoute(std::string path, Role role, Handler handler, Password route_password = {});
  // Runs the route of `path`, which must exist, for a caller that has checked the password.
  void ServeAuthorized(const std::string& path, Responder respond) {
    routes_.at(path).handler(std::move(respond));
  }
  const Credentials& credentials() const { return credentials_; }

 private:
  class Session;
  struct Route {
    Role role = Role::kAdmin;
    Handler handler;
    Password password;
  };

  void Dispatch(const std::string& path, std::string_view authorization, Responder respond);

  Runtime& runtime_;
  Credentials credentials_;
  std::map<std::string, Route> routes_;
  uint64_t next_session_id_ = 0;
  std::map<uint64_t, std::unique_ptr<Session>> sessions_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace pairkv

#endif  // PAIRKV_MONITORING_HTTP_SERVER_H_
