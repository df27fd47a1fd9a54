// The record of a token, and how a request names it. See journal/token-requests.md.
#ifndef PAIRKV_PROTOCOL_TOKEN_RECORD_H_
#define PAIRKV_PROTOCOL_TOKEN_RECORD_H_

#include <optional>
#include <string>
#include <string_view>

#include "common/codec.h"
#include "pairkv/operation.h"

namespace pairkv {

// The most results that a bucket records for a token which it has prepared. It cannot refuse them
// any more, so the home of a request with larger ones must be the token's bucket.
inline constexpr size_t kMaxDeferredResultBytes = size_t{64} << 10U;

// What the caller has said of a token's age. It is equal in all sends of the token.
struct TokenIssue {
  uint64_t time_ms = 0;       // A Unix time, or 0 for none.
  uint64_t retention_ms = 0;  // 0 for the default of the client, which may differ between sends.
  PAIRKV_FIELDS(time_ms, retention_ms)

  static TokenIssue FromOptions(const TokenOptions& options) {
    return {static_cast<uint64_t>(options.issue_time_ms),
            static_cast<uint64_t>(options.retention.count())};
  }
  bool IsValid() const {
    return time_ms <= INT64_MAX &&
           retention_ms <= static_cast<uint64_t>(kMaxTokenRetention.count());
  }
};

// The `field` of an operation on a token's key. An empty one stands for the defaults.
struct TokenRequest {
  TokenIssue issue;
  // Only with OpCode::kStoreResultRange: the operations of the request that the token stands for.
  uint32_t first_index = 0;
  uint32_t operation_count = 0;
  PAIRKV_FIELDS(issue, first_index, operation_count)

  static std::optional<TokenRequest> Parse(std::string_view field) {
    TokenRequest request;
    if (!field.empty() && !(Decode(field, request) && request.issue.IsValid())) return std::nullopt;
    return request;
  }
};

// The value of a token's key.
struct TokenRecord {
  // Takes the position of `outcome`, and precedes `issue` and the real one.
  static constexpr Outcome kIssueTag = static_cast<Outcome>(0x7F);

  uint64_t digest = 0;  // Of the request.
  Outcome outcome = Outcome::kCommitted;
  std::string_view details;  // The results or the failure; see client/token_call.h.
  TokenIssue issue;

  static std::optional<TokenRecord> Parse(std::string_view value) {
    Decoder decoder(value);
    TokenRecord record;
    decoder.Read(record.digest, record.outcome);
    if (record.outcome == kIssueTag) decoder.Read(record.issue, record.outcome);
    record.details = decoder.remaining();
    return decoder.ok() ? std::optional(record) : std::nullopt;
  }
  std::string Encode() const {
    return (issue.time_ms == 0 ? EncodeToString(digest, outcome)
                               : EncodeToString(digest, kIssueTag, issue, outcome))
        .append(details);
  }
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_TOKEN_RECORD_H_
