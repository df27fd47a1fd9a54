#include "policy/overlap_queue.h"

#include "common/check.h"

namespace pairkv {

void OverlapQueue::AddTicket(Ticket ticket, std::span<const uint64_t> key_hashes) {
  Entry entry;
  for (const uint64_t key_hash : key_hashes) {
    std::list<Ticket>& tickets = tickets_by_key_[key_hash];
    if (!tickets.empty() && tickets.back() == ticket) continue;
    if (!tickets.empty()) ++entry.blocked_key_count;
    entry.elements.emplace_back(key_hash, tickets.insert(tickets.end(), ticket));
  }
  PAIRKV_CHECK(entries_.emplace(ticket, std::move(entry)).second, "ticket={} is already queued",
               ticket);
}

bool OverlapQueue::IsBlocked(Ticket ticket) const {
  const auto entry = entries_.find(ticket);
  return entry != entries_.end() && entry->second.blocked_key_count > 0;
}

std::vector<Ticket> OverlapQueue::RemoveTicket(Ticket ticket) {
  std::vector<Ticket> unblocked_tickets;
  const auto entry = entries_.extract(ticket);
  if (entry.empty()) return unblocked_tickets;
  for (const auto& [key_hash, element] : entry.mapped().elements) {
    std::list<Ticket>& tickets = tickets_by_key_.at(key_hash);
    const bool was_oldest = element == tickets.begin();
    tickets.erase(element);
    if (tickets.empty()) {
      tickets_by_key_.erase(key_hash);
    } else if (was_oldest && --entries_.at(tickets.front()).blocked_key_count == 0) {
      unblocked_tickets.push_back(tickets.front());
    }
  }
  return unblocked_tickets;
}

}  // namespace pairkv
