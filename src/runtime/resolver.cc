#include "runtime/resolver.h"

#include <netdb.h>

#include <algorithm>
#include <cstring>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "common/check.h"

namespace pairkv {

std::string GetHost(const std::string& address) {
  std::string host = address.substr(0, address.rfind(':'));
  if (host.starts_with('[') && host.ends_with(']')) return host.substr(1, host.size() - 2);
  return host;
}

Endpoints ResolveAddress(const std::string& address, bool allow_lookup) {
  const size_t colon = address.rfind(':');
  const std::string host = GetHost(address);
  uint32_t port = 0;
  if (colon == std::string::npos || host.empty() ||
      !absl::SimpleAtoi(address.substr(colon + 1), &port) || port > UINT16_MAX) {
    return absl::InvalidArgumentError(
        fmt::format("address \"{}\" is not of the form host:port", absl::CEscape(address)));
  }
  addrinfo hints{};
  hints.ai_socktype = SOCK_STREAM;
  hints.ai_flags = AI_NUMERICSERV | (allow_lookup ? 0 : AI_NUMERICHOST);
  addrinfo* list = nullptr;
  if (const int error = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &list)) {
    return absl::Status(
        allow_lookup ? absl::StatusCode::kUnavailable : absl::StatusCode::kNotFound,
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

uint64_t Resolver::Resolve(const std::string& address, ResultCallback done) {
  if (!requests_.contains(address)) {
    threads_.Submit([this, address] {
      loop_.Post([this, address, endpoints = ResolveAddress(address, /*allow_lookup=*/true)] {
        CompleteLookup(address, endpoints);
      });
    });
  }
  requests_[address].emplace(++last_request_id_, std::move(done));
  return last_request_id_;
}

void Resolver::Cancel(const std::string& address, uint64_t request_id) {
  if (const auto found = requests_.find(address); found != requests_.end()) {
    found->second.erase(request_id);
  }
}

void Resolver::CompleteLookup(const std::string& address, const Endpoints& endpoints) {
  auto& requests = requests_[address];
  while (!requests.empty()) requests.extract(requests.begin()).mapped()(endpoints);
  requests_.erase(address);
}

}  // namespace pairkv
