// The operations of a transaction and their results.
#ifndef PAIRKV_OPERATION_H_
#define PAIRKV_OPERATION_H_

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

namespace pairkv {

inline constexpr size_t kMaxKeyBytes = 1024;  // Also the limit of a hash field name and a token.
inline constexpr size_t kMaxValueBytes = size_t{4} << 20;         // A string, or a whole hash.
inline constexpr size_t kMaxTransactionBytes = size_t{16} << 20;  // Keys, fields and values.
inline constexpr size_t kMaxResultBytes = size_t{32} << 20;
inline constexpr size_t kMaxOperationCount = 100'000;
inline constexpr size_t kMaxScriptKeyCount = 256;
// Of each of these: a script's source, its arguments, its writes, and the values of its keys
// outside one bucket.
inline constexpr size_t kMaxScriptBytes = size_t{256} << 10;
inline constexpr std::chrono::milliseconds kMaxTokenRetention = std::chrono::hours(30 * 24);

// Every send and lookup of one token must have the same options.
struct TokenOptions {
  // The Unix time at which the token was created; 0 for none. With it, a resend after the retention
  // ends with ErrorCode::kTokenExpired instead of applying again.
  int64_t issue_time_ms = 0;
  // At most kMaxTokenRetention. 0 for ClientOptions::token_retention.
  std::chrono::milliseconds retention{};
};

// Each comment names the Operation fields that the code reads, then the OperationResult fields
// that it sets. The numeric values are part of the wire format.
enum class OpCode : uint8_t {
  // Reads.
  kGet,         // -> found, value. With kIgnoreWrongType a hash reads as not found.
  kGetType,     // -> found, number (a ValueType).
  kGetLength,   // -> number (bytes of a string).
  kGetTtl,      // -> found, number (milliseconds left; -1 without an expiry time).
  kHashGet,     // field -> found, value.
  kHashExists,  // field -> found.
  kHashGetAll,  // -> found, items (field, value, field, value, ...).
  kHashLength,  // -> number.

  // Checks. A failed check aborts the transaction. With kOnField they test `field` of a hash;
  // the version of a field is the version of its key, or 0 if the field is absent.
  kCheckVersion,  // number (0 means absent).
  kCheckEqual,    // value.
  kCheckExists,
  kCheckAbsent,
  kCheckMin,  // number. An absent key or field counts as 0.
  kCheckMax,  // number. An absent key or field counts as 0.

  // Writes.
  kSet,            // value, number (TTL in ms; 0 for none) -> found (before), number (1 if set).
  kDelete,         // -> found (before).
  kIncrement,      // number -> number (the sum).
  kAppend,         // value -> number (the new length).
  kExpire,         // number (TTL in ms; <= 0 deletes) -> number (1 if the key exists).
  kPersist,        // -> number (1 if an expiry time was removed).
  kHashSet,        // field, value -> found (before), number (1 if set). Accepts kIfAbsent.
  kHashDelete,     // field -> found (before).
  kHashIncrement,  // field, number -> number (the sum).
  kStoreResults,   // Internal, for tokens: kSet of `value` followed by the transaction's results.

  kRetired,  // Refused. Release 0.2.1 used this number.
  // As kExpire -> number (1 if applied). kIfAbsent and kIfPresent refer to the old expiry time.
  kExpireIf,
  kExpireIfLater,  // As kExpireIf, if the new time is later. A key without one expires last.
  kExpireIfEarlier,

  // Internal, for `pairkv import`. As kSet, for the hash that `value` encodes. It must be the only
  // operation of its transaction, and needs cluster format 4.
  kHashReplace,
  // Internal. As kStoreResults, for one of several tokens of a request. It needs cluster format 5.
  kStoreResultRange,

  // Only from Transaction::RunScript. They need cluster format 5.
  kDeclareKey,      // -> found (after the script).
  kDeclareReadKey,  // -> found. It is no write.
  kRunScript,       // -> value (the script's reply; see ParseScriptReply).

