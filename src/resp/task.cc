#include "resp/task.h"

#include "absl/strings/escaping.h"
#include "common/check.h"
#include "protocol/operation_traits.h"
#include "resp/errors.h"
#include "resp/script_replies.h"

namespace pairkv::resp {
namespace {

// Returns the index of the step that owns operation `operation_index`, or else of the last step.
size_t FindStep(const Plan& plan, size_t operation_index) {
  size_t operation_end = plan.GetWatchCheckCount();
  size_t step_index = 0;
  for (; step_index + 1 < plan.steps.size(); ++step_index) {
    operation_end += plan.steps[step_index].operation_count;
    if (operation_index < operation_end) break;
  }
  return step_index;
}

void WriteCheckFailure(const Plan& plan, const Result& result, ReplyWriter& writer) {
  const bool follows_failed_watch = result.current.version == kImpossibleVersion;
  if (result.failed_index < plan.GetWatchCheckCount() || follows_failed_watch ||
      plan.steps.empty()) {
    return writer.WriteNullArray();
  }
  const size_t step_index = FindStep(plan, result.failed_index);
  const auto target =
      std::ranges::find(plan.check_targets, result.failed_index - plan.GetWatchCheckCount(),
                        &CheckTarget::operation_index);
  std::string names;
  if (target != plan.check_targets.end()) {
    names = fmt::format(
        " (key '{}'{})", absl::CHexEscape(target->key),
        target->field ? fmt::format(", field '{}'", absl::CHexEscape(*target->field)) : "");
  }
  writer.WriteError(
      fmt::format("{}CHECKFAILED command {} ({}) did not hold at version {}; nothing was applied{}",
                  plan.prefixes_check_failure ? "EXECABORT " : "", step_index + 1,
                  plan.steps[step_index].command_name, result.current.version, names));
}

std::string_view DescribeUnknownOutcome(ErrorCode error) {
  if (error == ErrorCode::kTokenExpired) {
    return "UNKNOWN the token was issued before its retention began; it may have been applied, and "
           "no resend will apply it";
  }
  if (error == ErrorCode::kIssueTimeInFuture) {
    return "UNKNOWN the token's ISSUED time is more than an hour ahead of the server's clock; "
           "expected Unix time in milliseconds";
  }
  return kUnknownError;
}

void WriteTokenResult(const Result& result, ReplyWriter& writer) {
  if (result.is_committed()) return writer.WriteStatus("COMMITTED");
  switch (result.error) {
    case ErrorCode::kTokenNotFound:
      return writer.WriteStatus("NOTFOUND");
    case ErrorCode::kTokenExpired:
    case ErrorCode::kIssueTimeInFuture:
      return writer.WriteError(DescribeUnknownOutcome(result.error));
    case ErrorCode::kPermissionDenied:
      return writer.WriteError(DescribeError(result.error, ""));
    default:
      const bool has_record = !result.is_unknown() && result.outcome != Outcome::kUnavailable;
      return has_record ? writer.WriteStatus("FAILED") : writer.WriteError(kTryAgainError);
  }
}

void WriteInvalidReply(const Plan& plan, const Result& result, ReplyWriter& writer) {
  const bool is_about_step =
      result.error == ErrorCode::kWrongType || result.error == ErrorCode::kNotInteger ||
      result.error == ErrorCode::kOverflow || result.error == ErrorCode::kValueTooLarge;
  if (!is_about_step || plan.steps.empty()) {
    return writer.WriteError(DescribeError(result.error, ""));
  }
  const size_t step_index = FindStep(plan, result.failed_index);
  const std::string_view command_name = plan.steps[step_index].command_name;
  const std::string_view description = DescribeError(result.error, command_name);
  writer.WriteError(fmt::format("EXECABORT Transaction discarded because of command {} ({}): {}",
                                step_index + 1, command_name, description));
}

}  // namespace

void PrependWatchChecks(Plan& plan) {
  // Every WATCH was refused. The block fails through a version check, so it needs one of any key.
  if (plan.watch_list->keys.empty()) {
    plan.watch_list->keys.push_back(plan.operations.empty() ? "" : plan.operations[0].key);
  }
  std::vector<Operation> operations;
  for (const std::string& key : plan.watch_list->keys) {
    operations.push_back({.code = OpCode::kCheckVersion, .key = key});
  }
  std::move(plan.operations.begin(), plan.operations.end(), std::back_inserter(operations));
  plan.operations = std::move(operations);
  plan.byte_count += plan.watch_list->key_bytes;
}

size_t CountValueBytes(Results results) {
  size_t byte_count = 0;
  for (const OperationResult& result : results) {
    byte_count += result.value.size();
    for (const std::string& item : result.items) byte_count += item.size();
  }
  return byte_count;
}

void WriteCommittedReply(const Plan& plan, Results results, ReplyWriter& writer) {
  if (plan.is_multi) writer.WriteArrayHeader(plan.steps.size());
  results.remove_prefix(plan.GetWatchCheckCount());
  for (const Step& step : plan.steps) {
    if (step.formatter != nullptr) {
      step.formatter(results.first(step.operation_count), writer);
    } else {
      writer.WriteEncoded(step.encoded_reply);
    }
    results.remove_prefix(step.operation_count);
  }
}

void WriteFailedReply(const Plan& plan, const Result& result, ReplyWriter& writer) {
  if (plan.looks_up_token) return WriteTokenResult(result, writer);
  if (plan.is_script && HasFailedIndex(result)) return WriteScriptFailure(result, writer);
  if (!plan.is_multi && HasFailedIndex(result)) {
    return commands::FormatFailure(plan.steps[0].command_name, result, writer);
  }
  switch (result.outcome) {
    case Outcome::kCheckFailed:
      return WriteCheckFailure(plan, result, writer);
    case Outcome::kInvalid:
      return WriteInvalidReply(plan, result, writer);
    case Outcome::kConflict:
      if (!plan.retry_conflicts) return writer.WriteNullArray();
      return writer.WriteError(kTryAgainError);
    case Outcome::kUnavailable:
      return writer.WriteError(kTryAgainError);
    default:
      return writer.WriteError(DescribeUnknownOutcome(result.error));
  }
}

}  // namespace pairkv::resp
