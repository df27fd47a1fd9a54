// The record that makes a transaction with a token apply at most once. See
// journal/at-most-once.md.
//
// The record is the value of a hidden key: the digest of the transaction, a tag, and then either
// the results, which the server appends, or the failure, which the client seals.
#ifndef PAIRKV_CLIENT_TOKEN_H_
#define PAIRKV_CLIENT_TOKEN_H_

#include <optional>
#include <string>
#include <string_view>

#include "protocol/client_messages.h"

namespace pairkv {

class Token {
 public:
  // The number of operations that EncodeGuard puts before the user's.
  static constexpr uint32_t kGuardOperationCount = 2;

  struct Record {
    std::optional<Result> failure;  // Also set if the token was used for another transaction.
    std::string_view results;       // Otherwise: the body of the first reply.
  };

  // `payload` is the encoding of the user's operations.
  Token(std::string_view token, std::string_view payload, Duration retention);

  const std::string& key() const { return key_; }

  // Appends the operations that require the record to be absent and store it.
  void EncodeGuard(Encoder& encoder) const;
  // Returns the body of a request that stores `failure` unless a record exists, and returns that.
  std::string EncodeSeal(const Result& failure) const;
  // Returns nullopt if `value` is malformed. The record borrows from `value`.
  std::optional<Record> DecodeRecord(std::string_view value) const;

 private:
  std::string key_;
  uint64_t digest_;
  int64_t retention_ms_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_TOKEN_H_