  // Internal, for `pairkv standby`. Applies the mutations in `value` to the bucket in `number`.
  kReplay,
};

// A read-only script fails at its first write, and shares its locks with other readers.
enum class ScriptAccess : uint8_t { kReadWrite, kReadOnly };

// Bits of Operation::flags.
enum OpFlag : uint8_t {
  kIfAbsent = 1U << 0U,         // kSet, kHashSet.
  kIfPresent = 1U << 1U,        // kSet.
  kKeepTtl = 1U << 2U,          // kSet.
  kReturnPrevious = 1U << 3U,   // kSet, kDelete: the result's value is the previous string.
  kAbsoluteTime = 1U << 4U,     // kSet, kExpire: number is Unix time in ms.
  kOnField = 1U << 5U,          // Checks.
  kIgnoreWrongType = 1U << 6U,  // kGet.
  // Only for the reads of Client::Update: the value may be uncommitted, with a special version.
  kAcceptProvisional = 1U << 7U,
};

enum class ValueType : uint8_t { kNone, kString, kHash };

constexpr bool IsWrite(OpCode code) {
  return code >= OpCode::kSet && code != OpCode::kDeclareReadKey;
}
constexpr bool IsCheck(OpCode code) { return code >= OpCode::kCheckVersion && code < OpCode::kSet; }

struct Operation {
  OpCode code = OpCode::kGet;
  uint8_t flags = 0;
  std::string key;
  std::string field;
  std::string value;
  int64_t number = 0;
};

struct OperationResult {
  bool found = false;
  // The key's version after the operation; 0 if it is absent. The replay of a token that a RESP
  // pipeline has committed gives INT64_MAX, which passes no check, for a key that a later command
  // wrote in the same merged transaction.
  uint64_t version = 0;
  int64_t number = 0;
  std::string value;
  std::vector<std::string> items;
};

// Every outcome except kCommitted and kUnknown means "did not and will not apply".
enum class Outcome : uint8_t {
  kCommitted,
  kConflict,     // Another transaction holds a lock on one of the keys.
  kCheckFailed,  // See Result::failed_index and Result::current.
  kUnavailable,  // A bucket is failing over, or the cluster or the client is overloaded.
  kUnknown,      // The write may have been applied, or may still be.
  kInvalid,      // See Result::error.
};

// The numeric values are part of the wire format.
enum class ErrorCode : uint8_t {
  kNone,
  kWrongType,
  kNotInteger,
  kOverflow,
  kKeyTooLarge,
  kValueTooLarge,
  kTransactionTooLarge,
  kResultTooLarge,
  kBucketFull,
  kInvalidOperation,
  kTokenReused,
  kPermissionDenied,
  // These three come with Outcome::kUnknown.
  kTokenExpired,       // Records as old as its issue time have been deleted. No resend applies.
  kIssueTimeInFuture,  // By more than an hour, on the clock of the token's node.
  kTokenNotFound,      // From a lookup. No send has ended so far, but one may still apply.
  // With kCheckFailed. The client lost all its connections after it had read the checked versions.
  // The cluster may have been restored meanwhile, so the check fails even if the version is equal.
  kVersionsOutdated,
  // The script did not compile, raised or returned an error, or exceeded a limit. Result::current
  // has that error as its reply.
  kScriptFailed,
  kScriptsDisabled,  // Until the cluster's upgrade to format 5 has finished.
  kScriptNotCached,  // Internal. The client then sends the source.
  kReadOnly,         // The cluster is a standby.
};

struct Result {
  Outcome outcome = Outcome::kUnavailable;
  // With kCommitted: one result for each operation, in order.
  std::vector<OperationResult> results;
  // With kCheckFailed and kInvalid: the index of the operation that failed.
  size_t failed_index = 0;
  // With kCheckFailed: found, value and version of the checked key or field. For a key that holds
  // a hash, `found` is true and `value` is empty.
  OperationResult current;
  ErrorCode error = ErrorCode::kNone;
  // For diagnosis: how often the call was repeated, and the time since it first met a lock.
  uint16_t retry_count = 0;
  uint32_t lock_wait_us = 0;

  bool is_committed() const { return outcome == Outcome::kCommitted; }
  // If both are false, the transaction did not and will not apply.
  bool is_unknown() const { return outcome == Outcome::kUnknown; }
};

}  // namespace pairkv

#endif  // PAIRKV_OPERATION_H_
