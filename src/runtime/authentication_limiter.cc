#include "runtime/authentication_limiter.h"

#include "policy/transport_tuning.h"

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

void AuthenticationLimiter::AddWaiter(Entry& entry) {
  AppendEntry(waiters_, entry);
  admission_timer_.Start(Duration::zero());
}

void AuthenticationLimiter::AddDialer(Entry& entry, bool has_started) {
  AppendEntry(dialers_, entry);
  if (has_started) dialers_.splice(dialers_.begin(), dialers_, entry.position_);
  admission_timer_.Start(Duration::zero());
}

void AuthenticationLimiter::AppendEntry(std::list<Entry*>& list, Entry& entry) {
  entry.LeaveLimiter();
  entry.limiter_ = this;
  entry.list_ = &list;
  entry.position_ = list.insert(list.end(), &entry);
  entry.start_time_ = runtime_.GetTime();
}

AuthenticationLimiter::Entry* AuthenticationLimiter::AdmitNextEntry() {
  if (!dialers_.empty()) {
    Entry* dialer = dialers_.front();
    dialer->LeaveLimiter();
    return dialer;
  }
  const bool is_full = holders_.size() >= kMaxAdmittedCount;
  if (is_full && !EvictOldestHolder(kMinAdmittedDuration)) return nullptr;
  // Behind thousands of stalled handshakes, or in a queue as long as the peers' timeout, every
  // waiter would time out. Then the newest goes first.
  const bool is_overloaded =
      is_full || runtime_.GetTime() - waiters_.front()->start_time_ >= kMinAdmittedDuration;
  Entry* waiter = is_overloaded ? waiters_.back() : waiters_.front();
  AddHolder(*waiter);
  return waiter;
}

void AuthenticationLimiter::AdmitWaiters() {
  const Time end_time = runtime_.ReadPreciseTime() + runtime_.GetTransportTuning().input_slice;
  while (!dialers_.empty() || !waiters_.empty()) {
    Entry* entry = AdmitNextEntry();
    if (entry == nullptr) return eviction_timer_.Start(kEvictionInterval);
    entry->OnAdmitted();
    if (runtime_.ReadPreciseTime() >= end_time) return admission_timer_.Start(Duration::zero());
  }
}

}  // namespace pairkv
