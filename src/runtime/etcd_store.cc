#include "runtime/etcd_store.h"

#include <fmt/core.h>
#include <httplib.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>
#include <utility>

#include "absl/strings/escaping.h"
#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/strip.h"
#include "runtime/resolver.h"
#include "runtime/tls.h"

namespace pairkv {
namespace {

using nlohmann::json;

constexpr int kHttpOk = 200;
constexpr int kHttpBadRequest = 400;
constexpr int kHttpUnauthorized = 401;
constexpr char kRangePath[] = "/v3/kv/range";
constexpr size_t kMaxErrorBytes = 200;
// The gateway of etcd 3.4.16 fails on a reply above 4 MiB, and a value has up to 1 MiB.
constexpr int kKeysPerPage = 3;
constexpr int kMaxTimeoutFactor = 8;
constexpr int kTimeoutPerLatency = 3;
constexpr Duration kTimeoutRetention = std::chrono::seconds(30);
constexpr int kLeaderQueryTimeoutDivisor = 10;  // Of EtcdOptions::request_timeout.

Time ReadClock() {
  return std::chrono::duration_cast<Time>(std::chrono::steady_clock::now().time_since_epoch());
}

struct EtcdEndpoint {
  std::string name;
  std::unique_ptr<httplib::ClientImpl> client;
  // The result of the version check. Any error resets it, because the member may have restarted.
  std::optional<absl::Status> version_status;
};

absl::StatusOr<EtcdEndpoint> CreateEndpoint(const std::string& name, const EtcdOptions& options) {
  absl::string_view address = name;
  const TlsOptions& tls = options.tls;
  const bool uses_tls = absl::ConsumePrefix(&address, "https://") ||
                        (!absl::ConsumePrefix(&address, "http://") && !tls.ca_file.empty());
  if (!uses_tls && !tls.ca_file.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("etcd endpoint '{}' is not encrypted, but a TLS CA file is set", name));
  }
  absl::ConsumeSuffix(&address, "/");
  const size_t colon_index = address.rfind(':');
  int port = 0;
  if (colon_index == 0 || colon_index == absl::string_view::npos ||
      !absl::SimpleAtoi(address.substr(colon_index + 1), &port) || port <= 0 || port > UINT16_MAX) {
    return absl::InvalidArgumentError(fmt::format("etcd endpoint '{}' is not host:port", name));
  }
  const std::string host(
      absl::StripSuffix(absl::StripPrefix(address.substr(0, colon_index), "["), "]"));
  if (absl::Status status = CheckHostIsDecimal(host); !status.ok()) return status;
  EtcdEndpoint endpoint{name};
  if (uses_tls) {
    auto client =
        std::make_unique<httplib::SSLClient>(host, port, tls.certificate_file, tls.key_file);
    if (!client->is_valid()) {
      return absl::InvalidArgumentError(fmt::format("cannot load certificate '{}' with key '{}'",
                                                    tls.certificate_file, tls.key_file));
    }
    // The check of cpp-httplib alone accepts certificates for other hosts.
    if (!RequireCertificateHost(SSL_CTX_get0_param(client->ssl_context()), host)) {
      return absl::InvalidArgumentError(fmt::format("etcd endpoint '{}' has no valid host", name));
    }
    endpoint.client = std::move(client);
    if (!tls.ca_file.empty()) endpoint.client->set_ca_cert_path(tls.ca_file);
    endpoint.client->enable_server_certificate_verification(true);
  } else {
    endpoint.client = std::make_unique<httplib::ClientImpl>(host, port);
  }
  endpoint.client->set_keep_alive(true);
  endpoint.client->set_tcp_nodelay(true);
  return endpoint;
}

// The gateway omits empty fields, and encodes bytes in base64.
bool DecodeBytesField(const json& object, const char* name, std::string& bytes) {
  const auto field = object.find(name);
  return field == object.end() ||
         (field->is_string() && absl::Base64Unescape(field->get_ref<const std::string&>(), &bytes));
}

void SetEndpointTimeout(const EtcdEndpoint& endpoint, Duration timeout) {
  endpoint.client->set_connection_timeout(timeout);
  endpoint.client->set_read_timeout(timeout);
  endpoint.client->set_write_timeout(timeout);
}

// Returns kUnavailable unless the member may be used. The path needs no authentication.
absl::Status CheckEtcdVersion(EtcdEndpoint& endpoint, Duration timeout) {
  if (endpoint.version_status && endpoint.version_status->ok()) return absl::OkStatus();
  SetEndpointTimeout(endpoint, timeout);
  const httplib::Result result = endpoint.client->Get("/version");
  if (!result) {
    return absl::UnavailableError(fmt::format("etcd at {}: HTTP error {} for /version",
                                              endpoint.name, httplib::to_string(result.error())));
  }
  const json reply = json::parse(result->body, nullptr, /*allow_exceptions=*/false);
  const json field = reply.is_object() ? reply.value("etcdserver", json()) : json();
  const std::string version = field.is_string() ? field.get<std::string>() : "";
  const std::string release = version.substr(0, version.find_first_of("-+"));
  endpoint.version_status = absl::OkStatus();
  if (release == "3.5.0" || release == "3.5.1" || release == "3.5.2") {
    endpoint.version_status = absl::UnavailableError(
        fmt::format("etcd at {} has version {}, which can lose committed transactions when it is "
                    "killed; upgrade it to 3.5.3 or later",
                    endpoint.name, release));
  }
  return *endpoint.version_status;
}

// Returns kUnavailable if `request` was never sent, kDeadlineExceeded if it has no reply, and
// kUnauthenticated if etcd has refused `token`.
absl::StatusOr<json> PostToEndpoint(const EtcdEndpoint& endpoint, const char* path,
                                    const json& request, const std::string& token,
                                    Duration timeout) {
  SetEndpointTimeout(endpoint, timeout);
  // An error reply ends in an HTTP trailer, on which cpp-httplib fails and drops the response.
  int http_status = 0;
  std::string body;
  httplib::Request post{.method = "POST",
                        .path = path,
                        .body = request.dump(-1, ' ', false, json::error_handler_t::replace)};
  post.set_header("Content-Type", "application/json");
  if (!token.empty()) post.set_header("Authorization", token);
  post.response_handler = [&](const httplib::Response& response) {
    http_status = response.status;
    return true;
  };
  post.content_receiver = [&](const char* data, size_t size, uint64_t, uint64_t) {
    body.append(data, size);
    return true;
  };
  const httplib::Error error = endpoint.client->send(post).error();
  json reply = json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (http_status == kHttpOk && reply.is_object() && reply.value("header", json()).is_object()) {
    return reply;
  }
  const std::string prefix = fmt::format("etcd at {}: ", endpoint.name);
  if (http_status != 0) {
    if (reply.is_object() && reply.value("error", json()).is_string()) body = reply["error"];
    const bool needs_token =
        http_status == kHttpUnauthorized ||
        (http_status == kHttpBadRequest && absl::StrContains(body, "user name is empty")) ||
        absl::StrContains(body, "revision of auth store is old") ||
        absl::StrContains(body, "revision in header is old");
    return absl::Status(
        needs_token ? absl::StatusCode::kUnauthenticated : absl::StatusCode::kUnknown,
        fmt::format("{}HTTP status {}: {}", prefix, http_status,
                    absl::CEscape(body.substr(0, kMaxErrorBytes))));
  }
  if (error == httplib::Error::Read) {
    return absl::DeadlineExceededError(fmt::format(
        "{}the connection closed, or no reply came within {} ms", prefix, ToMilliseconds(timeout)));
  }
  const std::string message = prefix + "HTTP error " + httplib::to_string(error);
  return error == httplib::Error::Connection ? absl::UnavailableError(message)
                                             : absl::UnknownError(message);
}

// Blocking calls to etcd; only the worker thread uses it.
class EtcdClient {
 public:
  EtcdClient(std::vector<EtcdEndpoint> endpoints, EtcdOptions options)
      : endpoints_(std::move(endpoints)), options_(std::move(options)) {}

