// Conversion of "host:port" to socket addresses.
#ifndef PAIRKV_RUNTIME_RESOLVER_H_
#define PAIRKV_RUNTIME_RESOLVER_H_

#include <sys/socket.h>

#include <map>
#include <string>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/thread_pool.h"

namespace pairkv {

struct Endpoint {
  sockaddr_storage storage{};
  socklen_t length = 0;

  const sockaddr* address() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

// A non-empty list, IPv4 first.
using Endpoints = absl::StatusOr<std::vector<Endpoint>>;

// Returns the host part of `address`, without the brackets of an IPv6 literal.
std::string GetHost(const std::string& address);

// Blocks while it looks up a host name. Without `allow_lookup`, a name gives kNotFound instead.
Endpoints ResolveAddress(const std::string& address, bool allow_lookup);

// Looks up host names on other threads, with one lookup at a time for each address.
class Resolver {
 public:
  using ResultCallback = absl::AnyInvocable<void(const Endpoints&)>;

  explicit Resolver(EventLoop& loop) : loop_(loop) {}

  // Calls `done` on the event loop, unless the request is cancelled by the returned ID.
  uint64_t Resolve(const std::string& address, ResultCallback done);
  void Cancel(const std::string& address, uint64_t request_id);

 private:
  static constexpr size_t kMaxThreadCount = 4;

  void CompleteLookup(const std::string& address, const Endpoints& endpoints);

  EventLoop& loop_;
  std::map<std::string, std::map<uint64_t, ResultCallback>> requests_;
  uint64_t last_request_id_ = 0;
  ThreadPool threads_{kMaxThreadCount};
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_RESOLVER_H_
