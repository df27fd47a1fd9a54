#include "client/one_round_attempt.h"

#include <algorithm>
#include <utility>

#include "client/operation_codec.h"
#include "common/check.h"
#include "protocol/relative_ttl.h"

namespace pairkv {
namespace {

// A larger prepare could still be in transit when the other buckets ask for its vote.
constexpr size_t kMaxValueBytesInAll = size_t{256} << 10U;

}  // namespace

std::unique_ptr<OneRoundAttempt> OneRoundAttempt::TryStart(
    CallContext& context, std::span<const Operation> operations, std::span<const BucketId> buckets,
    BucketId home, bool retries_failed_check, Time node_deadline, BucketRequest::Handler& handler) {
  Dispatcher& dispatcher = context.dispatcher;
  const bool has_token = IsTokenKey(operations[0].key);
  if ((has_token && context.now() < context.one_round_token_time) ||
      dispatcher.round_trip() > context.tuning().max_one_round_latency ||
      dispatcher.HasLoad(context.options.one_round.max_load) ||
      std::ranges::any_of(operations, DependsOnTime<Operation>)) {
    return nullptr;
  }
  size_t value_bytes = 0;
  for (const Operation& operation : operations) value_bytes += operation.value.size();
  OperationOrder order;
  Groups groups;
  GroupByBucket(buckets, order, groups);
  const auto is_ready = [&](const Group& group) { return dispatcher.CanSendNow(group.bucket); };
  // A bucket that is recovered by force has lost its vote. That must not damage a transaction
  // which only read its keys, or only stored its token there.
  const auto is_key_write = [&](uint32_t index) {
    return IsWrite(operations[index].code) && !IsTokenKey(operations[index].key);
  };
  const auto has_write = [&](const Group& group) {
    return std::any_of(order.begin() + group.begin, order.begin() + group.end, is_key_write);
  };
  if (groups.size() > kMaxOneRoundBucketCount || value_bytes > kMaxValueBytesInAll ||
      !std::ranges::all_of(groups, is_ready) || !std::ranges::all_of(groups, has_write)) {
    return nullptr;
  }
  std::unique_ptr<OneRoundAttempt> attempt(
      new OneRoundAttempt(context, home, std::move(order), groups, handler));
  attempt->retries_failed_check_ =
      retries_failed_check && std::ranges::all_of(operations, [](const Operation& operation) {
        return operation.flags == 0 &&
               (operation.code == OpCode::kCheckVersion || operation.code == OpCode::kSet ||
                operation.code == OpCode::kDelete);
      });
  if (has_token) {
    for (const BucketId bucket : buckets) {
      attempt->result_sources_ +=
          static_cast<char>(std::ranges::find(groups, bucket, &Group::bucket) - groups.begin());
    }
  }
  attempt->SendPrepares(operations, node_deadline);
  return attempt;
}

OneRoundAttempt::OneRoundAttempt(CallContext& context, BucketId home, OperationOrder order,
                                 const Groups& groups, BucketRequest::Handler& handler)
    : context_(context),
      handler_(handler),
      home_(home),
      sequence_(++context.last_one_round_sequence),
      order_(std::move(order)),
      parts_(groups.size()) {
  for (size_t index = 0; index < groups.size(); ++index) {
    static_cast<Group&>(parts_[index]) = groups[index];
    parts_[index].attempt = this;
    parts_[index].request.emplace(context, parts_[index], &parts_[index]);
  }
}

size_t OneRoundAttempt::CountRefusals() const {
  return static_cast<size_t>(std::ranges::count(parts_, Vote::kRefused, &Part::vote));
}

UnknownSends::Send OneRoundAttempt::DescribeSend() const {
  const Part& part = *std::ranges::find(parts_, home_, &Part::bucket);
  return {home_, part.request->GetResolveBody(), start_time_};
}

bool OneRoundAttempt::HasLostEpoch() const {
  return std::ranges::any_of(parts_, [](const Part& part) { return part.request->HasLostEpoch(); });
}

void OneRoundAttempt::CancelRequests() {
  for (Part& part : parts_) part.request->Cancel();
}

void OneRoundAttempt::SendPrepares(std::span<const Operation> operations, Time node_deadline) {
  ByteBuffer& buffer = context_.encode_buffer;
  for (Part& part : parts_) {
    PrepareHeader header{home_, sequence_};
    if (part.bucket == home_) {
      for (const Part& each : parts_) header.buckets.push_back(each.bucket);
    }
    Encoder encoder(buffer);
    encoder.Write(header, part.end - part.begin);
    for (uint32_t position = part.begin; position < part.end; ++position) {
      encoder.Write(ToView(operations[order_[position]]));
    }
    if (!result_sources_.empty()) encoder.Write(result_sources_);
    part.request->Submit(
        {.kind = RequestKind::kPrepare,
         .bucket = part.bucket,
         .body = buffer.view(),
         .is_single_attempt = true,
         .mode = retries_failed_check_ ? ExecuteMode::kRetriesFailedCheck : ExecuteMode::kPlain,
         .deadline = node_deadline,
         .sends_deadline = node_deadline != Time::max()});
    buffer.Clear();
  }
}

void OneRoundAttempt::RecordVote(Part& part, const Reply& reply) {
  PAIRKV_CHECK(part.vote == Vote::kPending, "bucket={} has voted twice", part.bucket);
  if (reply.code == ReplyCode::kOk) {
    part.vote = Vote::kPrepared;
    part.results = reply.body;
  } else if (reply.code == ReplyCode::kUnknown) {
    part.vote = Vote::kUnknown;
  } else {
    RecordRefusal(part, reply);
  }
  ReplyIfDecided();
}

void OneRoundAttempt::RecordRefusal(Part& part, const Reply& reply) {
  part.vote = Vote::kRefused;
  Reply refusal = reply;
  refusal.failed_index =
      order_[part.begin + std::min(reply.failed_index, part.end - part.begin - 1)];
  // A node refuses the request until cluster format 5 is active. Any other cause recurs.
  if (!result_sources_.empty() && reply.error == ErrorCode::kInvalidOperation) {
    context_.one_round_token_time = context_.now() + context_.tuning().suspension_duration;
    refusal.code = ReplyCode::kNotApplied;
  }
  if (!is_aborted_ || refusal.failed_index < reply_.failed_index) {
    reply_ = refusal;
    reply_.body = reply_body_ = reply.body;
  }
  if (!std::exchange(is_aborted_, true)) SendOutcome(/*is_commit=*/false);
}

void OneRoundAttempt::SendOutcome(bool is_commit, std::string_view results) {
  ByteBuffer& buffer = context_.encode_buffer;
  for (const Part& part : parts_) {
    if (part.vote == Vote::kRefused) continue;
    const bool has_token = part.bucket == home_ && !result_sources_.empty();
    Encoder(buffer).Write(FinishBody{home_, sequence_, is_commit, has_token ? results : ""});
    context_.dispatcher.SendWithoutReply(RequestKind::kFinish, part.bucket, buffer.view());
    buffer.Clear();
  }
}

void OneRoundAttempt::ReplyIfDecided() {
  // A failed check or an error waits for every vote. An earlier operation may fail too, and a
  // prepare that still waits for a lock would take its own after the call has returned.
  const auto is_pending = [](const Part& part) { return part.vote == Vote::kPending; };
  // A failure that the caller retries is no result. The retry follows the aborts on each channel.
  const bool is_final = IsDefiniteFailure(reply_.code) &&
                        !(retries_failed_check_ && reply_.code == ReplyCode::kCheckFailed);
  if ((!is_aborted_ || is_final) && std::ranges::any_of(parts_, is_pending)) {
    return;
  }
  CancelRequests();
  const auto is_prepared = [](const Part& part) { return part.vote == Vote::kPrepared; };
  if (std::ranges::all_of(parts_, is_prepared)) {
    context_.CountEvent("client_one_round_commits");
    ByteBuffer& buffer = context_.encode_buffer;
    const auto get_results = [](const Part& part) { return std::string_view(part.results); };
    const auto keep_result = [](uint32_t /*index*/, ResultView& /*result*/) {};
    if (!MergeGroupResults(order_, parts_, get_results, keep_result, buffer)) {
      reply_.code = ReplyCode::kUnknown;
    }
    reply_.body = reply_body_ = context_.TakeEncodedBytes();
    SendOutcome(/*is_commit=*/true, reply_body_);
  } else if (!is_aborted_) {
    reply_.code = ReplyCode::kUnknown;
  }
  handler_.OnReply(reply_);
}

}  // namespace pairkv
