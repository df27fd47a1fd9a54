#include "client/unknown_sends.h"

#include <algorithm>
#include <utility>

#include "protocol/keys.h"

namespace pairkv {
namespace {
// The earliest requests of an outage are those that can have applied, so later ones are dropped.
constexpr size_t kMaxSendCount = 100'000;
constexpr uint32_t kTickCountPerTtl = 4;
}  // namespace

void UnknownSends::AddSend(std::string_view token, Send send) {
  if (send_count_ == kMaxSendCount) return;
  ++send_count_;
  send.unix_time =
      std::chrono::milliseconds(runtime_.GetUnixTimeMs()) - (runtime_.GetTime() - send.time);
  std::list<Send>& sends = tokens_[HashBytes(token)].sends;
  // Concurrent calls end in any order.
  const auto earlier = std::find_if(sends.rbegin(), sends.rend(),
                                    [&](const Send& other) { return other.time <= send.time; });
  sends.insert(earlier.base(), std::move(send));
  timer_.Start(token_ttl_ / kTickCountPerTtl);
}

const UnknownSends::Send* UnknownSends::FindExpiringSend(std::string_view token, int64_t ttl_ms,
                                                         Time deadline) {
  const auto entry = tokens_.find(HashBytes(token));
  if (entry == tokens_.end()) return nullptr;
  entry->second.idle_tick_count = 0;
  const Send& oldest = entry->second.sends.front();
  const Time now = runtime_.GetTime();
  // The monotonic clock may stand still in a suspended machine.
  const Duration age = std::max<Duration>(
      now - oldest.time, std::chrono::milliseconds(runtime_.GetUnixTimeMs()) - oldest.unix_time);
  return age + (deadline - now) >= std::chrono::milliseconds(ttl_ms) ? &oldest : nullptr;
}

void UnknownSends::RemoveSend(std::string_view token, std::string_view resolve_body) {
  const auto entry = tokens_.find(HashBytes(token));
  if (entry == tokens_.end() || entry->second.sends.front().resolve_body != resolve_body) return;
  --send_count_;
  entry->second.sends.pop_front();
  if (entry->second.sends.empty()) tokens_.erase(entry);
}

void UnknownSends::RefreshToken(std::string_view token) {
  const auto entry = tokens_.find(HashBytes(token));
  if (entry != tokens_.end()) entry->second.idle_tick_count = 0;
}

void UnknownSends::RemoveToken(std::string_view token) {
  if (const auto entry = tokens_.extract(HashBytes(token)))
    send_count_ -= entry.mapped().sends.size();
}

void UnknownSends::RemoveIdleTokens() {
  for (auto next = tokens_.begin(); next != tokens_.end();) {
    const auto entry = next++;
    if (++entry->second.idle_tick_count <= kTickCountPerTtl) continue;
    send_count_ -= entry->second.sends.size();
    tokens_.erase(entry);
  }
  if (!tokens_.empty()) timer_.Start(token_ttl_ / kTickCountPerTtl);
}

}  // namespace pairkv
