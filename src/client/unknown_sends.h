// Remembers the requests with a token whose outcome the client has not learned.
#ifndef PAIRKV_CLIENT_UNKNOWN_SENDS_H_
#define PAIRKV_CLIENT_UNKNOWN_SENDS_H_

#include <list>
#include <string>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "common/types.h"
#include "runtime/runtime.h"

namespace pairkv {

// A caller that is cut off may keep resending until the record of such a request has expired.
class UnknownSends {
 public:
  struct Send {
    BucketId home = 0;
    std::string resolve_body;
    Time time{};  // No node had the request earlier.
    Time unix_time{};
  };

  // A token is forgotten once it has not been sent for `token_ttl`.
  UnknownSends(Runtime& runtime, Duration token_ttl) : runtime_(runtime), token_ttl_(token_ttl) {}

  // Sets `send.unix_time` itself.
  void AddSend(std::string_view token, Send send);
  // Counts as a send of `token`. Returns its oldest request, if a record that it has stored for
  // `ttl_ms` may expire before `deadline`, and otherwise null.
  const Send* FindExpiringSend(std::string_view token, int64_t ttl_ms, Time deadline);
  // The request that FindExpiringSend returned with `resolve_body` has not applied.
  void RemoveSend(std::string_view token, std::string_view resolve_body);
  // Counts as a send of `token`.
  void RefreshToken(std::string_view token);
  void RemoveToken(std::string_view token);

 private:
  struct TokenSends {
    std::list<Send> sends;
    uint32_t idle_tick_count = 0;  // Ticks and not a time, so that a pause forgets no token.
  };

  void RemoveIdleTokens();

  Runtime& runtime_;
  const Duration token_ttl_;
  absl::flat_hash_map<uint64_t, TokenSends> tokens_;  // By the hash of the token.
  size_t send_count_ = 0;
  Timer timer_{runtime_, [this] { RemoveIdleTokens(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_UNKNOWN_SENDS_H_
