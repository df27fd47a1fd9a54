#include "client/token_call.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "client/operation_codec.h"
#include "common/check.h"
#include "pairkv/client.h"
#include "protocol/keys.h"
#include "protocol/operation_traits.h"
#include "protocol/token_record.h"

namespace pairkv {
namespace {

constexpr size_t kGuardCount = 2;
constexpr Outcome kGroupReferenceTag = Outcome::kUnknown;
// A larger transaction is sent again only after a read has found its token unused and unlocked.
constexpr size_t kMaxDirectRetryBytes = size_t{64} << 10U;

bool IsStorableFailure(const Result& result) {
  return (result.outcome == Outcome::kConflict || result.outcome == Outcome::kCheckFailed ||
          result.outcome == Outcome::kInvalid) &&
         (result.error <= ErrorCode::kPermissionDenied ||
          result.error == ErrorCode::kScriptFailed || result.error == ErrorCode::kScriptsDisabled);
}

// The stamp of a watched absent key changes with other keys, so it does not identify the request.
uint64_t ComputeDigest(std::span<const Operation> operations, ByteBuffer& buffer) {
  Encoder encoder(buffer);
  encoder.Write(operations.size());
  for (const Operation& operation : operations) {
    OperationView view = ToView(operation);
    if (view.code == OpCode::kCheckVersion) view.value = {};
    encoder.Write(view);
  }
  const uint64_t digest = HashBytes(buffer.view());
  buffer.Reset(kMaxIdleBufferBytes);
  return digest;
}

// `header` starts the record of a group. Its value is a bitmap of the results whose key was written
// again after their block. Release 0.2.0 wrote no header.
bool MayBeOverwritten(const ResultView& header, size_t index) {
  return header.version != kImpossibleVersion ||
         (index / 8 < header.value.size() &&
          (static_cast<uint8_t>(header.value[index / 8]) & 1U << index % 8) != 0);
}

}  // namespace

bool TokenCall::Validate() {
  if (options().token.size() > kMaxKeyBytes) {
    FinishWith(MakeInvalidResult(ErrorCode::kKeyTooLarge));
    return false;
  }
  const TokenRequest request{TokenIssue::FromOptions(options().token_options)};
  if (options().token.empty() || !request.issue.IsValid()) {
    FinishWith(MakeInvalidResult(ErrorCode::kInvalidOperation));
    return false;
  }
  if (!WriteCall::Validate()) return false;
  if (context().stalls.HasRecentStall(std::max(options().age, options().max_age))) {
    Abort(ErrorCode::kNone);
    return false;
  }
  const UpdateStep* update = options().update.get();
  digest_ =
      update != nullptr ? update->digest : ComputeDigest(operations(), context().encode_buffer);
  std::string header = EncodeToString(digest_, Outcome::kCommitted);
  if (update != nullptr) {
    // The function of a replay may add other operations than those of the stored results.
    std::vector<OpCode> codes;
    for (const Operation& operation : operations()) codes.push_back(operation.code);
    header += EncodeToString(codes);
  }
  const std::string key = MakeTokenKey(options().token);
  const int64_t retention_ms = context().GetTokenTtlMs(options().token_options);
  operations().insert(
      operations().begin(),
      {{.code = OpCode::kCheckAbsent, .key = key},
       {OpCode::kStoreResults, 0, key, EncodeToString(request), std::move(header), retention_ms}});
  set_guard_count(kGuardCount);
  return true;
}

void TokenCall::EarlierSend::OnReply(const Reply& reply) {
  call.StopPolling();
  if (reply.code != ReplyCode::kNotApplied) return call.ReplayOrFail({Outcome::kUnknown});
  call.context().unknown_sends.RemoveSend(call.options().token, request.GetResolveBody());
  call.Start();
}

void TokenCall::Start() {
  if (options().looks_up_token) {
    return ReplayOrFail({.outcome = Outcome::kUnknown, .error = ErrorCode::kTokenNotFound});
  }
  // In these two cases an absent record does not show that the token is unused.
  if (options().age >= context().GetMaxTokenDelay()) return ReplayOrFail({Outcome::kUnknown});
  if (const auto* send = context().unknown_sends.FindExpiringSend(
          options().token, operations()[1].number, deadline())) {
    if (send->resolve_body.empty()) return ReplayOrFail({Outcome::kUnknown});
    if (earlier_send_ == nullptr) earlier_send_ = std::make_unique<EarlierSend>(*this);
    earlier_send_->request.ResolveWrite(send->home, send->resolve_body);
    return PollRecord();
  }
  if (options().fails_unless_replayed) {
    return StoreFailure(
        {.outcome = Outcome::kCheckFailed, .current = {.version = kImpossibleVersion}});
  }
  const UpdateStep* update = options().update.get();
  if (update != nullptr && update->failure) {
    return update->stores_failure ? StoreFailure(*update->failure) : ReplayOrFail(*update->failure);
  }
  poll_timer_.Start(NeedsSuspectBucket() ? Duration::zero()
                                         : std::min(2 * context().tuning().repeat_interval,
                                                    (deadline() - context().now()) / 4));
  WriteCall::Start();
}

// Without a record, an earlier or concurrent call with the same token may have applied.
void TokenCall::Abort(ErrorCode error) {
  StopPolling();
  AbortAsUnknown(error);
}

void TokenCall::EndAttempts(Result result) {
  StopPolling();
  if (result.error == ErrorCode::kPermissionDenied) return FinishWith(std::move(result));
  if (result.is_unknown() || result.outcome == Outcome::kUnavailable ||
      result.error == ErrorCode::kTokenExpired || result.error == ErrorCode::kIssueTimeInFuture) {
    return FinishWith({.outcome = Outcome::kUnknown, .error = result.error});
  }
  if (result.is_committed()) {
    context().unknown_sends.RemoveToken(options().token);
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
  if (is_failed_check && options().ignores_failed_value &&
      result.current.value.size() > kSmallMessageBytes) {
    result.current.value.clear();
    result.error = ErrorCode::kResultTooLarge;
  }
  StoreFailure(result);
}

void TokenCall::CancelRequests() {
  WriteCall::CancelRequests();
  StopPolling();
  if (earlier_send_ != nullptr) earlier_send_->request.Cancel();
  if (record_request_ != nullptr) dispatcher().Cancel(record_request_->request);
  if (group_request_ != nullptr) dispatcher().Cancel(group_request_->request);
}

void TokenCall::Retry() {
  RecordRequest* latest = (group_request_ != nullptr ? group_request_ : record_request_).get();
  if (latest == nullptr) {
    is_retry_awaiting_poll_ = request_bytes() > kMaxDirectRetryBytes;
    return is_retry_awaiting_poll_ ? PollRecord() : WriteCall::Retry();
  }
  dispatcher().Submit(latest->request, {RequestKind::kExecute, latest->bucket, latest->body});
}

void TokenCall::StopRetrying() {
  if (record_request_ == nullptr && group_request_ == nullptr) return WriteCall::StopRetrying();
  Abort(ErrorCode::kNone);
}

TokenCall::RecordRequest::RecordRequest(TokenCall& call, const OperationView& operation,
                                        ResultHandler on_result)
    : call(call),
      bucket(call.ComputeKeyBucket(operation.key)),
      body(EncodeToString(size_t{1}, operation)),
      on_result(std::move(on_result)) {}

void TokenCall::RecordRequest::OnReply(const Reply& reply) {
  if (reply.code != ReplyCode::kOk && ignores_errors) return on_result({});
  if (reply.code == ReplyCode::kInvalid) return call.Abort(reply.error);
  if (reply.code != ReplyCode::kOk) return call.RetryWithBackoff(ReplyCode::kPending);
  ResultView previous;
  if (!Decode(reply.body, previous)) return call.Abort(ErrorCode::kNone);
  on_result(previous);
}

void TokenCall::StoreFailure(const Result& failure) {
  PAIRKV_CHECK(record_request_ == nullptr, "a second failure; outcome={}",
               GetOutcomeName(failure.outcome));
  context().CountEvent("client_token_seals");
  const OperationResult& current = failure.current;
  const std::string record =
      EncodeToString(digest_, failure.outcome, failure.error, failure.failed_index, current.found,
                     current.version, current.number, current.value);
  const Operation& guard = operations()[1];
  record_request_ =
      std::make_unique<RecordRequest>(*this,
                                      OperationView{OpCode::kSet, kIfAbsent | kReturnPrevious,
                                                    guard.key, guard.field, record, guard.number},
                                      [this, record](const ResultView& previous) {
                                        FinishFromRecord(previous.found ? previous.value : record);
                                      });
  Retry();
}

void TokenCall::ReplayOrFail(const Result& failure) {
  record_request_ = std::make_unique<RecordRequest>(
      *this, OperationView{.key = operations()[1].key, .field = operations()[1].field},
      [this, failure](const ResultView& record) {
        record.found ? FinishFromRecord(record.value) : FinishWith(failure);
      });
  Retry();
}

void TokenCall::PollRecord() {
  StopPolling();
  if (poll_request_ == nullptr) {
    poll_request_ = std::make_unique<RecordRequest>(
        *this, OperationView{.key = operations()[0].key},
        [this](const ResultView& record) { HandlePolledRecord(record); });
    poll_request_->ignores_errors = true;
  }
  dispatcher().Submit(poll_request_->request,
                      {RequestKind::kExecute, poll_request_->bucket, poll_request_->body});
}

void TokenCall::HandlePolledRecord(const ResultView& record) {
  if (record.found) {
    context().CountEvent("client_token_replays");
    CancelRetry();
    CancelRequests();
    return FinishFromRecord(record.value);
  }
  poll_timer_.Start(2 * context().tuning().repeat_interval);
  if (std::exchange(is_retry_awaiting_poll_, false)) WriteCall::Retry();
}

void TokenCall::StopPolling() {
  poll_timer_.Stop();
  if (poll_request_ != nullptr) dispatcher().Cancel(poll_request_->request);
}

void TokenCall::FinishFromRecord(std::string_view value) {
  const std::optional<TokenRecord> record = TokenRecord::Parse(value);
  if (!record) return Abort(ErrorCode::kNone);
  const bool is_lookup = options().looks_up_token;
  if (record->digest != digest_ && !is_lookup) {
    return FinishWith(MakeInvalidResult(ErrorCode::kTokenReused));
  }
  const bool is_reference = record->outcome == kGroupReferenceTag;
  Result result{is_reference ? Outcome::kCommitted : record->outcome};
  if (is_lookup && result.is_committed()) return FinishWith(std::move(result));
  if (is_reference) return ReadGroupRecord(record->details);
  Decoder decoder(record->details);
  if (result.is_committed()) {
    std::vector<OpCode> codes;
    if (options().update != nullptr) {
      decoder.Read(codes);
    } else {
      codes = ListUserCodes();
    }
    ResultView view;
    for (size_t index = 0; index < kGuardCount; ++index) decoder.Read(view);
    if (!DecodeStoredResults(decoder, codes, result)) return Abort(ErrorCode::kNone);
  } else {
    OperationResult& current = result.current;
    decoder.Read(result.error, result.failed_index, current.found, current.version, current.number,
                 current.value);
    const bool is_index_valid = is_lookup || options().update != nullptr ||
                                result.failed_index == 0 ||
                                result.failed_index < operations().size() - kGuardCount;
    if (!IsStorableFailure(result) || !is_index_valid) return Abort(ErrorCode::kNone);
  }
  if (!decoder.ok() || !decoder.empty()) return Abort(ErrorCode::kNone);
  context().unknown_sends.RemoveToken(options().token);
  FinishWith(std::move(result));
}

void TokenCall::ReadGroupRecord(std::string_view reference) {
  std::string_view group_key;
  size_t first_index = 0;
  if (!Decode(reference, group_key, first_index) || !IsTokenKey(group_key))
    return Abort(ErrorCode::kNone);
  context().CountEvent("client_token_group_reads");
  group_request_ = std::make_unique<RecordRequest>(
      *this, OperationView{.key = group_key}, [this, first_index](const ResultView& record) {
        Decoder decoder(record.value);
        ResultView header;
        ResultView skipped;
        for (size_t index = 0; index < first_index && decoder.ok(); ++index) {
          decoder.Read(index == 0 ? header : skipped);
        }
        Result result{.outcome = Outcome::kCommitted};
        if (!DecodeStoredResults(decoder, ListUserCodes(), result)) return Abort(ErrorCode::kNone);
        for (size_t index = 0; index < result.results.size(); ++index) {
          uint64_t& version = result.results[index].version;
          if (version != 0 && MayBeOverwritten(header, first_index + index))
            version = kImpossibleVersion;
        }
        context().unknown_sends.RemoveToken(options().token);
        FinishWith(std::move(result));
      });
  Retry();
}

bool TokenCall::DecodeStoredResults(Decoder& decoder, const std::vector<OpCode>& codes,
                                    Result& result) {
  return std::ranges::all_of(codes, [&](OpCode code) {
    ResultView view;
    return decoder.Read(view) && ConvertResult(code, view, result.results.emplace_back());
  });
}

std::vector<OpCode> TokenCall::ListUserCodes() const {
  std::vector<OpCode> codes;
  for (size_t index = kGuardCount; index < operations().size(); ++index) {
    codes.push_back(operations()[index].code);
  }
  return codes;
}

bool MultiTokenCall::Validate() {
  PAIRKV_CHECK(options().single_attempt, "blocks with tokens must be sent again separately");
  if (!WriteCall::Validate()) return false;
  const std::vector<TokenBlock>& blocks = options().token_blocks;
  bool may_send = !context().stalls.HasRecentStall(std::max(options().age, options().max_age)) &&
                  options().age < context().GetMaxTokenDelay();
  std::vector<Operation> guarded;
  guarded.reserve(blocks.size() + operations().size());
  for (const TokenBlock& block : blocks) {
    const TokenRequest request{TokenIssue::FromOptions(block.options),
                               static_cast<uint32_t>(blocks.size() + block.first_index),
                               static_cast<uint32_t>(block.operation_count)};
    const int64_t ttl_ms = request.issue.IsValid() ? context().GetTokenTtlMs(block.options) : 0;
    may_send &=
        context().unknown_sends.FindExpiringSend(block.token, ttl_ms, deadline()) == nullptr;
    const uint64_t digest =
        ComputeDigest(std::span(operations()).subspan(block.first_index, block.operation_count),
                      context().encode_buffer);
    guarded.push_back({OpCode::kStoreResultRange, 0, MakeTokenKey(block.token),
                       EncodeToString(request), TokenRecord{digest}.Encode(), ttl_ms});
  }
  if (!may_send) {
    Abort(ErrorCode::kNone);
    return false;
  }
  std::ranges::move(operations(), std::back_inserter(guarded));
  operations() = std::move(guarded);
  set_guard_count(blocks.size());
  return true;
}

void MultiTokenCall::EndAttempts(Result result) {
  const std::vector<TokenBlock>& blocks = options().token_blocks;
  if (result.is_committed()) {
    context().CountEvent("client_token_groups");
    for (const TokenBlock& block : blocks) context().unknown_sends.RemoveToken(block.token);
    result.results.erase(result.results.begin(), result.results.begin() + std::ssize(blocks));
  } else if (result.failed_index >= blocks.size()) {
    result.failed_index -= blocks.size();
  } else {
    result.failed_index = blocks[result.failed_index].first_index;
  }
  FinishWith(std::move(result));
}

}  // namespace pairkv
