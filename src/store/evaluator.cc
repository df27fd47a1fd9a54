#include "store/evaluator.h"

#include <algorithm>

#include "common/integer_text.h"
#include "common/planted_bug.h"
#include "protocol/absence_stamp.h"
#include "protocol/keys.h"
#include "protocol/operation_traits.h"
#include "protocol/provisional_version.h"
#include "protocol/relative_ttl.h"
#include "store/token_horizon.h"
#include "store/voted_record.h"

namespace pairkv {
namespace {

constexpr size_t kMaxLinearSearchKeys = 8;
// What a field and its value take in a RESP reply beyond their native encoding, at the least.
constexpr size_t kReturnedFieldOverheadBytes = 10;
// A record is kept for its retention after its issue time too, so this limits its extension.
constexpr uint64_t kMaxIssueTimeLeadMs = 3'600'000;

bool HasFlag(const OperationView& operation, OpFlag flag) { return (operation.flags & flag) != 0; }

// Adds the limits of the bucket to those of its node. Tokens have a quarter more space, so that a
// call with a token can store its refusal.
GrowthErrors AddBucketLimits(const BucketState& state, GrowthErrors errors) {
  const auto exceeds_percent = [&](size_t percent) {
    return state.GetDataBytes() > kMaxBucketBytes * percent / 100 ||
           state.table().element_count() > kMaxBucketElementCount * percent / 100;
  };
  if (exceeds_percent(100)) errors.data = ErrorCode::kBucketFull;
  if (exceeds_percent(125)) errors.tokens = ErrorCode::kBucketFull;
  return errors;
}

size_t CountElements(const StagedKey& key) { return key.exists() ? 1 + key.field_count() : 0; }

// `old_expiry_ms` is 0 for a key that does not expire.
bool MayChangeExpiry(const OperationView& operation, uint64_t old_expiry_ms, int64_t expiry_ms) {
  if (operation.code == OpCode::kExpire) return true;
  const bool had_expiry = old_expiry_ms != 0;
  if (HasFlag(operation, had_expiry ? kIfAbsent : kIfPresent)) return false;
  if (operation.code == OpCode::kExpireIfLater) {
    return had_expiry && std::cmp_greater(expiry_ms, old_expiry_ms);
  }
  return operation.code == OpCode::kExpireIf || !had_expiry ||
         std::cmp_less(expiry_ms, old_expiry_ms);
}

}  // namespace

Evaluation Evaluator::Evaluate(const BucketState& state, OperationSpan operations, uint64_t now_ms,
                               GrowthErrors node_errors, size_t max_result_bytes,
                               std::optional<uint64_t> token_time_ms) {
  StartOperations(now_ms);
  state_ = &state;
  write_version_ = state.table().ToClientVersion(state.position().index + 1);
  token_time_ms_ = token_time_ms.value_or(now_ms);
  read_stamp_ = 0;
  min_ttl_ms_ = 0;
  keys_.clear();
  if (!key_indexes_.empty()) key_indexes_.clear();
  results_.Reset(kMaxIdleBufferBytes);
  mutations_.Reset(kMaxIdleBufferBytes);
  last_upload_id_ = 0;

  growth_errors_ = AddBucketLimits(state, node_errors);
  size_t overhead_bytes = 0;
  for (uint32_t index = 0; index < operations.size(); ++index) {
    const OperationView& operation = operations[index];
    StagedKey& key = GetStagedKey(operation.key);
    ResultView result{.found = key.exists(), .version = key.version()};
    result.log2_write_rate =
        write_rate_tracker_.Observe(operation.key, IsWrite(operation.code), now_ms);
    if (!IsWrite(operation.code) && !IsCheck(operation.code)) {
      key_sampler_.RecordRead(operation.key, now_ms);
    }
    bool has_passed = true;
    ErrorCode error = EvaluateOnKey(operation, key, result, has_passed);
    if (!has_passed && operation.code == OpCode::kCheckVersion) {
      key_sampler_.RecordConflict(operation.key, now_ms);
    }
    if (operation.code == OpCode::kHashGetAll) {
      overhead_bytes += key.field_count() * kReturnedFieldOverheadBytes;
    }
    if (results_.size() + result.value.size() + overhead_bytes > max_result_bytes) {
      error = ErrorCode::kResultTooLarge;
    }
    const auto make_failure = [&](ReplyCode code, std::string_view body) -> Evaluation {
      return {.verdict = {code, error, index},
              .body = body,
              .read_stamp = read_stamp_,
              .min_ttl_ms = min_ttl_ms_};
    };
    if (error != ErrorCode::kNone) return make_failure(ReplyCode::kInvalid, {});
    if (!has_passed) results_.Clear();
    Encoder(results_).Write(result);
    if (!has_passed) return make_failure(ReplyCode::kCheckFailed, results_.view());
  }
  const size_t mutation_bytes = mutations_.size();
  for (const StagedKey& key : keys_) {
    if (!key.has_relative_expiry()) continue;
    Encoder(mutations_)
        .Write(Mutation{.type = MutationType::kSetRelativeExpiry,
                        .key = key.key(),
                        .expiry_ms = key.expiry_ms(),
                        .evaluation_time_ms = now_ms});
  }
  return {.body = results_.view(),
          .mutations = mutations_.view().substr(0, mutation_bytes),
          .read_stamp = read_stamp_,
          .min_ttl_ms = min_ttl_ms_,
          .relative_mutations = mutations_.view()};
}

void Evaluator::StartOperations(uint64_t now_ms) {
  state_ = nullptr;
  now_ms_ = now_ms;
  write_version_ = 0;
  new_values_.clear();
}

OperationEvaluation Evaluator::EvaluateOperation(const OperationView& operation, StagedKey& key,
                                                 ErrorCode growth_error) {
  growth_errors_ = {growth_error};
  mutations_.Reset(kMaxIdleBufferBytes);
  OperationEvaluation evaluation{.result = {.found = key.exists()}};
  evaluation.error = EvaluateOnKey(operation, key, evaluation.result, evaluation.has_passed);
  evaluation.mutations = mutations_.view();
  return evaluation;
}

ErrorCode Evaluator::EvaluateOnKey(const OperationView& operation, StagedKey& key,
                                   ResultView& result, bool& has_passed) {
  const ValueType required_type = GetRequiredType(operation.code, operation.flags);
  if (key.exists() && required_type != ValueType::kNone && required_type != key.type()) {
    return ErrorCode::kWrongType;
  }
  if (IsCheck(operation.code)) return EvaluateCheck(operation, key, result, has_passed);
  if (IsTokenKey(operation.key)) return EvaluateToken(operation, key, result);
  if (IsDeclaration(operation.code)) return EvaluateDeclaration(operation, key, result);
  if (!IsWrite(operation.code)) return EvaluateRead(operation, key, result);
  const ErrorCode error = EvaluateLimitedWrite(operation, key, result);
  result.version = key.version();
  return error;
}

StagedKey& Evaluator::GetStagedKey(std::string_view key) {
  if (keys_.size() < kMaxLinearSearchKeys) {
    for (StagedKey& staged : keys_) {
      if (staged.key() == key) return staged;
    }
  } else {
    for (size_t index = key_indexes_.size(); index < keys_.size(); ++index) {
      key_indexes_.emplace(keys_[index].key(), index);
    }
    if (const auto iterator = key_indexes_.find(key); iterator != key_indexes_.end()) {
      return keys_[iterator->second];
    }
  }
  const KeyTable& table = state_->table();
  StagedKey& staged = keys_.emplace_back(key, table.Find(key));
  read_stamp_ = std::max(read_stamp_, staged.exists() ? table.ToLogIndex(staged.version())
                                                      : table.last_delete_version());
  if (staged.expiry_ms() > now_ms_ && !IsTokenKey(key)) LimitMinTtl(staged.expiry_ms() - now_ms_);
  return staged;
}

ErrorCode Evaluator::EvaluateToken(const OperationView& operation, StagedKey& key,
                                   ResultView& result) {
  const std::optional<TokenRequest> request = TokenRequest::Parse(operation.field);
  if (!request || operation.code == OpCode::kRetired) return ErrorCode::kInvalidOperation;
  if (key.exists()) {  // The first record of a token is final.
    result.value = key.GetString();
    return StoresResults(operation.code) ? ErrorCode::kInvalidOperation : ErrorCode::kNone;
  }
  const TokenIssue& issue = request->issue;
  if (TokenHorizon::Parse(state_->table().Find(kTokenHorizonKey).value).Covers(issue) &&
      !IsPlanted(PlantedBug::kTokenIgnoresHorizon)) {
    return ErrorCode::kTokenExpired;
  }
  const uint64_t lead_ms = issue.time_ms - std::min(issue.time_ms, now_ms_);
  if (lead_ms > kMaxIssueTimeLeadMs) return ErrorCode::kIssueTimeInFuture;
  if (!IsWrite(operation.code)) return ErrorCode::kNone;
  if (growth_errors_.tokens != ErrorCode::kNone) return growth_errors_.tokens;
  std::optional<TokenRecord> record = TokenRecord::Parse(operation.value);
  if (!record) return ErrorCode::kInvalidOperation;
  record->issue = issue;
  // An earlier deletion would raise the horizon above the issue times of callers with right clocks.
  const uint64_t expiry_ms = token_time_ms_ + lead_ms +
                             std::max(static_cast<uint64_t>(operation.number), issue.retention_ms);
  Emit(key, {operation.code == OpCode::kStoreResults ? MutationType::kPutWithResults
                                                     : MutationType::kPut,
             operation.key,
             {},
             new_values_.emplace_front(record->Encode()),
             expiry_ms});
  result.version = key.version();
  return ErrorCode::kNone;
}

ErrorCode Evaluator::EvaluateDeclaration(const OperationView& operation, StagedKey& key,
                                         ResultView& result) {
  result.number = static_cast<int64_t>(growth_errors_.data);
  if (!HasFlag(operation, kReturnRecord)) return ErrorCode::kNone;
  if (results_.size() + key.value_bytes() > kMaxScriptBytes) return ErrorCode::kValueTooLarge;
  result_value_.Reset(kMaxIdleBufferBytes);
  Encoder encoder(result_value_);
  encoder.Write(VotedRecord{key.type(), key.expiry_ms(), now_ms_, write_version_});
  key.type() == ValueType::kHash ? key.EncodeFields(encoder)
                                 : result_value_.Append(key.GetString());
  result.value = result_value_.view();
  if (IsWrite(operation.code) && !IsPlanted(PlantedBug::kScriptSharesLocks)) {
    Encoder(mutations_)
        .Write(Mutation{.type = MutationType::kLock,
                        .key = operation.key,
                        .reserved_bytes = static_cast<uint64_t>(operation.number)});
  }
  return ErrorCode::kNone;
}

ErrorCode Evaluator::EvaluateRead(const OperationView& operation, StagedKey& key,
                                  ResultView& result) {
  switch (operation.code) {
    case OpCode::kGet:
      result.found = key.type() == ValueType::kString;
      result.value = key.GetString();
      break;
    case OpCode::kGetType:
      result.number = static_cast<int64_t>(key.type());
      if (!key.exists() && (operation.flags & kReturnAbsenceStamp) != 0) {
        result_value_.Reset(kMaxIdleBufferBytes);
        Encoder(result_value_).Write(state_->table().WatchAbsentKey(operation.key));
        result.value = result_value_.view();
      }
      break;
    case OpCode::kGetLength:
      result.number = static_cast<int64_t>(key.value_bytes());
      break;
    case OpCode::kGetTtl:
      // A standby keeps an expired key until its source's deletion arrives.
      result.number = key.expiry_ms() == 0
                          ? -1
                          : static_cast<int64_t>(std::max(key.expiry_ms(), now_ms_) - now_ms_);
      if ((operation.flags & kReturnEvaluationTime) != 0 && !key.has_relative_expiry()) {
        result_value_.Reset(kMaxIdleBufferBytes);
        Encoder(result_value_).Write(now_ms_);
        result.value = result_value_.view();
      }
      break;
    case OpCode::kHashGet:
    case OpCode::kHashExists: {
      const std::optional<std::string_view> value = key.FindField(operation.field);
      result.found = value.has_value();
      if (value && operation.code == OpCode::kHashGet) result.value = *value;
      break;
    }
    case OpCode::kHashGetAll: {
      result_value_.Reset(kMaxIdleBufferBytes);
      Encoder encoder(result_value_);
      key.EncodeFields(encoder);
      result.value = result_value_.view();
      break;
    }
    case OpCode::kHashLength:
      result.number = static_cast<int64_t>(key.field_count());
      break;
    default:
      return ErrorCode::kInvalidOperation;
  }
  return ErrorCode::kNone;
}

ErrorCode Evaluator::EvaluateCheck(const OperationView& operation, StagedKey& key,
                                   ResultView& result, bool& has_passed) {
  std::optional<std::string_view> value;
  if (HasFlag(operation, kOnField)) {
    value = key.FindField(operation.field);
    result.found = value.has_value();
    if (!value) result.version = 0;
  } else if (key.exists()) {
    value = key.GetString();
  }
  switch (operation.code) {
    case OpCode::kCheckVersion:
      has_passed = result.version == static_cast<uint64_t>(operation.number) &&
                   !state_->table().MayHaveDeletedKey(operation.key, operation.value);
      break;
    case OpCode::kCheckEqual:
      has_passed = value == operation.value;
      break;
    case OpCode::kCheckExists:
    case OpCode::kCheckAbsent:
      has_passed = result.found == (operation.code == OpCode::kCheckExists);
      break;
    default: {
      const std::optional<int64_t> integer = ParseInteger(value.value_or("0"));
      if (!integer) return ErrorCode::kNotInteger;
      has_passed = operation.code == OpCode::kCheckMin ? *integer >= operation.number
                                                       : *integer <= operation.number;
    }
  }
  if (has_passed || !value) return ErrorCode::kNone;
  result.value = *value;
  if (key.type() == ValueType::kHash && !HasFlag(operation, kOnField)) {
    result.number = static_cast<int64_t>(ValueType::kHash);
  }
  // The next entry of the bucket takes the version of the staged writes.
  if (key.version() == write_version_) {
    // A failed check never reports the version that it expected.
    result.version =
        kAbortedWriteVersion - (std::cmp_equal(operation.number, kAbortedWriteVersion) ? 1 : 0);
  }
  return ErrorCode::kNone;
}

// An existing integer has at most 20 bytes, so a further digit does not count as growth.
ErrorCode Evaluator::EvaluateLimitedWrite(const OperationView& operation, StagedKey& key,
                                          ResultView& result) {
  const size_t old_element_count = CountElements(key);
  const size_t old_value_bytes = key.value_bytes();
  const ErrorCode error = EvaluateWrite(operation, key, result);
  const bool is_increment =
      operation.code == OpCode::kIncrement || operation.code == OpCode::kHashIncrement;
  const bool has_grown = CountElements(key) > old_element_count ||
                         (key.value_bytes() > old_value_bytes && !is_increment);
  return error != ErrorCode::kNone || !has_grown ? error : growth_errors_.data;
}

ErrorCode Evaluator::EvaluateWrite(const OperationView& operation, StagedKey& key,
                                   ResultView& result) {
  switch (operation.code) {
    case OpCode::kSet:
    case OpCode::kHashReplace:
      return EvaluateSet(operation, key, result);
    case OpCode::kDelete:
      if (HasFlag(operation, kReturnPrevious)) ReturnPrevious(key, result);
      if (key.exists()) Emit(key, {MutationType::kDelete, operation.key});
      return ErrorCode::kNone;
    case OpCode::kIncrement: {
      std::string_view sum;
      const ErrorCode error =
          AddInteger(key.exists() ? std::optional(key.GetString()) : std::nullopt, operation.number,
                     result.number, sum);
      if (error == ErrorCode::kNone) {
        Emit(key, {MutationType::kPut, operation.key, {}, sum, key.expiry_ms()});
      }
      return error;
    }
    case OpCode::kAppend:
      if (key.value_bytes() + operation.value.size() > kMaxValueBytes) {
        return ErrorCode::kValueTooLarge;
      }
      Emit(key, {MutationType::kAppend, operation.key, {}, operation.value});
      result.number = static_cast<int64_t>(key.value_bytes());
      return ErrorCode::kNone;
    case OpCode::kExpire:
    case OpCode::kExpireIf:
    case OpCode::kExpireIfLater:
    case OpCode::kExpireIfEarlier:
      return EvaluateExpire(operation, key, result);
    case OpCode::kPersist:
      result.number = key.expiry_ms() != 0 ? 1 : 0;
      if (key.expiry_ms() != 0) Emit(key, {MutationType::kSetExpiry, operation.key});
      return ErrorCode::kNone;
    default:
      return EvaluateHashWrite(operation, key, result);
  }
}

ErrorCode Evaluator::EvaluateSet(const OperationView& operation, StagedKey& key,
                                 ResultView& result) {
  std::optional<int64_t> expiry_ms = HasFlag(operation, kKeepTtl) ? key.expiry_ms() : 0;
  if (operation.number != 0) expiry_ms = ComputeExpiry(operation);
  if (operation.number < 0 || !expiry_ms) return ErrorCode::kInvalidOperation;
  if (HasFlag(operation, kReturnPrevious)) ReturnPrevious(key, result);
  if (HasFlag(operation, key.exists() ? kIfAbsent : kIfPresent)) return ErrorCode::kNone;
  result.number = 1;
  if (*expiry_ms != 0 && static_cast<uint64_t>(*expiry_ms) <= now_ms_) {
    // Only the deletion of an existing key fails a WATCH.
    if (!key.exists()) Emit(key, {MutationType::kPut, operation.key});
    Emit(key, {MutationType::kDelete, operation.key});
  } else if (operation.code == OpCode::kHashReplace) {
    Emit(key, {MutationType::kPutHash,
               operation.key,
               {},
               operation.value,
               static_cast<uint64_t>(*expiry_ms)});
  } else {
    Emit(key, {MutationType::kPut,
               operation.key,
               {},
               operation.value,
               static_cast<uint64_t>(*expiry_ms)});
  }
  if (operation.number != 0) RecordNewExpiry(operation, key);
  return ErrorCode::kNone;
}

ErrorCode Evaluator::EvaluateExpire(const OperationView& operation, StagedKey& key,
                                    ResultView& result) {
  const std::optional<int64_t> expiry_ms = ComputeExpiry(operation);
  if (!expiry_ms) return ErrorCode::kInvalidOperation;
  // A relative expiry time grows with the time of the evaluation, and may pass an absolute one.
  if (operation.code > OpCode::kExpireIf && key.expiry_ms() != 0 && *expiry_ms > 0 &&
      key.has_relative_expiry() == HasFlag(operation, kAbsoluteTime)) {
    auto relative_ms = static_cast<uint64_t>(*expiry_ms);
    uint64_t absolute_ms = key.expiry_ms();
    if (key.has_relative_expiry()) std::swap(relative_ms, absolute_ms);
    if (relative_ms <= absolute_ms) LimitMinTtl(std::max<uint64_t>(absolute_ms - relative_ms, 1));
  }
  if (!key.exists() || !MayChangeExpiry(operation, key.expiry_ms(), *expiry_ms)) {
    return ErrorCode::kNone;
  }
  result.number = 1;
  if (*expiry_ms <= static_cast<int64_t>(now_ms_)) {
    Emit(key, {MutationType::kDelete, operation.key});
  } else {
    Emit(key, {MutationType::kSetExpiry, operation.key, {}, {}, static_cast<uint64_t>(*expiry_ms)});
    RecordNewExpiry(operation, key);
  }
  return ErrorCode::kNone;
}

ErrorCode Evaluator::EvaluateHashWrite(const OperationView& operation, StagedKey& key,
                                       ResultView& result) {
  const std::optional<std::string_view> previous = key.FindField(operation.field);
  result.found = previous.has_value();
  if (operation.code == OpCode::kHashDelete) {
    if (previous) Emit(key, {MutationType::kHashDelete, operation.key, operation.field});
    return ErrorCode::kNone;
  }
  std::string_view value = operation.value;
  if (operation.code == OpCode::kHashIncrement) {
    const ErrorCode error = AddInteger(previous, operation.number, result.number, value);
    if (error != ErrorCode::kNone) return error;
  } else if (previous && HasFlag(operation, kIfAbsent)) {
    return ErrorCode::kNone;
  } else {
    result.number = 1;
  }
  Emit(key, {MutationType::kHashPut, operation.key, operation.field, value});
  return key.value_bytes() > kMaxValueBytes ? ErrorCode::kValueTooLarge : ErrorCode::kNone;
}

ErrorCode Evaluator::AddInteger(std::optional<std::string_view> text, int64_t addend, int64_t& sum,
                                std::string_view& sum_text) {
  const std::optional<int64_t> integer = ParseInteger(text.value_or("0"));
  if (!integer) return ErrorCode::kNotInteger;
  if (__builtin_add_overflow(*integer, addend, &sum)) return ErrorCode::kOverflow;
  sum_text = new_values_.emplace_front(std::to_string(sum));
  return ErrorCode::kNone;
}

std::optional<int64_t> Evaluator::ComputeExpiry(const OperationView& operation) const {
  const auto base_ms = static_cast<int64_t>(HasFlag(operation, kAbsoluteTime) ? 0 : now_ms_);
  int64_t expiry_ms = 0;
  if (__builtin_add_overflow(base_ms, operation.number, &expiry_ms)) return std::nullopt;
  return expiry_ms;
}

void Evaluator::RecordNewExpiry(const OperationView& operation, StagedKey& key) {
  if (key.expiry_ms() == 0) return;
  key.set_has_relative_expiry(!HasFlag(operation, kAbsoluteTime));
  if (!key.has_relative_expiry()) LimitMinTtl(key.expiry_ms() - now_ms_);
}

void Evaluator::LimitMinTtl(uint64_t ttl_ms) {
  if (min_ttl_ms_ == 0 || ttl_ms < min_ttl_ms_) min_ttl_ms_ = ttl_ms;
}

// Copies the value, because staging the write may free it.
void Evaluator::ReturnPrevious(StagedKey& key, ResultView& result) {
  result_value_.Reset(kMaxIdleBufferBytes);
  result_value_.Append(key.GetString());
  result.value = result_value_.view();
}

void Evaluator::Emit(StagedKey& key, const Mutation& mutation) {
  Mutation logged = mutation;
  if (const auto upload_id = state_ != nullptr
                                 ? state_->uploads().FindValue(mutation.value, last_upload_id_)
                                 : std::nullopt) {
    last_upload_id_ = *upload_id;
    Encoder(mutations_).Write(Mutation{.type = MutationType::kUseUpload, .upload_id = *upload_id});
    logged.value = {};
  }
  Encoder(mutations_).Write(logged);
  key.Stage(mutation, write_version_);
}

}  // namespace pairkv
