#include "runtime/resolver.h"

#include <arpa/inet.h>
#include <netdb.h>
#include <sys/un.h>

#include <algorithm>
#include <cstring>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "common/check.h"

namespace pairkv {
namespace {

Endpoints MakeUnixEndpoint(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof(address.sun_path)) {
    return absl::InvalidArgumentError(fmt::format("the socket path \"{}\" exceeds {} bytes",
                                                  absl::CEscape(path),
                                                  sizeof(address.sun_path) - 1));
  }
  path.copy(address.sun_path, path.size());
  Endpoint endpoint{.length = sizeof(address)};
  std::memcpy(&endpoint.storage, &address, sizeof(address));
  return std::vector{endpoint};
}

// `flags` are those of getaddrinfo.
Endpoints ResolveAddress(const std::string& address, int flags) {
  if (const std::string path = GetSocketPath(address); !path.empty()) return MakeUnixEndpoint(path);
  const size_t colon = address.rfind(':');
  const std::string host = GetHost(address);
  uint32_t port = 0;
  if (colon == std::string::npos || host.empty() ||
      !absl::SimpleAtoi(address.substr(colon + 1), &port) || port > UINT16_MAX) {
    return absl::InvalidArgumentError(
        fmt::format("address \"{}\" is not of the form host:port", absl::CEscape(address)));
  }
  if (absl::Status status = CheckHostIsDecimal(host); !status.ok()) return status;
  addrinfo hints{};
  hints.ai_socktype = SOCK_STREAM;
  hints.ai_flags = AI_NUMERICSERV | flags;
  addrinfo* list = nullptr;
  if (const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &list)) {
    return absl::Status(
        error == EAI_NONAME ? absl::StatusCode::kNotFound : absl::StatusCode::kUnavailable,
        fmt::format("resolve \"{}\": {}", absl::CEscape(host), gai_strerror(error)));
  }
  std::vector<Endpoint> endpoints;
  for (const addrinfo* item = list; item != nullptr; item = item->ai_next) {
    Endpoint& endpoint = endpoints.emplace_back();
    endpoint.length = item->ai_addrlen;
    std::memcpy(&endpoint.storage, item->ai_addr, item->ai_addrlen);
  }
  freeaddrinfo(list);
  std::stable_partition(endpoints.begin(), endpoints.end(), [](const Endpoint& endpoint) {
    return endpoint.storage.ss_family == AF_INET;
  });
  return endpoints;
}

}  // namespace

std::string GetHost(const std::string& address) {
  std::string host = address.substr(0, address.rfind(':'));
  if (host.starts_with('[') && host.ends_with(']')) return host.substr(1, host.size() - 2);
  return host;
}

std::string GetSocketPath(const std::string& address) {
  return address.starts_with("unix:/") ? address.substr(address.find('/')) : "";
}

absl::Status CheckHostIsDecimal(const std::string& host) {
  in_addr address{};
  if (inet_aton(host.c_str(), &address) == 0 || inet_pton(AF_INET, host.c_str(), &address) == 1) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      fmt::format("IPv4 address \"{}\" must be four decimal numbers without leading zeros",
                  absl::CEscape(host)));
}

Endpoints ParseAddress(const std::string& address) {
  return ResolveAddress(address, AI_NUMERICHOST);
}

Endpoints LookUpAddress(const std::string& address) { return ResolveAddress(address, 0); }

// getaddrinfo cannot be interrupted, so another thread waits for it.
Resolver::~Resolver() {
  {
    const std::lock_guard lock(mailbox_->mutex);
    mailbox_->loop = nullptr;
  }
  const auto is_running = [](const auto& item) {
    return item.second.lookup_start_time.has_value();
  };
  if (std::ranges::any_of(entries_, is_running)) {
    std::thread([threads = std::move(threads_)]() mutable { threads.reset(); }).detach();
  }
}

uint64_t Resolver::Resolve(const std::string& address, ResultCallback done) {
  Entry& entry = entries_[address];
  StartLookup(address, entry);
  entry.requests.emplace(++last_request_id_, std::move(done));
  if (!entry.last_endpoints.empty()) {
    if (!entry.wait_timer) {
      entry.wait_timer.emplace(loop_, [&entry] { CompleteRequests(entry, entry.last_endpoints); });
    }
    entry.wait_timer->Start(*entry.lookup_start_time + max_wait_ - loop_.GetTime());
  }
  return last_request_id_;
}

void Resolver::Cancel(const std::string& address, uint64_t request_id) {
  if (const auto found = entries_.find(address); found != entries_.end()) {
    found->second.requests.erase(request_id);
  }
}

void Resolver::Prefetch(const std::string& address) {
  if (!absl::IsNotFound(ParseAddress(address).status())) return;
  if (Entry& entry = entries_[address]; entry.last_endpoints.empty()) StartLookup(address, entry);
}

void Resolver::StartLookup(const std::string& address, Entry& entry) {
  if (entry.lookup_start_time) return;
  entry.lookup_start_time = loop_.GetTime();
  threads_->Submit([mailbox = mailbox_, look_up = look_up_, address, &entry] {
    const Endpoints endpoints = look_up(address);
    const std::lock_guard lock(mailbox->mutex);
    if (mailbox->loop == nullptr) return;
    mailbox->loop->Post([&entry, endpoints] { CompleteLookup(entry, endpoints); });
  });
}

void Resolver::CompleteLookup(Entry& entry, const Endpoints& endpoints) {
  entry.lookup_start_time.reset();
  entry.wait_timer.reset();
  if (endpoints.ok()) entry.last_endpoints = *endpoints;
  if (absl::IsNotFound(endpoints.status())) entry.last_endpoints.clear();
  CompleteRequests(entry, entry.last_endpoints.empty() ? endpoints : entry.last_endpoints);
}

void Resolver::CompleteRequests(Entry& entry, const Endpoints& endpoints) {
  while (!entry.requests.empty()) {
    entry.requests.extract(entry.requests.begin()).mapped()(endpoints);
  }
}

}  // namespace pairkv
