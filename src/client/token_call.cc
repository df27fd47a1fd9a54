#include "client/token_call.h"

#include <algorithm>
#include <utility>

#include "client/operation_codec.h"
#include "common/check.h"
#include "pairkv/client.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {
constexpr size_t kGuardCount = 2;
}  // namespace

bool TokenCall::Validate() {
  if (options().token.size() > kMaxKeyBytes) {
    FinishWith(MakeInvalidResult(ErrorCode::kKeyTooLarge));
    return false;
  }
  if (!WriteCall::Validate()) return false;
  const UpdateStep* update = options().update.get();
  digest_ = update != nullptr ? update->digest : HashBytes(EncodeOperations());
  std::string header = EncodeToString(digest_, Outcome::kCommitted);
  if (update != nullptr) {
    // The function of a replay may add other operations than those of the stored results.
    std::vector<OpCode> codes;
    for (const Operation& operation : operations()) codes.push_back(operation.code);
    header += EncodeToString(codes);
  }
  const std::string key = MakeTokenKey(options().token);
  const int64_t retention_ms =
      std::max<int64_t>(ToMilliseconds(context().options.token_retention), 1);
  operations().insert(operations().begin(),
                      {{.code = OpCode::kCheckAbsent, .key = key},
                       {OpCode::kStoreResults, 0, key, {}, std::move(header), retention_ms}});
  set_guard_count(kGuardCount);
  return true;
}

void TokenCall::Start() {
  const UpdateStep* update = options().update.get();
  if (update == nullptr || update->read_error == ErrorCode::kNone) return WriteCall::Start();
  StoreFailure(MakeInvalidResult(update->read_error));
}

// Without a record, an earlier or concurrent call with the same token may have applied.
void TokenCall::Abort(ErrorCode error) {
  context().CountEvent("client_unknown_outcomes");
  FinishWith({.outcome = Outcome::kUnknown, .error = error});
}

void TokenCall::EndAttempts(Result result) {
  if (result.is_unknown() || result.outcome == Outcome::kUnavailable) {
    return FinishWith({.outcome = Outcome::kUnknown, .error = result.error});
  }
  if (result.is_committed()) {
    result.results.erase(result.results.begin(), result.results.begin() + kGuardCount);
    return FinishWith(std::move(result));
  }
  const bool is_failed_check = result.outcome == Outcome::kCheckFailed;
  if (is_failed_check && result.failed_index < kGuardCount) {
    context().CountEvent("client_token_replays");
    return FinishFromRecord(result.current.value);
  }
  result.failed_index -= std::min(result.failed_index, kGuardCount);
  const UpdateStep* update = options().update.get();
  if (is_failed_check && update != nullptr && result.failed_index < update->key_count) {
    return FinishWith(std::move(result));
  }
  StoreFailure(result);
}

void TokenCall::CancelRequests() {
  WriteCall::CancelRequests();
  if (store_ != nullptr) dispatcher().Cancel(store_->request);
}

void TokenCall::Retry() {
  if (store_ == nullptr) return WriteCall::Retry();
  dispatcher().Submit(store_->request,
                      {RequestKind::kExecute, ComputeKeyBucket(operations()[0].key), store_->body});
}

void TokenCall::StopRetrying() {
  store_ == nullptr ? WriteCall::StopRetrying() : Abort(ErrorCode::kNone);
}

void TokenCall::StoreFailure(const Result& failure) {
  PAIRKV_CHECK(store_ == nullptr, "a second failure; outcome={}", GetOutcomeName(failure.outcome));
  context().CountEvent("client_token_seals");
  const OperationResult& current = failure.current;
  store_ = std::make_unique<FailureStore>(
      *this, EncodeToString(digest_, failure.outcome, failure.error, failure.failed_index,
                            current.found, current.version, current.number, current.value));
  const Operation& guard = operations()[1];
  store_->body = EncodeToString(
      size_t{1},
      OperationView{
          OpCode::kSet, kIfAbsent | kReturnPrevious, guard.key, {}, store_->record, guard.number});
  Retry();
}

void TokenCall::HandleStoreReply(const Reply& reply) {
  if (reply.code == ReplyCode::kInvalid) return Abort(reply.error);
  if (reply.code != ReplyCode::kOk) return RetryWithBackoff(ReplyCode::kPending);
  ResultView previous;
  if (!Decode(reply.body, previous)) return Abort(ErrorCode::kNone);
  FinishFromRecord(previous.found ? previous.value : store_->record);
}

void TokenCall::FinishFromRecord(std::string_view record) {
  Decoder decoder(record);
  uint64_t digest = 0;
  Result result;
  if (!decoder.Read(digest, result.outcome)) return Abort(ErrorCode::kNone);
  if (digest != digest_) return FinishWith(MakeInvalidResult(ErrorCode::kTokenReused));
  if (result.is_committed()) {
    std::vector<OpCode> codes;
    if (options().update != nullptr) {
      decoder.Read(codes);
    } else {
      for (size_t index = kGuardCount; index < operations().size(); ++index) {
        codes.push_back(operations()[index].code);
      }
    }
    ResultView view;
    for (size_t index = 0; index < kGuardCount; ++index) decoder.Read(view);
    for (const OpCode code : codes) {
      if (!decoder.Read(view) || !ConvertResult(code, view, result.results.emplace_back())) {
        return Abort(ErrorCode::kNone);
      }
    }
  } else {
    OperationResult& current = result.current;
    decoder.Read(result.error, result.failed_index, current.found, current.version, current.number,
                 current.value);
  }
  if (!decoder.ok() || !decoder.empty()) return Abort(ErrorCode::kNone);
  FinishWith(std::move(result));
}

}  // namespace pairkv
