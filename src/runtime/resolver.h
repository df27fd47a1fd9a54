// Conversion of "host:port" to socket addresses.
#ifndef PAIRKV_RUNTIME_RESOLVER_H_
#define PAIRKV_RUNTIME_RESOLVER_H_

#include <sys/socket.h>

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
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

// Returns the path of an `address` of the form "unix:/path", and otherwise an empty string.
std::string GetSocketPath(const std::string& address);

// Refuses the legacy forms of an IPv4 address, in which getaddrinfo reads "10.0.0.010" as 10.0.0.8.
absl::Status CheckHostIsDecimal(const std::string& host);

// Returns kNotFound if `address` has a host name instead of a numeric host.
Endpoints ParseAddress(const std::string& address);
// Blocks while it looks up a host name. Returns kNotFound if a name server denies that the name
// exists, and kUnavailable if none answers.
Endpoints LookUpAddress(const std::string& address);

// Looks up host names on other threads, with one lookup at a time for each address. While name
// servers are slow or fail, it answers with the last result of each address.
class Resolver {
 public:
  using ResultCallback = absl::AnyInvocable<void(const Endpoints&)>;
  // Blocks. Called on several threads at once.
  using LookupFunction = std::function<Endpoints(const std::string& address)>;

  // A request for an address with an earlier result waits for at most `max_wait`.
  Resolver(EventLoop& loop, Duration max_wait, LookupFunction look_up = LookUpAddress)
      : loop_(loop), max_wait_(max_wait), look_up_(std::move(look_up)) {
    mailbox_->loop = &loop;
  }
  // Does not wait for running lookups.
  ~Resolver();

  // Calls `done` on the event loop, unless the request is cancelled by the returned ID.
  uint64_t Resolve(const std::string& address, ResultCallback done);
  void Cancel(const std::string& address, uint64_t request_id);
  // Starts a lookup if `address` has a host name and no earlier result.
  void Prefetch(const std::string& address);

 private:
  // Each lookup can block one for seconds.
  static constexpr size_t kMaxThreadCount = 16;

  struct Entry {
    std::vector<Endpoint> last_endpoints;
    std::optional<Time> lookup_start_time;  // Set while a lookup runs.
    std::map<uint64_t, ResultCallback> requests;
    std::optional<Timer> wait_timer;
  };

  // Where the lookups post their results.
  struct Mailbox {
    std::mutex mutex;
    EventLoop* loop = nullptr;  // Null once the resolver is destroyed.
  };

  void StartLookup(const std::string& address, Entry& entry);
  static void CompleteLookup(Entry& entry, const Endpoints& endpoints);
  static void CompleteRequests(Entry& entry, const Endpoints& endpoints);

  EventLoop& loop_;
  const Duration max_wait_;
  const LookupFunction look_up_;
  std::map<std::string, Entry> entries_;  // By address.
  uint64_t last_request_id_ = 0;
  const std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  std::unique_ptr<ThreadPool> threads_ = std::make_unique<ThreadPool>(kMaxThreadCount);
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_RESOLVER_H_
