#include "runtime/etcd_store.h"

#include <fmt/core.h>
#include <httplib.h>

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

namespace pairkv {
namespace {

using nlohmann::json;

constexpr int kHttpOk = 200;
constexpr size_t kMaxErrorBytes = 200;

struct Endpoint {
  std::string name;
  std::unique_ptr<httplib::ClientImpl> client;
};

absl::StatusOr<Endpoint> CreateEndpoint(const std::string& name, const EtcdOptions& options) {
  absl::string_view address = name;
  const TlsOptions& tls = options.tls;
  const bool uses_tls = absl::ConsumePrefix(&address, "https://") ||
                        (!absl::ConsumePrefix(&address, "http://") && !tls.ca_file.empty());
  absl::ConsumeSuffix(&address, "/");
  const size_t colon_index = address.rfind(':');
  int port = 0;
  if (colon_index == 0 || colon_index == absl::string_view::npos ||
      !absl::SimpleAtoi(address.substr(colon_index + 1), &port) || port <= 0 || port > UINT16_MAX) {
    return absl::InvalidArgumentError(fmt::format("etcd endpoint '{}' is not host:port", name));
  }
  const std::string host(
      absl::StripSuffix(absl::StripPrefix(address.substr(0, colon_index), "["), "]"));
  Endpoint endpoint{name};
  if (uses_tls) {
    endpoint.client =
        std::make_unique<httplib::SSLClient>(host, port, tls.certificate_file, tls.key_file);
    if (!endpoint.client->is_valid()) {
      return absl::InvalidArgumentError(fmt::format("cannot load certificate '{}' with key '{}'",
                                                    tls.certificate_file, tls.key_file));
    }
    if (!tls.ca_file.empty()) endpoint.client->set_ca_cert_path(tls.ca_file);
    endpoint.client->enable_server_certificate_verification(true);
  } else {
    endpoint.client = std::make_unique<httplib::ClientImpl>(host, port);
  }
  endpoint.client->set_keep_alive(true);
  endpoint.client->set_tcp_nodelay(true);
  endpoint.client->set_connection_timeout(options.request_timeout);
  endpoint.client->set_read_timeout(options.request_timeout);
  endpoint.client->set_write_timeout(options.request_timeout);
  return endpoint;
}

// The gateway omits empty fields, and encodes bytes in base64.
bool DecodeBytesField(const json& object, const char* name, std::string& bytes) {
  const auto field = object.find(name);
  return field == object.end() ||
         (field->is_string() && absl::Base64Unescape(field->get_ref<const std::string&>(), &bytes));
}

// Blocking calls to etcd; only the worker thread uses it.
class EtcdClient {
 public:
  EtcdClient(std::vector<Endpoint> endpoints, EtcdOptions options)
      : endpoints_(std::move(endpoints)), options_(std::move(options)) {}

  absl::StatusOr<std::vector<ConfigStore::Item>> ReadRange(const ConfigStore::KeyRange& range) {
    const absl::StatusOr<json> reply = Post("/v3/kv/range", EncodeRange(range));
    if (!reply.ok()) return reply.status();
    std::vector<ConfigStore::Item> items;
    if (!reply->contains("kvs")) return items;
    for (const json& entry : reply->at("kvs")) {
      ConfigStore::Item& item = items.emplace_back();
      if (!DecodeBytesField(entry, "key", item.key) ||
          !DecodeBytesField(entry, "value", item.value) ||
          !absl::StartsWith(item.key, options_.key_prefix)) {
        return absl::InternalError("etcd returned a malformed key or value");
      }
      item.key.erase(0, options_.key_prefix.size());
    }
    return items;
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

 private:
  std::string EncodeKey(const std::string& key) const {
    return absl::Base64Escape(options_.key_prefix + key);
  }

  json EncodeRange(const ConfigStore::KeyRange& range) const {
    return {{"key", EncodeKey(range.begin)}, {"range_end", EncodeKey(range.end)}};
  }

  // Moves to the next endpoint after any error, but only resends a request that was never sent.
  absl::StatusOr<json> Post(const char* path, const json& request) {
    const std::string body = request.dump();
    std::string error;
    for (size_t attempt = 0; attempt < endpoints_.size(); ++attempt) {
      const Endpoint& endpoint = endpoints_[endpoint_index_];
      const httplib::Result result = endpoint.client->Post(path, body, "application/json");
      if (result && result->status == kHttpOk) {
        json reply = json::parse(result->body, nullptr, /*allow_exceptions=*/false);
        if (reply.is_object() && reply.value("header", json()).is_object()) return reply;
      }
      error =
          fmt::format("etcd at {}: {}", endpoint.name,
                      result ? fmt::format("HTTP status {}: {}", result->status,
                                           absl::CEscape(result->body.substr(0, kMaxErrorBytes)))
                             : "HTTP error " + httplib::to_string(result.error()));
      endpoint_index_ = (endpoint_index_ + 1) % endpoints_.size();
      if (result.error() != httplib::Error::Connection) break;
    }
    return absl::UnavailableError(error);
  }

  std::vector<Endpoint> endpoints_;
  EtcdOptions options_;
  size_t endpoint_index_ = 0;
  uint32_t swap_count_ = 0;
  json revision_;  // The gateway encodes 64-bit integers as strings; they are passed through.
  json compaction_revision_;
};

class EtcdStore final : public ConfigStore {
 public:
  EtcdStore(EventLoop& loop, EtcdClient client)
      : loop_(loop), client_(std::move(client)), worker_([this] { RunWorker(); }) {}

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
      client_.CompactIfDue();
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
  const std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);  // Read on the loop only.
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<Callback> jobs_;
  bool is_stopping_ = false;
  std::thread worker_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<ConfigStore>> CreateEtcdStore(EventLoop& loop, EtcdOptions options) {
  if (options.endpoints.empty()) return absl::InvalidArgumentError("no etcd endpoint is given");
  std::vector<Endpoint> endpoints;
  for (const std::string& name : options.endpoints) {
    absl::StatusOr<Endpoint> endpoint = CreateEndpoint(name, options);
    if (!endpoint.ok()) return endpoint.status();
    endpoints.push_back(*std::move(endpoint));
  }
  return std::make_unique<EtcdStore>(loop, EtcdClient(std::move(endpoints), std::move(options)));
}

}  // namespace pairkv
