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
// A retry is overdue after this many mean turns. Fewer would preempt every turn of a slow client.
constexpr int kTurnTimeoutFactor = 5;
constexpr Duration kMinTurnTimeout = std::chrono::milliseconds(2);
constexpr Duration kMinSlowTurnDuration = std::chrono::milliseconds(2);
constexpr int kAveragedTurnCount = 16;
constexpr uint32_t kMaxTimeoutExponent = 8;

bool IsReady(const Attempt& attempt) {
  return attempt.phase == Attempt::Phase::kQueued && !attempt.is_released;
}

}  // namespace

bool Reservations::Queue::HasBacklog(Time now) const {
  return !waiters.empty() && now - waiters.front()->turn.join_time >= kBacklogAge;
}

void Reservations::Queue::AddWaiter(Attempt& attempt) {
  const auto get_join_time = [](const Attempt* waiter) { return waiter->turn.join_time; };
  waiters.insert(std::ranges::upper_bound(waiters, attempt.turn.join_time, {}, get_join_time),
                 &attempt);
}

Attempt* Reservations::Queue::ChooseWaiter(Time now) {
  const size_t candidate_count = std::min(waiters.size(), kPrepareLookahead);
  if (HasBacklog(now) && bypass_count < kMaxBypassCount) {
    for (size_t index = 0; index < candidate_count; ++index) {
      Attempt* waiter = waiters[waiters.size() - 1 - index];
      if (now - waiter->turn.join_time >= kBacklogAge) break;
      if (!IsReady(*waiter)) continue;
      ++bypass_count;
      return waiter;
    }
  }
  bypass_count = 0;
  for (size_t index = 0; index < candidate_count; ++index) {
    if (IsReady(*waiters[index])) return waiters[index];
  }
  return nullptr;
}

void Reservations::Queue::PassTurn(Time now) {
  Attempt* next = ChooseWaiter(now);
  if (next == nullptr && !voters.empty()) next = voters.front();
  if (next != nullptr) Remove(*next);
  holder = next;
}

void Reservations::Queue::PreemptHolder() {
  Attempt* attempt = std::exchange(holder, nullptr);
  if (attempt == nullptr) return;
  if (attempt->phase == Attempt::Phase::kQueued) return AddWaiter(*attempt);
  preempted.push_back(attempt);
}

Attempt*& Reservations::Queue::FindEntry(const Attempt& attempt) {
  if (holder == &attempt) return holder;
  for (std::vector<Attempt*>* attempts : {&voters, &preempted}) {
    if (const auto entry = std::ranges::find(*attempts, &attempt); entry != attempts->end()) {
      return *entry;
    }
  }
  return *std::ranges::find(waiters, &attempt);
}

void Reservations::Queue::Remove(Attempt& attempt) {
  if (holder == &attempt) {
    holder = nullptr;
  } else if (std::erase(voters, &attempt) + std::erase(preempted, &attempt) == 0) {
    waiters.erase(std::ranges::find(waiters, &attempt));
  }
}

bool Reservations::IsCrowded(std::string_view key, Time now) const {
  const auto iterator = queues_.find(key);
  return iterator != queues_.end() && iterator->second.waiters.size() >= kPrepareLookahead &&
         !iterator->second.HasBacklog(now);
}

bool Reservations::HasSlowTurns() const {
  return has_measured_turn_ && mean_turn_duration_ >= kMinSlowTurnDuration;
}

Attempt* Reservations::FindHolder(std::string_view key) const {
  const auto iterator = queues_.find(key);
  return iterator == queues_.end() ? nullptr : iterator->second.holder;
}

absl::InlinedVector<Attempt*, 4> Reservations::ListPastHolders(std::string_view key) const {
  absl::InlinedVector<Attempt*, 4> attempts;
  if (const auto iterator = queues_.find(key); iterator != queues_.end()) {
    const Queue& queue = iterator->second;
    if (queue.holder != nullptr) attempts.push_back(queue.holder);
    attempts.insert(attempts.end(), queue.preempted.begin(), queue.preempted.end());
  }
  return attempts;
}