  absl::StatusOr<std::vector<ConfigStore::Item>> ReadRange(const ConfigStore::KeyRange& range) {
    json request = EncodeRange(range);
    request["limit"] = kKeysPerPage;
    std::vector<ConfigStore::Item> items;
    while (true) {
      const absl::StatusOr<json> reply = Post(kRangePath, request);
      if (!reply.ok()) return reply.status();
      if (!reply->contains("kvs") || reply->at("kvs").empty()) return items;
      for (const json& entry : reply->at("kvs")) {
        ConfigStore::Item& item = items.emplace_back();
        if (!DecodeBytesField(entry, "key", item.key) ||
            !DecodeBytesField(entry, "value", item.value) ||
            !absl::StartsWith(item.key, options_.key_prefix)) {
          return absl::InternalError("etcd returned a malformed key or value");
        }
        item.key.erase(0, options_.key_prefix.size());
      }
      if (reply->value("more", json()) != true) return items;
      request["key"] = EncodeKey(items.back().key + '\0');
      // Every page is from the revision of the first.
      request.emplace("revision", reply->at("header").value("revision", json()));
    }
  }

  absl::StatusOr<bool> CompareAndSwap(const ConfigStore::Swap& swap) {
    json guard = {{"key", EncodeKey(swap.guard_key)}, {"result", "EQUAL"}};
    if (swap.expected_value.empty()) {
      guard.update({{"target", "VERSION"}, {"version", "0"}});
    } else {
      guard.update({{"target", "VALUE"}, {"value", absl::Base64Escape(swap.expected_value)}});
    }
    json operations = json::array();
    for (const ConfigStore::KeyRange& range : swap.deletions) {
      operations.push_back({{"request_delete_range", EncodeRange(range)}});
    }
    for (const ConfigStore::Item& item : swap.puts) {
      operations.push_back(
          {{"request_put",
            {{"key", EncodeKey(item.key)}, {"value", absl::Base64Escape(item.value)}}}});
    }
    const absl::StatusOr<json> reply =
        Post("/v3/kv/txn", {{"compare", json::array({guard})}, {"success", std::move(operations)}});
    if (!reply.ok()) return reply.status();
    ++swap_count_;
    revision_ = reply->at("header").value("revision", json());
    return reply->value("succeeded", json()) == true;
  }

