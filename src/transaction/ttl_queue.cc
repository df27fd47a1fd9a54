#include "transaction/ttl_queue.h"

#include <algorithm>
#include <utility>

#include "protocol/keys.h"
#include "protocol/operation_traits.h"

namespace pairkv {
namespace {

bool UsesTtl(const OperationView& operation) {
  return !IsTokenKey(operation.key) &&
         (IsExpire(operation.code) || operation.code == OpCode::kGetTtl ||
          (operation.code == OpCode::kSet && operation.number != 0));
}

}  // namespace

void TtlQueue::AddTicket(Ticket ticket, const KeyTable& table, OperationSpan operations,
                         uint64_t now_ms) {
  std::vector<uint64_t> key_hashes;
  for (const OperationView& operation : operations) {
    if (!UsesTtl(operation)) continue;
    ++states_by_key_[keys_by_ticket_[ticket].emplace_back(operation.key)].reference_count;
    key_hashes.push_back(HashBytes(operation.key));
  }
  if (key_hashes.empty()) return;
  queue_.AddTicket(ticket, key_hashes);
  RecordChanges(ticket, table, now_ms);
}

uint64_t TtlQueue::RecordChanges(Ticket ticket, const KeyTable& table, uint64_t time_ms) {
  const auto keys = keys_by_ticket_.find(ticket);
  if (keys == keys_by_ticket_.end()) return 0;
  uint64_t last_change_time_ms = 0;
  for (const std::string& key : keys->second) {
    KeyState& state = states_by_key_.at(key);
    const RecordView record = table.Find(key);
    const auto expiry_ms =
        record.type != ValueType::kNone ? std::optional(record.expiry_ms) : std::nullopt;
    if (std::exchange(state.expiry_ms, expiry_ms) != expiry_ms) state.change_time_ms = time_ms;
    last_change_time_ms = std::max(last_change_time_ms, state.change_time_ms);
  }
  return last_change_time_ms;
}

std::vector<Ticket> TtlQueue::RemoveTicket(Ticket ticket) {
  const auto keys = keys_by_ticket_.extract(ticket);
  if (keys.empty()) return {};
  for (const std::string& key : keys.mapped()) {
    if (--states_by_key_.at(key).reference_count == 0) states_by_key_.erase(key);
  }
  return queue_.RemoveTicket(ticket);
}

}  // namespace pairkv
