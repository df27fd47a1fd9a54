#include "runtime/authentication_limiter.h"

namespace pairkv {
namespace {

constexpr size_t kMaxAdmittedCount = 256;
// A waiter evicts only a holder of this age, so that a mass reconnect fails no handshake. A client
// that opens thousands of connections needs seconds to return to the first. A peer waits for 5 s.
constexpr Duration kMinAdmittedDuration = std::chrono::seconds(4);
constexpr Duration kEvictionInterval = std::chrono::milliseconds(20);

}  // namespace

void AuthenticationLimiter::Entry::LeaveLimiter() {
  if (list_ == nullptr) return;
  std::exchange(list_, nullptr)->erase(position_);
  if (!limiter_->waiters_.empty()) limiter_->admission_timer_.Start(Duration::zero());
}

bool AuthenticationLimiter::EvictOldestHolder(Duration min_age) {
  if (holders_.empty() || runtime_.GetTime() - holders_.front()->start_time_ < min_age) {
    return false;
  }
  Entry& entry = *holders_.front();
  entry.LeaveLimiter();
  runtime_.counters().Increment("unauthenticated_connections_evicted");
  entry.OnEvicted();
  return true;
}

bool AuthenticationLimiter::TryAdmit(Entry& entry) {
  if (entry.list_ == nullptr) {
    AppendEntry(holders_.size() < kMaxAdmittedCount ? holders_ : waiters_, entry);
  }
  if (!waiters_.empty()) eviction_timer_.Start(kEvictionInterval);
  return entry.list_ == &holders_;
}

void AuthenticationLimiter::AppendEntry(std::list<Entry*>& list, Entry& entry) {
  entry.LeaveLimiter();
  entry.limiter_ = this;
  entry.list_ = &list;
  entry.position_ = list.insert(list.end(), &entry);
  entry.start_time_ = runtime_.GetTime();
}

// The newest goes first: behind thousands of stalled handshakes, every waiter would time out.
void AuthenticationLimiter::AdmitWaiters() {
  while (!waiters_.empty() &&
         (holders_.size() < kMaxAdmittedCount || EvictOldestHolder(kMinAdmittedDuration))) {
    Entry& entry = *waiters_.back();
    AddHolder(entry);
    entry.OnAdmitted();
  }
  if (!waiters_.empty()) eviction_timer_.Start(kEvictionInterval);
}

}  // namespace pairkv
