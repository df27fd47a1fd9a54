#include "client/unknown_sends.h"

#include <algorithm>
#include <atomic>
#include <list>
#include <mutex>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {
// The earliest requests of an outage are those that can have applied, so later ones are dropped.
constexpr size_t kMaxSendCount = 100'000;
constexpr uint32_t kTickCountPerTtl = 4;
}  // namespace

struct UnknownSendTable {
  struct Entry {
    UnknownSends::Send send;
    const UnknownSends* sender = nullptr;
  };
  struct TokenSends {
    std::list<Entry> entries;              // Oldest first, and never empty.
    const UnknownSends* ticker = nullptr;  // The one client that raises `idle_tick_count`.
    uint32_t idle_tick_count = 0;  // Ticks and not a time, so that a pause forgets no token.
  };

  // Written under `mutex`. While it is 0, as it usually is, no call takes that.
  std::atomic<size_t> send_count = 0;
  std::mutex mutex;
  absl::flat_hash_map<uint64_t, TokenSends> tokens;  // By the hash of the token.
};

std::shared_ptr<UnknownSendTable> CreateUnknownSendTable() {
  return std::make_shared<UnknownSendTable>();
}

void UnknownSends::AddSend(std::string_view token, Send send) {
  const std::lock_guard lock(table_->mutex);
  if (table_->send_count == kMaxSendCount) return;
  ++table_->send_count;
  send.unix_time =
      std::chrono::milliseconds(runtime_.GetUnixTimeMs()) - (runtime_.GetTime() - send.time);
  UnknownSendTable::TokenSends& sends = table_->tokens[HashBytes(token)];
  if (sends.ticker == nullptr) sends.ticker = this;
  // Concurrent calls end in any order.
  const auto earlier =
      std::find_if(sends.entries.rbegin(), sends.entries.rend(),
                   [&](const auto& other) { return other.send.time <= send.time; });
  sends.entries.insert(earlier.base(), {std::move(send), this});
  timer_.Start(token_ttl_ / kTickCountPerTtl);
}

const UnknownSends::Send* UnknownSends::FindExpiringSend(std::string_view token, int64_t ttl_ms,
                                                         Time deadline) {
  if (table_->send_count == 0) return nullptr;
  const std::lock_guard lock(table_->mutex);
  const auto sends = table_->tokens.find(HashBytes(token));
  if (sends == table_->tokens.end()) return nullptr;
  sends->second.idle_tick_count = 0;
  const auto& [oldest, sender] = sends->second.entries.front();
  const Time now = runtime_.GetTime();
  // The monotonic clock may stand still in a suspended machine.
  const Duration age = std::max<Duration>(
      now - oldest.time, std::chrono::milliseconds(runtime_.GetUnixTimeMs()) - oldest.unix_time);
  if (age + (deadline - now) < std::chrono::milliseconds(ttl_ms)) return nullptr;
  found_send_ = oldest;
  if (sender != this) found_send_.resolve_body.clear();
  return &found_send_;
}

void UnknownSends::RemoveSend(std::string_view token, std::string_view resolve_body) {
  const std::lock_guard lock(table_->mutex);
  const auto sends = table_->tokens.find(HashBytes(token));
  if (sends == table_->tokens.end()) return;
  std::list<UnknownSendTable::Entry>& entries = sends->second.entries;
  if (entries.front().sender != this || entries.front().send.resolve_body != resolve_body) return;
  --table_->send_count;
  entries.pop_front();
  if (entries.empty()) table_->tokens.erase(sends);
}

void UnknownSends::RefreshToken(std::string_view token) {
  const std::lock_guard lock(table_->mutex);
  const auto sends = table_->tokens.find(HashBytes(token));
  if (sends != table_->tokens.end()) sends->second.idle_tick_count = 0;
}

void UnknownSends::RemoveToken(std::string_view token) {
  if (table_->send_count == 0) return;
  const std::lock_guard lock(table_->mutex);
  if (const auto sends = table_->tokens.extract(HashBytes(token)))
    table_->send_count -= sends.mapped().entries.size();
}

void UnknownSends::RemoveIdleTokens() {
  const std::lock_guard lock(table_->mutex);
  for (auto next = table_->tokens.begin(); next != table_->tokens.end();) {
    const auto sends = next++;
    if (sends->second.ticker != this || ++sends->second.idle_tick_count <= kTickCountPerTtl)
      continue;
    table_->send_count -= sends->second.entries.size();
    table_->tokens.erase(sends);
  }
  if (!table_->tokens.empty()) timer_.Start(token_ttl_ / kTickCountPerTtl);
}

}  // namespace pairkv
