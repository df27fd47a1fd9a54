#include "monitoring/http_server.h"

#include <fmt/core.h>
#include <http_parser.h>

#include "absl/strings/escaping.h"
#include "absl/strings/match.h"

namespace pairkv {
namespace {

std::string ExtractPassword(std::string_view authorization) {
  const size_t space = authorization.find(' ');
  if (space == std::string_view::npos) return "";
  const std::string scheme(authorization.substr(0, space));
  std::string value(authorization.substr(space + 1));
  if (absl::EqualsIgnoreCase(scheme, "Bearer")) return value;
  std::string decoded;
  if (!absl::EqualsIgnoreCase(scheme, "Basic") || !absl::Base64Unescape(value, &decoded)) return "";
  return decoded.substr(decoded.find(':') + 1);
}

std::string FormatHeaders(const HttpResponse& response) {
  return fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n"
      "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\nAllow: GET, HEAD\r\n"
      "Content-Security-Policy: default-src 'none'; style-src 'unsafe-inline'\r\n{}\r\n",
      response.status_code, http_status_str(static_cast<http_status>(response.status_code)),
      response.content_type, response.body.size(),
      response.status_code == 401 ? "WWW-Authenticate: Basic realm=\"pairkv\"\r\n" : "");
}

}  // namespace

class HttpServer::Session final : public Connection::Handler {
 public:
  Session(HttpServer& server, uint64_t id, std::unique_ptr<Connection> connection)
      : server_(server),
        id_(id),
        connection_(std::move(connection)),
        timeout_id_(server.runtime_.Schedule(kConnectionTimeout, [this] { Close(); })) {
    connection_->SetHandler(this);
    http_parser_init(&parser_, HTTP_REQUEST);
    parser_.data = this;
  }
  ~Session() override { server_.runtime_.Cancel(timeout_id_); }

  size_t OnData(std::string_view input) override {
    // Later input is read and dropped: closing with unread input would reset the connection, and
    // the client could lose the response.
    if (has_request_ || input.empty()) return input.size();
    const size_t allowed_bytes = std::min(input.size(), kMaxRequestBytes - received_bytes_);
    received_bytes_ += allowed_bytes;
    http_parser_execute(&parser_, &kParserSettings, input.data(), allowed_bytes);
    if (has_request_ && parser_.method != HTTP_GET && parser_.method != HTTP_HEAD) {
      Respond({405, "only GET and HEAD are supported\n"});
    } else if (has_request_) {
      server_.Dispatch(url_.substr(0, url_.find('?')), authorization_,
                       [&server = server_, id = id_](const HttpResponse& response) {
                         const auto session = server.sessions_.find(id);
                         if (session != server.sessions_.end()) session->second->Respond(response);
                       });
    } else if (parser_.http_errno != HPE_OK) {
      Respond({400, fmt::format("{}\n", http_errno_description(HTTP_PARSER_ERRNO(&parser_)))});
    } else if (received_bytes_ == kMaxRequestBytes) {
      Respond({431, fmt::format("the request exceeds {} bytes\n", kMaxRequestBytes)});
    }
    return input.size();
  }

  void OnClosed(const absl::Status& reason) override {
    if (!has_request_ || !absl::IsOutOfRange(reason)) Close();
  }
  void OnDrained() override { Close(); }

 private:
  static Session& GetSession(http_parser* parser) { return *static_cast<Session*>(parser->data); }

  // The parser passes each element in one or more fragments.
  static int OnUrl(http_parser* parser, const char* data, size_t size) {
    GetSession(parser).url_.append(data, size);
    return 0;
  }
  static int OnHeaderName(http_parser* parser, const char* data, size_t size) {
    Session& session = GetSession(parser);
    if (std::exchange(session.is_in_value_, false)) session.header_name_.clear();
    session.header_name_.append(data, size);
    return 0;
  }
  static int OnHeaderValue(http_parser* parser, const char* data, size_t size) {
    Session& session = GetSession(parser);
    session.is_in_value_ = true;
    if (absl::EqualsIgnoreCase(session.header_name_, "Authorization")) {
      session.authorization_.append(data, size);
    }
    return 0;
  }
  static int OnHeadersComplete(http_parser* parser) {
    GetSession(parser).has_request_ = true;
    return -1;  // Stops the parser: no route takes a body.
  }
  static constexpr http_parser_settings kParserSettings = {
      .on_url = OnUrl,
      .on_header_field = OnHeaderName,
      .on_header_value = OnHeaderValue,
      .on_headers_complete = OnHeadersComplete};

  void Respond(const HttpResponse& response) {
    has_request_ = true;
    connection_->GetOutput().Append(FormatHeaders(response));
    if (parser_.method != HTTP_HEAD) connection_->GetOutput().Append(response.body);
    connection_->NotifyWhenDrained();
  }

  // Destroys this session.
  void Close() { server_.sessions_.erase(uint64_t{id_}); }

  HttpServer& server_;
  uint64_t id_;
  std::unique_ptr<Connection> connection_;
  Runtime::TimerId timeout_id_;
  http_parser parser_{};
  size_t received_bytes_ = 0;
  std::string url_;
  std::string header_name_;
  std::string authorization_;
  bool is_in_value_ = false;
  bool has_request_ = false;
};

HttpServer::HttpServer(Runtime& runtime, Credentials credentials)
    : runtime_(runtime), credentials_(std::move(credentials)) {}

HttpServer::~HttpServer() = default;

absl::Status HttpServer::Listen(const std::string& address) {
  auto listener = runtime_.Listen(address, [this](std::unique_ptr<Connection> connection) {
    if (sessions_.size() >= kMaxConnectionCount) sessions_.erase(sessions_.begin());
    const uint64_t id = next_session_id_++;
    sessions_[id] = std::make_unique<Session>(*this, id, std::move(connection));
  });
  if (!listener.ok()) return listener.status();
  listener_ = *std::move(listener);
  return absl::OkStatus();
}

void HttpServer::AddRoute(std::string path, Role role, Handler handler, Password route_password) {
  routes_[std::move(path)] = {role, std::move(handler), std::move(route_password)};
}

void HttpServer::Dispatch(const std::string& path, std::string_view authorization,
                          Responder respond) {
  const auto route = routes_.find(path);
  if (route == routes_.end()) {
    respond({404, "no such path\n"});
  } else if (const std::string password = ExtractPassword(authorization);
             credentials_.Authenticate(password) < route->second.role &&
             !route->second.password.MatchesValue(password)) {
    respond({401, fmt::format("this path needs the {} password\n",
                              route->second.password.empty() ? "admin" : "metrics or admin")});
  } else {
    route->second.handler(std::move(respond));
  }
}

}  // namespace pairkv
