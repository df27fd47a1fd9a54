#include "policy/reservation_table.h"

#include <algorithm>

#include "common/check.h"

namespace pairkv {
namespace {
constexpr int kAveragedGrantCount = 16;
constexpr uint32_t kMaxTimeoutShift = 8;
constexpr int kExtendedGrantFactor = 4;
}  // namespace

ReservationTable::Position ReservationTable::GetPosition(Ticket ticket) const {
  const auto entry = entries_.find(ticket);
  return entry == entries_.end() ? Position::kNone : entry->second.position;
}

Ticket ReservationTable::FindHolder(std::string_view key) const {
  const auto queue = queues_.find(key);
  return queue == queues_.end() ? 0 : queue->second.holder;
}

Ticket ReservationTable::FindLastWriter(std::string_view key) const {
  const auto queue = queues_.find(key);
  return queue == queues_.end() || queue->second.writers.empty() ? 0 : queue->second.writers.back();
}

void ReservationTable::AddWaiter(std::string_view key, Ticket ticket, bool accepts_speculation,
                                 Time now) {
  Queues::value_type& queue = *queues_.try_emplace(key).first;
  const Entry entry{&queue, Position::kBacklog, now, {}, accepts_speculation};
  PAIRKV_CHECK(entries_.emplace(ticket, entry).second, "ticket={} is already queued", ticket);
  queue.second.backlog.push_back(ticket);
  FillPositions(queue.second, now);
}

void ReservationTable::AddWriter(Ticket ticket, bool has_known_value, Time now) {
  Queue& queue = GetEntry(ticket).queue->second;
  PAIRKV_CHECK(queue.holder == ticket, "ticket={} is not holder={}", ticket, queue.holder);
  queue.writers.push_back(std::exchange(queue.holder, 0));
  queue.timeout_count = 0;
  GetEntry(ticket).has_known_value = has_known_value;
  MoveTicket(ticket, Position::kWriter);
  SetDeadline(ticket, now + tuning_.response_timeout);
  FillPositions(queue, now);
}

void ReservationTable::RevokeGrant(Ticket ticket) {
  SetDeadline(ticket, GetEntry(ticket).queue->second.grant_time);
}

void ReservationTable::ExtendGrant(Ticket ticket) {
  SetDeadline(ticket, GetEntry(ticket).queue->second.grant_time +
                          kExtendedGrantFactor * tuning_.grant_timeout);
}

void ReservationTable::RecordRetry(Ticket ticket, Time now) {
  Queue& queue = GetEntry(ticket).queue->second;
  PAIRKV_CHECK(queue.holder == ticket, "ticket={} is not holder={}", ticket, queue.holder);
  const Duration duration = now - queue.grant_time;
  round_trip_ +=
      (duration - round_trip_) / (round_trip_ == Duration::zero() ? 1 : kAveragedGrantCount);
  // If the retry is stale again, the ticket gets a new grant.
  queue.lookahead.push_front(std::exchange(queue.holder, 0));
  MoveTicket(ticket, Position::kLookahead);
  FillPositions(queue, now);
}

void ReservationTable::RemoveTicket(Ticket ticket, bool has_committed, Time now) {
  const auto entry = entries_.find(ticket);
  if (entry == entries_.end()) return;
  auto& [key, queue] = *entry->second.queue;
  if (entry->second.position >= Position::kWriter && !has_committed) {
    for (; queue.writers.back() != ticket; queue.writers.pop_back()) {
      queue.lookahead.push_front(queue.writers.back());
      MoveTicket(queue.writers.back(), Position::kLookahead);
    }
  }
  UnlinkTicket(ticket);
  entries_.erase(entry);
  FillPositions(queue, now);
  if (queue.holder == 0 && queue.writers.empty()) queues_.erase(queues_.find(key));
}

Time ReservationTable::RemoveOverdueTickets(Time now) {
  next_deadline_ = Time::max();
  std::vector<Ticket> overdue_tickets;
  for (const auto& [key, queue] : queues_) {
    for (const Ticket ticket : {queue.holder, queue.writers.empty() ? 0 : queue.writers.front()}) {
      if (ticket == 0) continue;
      if (const Time deadline = GetEntry(ticket).deadline; deadline > now) {
        next_deadline_ = std::min(next_deadline_, deadline);
      } else {
        overdue_tickets.push_back(ticket);
      }
    }
  }
  std::ranges::sort(overdue_tickets);  // For determinism.
  for (const Ticket ticket : overdue_tickets) {
    const Entry& entry = GetEntry(ticket);
    Queue& queue = entry.queue->second;
    if (entry.position == Position::kHolder && entry.deadline > queue.grant_time)
      ++queue.timeout_count;
    moved_tickets_.push_back(ticket);
    RemoveTicket(ticket, /*has_committed=*/false, now);
  }
  return next_deadline_;
}

ReservationTable::Entry& ReservationTable::GetEntry(Ticket ticket) {
  const auto entry = entries_.find(ticket);
  PAIRKV_CHECK(entry != entries_.end(), "ticket={} is not queued", ticket);
  return entry->second;
}

void ReservationTable::MoveTicket(Ticket ticket, Position position) {
  GetEntry(ticket).position = position;
  moved_tickets_.push_back(ticket);
}

void ReservationTable::SetDeadline(Ticket ticket, Time deadline) {
  GetEntry(ticket).deadline = deadline;
  next_deadline_ = std::min(next_deadline_, deadline);
}

void ReservationTable::UnlinkTicket(Ticket ticket) {
  const Entry& entry = GetEntry(ticket);
  Queue& queue = entry.queue->second;
  if (entry.position == Position::kHolder) {
    queue.holder = 0;
    return;
  }
  std::deque<Ticket>& tickets = entry.position == Position::kBacklog     ? queue.backlog
                                : entry.position == Position::kLookahead ? queue.lookahead
                                                                         : queue.writers;
  const auto element = std::ranges::find(tickets, ticket);
  PAIRKV_CHECK(element != tickets.end(), "ticket={} is not at position={}", ticket,
               static_cast<int>(entry.position));
  tickets.erase(element);
}

void ReservationTable::FillPositions(Queue& queue, Time now) {
  const auto fill_lookahead = [&] {
    while (queue.lookahead.size() < tuning_.prepare_lookahead && !queue.backlog.empty()) {
      MoveTicket(queue.lookahead.emplace_back(TakeFromBacklog(queue, now)), Position::kLookahead);
    }
  };
  fill_lookahead();
  if (!queue.writers.empty() && GetPosition(queue.writers.front()) == Position::kWriter) {
    MoveTicket(queue.writers.front(), Position::kFirstWriter);
    SetDeadline(queue.writers.front(), GetEntry(queue.writers.front()).deadline);
  }
  if (queue.holder != 0 || queue.lookahead.empty()) return;
  if (!queue.writers.empty() && (queue.writers.size() >= tuning_.max_pending_writer_count ||
                                 !GetEntry(queue.writers.back()).has_known_value ||
                                 !GetEntry(queue.lookahead.front()).accepts_speculation)) {
    return;
  }
  queue.holder = queue.lookahead.front();
  queue.lookahead.pop_front();
  queue.grant_time = now;
  MoveTicket(queue.holder, Position::kHolder);
  // Any number of callers that never retry delay the key by at most twice the timeout.
  SetDeadline(queue.holder,
              now + tuning_.grant_timeout / (1 << std::min(queue.timeout_count, kMaxTimeoutShift)));
  fill_lookahead();
}

// In a backlog the old waiters are late anyway, while a new one can still be on time.
Ticket ReservationTable::TakeFromBacklog(Queue& queue, Time now) {
  const auto is_old = [&](Ticket ticket) {
    return now - GetEntry(ticket).join_time >= tuning_.backlog_age;
  };
  const bool takes_newest = is_old(queue.backlog.front()) && !is_old(queue.backlog.back()) &&
                            queue.bypass_count < tuning_.max_bypass_count;
  queue.bypass_count = takes_newest ? queue.bypass_count + 1 : 0;
  const Ticket ticket = takes_newest ? queue.backlog.back() : queue.backlog.front();
  takes_newest ? queue.backlog.pop_back() : queue.backlog.pop_front();
  return ticket;
}

}  // namespace pairkv