Attempt* Reservations::FindAttemptToPrepare(std::string_view key) const {
  const auto iterator = queues_.find(key);
  if (iterator == queues_.end()) return nullptr;
  const std::deque<Attempt*>& waiters = iterator->second.waiters;
  for (size_t index = 0; index < std::min(waiters.size(), kPrepareLookahead); ++index) {
    if (waiters[index]->is_released) return waiters[index];
  }
  return nullptr;
}

void Reservations::Join(std::string_view key, Attempt& attempt, Time now) {
  Queue& queue = queues_[attempt.contended_key.emplace(key)];
  attempt.turn.join_time = now;
  if (!attempt.turn.is_early) {
    queue.AddWaiter(attempt);
  } else if (queue.holder == nullptr) {
    queue.holder = &attempt;
  } else {
    queue.voters.push_back(&attempt);
  }
}

bool Reservations::TryTakeTurn(Attempt& attempt, bool is_current) {
  Queue& queue = queues_.at(*attempt.contended_key);
  attempt.turn.is_early = false;
  if (queue.holder == &attempt) return true;
  // Committing at once wastes the holder's round trip, but waiting would waste that of `attempt`.
  const bool has_won_race =
      is_current && std::ranges::find(queue.preempted, &attempt) != queue.preempted.end();
  queue.Remove(attempt);
  if (queue.holder != nullptr && !queue.holder->turn.is_early && !has_won_race) {
    queue.AddWaiter(attempt);
    return false;
  }
  queue.PreemptHolder();
  queue.holder = &attempt;
  return true;
}

void Reservations::Transfer(Attempt& attempt, Attempt& successor) {
  queues_.at(*attempt.contended_key).FindEntry(attempt) = &successor;
  successor.contended_key = std::exchange(attempt.contended_key, std::nullopt);
  successor.turn = attempt.turn;
}

bool Reservations::Leave(Attempt& attempt, Time now) {
  const auto iterator = queues_.find(*std::exchange(attempt.contended_key, std::nullopt));
  Queue& queue = iterator->second;
  queue.Remove(attempt);
  if (queue.holder == nullptr) queue.PassTurn(now);
  if (queue.holder != nullptr || !queue.waiters.empty() || !queue.preempted.empty()) return true;
  queues_.erase(iterator);
  return false;
}

// A caller that has lost a turn gets twice the time, so a slow one succeeds. Each overdue turn
// halves the next, so any number of absent callers delay the key by at most twice the timeout.
Time Reservations::StartTurn(Attempt& holder, Time now) {
  Queue& queue = queues_.at(*holder.contended_key);
  const auto compute_factor = [](uint32_t count) {
    return 1 << std::min(count, kMaxTimeoutExponent);
  };
  const Duration base_timeout = std::max(kTurnTimeoutFactor * mean_turn_duration_, kMinTurnTimeout);
  holder.turn.start_time = now;
  queue.turn_deadline =
      now + std::min(base_timeout * compute_factor(holder.turn.count++), kMaxTurnTimeout) /
                compute_factor(queue.timeout_count);
  return queue.turn_deadline;
}

void Reservations::RecordRetry(const Attempt& attempt, Time now) {
  queues_.at(*attempt.contended_key).timeout_count = 0;
  has_measured_turn_ = true;
  mean_turn_duration_ += (now - attempt.turn.start_time - mean_turn_duration_) / kAveragedTurnCount;
}

Time Reservations::ExpireTurns(Time now, std::vector<std::string>& advanced_keys) {
  Time next_deadline = Time::max();
  const auto old_key_count = std::ssize(advanced_keys);
  for (auto& [key, queue] : queues_) {
    if (queue.holder == nullptr || queue.holder->phase != Attempt::Phase::kIdle) continue;
    if (now < queue.turn_deadline) {
      next_deadline = std::min(next_deadline, queue.turn_deadline);
      continue;
    }
    ++queue.timeout_count;
    queue.PreemptHolder();
    queue.PassTurn(now);
    advanced_keys.push_back(key);
  }
  std::sort(advanced_keys.begin() + old_key_count, advanced_keys.end());  // For determinism.
  return next_deadline;
}

}  // namespace pairkv
