// Turns operations on one bucket into results and mutations, without changing the bucket.
#ifndef PAIRKV_STORE_EVALUATOR_H_
#define PAIRKV_STORE_EVALUATOR_H_

#include <forward_list>
#include <span>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "protocol/client_messages.h"
#include "store/bucket_state.h"
#include "store/key_sampler.h"
#include "store/staged_key.h"
#include "store/write_rate_tracker.h"

namespace pairkv {

using OperationSpan = std::span<const OperationView>;

// How a request, or its part in one bucket, ended.
struct Verdict {
  ReplyCode code = ReplyCode::kOk;
  ErrorCode error = ErrorCode::kNone;
  uint32_t failed_index = 0;
  PAIRKV_FIELDS(code, error, failed_index)

  bool ok() const { return code == ReplyCode::kOk; }
};

// What a reply says of the time of its read. See the fields of Reply.
struct ReadPoint {
  uint64_t read_stamp = 0;
  uint32_t settled_distance = 0;
};

// Its views are valid until the next evaluation.
struct Evaluation {
  Verdict verdict;
  std::string_view body;  // As Reply::body for `verdict`.
  std::string_view mutations;
  uint64_t read_stamp = 0;
  uint32_t settled_distance = 0;
  // After this time a key expires, or a comparison of expiry times changes. 0 for never.
  uint64_t min_ttl_ms = 0;
  // `mutations`, followed by a kSetRelativeExpiry for each key that has received a relative TTL.
  std::string_view relative_mutations;

  ReadPoint GetReadPoint() const { return {read_stamp, settled_distance}; }
};

// Its views are valid until the next evaluation.
struct OperationEvaluation {
  ErrorCode error = ErrorCode::kNone;
  bool has_passed = true;  // False after a failed check.
  ResultView result;
  std::string_view mutations;  // Even with an error, the key has staged these.
};

class Evaluator {
 public:
  // `operations` are valid, and none of their keys is locked or expired. Written keys get the
  // index of the bucket's next entry as their version. `node_errors` adds to the bucket's limits.
  // The TTL of a token starts at `token_time_ms`, by default at `now_ms`.
  Evaluation Evaluate(const BucketState& state, OperationSpan operations, uint64_t now_ms,
                      GrowthErrors node_errors = {}, size_t max_result_bytes = kMaxResultBytes,
                      std::optional<uint64_t> token_time_ms = {});

  // The incremental form, for keys of any buckets that the caller stages: one StartOperations, then
  // any number of EvaluateOperation. It supports no tokens and reports no valid versions. The
  // strings of `operation` outlive `key`, and `key` is not used after the next StartOperations.
  void StartOperations(uint64_t now_ms);
  OperationEvaluation EvaluateOperation(const OperationView& operation, StagedKey& key,
                                        ErrorCode growth_error);
  // For the operations that follow.
  void set_now_ms(uint64_t now_ms) { now_ms_ = now_ms; }

  WriteRateTracker& write_rate_tracker() { return write_rate_tracker_; }
  const WriteRateTracker& write_rate_tracker() const { return write_rate_tracker_; }
  KeySampler& key_sampler() { return key_sampler_; }

 private:
  ErrorCode EvaluateOnKey(const OperationView& operation, StagedKey& key, ResultView& result,
                          bool& has_passed);
  StagedKey& GetStagedKey(std::string_view key);
  // Returns the record of the token of `key`. If it has none, a write stores one.
  ErrorCode EvaluateToken(const OperationView& operation, StagedKey& key, ResultView& result);
  // See voted_record.h.
  ErrorCode EvaluateDeclaration(const OperationView& operation, StagedKey& key, ResultView& result);
  ErrorCode EvaluateRead(const OperationView& operation, StagedKey& key, ResultView& result);
  ErrorCode EvaluateCheck(const OperationView& operation, StagedKey& key, ResultView& result,
                          bool& has_passed);
  // As EvaluateWrite, but returns one of `growth_errors_` if `operation` needs more space.
  ErrorCode EvaluateLimitedWrite(const OperationView& operation, StagedKey& key,
                                 ResultView& result);
  ErrorCode EvaluateWrite(const OperationView& operation, StagedKey& key, ResultView& result);
  ErrorCode EvaluateSet(const OperationView& operation, StagedKey& key, ResultView& result);
  ErrorCode EvaluateExpire(const OperationView& operation, StagedKey& key, ResultView& result);
  ErrorCode EvaluateHashWrite(const OperationView& operation, StagedKey& key, ResultView& result);
  // Sets `sum` and `sum_text` to `addend` plus the integer in `text`, where absent counts as 0.
  ErrorCode AddInteger(std::optional<std::string_view> text, int64_t addend, int64_t& sum,
                       std::string_view& sum_text);
  // Returns the expiry time that `operation` names, or nullopt if that overflows.
  std::optional<int64_t> ComputeExpiry(const OperationView& operation) const;
  // `operation` has given `key` its expiry time.
  void RecordNewExpiry(const OperationView& operation, StagedKey& key);
  void LimitMinTtl(uint64_t ttl_ms);
  void ReturnPrevious(StagedKey& key, ResultView& result);
  void Emit(StagedKey& key, const Mutation& mutation);

  WriteRateTracker write_rate_tracker_;
  KeySampler key_sampler_;

  // The state of one evaluation; members so that their memory is reused.
  const BucketState* state_ = nullptr;  // Null in the incremental form.
  uint64_t write_version_ = 0;
  uint64_t now_ms_ = 0;
  uint64_t token_time_ms_ = 0;
  GrowthErrors growth_errors_;
  uint64_t read_stamp_ = 0;
  uint64_t min_ttl_ms_ = 0;
  UploadId last_upload_id_ = 0;
  std::vector<StagedKey> keys_;
  absl::flat_hash_map<std::string_view, size_t> key_indexes_;  // Only filled for many keys.
  std::forward_list<std::string> new_values_;                  // Those that no operation contains.
  ByteBuffer results_;
  ByteBuffer mutations_;
  ByteBuffer result_value_;
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_EVALUATOR_H_
