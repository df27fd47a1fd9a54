// A builder for one atomic transaction.
#ifndef PAIRKV_TRANSACTION_H_
#define PAIRKV_TRANSACTION_H_

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "pairkv/operation.h"

namespace pairkv {

// Every method but those for tokens and scripts appends one operation. Operations run in order and
// see the earlier ones; Result::results has the same order. operation.h lists what each one
// returns.
//
//   Transaction trade;
//   trade.CheckMin("wallet:1", 30).Increment("wallet:1", -30).Increment("wallet:2", 30);
class Transaction {
 public:
  Transaction& Get(std::string key) { return AddForKey(OpCode::kGet, key); }
  Transaction& HashGet(std::string key, std::string field) {
    return AddForField(OpCode::kHashGet, key, field);
  }
  Transaction& HashGetAll(std::string key) { return AddForKey(OpCode::kHashGetAll, key); }

  // A failed check aborts the transaction with Outcome::kCheckFailed. Version 0 means absent.
  Transaction& CheckVersion(std::string key, uint64_t version) {
    return AddForKey(OpCode::kCheckVersion, key, static_cast<int64_t>(version));
  }
  Transaction& CheckEqual(std::string key, std::string value) {
    return AddForKey(OpCode::kCheckEqual, key, 0, std::move(value));
  }
  Transaction& CheckExists(std::string key) { return AddForKey(OpCode::kCheckExists, key); }
  Transaction& CheckAbsent(std::string key) { return AddForKey(OpCode::kCheckAbsent, key); }
  Transaction& CheckMin(std::string key, int64_t min) {
    return AddForKey(OpCode::kCheckMin, key, min);
  }
  Transaction& CheckMax(std::string key, int64_t max) {
    return AddForKey(OpCode::kCheckMax, key, max);
  }
  Transaction& HashCheckMin(std::string key, std::string field, int64_t min) {
    return AddForField(OpCode::kCheckMin, key, field, min);
  }

  // A `ttl` of 0 means no expiry.
  Transaction& Set(std::string key, std::string value, std::chrono::milliseconds ttl = {}) {
    return AddForKey(OpCode::kSet, key, ttl.count(), std::move(value));
  }
  Transaction& Delete(std::string key) { return AddForKey(OpCode::kDelete, key); }
  Transaction& Increment(std::string key, int64_t delta) {
    return AddForKey(OpCode::kIncrement, key, delta);
  }
  Transaction& Append(std::string key, std::string suffix) {
    return AddForKey(OpCode::kAppend, key, 0, std::move(suffix));
  }
  Transaction& Expire(std::string key, std::chrono::milliseconds ttl) {
    return AddForKey(OpCode::kExpire, key, ttl.count());
  }
  Transaction& HashSet(std::string key, std::string field, std::string value) {
    return AddForField(OpCode::kHashSet, key, field, 0, std::move(value));
  }
  Transaction& HashDelete(std::string key, std::string field) {
    return AddForField(OpCode::kHashDelete, key, field);
  }
  Transaction& HashIncrement(std::string key, std::string field, int64_t delta) {
    return AddForField(OpCode::kHashIncrement, key, field, delta);
  }

  // Runs the Lua `source` atomically on the server; see docs/scripts.md. It may use only `keys`.
  // It appends one operation for each key and then its own, and the transaction may have no others.
  Transaction& RunScript(std::string_view source, std::vector<std::string> keys,
                         const std::vector<std::string>& arguments = {},
                         ScriptAccess access = ScriptAccess::kReadWrite);

  // For the codes and flags that have no method above.
  Transaction& AddOperation(Operation operation) {
    operations_.push_back(std::move(operation));
    return *this;
  }

  // Makes the transaction apply at most once among all calls with this `token`, from any client,
  // during its retention. The first outcome other than kUnknown is final, even a failure, and later
  // calls return it. Other operations under the same token fail with ErrorCode::kTokenReused.
  Transaction& SetToken(std::string token, TokenOptions options = {}) {
    token_ = std::move(token);
    token_options_ = options;
    return *this;
  }
  // As SetToken, with a new random token that has the present time as its issue time. Call it
  // after the writes: the token then has the {tag} of one, and adds no bucket and no round.
  Transaction& GenerateToken(std::chrono::milliseconds retention = {});

  const std::vector<Operation>& operations() const { return operations_; }
  const std::string& token() const { return token_; }
  const TokenOptions& token_options() const { return token_options_; }
  std::vector<Operation> TakeOperations() { return std::exchange(operations_, {}); }

 private:
  // Both move from `key` and `field`.
  Transaction& AddForKey(OpCode code, std::string& key, int64_t number = 0,
                         std::string value = {}) {
    return AddOperation({code, 0, std::move(key), {}, std::move(value), number});
  }
  Transaction& AddForField(OpCode code, std::string& key, std::string& field, int64_t number = 0,
                           std::string value = {}) {
    const uint8_t flags = IsCheck(code) ? uint8_t{kOnField} : uint8_t{0};
    return AddOperation({code, flags, std::move(key), std::move(field), std::move(value), number});
  }

  std::vector<Operation> operations_;
  std::string token_;
  TokenOptions token_options_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_H_