  // Without compaction etcd keeps every old value, and stops at its 2 GiB quota.
  void CompactIfDue() {
    if (options_.swaps_per_compaction == 0 || swap_count_ < options_.swaps_per_compaction) return;
    swap_count_ = 0;
    const json revision = std::exchange(compaction_revision_, revision_);
    // After a failure the next compaction covers this one's revisions too.
    if (!revision.is_null()) Post("/v3/kv/compaction", {{"revision", revision}}).IgnoreError();
  }

  // A follower forwards each swap to the leader, which adds a round trip to it.
  void FindLeaderIfDue() {
    if (endpoints_.size() == 1 || std::exchange(leader_raft_term_, raft_term_) == raft_term_)
      return;
    for (size_t offset = 0; offset < endpoints_.size(); ++offset) {
      const size_t index = (endpoint_index_ + offset) % endpoints_.size();
      const absl::StatusOr<json> reply =
          PostToEndpoint(endpoints_[index], "/v3/maintenance/status", json::object(), token_,
                         options_.request_timeout / kLeaderQueryTimeoutDivisor);
      if (reply.ok() && reply->contains("leader") &&
          reply->at("leader") == reply->at("header").value("member_id", json())) {
        endpoint_index_ = index;
        return;
      }
    }
  }

  // Returns OK unless every endpoint has an unsafe version, and no request has ever succeeded.
  absl::Status GetStartupRefusal() const {
    const auto is_unsafe = [](const EtcdEndpoint& endpoint) {
      return endpoint.version_status && !endpoint.version_status->ok();
    };
    if (has_succeeded_ || !std::ranges::all_of(endpoints_, is_unsafe)) return absl::OkStatus();
    return endpoints_.front().version_status.value_or(absl::OkStatus());
  }

 private:
  std::string EncodeKey(const std::string& key) const {
    return absl::Base64Escape(options_.key_prefix + key);
  }

  json EncodeRange(const ConfigStore::KeyRange& range) const {
    return {{"key", EncodeKey(range.begin)}, {"range_end", EncodeKey(range.end)}};
  }

  // A request that etcd refuses for its token has not applied, so it is resent with a new one.
  absl::StatusOr<json> PostWithToken(const EtcdEndpoint& endpoint, const char* path,
                                     const json& request) {
    absl::StatusOr<json> reply = PostToEndpoint(endpoint, path, request, token_, timeout_);
    if (!absl::IsUnauthenticated(reply.status())) return reply;
    if (options_.user.empty()) {
      return absl::UnauthenticatedError(fmt::format("{}; set --etcd-user and --etcd-password-file",
                                                    std::string(reply.status().message())));
    }
    token_.clear();
    reply = PostToEndpoint(endpoint, "/v3/auth/authenticate",
                           {{"name", options_.user}, {"password", options_.password}}, token_,
                           timeout_);
    if (!reply.ok()) return reply;
    if (const json token = reply->value("token", json()); token.is_string()) token_ = token;
    return PostToEndpoint(endpoint, path, request, token_, timeout_);
  }

  // A member with an unsafe version gets no write, and its answer to a read is dropped.
  absl::StatusOr<json> PostToSafeVersion(EtcdEndpoint& endpoint, const char* path,
                                         const json& request) {
    const bool is_read = std::string_view(path) == kRangePath;
    absl::Status status = is_read ? absl::OkStatus() : CheckEtcdVersion(endpoint, timeout_);
    if (!status.ok()) return status;
    absl::StatusOr<json> reply = PostWithToken(endpoint, path, request);
    if (reply.ok()) {
      status = CheckEtcdVersion(endpoint, timeout_);
    } else {
      endpoint.version_status.reset();
    }
    if (!status.ok()) return status;
    return reply;
  }

