#include "transaction/reservations.h"

#include <algorithm>
#include <utility>

namespace pairkv {
namespace {

// This many waiters lock their other keys ahead of their turn.
constexpr size_t kPrepareLookahead = 6;
// A queue has a backlog once its oldest attempt has waited this long.
constexpr Duration kBacklogAge = std::chrono::milliseconds(40);
// In a backlog the oldest attempt gets a turn after this many others, so none starves.
constexpr uint32_t kMaxBypassCount = 3;

bool IsReady(const Attempt& attempt) {
  return attempt.phase == Attempt::Phase::kQueued && !attempt.is_released;
}

}  // namespace

bool Reservations::Queue::HasBacklog(Time now) const {
  return !waiters.empty() && now - waiters.front().join_time >= kBacklogAge;
}

std::deque<Reservations::Waiter>::iterator Reservations::Queue::FindWaiter(const Attempt& attempt) {
  return std::ranges::find(waiters, &attempt, &Waiter::attempt);
}

Attempt* Reservations::Queue::ChooseHolder(Time now) {
  const size_t candidate_count = std::min(waiters.size(), kPrepareLookahead);
  if (HasBacklog(now) && bypass_count < kMaxBypassCount) {
    for (size_t index = 0; index < candidate_count; ++index) {
      const Waiter& waiter = waiters[waiters.size() - 1 - index];
      if (now - waiter.join_time >= kBacklogAge) break;
      if (!IsReady(*waiter.attempt)) continue;
      ++bypass_count;
      return waiter.attempt;
    }
  }
  bypass_count = 0;
  for (size_t index = 0; index < candidate_count; ++index) {
    if (IsReady(*waiters[index].attempt)) return waiters[index].attempt;
  }
  return nullptr;
}

void Reservations::Queue::GiveTurn(Attempt& attempt) {
  waiters.erase(FindWaiter(attempt));
  holder = &attempt;
}

bool Reservations::IsCrowded(std::string_view key, Time now) const {
  const auto iterator = queues_.find(key);
  return iterator != queues_.end() && iterator->second.waiters.size() >= kPrepareLookahead &&
         !iterator->second.HasBacklog(now);
}

Attempt* Reservations::FindHolder(std::string_view key) const {
  const auto iterator = queues_.find(key);
  return iterator == queues_.end() ? nullptr : iterator->second.holder;
}

Attempt* Reservations::FindAttemptToPrepare(std::string_view key) const {
  const auto iterator = queues_.find(key);
  if (iterator == queues_.end()) return nullptr;
  const std::deque<Waiter>& waiters = iterator->second.waiters;
  for (size_t index = 0; index < std::min(waiters.size(), kPrepareLookahead); ++index) {
    if (waiters[index].attempt->is_released) return waiters[index].attempt;
  }
  return nullptr;
}

void Reservations::Join(std::string_view key, Attempt& attempt, Time now) {
  queues_[attempt.contended_key.emplace(key)].waiters.push_back({&attempt, now});
}

bool Reservations::TryTakeTurn(Attempt& attempt) {
  Queue& queue = queues_.at(*attempt.contended_key);
  if (queue.holder == nullptr) queue.GiveTurn(attempt);
  return queue.holder == &attempt;
}

void Reservations::Transfer(Attempt& attempt, Attempt& successor) {
  Queue& queue = queues_.at(*attempt.contended_key);
  (queue.holder == &attempt ? queue.holder : queue.FindWaiter(attempt)->attempt) = &successor;
  successor.contended_key = std::exchange(attempt.contended_key, std::nullopt);
}

bool Reservations::Leave(Attempt& attempt, Time now) {
  const auto iterator = queues_.find(*std::exchange(attempt.contended_key, std::nullopt));
  Queue& queue = iterator->second;
  if (queue.holder == &attempt) {
    queue.holder = nullptr;
  } else {
    queue.waiters.erase(queue.FindWaiter(attempt));
  }
  if (queue.holder == nullptr && queue.waiters.empty()) {
    queues_.erase(iterator);
    return false;
  }
  if (queue.holder == nullptr) {
    if (Attempt* next = queue.ChooseHolder(now)) queue.GiveTurn(*next);
  }
  return true;
}

}  // namespace pairkv
