// Remembers the requests with a token whose outcome the client has not learned.
#ifndef PAIRKV_CLIENT_UNKNOWN_SENDS_H_
#define PAIRKV_CLIENT_UNKNOWN_SENDS_H_

#include <memory>
#include <string>
#include <string_view>

#include "client/client_core.h"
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
  UnknownSends(Runtime& runtime, Duration token_ttl, std::shared_ptr<UnknownSendTable> table)
      : runtime_(runtime),
        token_ttl_(token_ttl),
        table_(table != nullptr ? std::move(table) : CreateUnknownSendTable()) {}

  // Sets `send.unix_time` itself.
  void AddSend(std::string_view token, Send send);
  // Counts as a send of `token`. Returns its oldest request, if a record that it has stored for
  // `ttl_ms` may expire before `deadline`, and otherwise null. The result is valid until the next
  // call. The request of another client has no `resolve_body`, because only its sender can ask for
  // it.
  const Send* FindExpiringSend(std::string_view token, int64_t ttl_ms, Time deadline);
  // The request that FindExpiringSend returned with `resolve_body` has not applied.
  void RemoveSend(std::string_view token, std::string_view resolve_body);
  // Counts as a send of `token`.
  void RefreshToken(std::string_view token);
  void RemoveToken(std::string_view token);

 private:
  void RemoveIdleTokens();

  Runtime& runtime_;
  const Duration token_ttl_;
  const std::shared_ptr<UnknownSendTable> table_;
  Send found_send_;
  Timer timer_{runtime_, [this] { RemoveIdleTokens(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_UNKNOWN_SENDS_H_
