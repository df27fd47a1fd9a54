// What a bucket remembers of the tokens that it has deleted.
#ifndef PAIRKV_STORE_TOKEN_HORIZON_H_
#define PAIRKV_STORE_TOKEN_HORIZON_H_

#include <algorithm>
#include <string_view>

#include "protocol/token_record.h"
#include "store/key_table.h"

namespace pairkv {

// The key of a token that no transaction may use. It changes in the entry that deletes the tokens.
inline constexpr std::string_view kTokenHorizonKey = "\xFFt\xFF\xFFhorizon";

// It covers every deleted token that had an issue time. It compares only times that callers have
// sent, so no clock can make it forget one. Neither field ever decreases.
struct TokenHorizon {
  uint64_t issue_time_ms = 0;  // Of the tokens with the default retention.
  // Issue time plus retention, of the others. Otherwise short-lived tokens would exclude the first
  // send of an older one whose retention is still running.
  uint64_t end_time_ms = 0;
  PAIRKV_FIELDS(issue_time_ms, end_time_ms)
  bool operator==(const TokenHorizon&) const = default;

  // `value` is that of kTokenHorizonKey, and is empty if the bucket has none.
  static TokenHorizon Parse(std::string_view value) {
    TokenHorizon horizon;
    Decoder(value).Read(horizon);
    return horizon;
  }
  // Returns the lowest horizon that covers `issue`.
  static TokenHorizon FromIssue(const TokenIssue& issue) {
    if (issue.time_ms == 0 || issue.retention_ms == 0) return {.issue_time_ms = issue.time_ms};
    return {.end_time_ms = issue.time_ms + issue.retention_ms};
  }
  TokenHorizon Merge(const TokenHorizon& other) const {
    return {std::max(issue_time_ms, other.issue_time_ms), std::max(end_time_ms, other.end_time_ms)};
  }
  bool Covers(const TokenIssue& issue) const {
    return issue.time_ms != 0 && Merge(FromIssue(issue)) == *this;
  }
};

// Appends the mutation that raises the horizon of `table` to cover `added`, if it does not yet.
inline void AppendHorizonMutation(const KeyTable& table, const TokenHorizon& added,
                                  ByteBuffer& mutations) {
  const TokenHorizon stored = TokenHorizon::Parse(table.Find(kTokenHorizonKey).value);
  if (stored.Merge(added) == stored) return;
  Encoder(mutations).Write(
      Mutation{MutationType::kPut, kTokenHorizonKey, {}, EncodeToString(stored.Merge(added))});
}

}  // namespace pairkv

#endif  // PAIRKV_STORE_TOKEN_HORIZON_H_