  // Moves to the next endpoint after any error, but only resends a request that was never sent.
  absl::StatusOr<json> Post(const char* path, const json& request) {
    absl::StatusOr<json> reply;
    for (size_t attempt = 0; attempt < endpoints_.size(); ++attempt) {
      const Time start_time = ReadClock();
      if (start_time >= timeout_end_time_) timeout_ = options_.request_timeout;
      reply = PostToSafeVersion(endpoints_[endpoint_index_], path, request);
      const Duration latency = ReadClock() - start_time;
      if (reply.ok()) {
        has_succeeded_ = true;
        unanswered_count_ = 0;
        raft_term_ = reply->at("header").value("raft_term", json());
        ExtendTimeout(kTimeoutPerLatency * latency);
        return reply;
      }
      // One member that does not answer may be paused. If none does, etcd is slow.
      if (latency >= timeout_ && ++unanswered_count_ >= endpoints_.size())
        ExtendTimeout(2 * timeout_);
      endpoint_index_ = (endpoint_index_ + 1) % endpoints_.size();
      if (!absl::IsUnavailable(reply.status())) break;
    }
    return absl::UnavailableError(reply.status().message());
  }

  void ExtendTimeout(Duration timeout) {
    if (2 * timeout < timeout_) return;
    timeout_ = std::clamp(timeout, timeout_, kMaxTimeoutFactor * options_.request_timeout);
    timeout_end_time_ = ReadClock() + kTimeoutRetention;
  }

  std::vector<EtcdEndpoint> endpoints_;
  EtcdOptions options_;
  size_t endpoint_index_ = 0;
  std::string token_;  // Of `options_.user`; valid on every member.
  bool has_succeeded_ = false;
  Duration timeout_{};
  Time timeout_end_time_ = Time::min();
  size_t unanswered_count_ = 0;  // Consecutive requests that timed out.
  json raft_term_;
  json leader_raft_term_;  // In which the leader was last looked for.
  uint32_t swap_count_ = 0;
  json revision_;  // The gateway encodes 64-bit integers as strings; they are passed through.
  json compaction_revision_;
};

class EtcdStore final : public ConfigStore {
 public:
  EtcdStore(EventLoop& loop, std::vector<EtcdEndpoint> endpoints, const EtcdOptions& options)
      : loop_(loop),
        client_(std::move(endpoints), options),
        on_unsafe_version_(options.on_unsafe_version),
        worker_([this] { RunWorker(); }) {}

  // Waits for the request in progress.
  ~EtcdStore() override {
    *is_alive_ = false;
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    has_work_.notify_one();
    worker_.join();
  }

  void ReadRange(KeyRange range, ReadCallback done) override {
    Submit([this, range = std::move(range)] { return client_.ReadRange(range); }, std::move(done));
  }

  void CompareAndSwap(Swap swap, SwapCallback done) override {
    Submit([this, swap = std::move(swap)] { return client_.CompareAndSwap(swap); },
           std::move(done));
  }

 private:
  template <typename Request, typename Done>
  void Submit(Request request, Done done) {
    const std::lock_guard lock(mutex_);
    jobs_.emplace_back([this, request = std::move(request), done = std::move(done)]() mutable {
      loop_.Post([is_alive = is_alive_, result = request(), done = std::move(done)]() mutable {
        if (*is_alive) done(std::move(result));
      });
    });
    has_work_.notify_one();
  }

  void RunWorker() {
    // cpp-httplib writes to sockets without MSG_NOSIGNAL; other signals are for the event loop.
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal : {SIGPIPE, SIGINT, SIGTERM}) sigaddset(&signals, signal);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    while (Callback job = TakeJob()) {
      job();
      if (absl::Status status = client_.GetStartupRefusal(); !status.ok() && on_unsafe_version_) {
        loop_.Post([this, is_alive = is_alive_, status = std::move(status)] {
          if (*is_alive) on_unsafe_version_(status);
        });
      }
      client_.CompactIfDue();
      client_.FindLeaderIfDue();
    }
  }

  Callback TakeJob() {
    std::unique_lock lock(mutex_);
    has_work_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    if (is_stopping_) return nullptr;
    Callback job = std::move(jobs_.front());
    jobs_.pop_front();
    return job;
  }

  EventLoop& loop_;
  EtcdClient client_;
  const std::function<void(const absl::Status&)> on_unsafe_version_;
  const std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);  // Read on the loop only.
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<Callback> jobs_;
  bool is_stopping_ = false;
  std::thread worker_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<ConfigStore>> CreateEtcdStore(EventLoop& loop,
                                                             const EtcdOptions& options) {
  if (options.endpoints.empty()) return absl::InvalidArgumentError("no etcd endpoint is given");
  std::vector<EtcdEndpoint> endpoints;
  for (const std::string& name : options.endpoints) {
    absl::StatusOr<EtcdEndpoint> endpoint = CreateEndpoint(name, options);
    if (!endpoint.ok()) return endpoint.status();
    endpoints.push_back(*std::move(endpoint));
  }
  return std::make_unique<EtcdStore>(loop, std::move(endpoints), options);
}

}  // namespace pairkv
